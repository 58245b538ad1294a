package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.laptop.LaptopOptions;
import org.quillhouse.laptop.LaptopPool;
import org.quillhouse.laptop.Story;
import org.quillhouse.trials.cluster.Folders;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;

/// `examples/java`, built as another project would build it: with Maven, in a folder of its own,
/// from a repository that has only the client's POMs and jars.
@Timeout(300)
class JavaExampleTest {
  private static final String VERSION = System.getProperty("quillhouse.version");

  @TempDir Path scratch;

  @Test
  void theExampleBuildsFromTheCoordinatesAndSavesItsLine() throws IOException {
    Path repository = scratch.resolve("repository");
    install(repository, "quillhouse", Launcher.root());
    for (String module : List.of("text", "sync", "laptop")) {
      install(repository, "quillhouse-" + module, Launcher.root().resolve(module));
    }
    Path project = scratch.resolve("project");
    Folders.replace(project, Launcher.root().resolve("examples/java"));
    assertThat(project.resolve("pom.xml")).content().contains("<version>" + VERSION + "<");

    try (var cluster = LocalCluster.brief(3).start()) {
      var maven =
          new ProcessBuilder(
                  Launcher.root().resolve("mvnw").toString(),
                  "--batch-mode",
                  "--quiet",
                  "-Dmaven.repo.local=" + repository,
                  // For Netty and the plugins, which need not be downloaded again.
                  "-Dmaven.repo.local.tail=" + System.getProperty("localRepository"),
                  "-Dexec.args=" + cluster.urls().getFirst() + " verdict Guilty.",
                  "compile",
                  "exec:java")
              .directory(project.toFile());
      maven.environment().put("QUILLHOUSE_TOKEN", cluster.token("robot", "reporter"));
      maven.environment().put("MAVEN_OPTS", Launcher.QUICK_START);

      Launcher.Result result = Launcher.run(maven);

      assertThat(result.status()).as("%s", result).isZero();
      assertThat(result.stdout()).contains("Guilty.\n");
      assertThat(cluster.text(cluster.node("n2"), "verdict").body()).isEqualTo("Guilty.\n");

      // The example's laptop now has a copy, which will be out of date when it next starts.
      var colleague =
          cluster.putOver(cluster.node("n2"), "/api/stories/verdict/text", "Guilty.\nNo appeal.\n");
      assertThat(cluster.send(colleague, cluster.adminToken()).join().status()).isEqualTo(200);
      maven.command().remove("compile");
      assertThat(Launcher.run(maven).stdout()).contains("Guilty.\nNo appeal.\nGuilty.\n");

      assertThatAReaderIsNotLeftWaiting(cluster);
    }
  }

  private void assertThatAReaderIsNotLeftWaiting(LocalCluster cluster) {
    try (var pool = new LaptopPool(null, 1)) {
      var options = LaptopOptions.of(cluster.token("rui", "reader"), cluster.urls());
      Story story = pool.start(scratch.resolve("rui"), options).join().open("verdict").join();
      assertThat(story.saved()).isCompleted();
      story.insert(0, "Not ");
      // The second wait begins after the refusal.
      for (int i = 0; i < 2; i++) {
        assertThatThrownBy(story.saved()::join).hasMessageContaining("a reader may not edit");
      }
    }
  }

  /// Lays out one artifact as `mvn install` does.
  private static void install(Path repository, String artifact, Path module) throws IOException {
    String name = artifact + "-" + VERSION;
    Path folder =
        Files.createDirectories(repository.resolve("org/quillhouse/" + artifact + "/" + VERSION));
    Files.copy(module.resolve("pom.xml"), folder.resolve(name + ".pom"));
    if (!module.equals(Launcher.root())) {
      Files.copy(module.resolve("target/" + name + ".jar"), folder.resolve(name + ".jar"));
      try (var sources = new ZipFile(module.resolve("target/" + name + "-sources.jar").toFile())) {
        assertThat(sources.stream()).anyMatch(it -> it.getName().endsWith(".java"));
      }
    }
  }
}
