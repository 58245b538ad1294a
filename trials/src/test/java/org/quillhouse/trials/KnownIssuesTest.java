package org.quillhouse.trials;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.quillhouse.trials.cluster.Launcher;

/// Holds the manual's list of open bugs to the tests that are expected to fail.
final class KnownIssuesTest {
  private static final Pattern EXPECTED_TO_FAIL =
      Pattern.compile("(?ms)^ *@KnownBug\\(.*?void (\\w+)");
  private static final Pattern NAMED_TEST =
      Pattern.compile("`(\\w+Test\\.\\w+|[\\w-]+\\.test\\.ts)`");

  /// These test the marking itself.
  private static final Set<String> NO_BUGS =
      Set.of("ExpectedFailureTest.java", "known-bug.test.ts");

  @Test
  void everyTestThatTheKnownIssuesNameIsExpectedToFail() throws IOException {
    assertThat(namedIn("known-issues.md")).isNotEmpty().isSubsetOf(expectedFailures());
  }

  @Test
  void everyExpectedFailureIsAKnownIssueOrALimit() throws IOException {
    Set<String> listed = namedIn("known-issues.md");
    listed.addAll(namedIn("limits.md"));

    assertThat(expectedFailures()).isNotEmpty().isSubsetOf(listed);
  }

  private static Set<String> namedIn(String page) throws IOException {
    var names = new TreeSet<String>();
    NAMED_TEST
        .matcher(Files.readString(Launcher.root().resolve("docs").resolve(page)))
        .results()
        .forEach(name -> names.add(name.group(1)));
    return names;
  }

  /// Java's as `Class.method`, and the editor's by their files.
  private static Set<String> expectedFailures() throws IOException {
    var names = new TreeSet<String>();
    for (String module : List.of("text", "sync", "node", "laptop", "cli", "trials")) {
      for (Path file : testsIn(module + "/src/test", "Test.java")) {
        String prefix = file.getFileName().toString().replace(".java", ".");
        EXPECTED_TO_FAIL
            .matcher(Files.readString(file))
            .results()
            .forEach(method -> names.add(prefix + method.group(1)));
      }
    }
    for (Path file : testsIn("web/test", ".test.ts")) {
      if (Files.readString(file).contains("knownBug(")) {
        names.add(file.getFileName().toString());
      }
    }
    return names;
  }

  private static List<Path> testsIn(String folder, String suffix) throws IOException {
    try (Stream<Path> files = Files.walk(Launcher.root().resolve(folder))) {
      return files
          .filter(file -> file.toString().endsWith(suffix))
          .filter(file -> !NO_BUGS.contains(file.getFileName().toString()))
          .toList();
    }
  }
}
