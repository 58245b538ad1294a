package org.quillhouse.trials.planted;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/// One file of `trials/planted`:
///
/// ```text
/// What is wrong, in a sentence.
///
/// Caught by: simulator with wiped_disk
/// Caught by: org.quillhouse.text.ChecksumTest
///
/// - code that occurs exactly once in the product, however it is spaced or wrapped
/// + what takes its place, on any number of such lines
/// ```
///
/// It names no source file and quotes no context, so it outlives most changes around it.
///
/// @param catchers each of which must notice the bug
record PlantedBug(String name, List<String> catchers, List<Substitution> substitutions) {
  private static final String FOLDER = "trials/planted";
  private static final String SUFFIX = ".bug";
  private static final String CATCHER = "Caught by: ";
  static final List<String> MODULES = List.of("text", "sync", "node", "laptop");

  record Substitution(String old, String replacement) {
    Pattern pattern() {
      return Pattern.compile(
          Pattern.compile("\\w+|\\S")
              .matcher(old)
              .results()
              .map(token -> Pattern.quote(token.group()))
              .collect(joining("\\s*")));
    }
  }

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
    var catchers = new ArrayList<String>();
    var substitutions = new ArrayList<Substitution>();
    for (String line : Files.readAllLines(root.resolve(FOLDER).resolve(name + SUFFIX))) {
      if (line.startsWith(CATCHER)) {
        catchers.add(line.substring(CATCHER.length()));
      } else if (line.startsWith("-")) {
        substitutions.add(new Substitution(line.substring(1), ""));
      } else if (line.startsWith("+")) {
        Substitution last = substitutions.removeLast();
        substitutions.add(new Substitution(last.old(), last.replacement() + line.substring(1)));
      }
    }
    if (catchers.isEmpty() || substitutions.isEmpty()) {
      throw new IllegalStateException(name + " must change something, and say what catches it");
    }
    return new PlantedBug(name, catchers, substitutions);
  }

  /// The source files that the bug changes, with their new text. Throws if it no longer fits.
  Map<Path, String> applyTo(Path root) throws IOException {
    Map<Path, String> sources = sourcesUnder(root);
    var changed = new HashMap<Path, String>();
    for (Substitution substitution : substitutions) {
      Pattern pattern = substitution.pattern();
      List<Path> places =
          sources.keySet().stream()
              .flatMap(file -> pattern.matcher(sources.get(file)).results().map(_ -> file))
              .toList();
      if (places.size() != 1) {
        throw new IllegalStateException(
            "%s/%s%s no longer fits: '%s' occurs %d times"
                .formatted(FOLDER, name, SUFFIX, substitution.old().strip(), places.size()));
      }
      Path file = places.getFirst();
      changed.put(
          file,
          pattern
              .matcher(changed.getOrDefault(file, sources.get(file)))
              .replaceFirst(Matcher.quoteReplacement(substitution.replacement())));
    }
    return changed;
  }

  private static Map<Path, String> sourcesUnder(Path root) throws IOException {
    var sources = new HashMap<Path, String>();
    for (String module : MODULES) {
      try (Stream<Path> files = Files.walk(root.resolve(module).resolve("src/main/java"))) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          sources.put(file, Files.readString(file));
        }
      }
    }
    return sources;
  }
}
