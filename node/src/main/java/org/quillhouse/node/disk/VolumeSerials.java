package org.quillhouse.node.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;

/// The serial numbers of the disks under a folder (R16).
///
/// A cloud restores a snapshot as a new volume. That has the same bytes and inodes, but another
/// serial number, which a power cut never gives a disk. So it shows a copy where the seal cannot.
final class VolumeSerials {
  private static final List<String> FILES =
      List.of("wwid", "serial", "device/wwid", "device/serial");

  private static final Pattern KIND = Pattern.compile("^(\\S+ (?:\\w+\\.)?).*");

  private VolumeSerials() {}

  /// One line for each disk, or nothing if Linux does not say.
  ///
  /// @param sys where `/sys` is
  static String of(Path folder, Path sys) throws IOException {
    Path block = MountIdentity.blockDeviceOf(folder, sys);
    var serials = new TreeSet<String>();
    if (Files.exists(block)) {
      collect(block.toRealPath(), serials);
    }
    return String.join("\n", serials);
  }

  /// One disk of a mirror may be changed, so only a volume with none of the same disks is another.
  /// Names of different kinds show nothing, since a new kernel may name the same disk in another
  /// way.
  static boolean areOtherDisks(String before, String now) {
    return !before.isEmpty()
        && kindsOf(before).equals(kindsOf(now))
        && now.lines().noneMatch(before.lines().toList()::contains);
  }

  /// The file that a name is from, and its scheme, such as `eui.` or `naa.`, if it has one.
  private static Set<String> kindsOf(String serials) {
    return serials.lines().map(line -> KIND.matcher(line).replaceFirst("$1")).collect(toSet());
  }

  private static void collect(Path device, Set<String> serials) throws IOException {
    Path disk = Files.exists(device.resolve("partition")) ? device.resolve("..") : device;
    for (String file : FILES) {
      String serial = read(disk.resolve(file));
      if (!serial.isEmpty()) {
        serials.add(file + " " + serial);
        return;
      }
    }
    // The kernel's name for the disks under a logical volume, a RAID or an encrypted device.
    Path members = disk.resolve("slaves");
    if (Files.isDirectory(members)) {
      for (Path member : FileTrees.list(members)) {
        collect(member.toRealPath(), serials);
      }
    }
  }

  private static String read(Path file) {
    try {
      return Files.readString(file, ISO_8859_1).replaceAll("[^!-~]+", " ").strip();
    } catch (IOException _) {
      // Most drivers have only one of the files, and some have one that cannot be read.
      return "";
    }
  }
}
