package ember.cli.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.stream.IntStream;

/** Finds consecutive loopback ports for a cluster. */
final class FreePorts {
  private FreePorts() {}

  /** Stays below the ephemeral range, from which outgoing connections take their ports. */
  static int findRange(int portCount) {
    return IntStream.iterate(17_400, port -> port + portCount)
        .filter(first -> IntStream.range(first, first + portCount).allMatch(FreePorts::isFree))
        .findFirst()
        .orElseThrow();
  }

  private static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException inUse) {
      return false;
    }
  }
}
