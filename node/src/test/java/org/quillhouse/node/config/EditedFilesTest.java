package org.quillhouse.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// An operator has opened a node's files in a text editor, and saved them.
class EditedFilesTest {
  @TempDir Path dir;

  record Settings(Map<String, Long> limits) {}

  @Test
  void aSettingThatIsGivenTwiceIsRefusedByNameAndLine() throws IOException {
    Path file =
        Files.writeString(
            dir.resolve("node.json"),
            """
            {
              "limits": {"written_bytes_per_day": 5000000000},
              "limits": {}
            }
            """);

    assertThatThrownBy(() -> Json.read(file, Settings.class))
        .hasMessageContainingAll("node.json", "line 3", "Duplicate", "limits");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE"})
  void aKeyWithAByteOrderMarkIsRefusedForThat(String encoding) throws IOException {
    String text = "\ufeff" + ClusterSecret.generate().fileText();
    Path file = Files.writeString(dir.resolve("cluster.key"), text, Charset.forName(encoding));

    assertThatThrownBy(() -> ClusterSecret.read(file))
        .hasMessageContainingAll("cluster.key", "byte order mark", "UTF-16");
  }

  @Test
  void aKeyWithWindowsLineEndsIsTheSameKey() throws IOException {
    ClusterSecret secret = ClusterSecret.generate();
    Path file =
        Files.writeString(dir.resolve("cluster.key"), secret.fileText().replace("\n", "\r\n"));

    assertThat(ClusterSecret.read(file).issuer()).isEqualTo(secret.issuer());
  }
}
