package org.quillhouse.node.signoff;

import static java.util.stream.Collectors.joining;

import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.sync.Names;
import org.quillhouse.text.Edit;

/// Keeps a version of many authors out of its [Statement], of which every laptop and every wire
/// system gets a copy. The statement has its hash, which names an internal story that holds it in
/// numbered parts. Any number of nodes may write those, since all write the same. For any thread.
final class LongVersions {
  private static final int LONG_LENGTH = 2_048;
  private static final int PART_LENGTH = 128 << 10;
  private static final int NUMBER_DIGITS = 3;
  private static final String HASHED = "sha256:";

  private final Archive archive;

  LongVersions(Archive archive) {
    this.archive = archive;
  }

  /// How a statement spells `version`.
  static String shortened(String version) {
    return version.length() <= LONG_LENGTH ? version : HASHED + Words.sha256Of(version);
  }

  /// Must return before a statement that names `version` is written anywhere.
  void keep(String version) throws InterruptedException, CoreBusyException {
    String name = shortened(version);
    if (name.equals(version) || whole(name).equals(version)) {
      return;
    }
    for (int part = 0, at = 0; at < version.length(); part++, at += PART_LENGTH) {
      String text = version.substring(at, Math.min(version.length(), at + PART_LENGTH));
      archive.enter(idOf(name), "%03d%s".formatted(part, text));
    }
  }

  /// The version that a statement spells as `name`.
  String whole(String name) throws InterruptedException, CoreBusyException {
    if (!name.startsWith(HASHED)) {
      return name;
    }
    return archive.read(idOf(name)).stream()
        .map(Edit.SignOff::statement)
        .distinct()
        .sorted()
        .map(part -> part.substring(NUMBER_DIGITS))
        .collect(joining());
  }

  private static String idOf(String name) {
    return Names.INTERNAL + "version." + name.substring(HASHED.length());
  }
}
