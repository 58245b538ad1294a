package org.quillhouse.sync;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;

/// Reads a golden file of one item a line, in hex. Spaces mean nothing, and `#` starts a comment.
public final class HexFile {
  private static final Path FOLDER =
      Path.of(System.getProperty("quillhouse.root"), "sync/src/test/resources/golden");

  private HexFile() {}

  public static List<byte[]> read(String file) throws IOException {
    return Files.readAllLines(FOLDER.resolve(file)).stream()
        .map(line -> line.replaceAll("#.*|\\s", ""))
        .filter(line -> !line.isEmpty())
        .map(HexFormat.of()::parseHex)
        .toList();
  }
}
