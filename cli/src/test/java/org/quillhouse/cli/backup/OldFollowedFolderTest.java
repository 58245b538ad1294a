package org.quillhouse.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.signoff.item.SignedText;
import org.quillhouse.sync.Formats;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.Replica;

/// A folder that 0.2.0 followed, and could not restore: two stories were archived during its first
/// copy, and somebody typed in their successors. Never record it again.
final class OldFollowedFolderTest {
  /// The SHA-256 of each successor's text, as the nodes of 0.2.0 gave it.
  private static final Map<String, String> SAVED =
      Map.of(
          "live.5691901428",
          "583cea23a7d0e18263c2f2b4116197657065551687ade6bfbf695631e37715a8",
          "court.3021795736",
          "7414c00696db04ba33cf325152674e819cae7e2f5e9db53cf439f1e905591fe5");

  private final Path dir;
  private final Path file;

  OldFollowedFolderTest(@TempDir Path dir) throws IOException {
    this.dir = dir;
    file = dir.resolve(FollowedFolder.FILE);
    try (var in =
        OldFollowedFolderTest.class.getResourceAsStream("/backup/archived-during-first-copy")) {
      Files.copy(Objects.requireNonNull(in), file);
    }
  }

  @Test
  void itRestoresWhole() throws IOException {
    assertThat(restored()).containsAllEntriesOf(SAVED).containsKeys("live", "court", "other");
  }

  @Test
  void itIsRewrittenBeforeItGrowsSoThatTheOldReleaseRefusesIt() throws Exception {
    Map<String, String> before = restored();

    try (var folder = new FollowedFolder(dir, new Checksum(5), 1 << 20)) {
      HeldStories held = folder.held().orElseThrow();
      folder.append(writer -> writer.finish(List.of(), held.origin(), held.moment()));
    }

    try (var channel = FileChannel.open(file)) {
      assertThat(new BackupParts(channel).formatOfFirst()).isEqualTo(Formats.BACKUP.newest());
    }
    assertThat(restored()).isEqualTo(before);
  }

  private Map<String, String> restored() throws IOException {
    var sums = new TreeMap<String, String>();
    try (var backup = new OpenBackup(dir)) {
      backup.read(
          _ -> {},
          entry -> {
            assertThat(StoryOnDisk.isSound(entry)).as(entry.story()).isTrue();
            var story = new Replica();
            entry.edits().forEach(story::apply);
            sums.put(entry.story(), SignedText.sha256Of(story.text()));
          });
    }
    return sums;
  }
}
