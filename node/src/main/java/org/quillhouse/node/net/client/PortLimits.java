package org.quillhouse.node.net.client;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import org.quillhouse.node.net.UnauthenticatedPool;

/// What the public port allows, or one [IoLoop]'s share of it. [ClientChannel] has the limits on
/// one connection's bytes.
///
/// @param unauthenticated before their first request, and as many again after it
/// @param unsentBytes for all I/O loops together, since one user's readers may all be on one
/// @param unauthenticatedMillis for a handshake, a request or a Hello to arrive
/// @param frameMillis for any later frame to arrive
record PortLimits(
    int unauthenticated,
    int laptops,
    long unsentBytes,
    int unauthenticatedMillis,
    int frameMillis) {
  private static final int MAX_LAPTOPS = 49_152;

  /// Kept back for the disk, other nodes and ZooKeeper: a node that cannot open a file has failed.
  private static final int RESERVED_FILES = 1024;

  static PortLimits ofThisProcess() {
    return forFiles(maxFiles());
  }

  static PortLimits forFiles(long maxFiles) {
    int connections =
        Math.clamp(
            maxFiles - RESERVED_FILES, 256, MAX_LAPTOPS + 2 * UnauthenticatedPool.MAX_CLIENTS);
    int unauthenticated = Math.min(UnauthenticatedPool.MAX_CLIENTS, connections / 10);
    return new PortLimits(
        unauthenticated, connections - 2 * unauthenticated, 128 << 20, 10_000, 30_000);
  }

  /// Unauthenticated connections count twice, since all of them may become laptops while as many
  /// more arrive.
  int connections() {
    return laptops + 2 * unauthenticated;
  }

  PortLimits sharedBy(int ioLoops) {
    return new PortLimits(
        unauthenticated / ioLoops,
        laptops / ioLoops,
        unsentBytes,
        unauthenticatedMillis,
        frameMillis);
  }

  private static long maxFiles() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? unix.getMaxFileDescriptorCount()
        : Long.MAX_VALUE;
  }
}
