package org.quillhouse.trials.cluster;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/// Ten free TCP ports, below the range from which the kernel picks, kept until closed.
///
/// The claim is a UDP socket on the first port: other test processes on this machine see it even
/// while the node is down, and it goes with its process.
public final class PortBlock implements AutoCloseable {
  private static final int SIZE = 10;
  private static final int LOWEST = 26_000;
  private static final int BLOCKS = 670;

  private final DatagramSocket claim;

  private PortBlock(DatagramSocket claim) {
    this.claim = claim;
  }

  public static PortBlock claim() {
    return claimAdjacent(1).getFirst();
  }

  /// Blocks that follow each other without a gap, as `up` wants them.
  public static List<PortBlock> claimAdjacent(int count) {
    int start = ThreadLocalRandom.current().nextInt(BLOCKS);
    var blocks = new ArrayList<PortBlock>();
    for (int i = 0; i < BLOCKS; i++) {
      int first = LOWEST + (start + i) % BLOCKS * SIZE;
      Optional<PortBlock> block = tryClaim(first);
      if (block.isEmpty() || first == LOWEST) {
        blocks.forEach(PortBlock::close);
        blocks.clear();
      }
      block.ifPresent(blocks::add);
      if (blocks.size() == count) {
        return blocks;
      }
    }
    blocks.forEach(PortBlock::close);
    throw new IllegalStateException("no free block of ports from " + LOWEST + " up");
  }

  public int first() {
    return claim.getLocalPort();
  }

  @Override
  public void close() {
    claim.close();
  }

  private static Optional<PortBlock> tryClaim(int first) {
    DatagramSocket claim;
    try {
      claim = new DatagramSocket(first, InetAddress.getLoopbackAddress());
    } catch (SocketException claimedByAnother) {
      return Optional.empty();
    }
    if (!allFree(first)) {
      claim.close();
      return Optional.empty();
    }
    return Optional.of(new PortBlock(claim));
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
