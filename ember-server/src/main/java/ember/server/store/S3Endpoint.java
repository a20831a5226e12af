package ember.server.store;

import ember.server.task.DaemonThreads;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.exception.SdkServiceException;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** One URL of an S3 store, with a check that tells a hung node from a busy one. Thread-safe. */
public final class S3Endpoint {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  private static final long POLL_INTERVAL_MILLIS = 200;

  /** A blocked socket write has no timeout of its own. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(10);

  private final URI uri;
  private final String bucket;
  private final S3Client client;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(DaemonThreads.createFactory("ember-s3"));
  private final Liveness liveness = new Liveness(this::sendProbe, threads);

  /** Sets everything that the SDK would otherwise look up in files or at a metadata address. */
  public S3Endpoint(S3Settings settings, URI uri) {
    this.uri = uri;
    bucket = settings.bucket();
    client =
        S3Client.builder()
            .endpointOverride(uri)
            .region(Region.of(settings.region()))
            .credentialsProvider(
                StaticCredentialsProvider.create(
                    AwsBasicCredentials.create(settings.accessKeyId(), settings.secretAccessKey())))
            .defaultsMode(DefaultsMode.LEGACY)
            .forcePathStyle(true)
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .overrideConfiguration(
                overrides ->
                    overrides
                        .defaultProfileFile(ProfileFile.aggregator().build())
                        .apiCallTimeout(REQUEST_TIMEOUT)
                        .retryStrategy(AwsRetryStrategy.doNotRetry()))
            .httpClientBuilder(
                UrlConnectionHttpClient.builder()
                    .connectionTimeout(CONNECT_TIMEOUT)
                    .socketTimeout(READ_TIMEOUT))
            .build();
  }

  public S3Client getClient() {
    return client;
  }

  /** Waits for as long as the node answers probes and the request is not stalled. */
  <T> T sendRequest(Function<S3Client, T> request, BooleanSupplier isStalled) throws IOException {
    Future<T> response = threads.submit(() -> request.apply(client));
    while (true) {
      try {
        return response.get(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException e) {
        if ((isStalled.getAsBoolean() || !liveness.startProbe().getNow(true))
            && response.cancel(true)) {
          throw new IOException("failed at " + uri + ": it has stopped responding");
        }
      } catch (ExecutionException e) {
        Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
        throw new IOException("failed at " + uri + ": " + cause.getMessage(), cause);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted during a request to " + uri);
      }
    }
  }

  Liveness getLiveness() {
    return liveness;
  }

  /** Garage answers this without a quorum, so a hung peer does not make this node look hung. */
  private boolean sendProbe() {
    try {
      client.getBucketLocation(
          get ->
              get.bucket(bucket)
                  .overrideConfiguration(overrides -> overrides.apiCallTimeout(PROBE_TIMEOUT)));
      return true;
    } catch (SdkException e) {
      return e instanceof SdkServiceException;
    }
  }

  @Override
  public String toString() {
    return uri.toString();
  }
}
