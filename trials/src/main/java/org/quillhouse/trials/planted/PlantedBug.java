package org.quillhouse.trials.planted;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/// One file of `trials/planted`: these lines, and then a [SourcePatch].
///
/// ```text
/// What is wrong, in a sentence.
///
/// Caught by: simulator with wiped_disk
/// Caught by: simulator aimed at lone_witness
/// Caught by: org.quillhouse.text.ChecksumTest
/// ```
///
/// @param catchers each of which must notice the bug
record PlantedBug(List<String> catchers, SourcePatch patch) {
  private static final String FOLDER = "trials/planted";
  private static final String SUFFIX = ".bug";
  private static final String CATCHER = "Caught by: ";

  static List<String> names(Path root) throws IOException {
    try (Stream<Path> files = Files.list(root.resolve(FOLDER))) {
      return files
          .map(file -> String.valueOf(file.getFileName()))
          .filter(file -> file.endsWith(SUFFIX))
          .map(file -> file.substring(0, file.length() - SUFFIX.length()))
          .sorted()
          .toList();
    }
  }

  static PlantedBug read(Path root, String name) throws IOException {
    Path file = root.resolve(FOLDER).resolve(name + SUFFIX);
    List<String> catchers =
        Files.readAllLines(file).stream()
            .filter(line -> line.startsWith(CATCHER))
            .map(line -> line.substring(CATCHER.length()))
            .toList();
    if (catchers.isEmpty()) {
      throw new IllegalStateException(name + " must say what catches it");
    }
    return new PlantedBug(catchers, new SourcePatch(file));
  }
}
