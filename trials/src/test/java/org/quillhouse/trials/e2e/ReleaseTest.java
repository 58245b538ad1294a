package org.quillhouse.trials.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.trials.cluster.ClusterDirectory;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.PortBlock;

/// Runs the release archive as on a machine that has a shell, and no Java or Node.js.
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ReleaseTest {
  private Path dir;
  private InstalledRelease release;

  @BeforeAll
  void unpack(@TempDir Path folder) throws IOException {
    dir = folder;
    release = InstalledRelease.unpack(dir.resolve("some place"));
    String linkTools = "mkdir path && ln -s $(command -v bash dirname readlink) path";
    Launcher.run(new ProcessBuilder("bash", "-c", linkTools).directory(dir.toFile())).orThrow();
  }

  @Test
  void itIsOneFolderWithTheLicencesAndWithoutTheTestHarness() throws IOException {
    Path home = release.home();
    assertThat(namesIn(home.resolve(".."))).containsExactly("quillhouse-" + release.version());
    assertThat(namesIn(home.resolve("deploy")))
        .contains("quillhouse@.service", "quillhouse-deliver.service", "haproxy.cfg");
    assertThat(home.resolve("CHANGELOG.md")).content().contains("## " + release.version());
    assertThat(namesIn(home.resolve("lib"))).noneMatch(name -> name.contains("trials"));
    assertThat(run("--help")).contains("laptops").doesNotContain("simulate");

    List<String> listed =
        Pattern.compile("`([\\w-]+)\\*`")
            .matcher(Files.readString(home.resolve("licences/README.md")))
            .results()
            .map(prefix -> prefix.group(1))
            .toList();
    assertThat(namesIn(home.resolve("lib")))
        .filteredOn(name -> name.endsWith(".jar") && !name.startsWith("quillhouse"))
        .allMatch(jar -> listed.stream().anyMatch(jar::startsWith), "is in licences/README.md");
    Path editor = home.resolve("licences/quillhouse-web-" + release.version());
    assertThat(editor.resolve("web/THIRD-PARTY-LICENSES.md"))
        .content()
        .contains("@codemirror/view");
    assertThat(home.resolve("licences/font-inter.txt")).content().contains("Open Font License");
  }

  @Test
  void itHasNoNativeCodeForOtherSystems() throws IOException {
    var nativeCode = new ArrayList<String>();
    for (String name : namesIn(release.home().resolve("lib"))) {
      if (name.endsWith(".jar")) {
        try (var jar = new ZipFile(release.home().resolve("lib").resolve(name).toFile())) {
          jar.stream()
              .map(ZipEntry::getName)
              .filter(it -> it.matches(".*\\.(so|dll|dylib|jnilib)"))
              .forEach(nativeCode::add);
        }
      }
    }
    assertThat(nativeCode).as("epoll and BoringSSL, once each").hasSizeLessThanOrEqualTo(2);
  }

  @Test
  void everyLinkInItsDocumentsLeadsToAFileInIt() throws IOException {
    Pattern link = Pattern.compile("]\\((?!https?:)([^)#]+)");
    try (Stream<Path> files = Files.walk(release.home().resolve("docs"))) {
      for (Path page : files.filter(it -> it.toString().endsWith(".md")).toList()) {
        assertThat(link.matcher(Files.readString(page)).results())
            .allSatisfy(target -> assertThat(page.resolveSibling(target.group(1))).exists());
      }
    }
  }

  @Test
  void itRunsAClusterThatNamesItsBuild() throws Exception {
    String build = run("--version").strip().replace("quillhouse ", "");
    assertThat(build).matches(Pattern.quote(release.version()) + " \\([-a-z0-9]+\\)");
    assertThat(Launcher.run("--version").orThrow()).contains(build);

    List<PortBlock> ports = PortBlock.claimAdjacent(3);
    String desk = dir.resolve("desk").toString();
    var command = command("up", "--dir", desk, "--port", "" + ports.getFirst().first());
    // With this, a JVM fails to start unless it can use the AOT cache where it was unpacked.
    command.environment().put("JAVA_TOOL_OPTIONS", "-XX:AOTMode=on");
    Process up = Launcher.start(command.redirectError(ProcessBuilder.Redirect.INHERIT));
    try {
      assertThat(up.inputReader(UTF_8).readLine()).contains("#token=");
      Path words = Files.writeString(dir.resolve("words"), "Not guilty");
      Launcher.run(
              command("put", "verdict", "--dir", desk, "--user", "robot")
                  .redirectInput(words.toFile()))
          .orThrow();
      assertThat(run("cat", "verdict", "--dir", desk)).isEqualTo("Not guilty");

      try (var cluster = new ClusterDirectory(Path.of(desk))) {
        Node node = cluster.nodes().getFirst();
        assertThat(cluster.get(node, "/").join().body()).contains("<script");
        assertThat(cluster.metric(node, "quillhouse_build_info")).isEqualTo(1);
        eventually(() -> assertThat(cluster.metric(node, "quillhouse_joined")).isEqualTo(1));
        eventually(() ->
            assertThat(cluster.get(node, "/api/stories?q=guilty").join().body())
                .contains("verdict"));
      }
      assertThat(Launcher.run(command("status", "--dir", desk)).stdout()).contains(build);
      up.toHandle().destroy();
      assertThat(up.waitFor()).isZero();
      assertThat(run("inspect", desk + "/nodes/n1/data", "--story", "verdict"))
          .isEqualTo("Not guilty");
    } finally {
      Launcher.kill(up);
      ports.forEach(PortBlock::close);
    }
  }

  private ProcessBuilder command(String... arguments) {
    var builder =
        Launcher.quillhouse(release.launcher(), List.of(Launcher.QUICK_START), List.of(arguments));
    builder.environment().keySet().retainAll(List.of("QUILLHOUSE_JAVA_OPTS"));
    builder.environment().put("PATH", dir.resolve("path").toString());
    return builder.directory(dir.toFile());
  }

  private String run(String... arguments) {
    return Launcher.run(command(arguments)).orThrow();
  }

  private static List<String> namesIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.map(file -> String.valueOf(file.getFileName())).toList();
    }
  }
}
