package ember.testbed.run;

import com.google.protobuf.ByteString;
import ember.core.enrollment.InvitationCode;
import ember.core.network.NetworkKeys;
import ember.disk.LocalDisk;
import ember.phone.storage.PhoneDirectory;
import ember.server.ServerDirectory;
import ember.server.StoreMigration;
import ember.server.enrollment.Grant;
import ember.server.task.DaemonThreads;
import ember.server.task.ParallelIo;
import ember.server.task.Progress;
import ember.simulator.runner.TokenSizing;
import ember.simulator.scenario.Role;
import ember.simulator.scenario.Scenario;
import ember.testbed.control.LocalNodes;
import ember.testbed.control.RunDirectory;
import ember.testbed.node.Enrollment;
import ember.testbed.node.TokenPool;
import ember.testbed.shard.Coordinator;
import ember.testbed.shard.Invitations;
import ember.testbed.shard.PoolTokens;
import ember.testbed.shard.ShardClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;

/** What happens before the blackout: the network is created and every phone enrolls. */
record Provisioning(
    Scenario scenario,
    TestbedOptions options,
    RunDirectory directory,
    long runDigest,
    ShardClient client,
    Coordinator coordinator,
    RunListener listener) {

  /** Creates the network, gets it from the first shard, or reads that of an interrupted run. */
  Invitations prepareNetwork() throws IOException {
    if (!options.resumes) {
      return options.shard.isFirst() ? createInvitations() : client.requestInvitations();
    }
    if (!Files.exists(getMarkerFile())) {
      throw new IOException(
          directory.root()
              + " holds no interrupted run of this scenario and these options that got past"
              + " enrollment");
    }
    return Invitations.parseFrom(Files.readAllBytes(getMarkerFile()));
  }

  private Path createNetwork() throws IOException {
    NetworkKeys keys =
        NetworkKeys.generate(TokenSizing.createProfileBuilder(scenario), new SecureRandom());
    ServerDirectory.initializeNetwork(new LocalDisk(), directory.getServerDirectory(), keys);
    if (options.store != null) {
      StoreMigration.moveToBucket(directory.getServerDirectory(), options.store, Progress.NONE);
    }
    return directory.getServerDirectory();
  }

  private Invitations createInvitations() throws IOException {
    Path external = options.externalServerDirectory;
    List<Grant> grants =
        scenario.phones().stream()
            .map(phone -> new Grant("", phone.quotaBytes(), phone.role() == Role.COURIER))
            .toList();
    Invitations.Builder invitations =
        Invitations.newBuilder().setStartEpochMillis(System.currentTimeMillis());

    try (ServerDirectory server =
        ServerDirectory.open(external != null ? external : createNetwork())) {
      if (external != null) {
        ExternalServers.checkNetwork(scenario, server);
      }
      invitations.setEncodedProfile(server.getProfile().encode());
      List<InvitationCode> codes =
          server.openMembership().getInvitations().createInvitations(grants);
      for (int index = 0; index < codes.size(); index++) {
        invitations.putCodesByPhone(index, codes.get(index).formatCode());
      }
    }
    return invitations.build();
  }

  /** Starts this shard's nodes, and returns once the phones of every shard are enrolled. */
  void enrollPhones(LocalNodes nodes, Invitations invitations) throws IOException {
    boolean isFirst = options.shard.isFirst();
    listener.startPhase("Enrolling", nodes.listPhoneIndexes().size());
    List<String> addresses =
        isFirst ? startEnrollment(nodes, invitations) : invitations.getEnrollmentAddressesList();
    coordinator.publishInvitations(
        invitations.toBuilder().addAllEnrollmentAddresses(addresses).build());
    int threadCount = Math.min(options.jobCount, Runtime.getRuntime().availableProcessors());
    new ParallelIo(DaemonThreads.createPool("testbed-enrollment", threadCount))
        .forEachItem(
            nodes.listPhoneIndexes(),
            phoneIndex -> {
              Enrollment.Builder enrollment =
                  Enrollment.newBuilder()
                      .setServerAddress(addresses.get(phoneIndex % addresses.size()))
                      .setInvitationCode(invitations.getCodesByPhoneOrThrow(phoneIndex));
              nodes.getPhone(phoneIndex).enrollPhone(enrollment.build());
              listener.finishStep();
            });
    TokenPool pool = new TokenPool(directory.getPoolDirectory());
    PoolTokens own = PoolTokens.newBuilder().putAllTokensByMember(pool.readFiles()).build();
    PoolTokens all =
        isFirst ? coordinator.exchangePoolTokens(0, own) : client.exchangePoolTokens(own);
    for (Map.Entry<Integer, ByteString> member : all.getTokensByMemberMap().entrySet()) {
      pool.writeFile(member.getKey(), member.getValue());
    }
    new LocalDisk().writeAtomically(getMarkerFile(), invitations.toByteArray());
  }

  private List<String> startEnrollment(LocalNodes nodes, Invitations invitations)
      throws IOException {
    return options.externalServerDirectory != null
        ? PhoneDirectory.parseProfile(invitations.getEncodedProfile()).getServerAddresses()
        : List.of(nodes.getServer().startEnrollment(options.shard.getEnrollmentAddress()));
  }

  private Path getMarkerFile() {
    return directory.getWork().resolve("enrolled-" + Long.toHexString(runDigest));
  }
}
