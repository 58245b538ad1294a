package org.quillhouse.node.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/// Names the stretch of time for which a folder's file system has been mounted (R16).
///
/// A snapshot of a disk or a machine keeps every byte and every inode, so nothing in the folder can
/// show that it was restored. But most file systems cannot be put back while they are mounted. So a
/// folder that holds the present identity has not gone back since it was written there.
///
/// The identity comes from the kernel, and any account can read it. It is the same in every mount
/// namespace, which a mount's own id is not: systemd makes a namespace for each start.
final class MountIdentity {
  /// These can go back to a snapshot while they stay mounted.
  private static final Set<String> REVERTIBLE =
      Set.of("zfs", "btrfs", "bcachefs", "nfs", "nfs4", "cifs", "smb3", "smbfs", "ceph");

  private static final Path LINUX_BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

  private MountIdentity() {}

  /// Empty if there is no telling, so that the folder may have gone back at any time.
  static Optional<String> of(Path folder) throws IOException {
    String type = typeOf(folder);
    Optional<String> boot = bootId();
    if (boot.isEmpty() || REVERTIBLE.contains(type)) {
      return Optional.empty();
    }
    long device = (Long) Files.getAttribute(folder, "unix:dev");
    return Optional.of(
        "boot %s device %d mount %s\n".formatted(boot.get(), device, mountOf(folder)));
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
    if (Files.exists(LINUX_BOOT_ID)) {
      return Optional.of(Files.readString(LINUX_BOOT_ID).strip());
    }
    if (!System.getProperty("os.name", "").startsWith("Mac")) {
      return Optional.empty();
    }
    Process sysctl = new ProcessBuilder("/usr/sbin/sysctl", "-n", "kern.bootsessionuuid").start();
    try (var out = sysctl.getInputStream()) {
      return Optional.of(new String(out.readAllBytes(), UTF_8).strip()).filter(id -> !id.isEmpty());
    }
  }

  /// The link to the folder's device under `sys`, which need not exist.
  static Path blockDeviceOf(Path folder, Path sys) throws IOException {
    long device = (Long) Files.getAttribute(folder, "unix:dev");
    long major = ((device >>> 8) & 0xfff) | ((device >>> 32) & 0xffff_f000L);
    long minor = (device & 0xff) | ((device >>> 12) & 0xffff_ff00L);
    return sys.resolve("dev/block/" + major + ":" + minor);
  }

  /// Linux makes the folder `/sys/fs/TYPE/DEVICE` anew, with a new inode number, whenever it mounts
  /// one of these file systems. Elsewhere only a reboot or another device shows.
  private static String mountOf(Path folder) throws IOException {
    Path block = blockDeviceOf(folder, Path.of("/sys"));
    if (Files.isSymbolicLink(block)) {
      String name = String.valueOf(Files.readSymbolicLink(block).getFileName());
      for (String driver : List.of("ext4", "xfs", "f2fs")) {
        Path mounted = Path.of("/sys/fs", driver, name);
        if (Files.exists(mounted)) {
          return String.valueOf(Files.getAttribute(mounted, "unix:ino"));
        }
      }
    }
    return "unknown";
  }
}
