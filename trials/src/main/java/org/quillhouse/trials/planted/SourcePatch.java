package org.quillhouse.trials.planted;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.ByteArrayOutputStream;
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
import javax.tools.ToolProvider;

/// A change to the product's sources, as these lines of a file. Other lines are ignored.
///
/// ```text
/// - code that occurs exactly once in the product, however it is spaced or wrapped
/// + what takes its place, on any number of such lines
/// ```
///
/// It names no source file and quotes no context, so it outlives most changes around it.
public final class SourcePatch {
  static final List<String> MODULES = List.of("text", "sync", "node", "laptop");

  private record Substitution(String old, String replacement) {
    Pattern pattern() {
      return Pattern.compile(
          Pattern.compile("\\w+|\\S")
              .matcher(old)
              .results()
              .map(token -> Pattern.quote(token.group()))
              .collect(joining("\\s*")));
    }
  }

  private final Path source;
  private final List<Substitution> substitutions = new ArrayList<>();

  public SourcePatch(Path source) throws IOException {
    this.source = source;
    for (String line : Files.readAllLines(source)) {
      if (line.startsWith("-")) {
        substitutions.add(new Substitution(line.substring(1), ""));
      } else if (line.startsWith("+")) {
        Substitution last = substitutions.removeLast();
        substitutions.add(new Substitution(last.old(), last.replacement() + line.substring(1)));
      }
    }
    if (substitutions.isEmpty()) {
      throw new IllegalStateException(source + " changes nothing");
    }
  }

  /// Compiles only the files that the patch changes into `folder`, against this JVM's class path.
  public void compile(Path root, Path folder) throws IOException {
    Files.createDirectories(folder);
    String classPath = System.getProperty("java.class.path");
    var arguments = new ArrayList<>(List.of("-proc:none", "-cp", classPath, "-d", folder + ""));
    for (var changed : applyTo(root).entrySet()) {
      Path file = folder.resolve(String.valueOf(changed.getKey().getFileName()));
      arguments.add(Files.writeString(file, changed.getValue()).toString());
    }
    var errors = new ByteArrayOutputStream();
    if (ToolProvider.getSystemJavaCompiler()
            .run(null, null, errors, arguments.toArray(String[]::new))
        != 0) {
      throw new IllegalStateException(source + " does not compile:\n" + errors.toString(UTF_8));
    }
  }

  /// The source files that the patch changes, with their new text. Throws if it no longer fits.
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
            "%s no longer fits: '%s' occurs %d times"
                .formatted(source, substitution.old().strip(), places.size()));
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
