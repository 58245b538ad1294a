package org.quillhouse.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.config.ClusterFile;
import org.quillhouse.node.config.ClusterFolder;

final class ClusterFileTest {
  @Test
  void aCopiedFolderNamesItsOwnFilesAndNotTheOriginals(@TempDir Path scratch) throws IOException {
    var copy = new ClusterFolder(Files.createDirectory(scratch.resolve("copy")));

    copy.write(fileFor(scratch.resolve("original")));

    assertThat(copy.clusterFile()).isEqualTo(fileFor(copy.path()));
  }

  private static ClusterFile fileFor(Path dir) {
    return new ClusterFile(
        List.of(
            new ClusterFile.Entry(
                "a1", "a", "https://a1", dir + "/nodes/a1/node.json", dir + "/nodes/a1/data"),
            new ClusterFile.Entry(
                "b1", "b", "https://b1", dir + "/nodes/b1/node.json", "/mnt/another-disk")),
        dir + "/ca.pem");
  }
}
