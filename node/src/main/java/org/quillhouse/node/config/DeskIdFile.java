package org.quillhouse.node.config;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HexFormat;

/// The file `desk.id`, in a cluster's folder and in each node's. A desk is named after its first
/// cluster, so a folder without the file has the id that `init` would have written, unless its
/// cluster was restored.
final class DeskIdFile {
  static final String NAME = "desk.id";

  private DeskIdFile() {}

  static long read(Path folder, ClusterSecret secret) {
    Path file = folder.resolve(NAME);
    String hex;
    try {
      hex = AsciiFile.read(file);
    } catch (NoSuchFileException _) {
      if (secret.isRestored()) {
        throw new SetupException(
            file
                + " is missing. Laptops would take this restored cluster for another desk, and"
                + " send it none of their edits. Copy it from the cluster's folder or another node's");
      }
      return secret.issuer();
    } catch (IOException e) {
      throw new SetupException("cannot read " + file, e);
    }
    if (!hex.matches("[0-9a-f]{16}")) {
      throw new SetupException(file + " should hold 16 hex digits");
    }
    return HexFormat.fromHexDigitsToLong(hex);
  }

  static void write(Path folder, long deskId) throws IOException {
    DurableFiles.write(folder.resolve(NAME), HexFormat.of().toHexDigits(deskId) + "\n");
  }
}
