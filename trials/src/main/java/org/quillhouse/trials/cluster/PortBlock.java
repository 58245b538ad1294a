package org.quillhouse.trials.cluster;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.util.concurrent.ThreadLocalRandom;

/// Ten free TCP ports, below the range from which the kernel picks, kept until closed.
///
/// The claim is a UDP socket on the first port: other trials on this machine see it even while the
/// node is down, and it goes with its process.
public final class PortBlock implements AutoCloseable {
  private static final int SIZE = 10;
  private static final int LOWEST = 26_000;
  private static final int BLOCKS = 670;

  private final DatagramSocket claim;

  private PortBlock(DatagramSocket claim) {
    this.claim = claim;
  }

  public static PortBlock claim() {
    int start = ThreadLocalRandom.current().nextInt(BLOCKS);
    for (int i = 0; i < BLOCKS; i++) {
      int first = LOWEST + (start + i) % BLOCKS * SIZE;
      DatagramSocket claim;
      try {
        claim = new DatagramSocket(first, InetAddress.getLoopbackAddress());
      } catch (SocketException claimedByAnother) {
        continue;
      }
      if (allFree(first)) {
        return new PortBlock(claim);
      }
      claim.close();
    }
    throw new IllegalStateException("no free block of ports from " + LOWEST + " up");
  }

  public int first() {
    return claim.getLocalPort();
  }

  @Override
  public void close() {
    claim.close();
  }

  private static boolean allFree(int first) {
    try {
      for (int port = first; port < first + SIZE; port++) {
        new ServerSocket(port).close();
      }
      return true;
    } catch (IOException inUse) {
      return false;
    }
  }
}
