package org.quillhouse.node.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/// Names the stretch of time for which a folder's file system has been mounted (R16).
///
/// A snapshot of a disk or a machine keeps every byte and every inode, so nothing in the folder can
/// show that it was restored. But most file systems cannot be put back while they are mounted. So a
/// folder that holds the present identity has not gone back since it was written there.
///
/// The identity comes from the kernel, and any account can read it. For ext4, XFS and F2FS it is
/// the same in every mount namespace. Others have only their [UniqueMountId], which is not: systemd
/// makes a namespace for each start, so each then counts as a new mount.
final class MountIdentity {
  /// These can go back to a snapshot while they stay mounted.
  private static final Set<String> REVERTIBLE =
      Set.of("zfs", "btrfs", "bcachefs", "nfs", "nfs4", "cifs", "smb3", "smbfs", "ceph");

  private static final Path LINUX_BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

  private MountIdentity() {}

  /// Empty if there is no telling, so that the folder may have gone back at any time.
  ///
  /// @param sys where `/sys` is
  /// @param uniqueId is [UniqueMountId#of], but for tests
  static Optional<String> of(Path folder, Path sys, Function<Path, Optional<String>> uniqueId)
      throws IOException {
    String type = typeOf(folder);
    Optional<String> boot = bootId();
    if (boot.isEmpty() || REVERTIBLE.contains(type)) {
      return Optional.empty();
    }
    long device = (Long) Files.getAttribute(folder, "unix:dev");
    // A file system in memory has no snapshots, and each new mount of it is empty.
    Optional<String> mount =
        type.equals("tmpfs")
            ? Optional.of("unknown")
            : mountOf(folder, sys).or(() -> uniqueId.apply(folder));
    return mount.map(it -> "boot %s device %d mount %s\n".formatted(boot.get(), device, it));
  }

  private static String typeOf(Path folder) {
    try {
      return Files.getFileStore(folder).type();
    } catch (IOException _) {
      // The JDK finds no mount point for a folder in a chroot.
      return "";
    }
  }

  private static Optional<String> bootId() throws IOException {
    return Files.exists(LINUX_BOOT_ID)
        ? Optional.of(Files.readString(LINUX_BOOT_ID).strip())
        : Optional.empty();
  }

  /// The link to the folder's device under `sys`, which need not exist.
  static Path blockDeviceOf(Path folder, Path sys) throws IOException {
    long device = (Long) Files.getAttribute(folder, "unix:dev");
    long major = ((device >>> 8) & 0xfff) | ((device >>> 32) & 0xffff_f000L);
    long minor = (device & 0xff) | ((device >>> 12) & 0xffff_ff00L);
    return sys.resolve("dev/block/" + major + ":" + minor);
  }

  /// Linux makes the folder `/sys/fs/TYPE/DEVICE` anew, with a new inode number, whenever it mounts
  /// one of these file systems.
  private static Optional<String> mountOf(Path folder, Path sys) throws IOException {
    Path block = blockDeviceOf(folder, sys);
    if (Files.isSymbolicLink(block)) {
      String name = String.valueOf(Files.readSymbolicLink(block).getFileName());
      for (String driver : List.of("ext4", "xfs", "f2fs")) {
        Path mounted = sys.resolve("fs", driver, name);
        if (Files.exists(mounted)) {
          return Optional.of(String.valueOf(Files.getAttribute(mounted, "unix:ino")));
        }
      }
    }
    return Optional.empty();
  }
}
