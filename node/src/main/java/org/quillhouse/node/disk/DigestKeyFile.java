package org.quillhouse.node.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Optional;
import org.quillhouse.node.config.DurableFiles;
import org.quillhouse.text.Checksum;

/// `digest-key`: the key of the stories' digests, so that `inspect` can check them with no
/// configuration. A node takes the key from its configuration, and never from here.
final class DigestKeyFile {
  private static final String FILE = "digest-key";

  private DigestKeyFile() {}

  /// Empty if it is missing or holds no key.
  static Optional<Checksum> read(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    return Optional.of(Files.exists(file) ? Files.readString(file, ISO_8859_1).strip() : "")
        .filter(key -> key.matches("[0-9a-f]{16}"))
        .map(key -> new Checksum(HexFormat.fromHexDigitsToLong(key)));
  }

  static boolean holds(Path folder, Checksum checksum) throws IOException {
    return read(folder).equals(Optional.of(checksum));
  }

  static void keep(Path folder, Checksum checksum) throws IOException {
    if (!holds(folder, checksum)) {
      DurableFiles.write(folder.resolve(FILE), HexFormat.of().toHexDigits(checksum.key()) + "\n");
    }
  }
}
