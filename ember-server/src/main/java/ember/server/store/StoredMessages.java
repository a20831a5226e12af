package ember.server.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/** Reads and writes the versioned messages of {@code store.proto}. */
public final class StoredMessages {
  private static final byte VERSION = 1;

  private StoredMessages() {}

  public static void putMessage(ObjectStore store, String key, MessageLite message)
      throws IOException {
    store.putObject(key, encodeMessage(message).toByteArray());
  }

  public static ByteString encodeMessage(MessageLite message) {
    return ByteString.copyFrom(new byte[] {VERSION}).concat(message.toByteString());
  }

  /** Throws {@link NoSuchFileException} if there is no such object. */
  public static <M> M readMessage(ObjectStore store, String key, Parser<M> parser)
      throws IOException {
    byte[] content = store.readObject(key);
    if (content.length == 0 || content[0] != VERSION) {
      throw new DamagedObjectException(key, "it does not start with version " + VERSION);
    }
    try {
      return parser.parseFrom(content, 1, content.length - 1);
    } catch (InvalidProtocolBufferException e) {
      throw new DamagedObjectException(key, String.valueOf(e.getMessage()));
    }
  }

  /** Returns null if there is no such object. */
  public static <M> @Nullable M findMessage(ObjectStore store, String key, Parser<M> parser)
      throws IOException {
    try {
      return readMessage(store, key, parser);
    } catch (NoSuchFileException e) {
      return null;
    }
  }
}
