package org.quillhouse.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OldClusterFolderTest {
  @Test
  void aFolderFromBeforeIdsGetsItsOwnFromTheNextCommand(@TempDir Path dir) throws IOException {
    Path folder = dir.resolve("desk");
    run(
        folder,
        "init",
        "--node=a,a,127.0.0.1:7100",
        "--node=b,b,127.0.0.1:7110",
        "--node=c,c,127.0.0.1:7120");
    Path file = folder.resolve("desk.id");
    String id = Files.readString(file);
    Files.delete(file);

    run(folder, "token", "--user=ana", "--role=editor");

    assertThat(file).hasContent(id);
  }

  private static void run(Path folder, String... arguments) {
    String[] all =
        Stream.concat(Stream.of(arguments), Stream.of("--dir=" + folder)).toArray(String[]::new);
    assertThat(Quillhouse.commandLine().execute(all)).isZero();
  }
}
