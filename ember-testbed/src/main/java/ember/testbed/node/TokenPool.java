package ember.testbed.node;

import com.google.protobuf.ByteString;
import ember.core.crypto.SigningKey;
import ember.core.token.Token;
import ember.disk.Disk;
import ember.disk.LocalDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The directory in which the colluding hostile phones share their tokens, one file each. */
public final class TokenPool {
  private final Disk disk = new LocalDisk();
  private final Path directory;

  public TokenPool(Path directory) {
    this.directory = directory;
  }

  /** Returns the encoded tokens of each member that has a file here. */
  public Map<Integer, ByteString> readFiles() throws IOException {
    Map<Integer, ByteString> contentsByMember = new HashMap<>();
    for (String name : disk.listNames(directory)) {
      int memberIndex = Integer.parseInt(name);
      contentsByMember.put(memberIndex, ByteString.copyFrom(disk.readFile(getFile(memberIndex))));
    }
    return contentsByMember;
  }

  public void writeFile(int memberIndex, ByteString content) throws IOException {
    disk.writeAtomically(getFile(memberIndex), content.toByteArray());
  }

  void writeTokens(int memberIndex, List<Token> tokens) throws IOException {
    writeFile(memberIndex, ByteString.copyFrom(tokens.stream().map(Token::encode).toList()));
  }

  /** Returns a view of the mapped file, whose pages all hostile processes of a machine share. */
  List<Token> readTokens(int memberIndex) {
    try (FileChannel file = FileChannel.open(getFile(memberIndex))) {
      ByteBuffer content = file.map(MapMode.READ_ONLY, 0, file.size());
      return new AbstractList<>() {
        @Override
        public Token get(int index) {
          return parseToken(content.slice(index * Token.ENCODED_BYTES, Token.ENCODED_BYTES));
        }

        @Override
        public int size() {
          return content.capacity() / Token.ENCODED_BYTES;
        }
      };
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Copies the public key, since a manifest keeps it and a slice would keep the whole token. */
  private static Token parseToken(ByteBuffer encoded) {
    Token token = Token.parse(ByteString.copyFrom(encoded));
    ByteString publicKey = ByteString.copyFrom(token.key().publicKey().asReadOnlyByteBuffer());
    return new Token(
        token.denominationIndex(),
        new SigningKey(token.key().privateKey(), publicKey),
        token.issuerSignature());
  }

  private Path getFile(int memberIndex) {
    return directory.resolve(Integer.toString(memberIndex));
  }
}
