package org.quillhouse.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.signoff.item.SignOffs;

final class StoryCountTest {
  @Test
  void aBackupAndItsRestoreCountOnlyTheStoriesThatUsersWrote(@TempDir Path dir) throws IOException {
    Path path = dir.resolve("backup");
    try (var file = new BackupFile(path)) {
      for (String story : List.of("verdict", SignOffs.storedAs("verdict"), "_customers", "toll")) {
        file.writer().add(new BackupEntry(story, List.of()));
      }
      file.finish(List.of(), new BackupOrigin(7, 9, dir), new BackupMoment(Instant.EPOCH, 2));

      assertThat(file.writer().stories()).isEqualTo(2);
    }

    assertThat(BackupFile.read(path, _ -> {}, _ -> {}).stories()).isEqualTo(2);
  }
}
