package org.quillhouse.node.config;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HexFormat;

/// The file `desk.id`, in a cluster's folder and in each node's. It names the first cluster, from
/// which any later one was restored. So a folder without the file has the id that `init` would have
/// written, unless its cluster was restored.
final class FirstClusterIdFile {
  static final String NAME = "desk.id";

  private FirstClusterIdFile() {}

  static long read(Path folder, ClusterSecret secret) {
    Path file = folder.resolve(NAME);
    String hex;
    try {
      hex = AsciiFile.read(file);
    } catch (NoSuchFileException _) {
      if (secret.isRestored()) {
        throw new SetupException(
            file
                + " is missing. Laptops would take this restored cluster for an unrelated one, and"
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

  static void write(Path folder, long firstClusterId) throws IOException {
    DurableFiles.write(folder.resolve(NAME), HexFormat.of().toHexDigits(firstClusterId) + "\n");
  }
}
