package org.quillhouse.node.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class UnsavedAuditTest {
  private static final AuditEntry READ = new AuditEntry(Instant.EPOCH, "leaker", "read", "text");

  @Test
  void aCrawlerLeavesRoomForOthersWhoseEntriesAreSavedFirst(@TempDir Path dir) {
    var unsaved = new UnsavedAudit(dir.resolve("audit.json"), 100);
    var open = new AuditEntry(Instant.EPOCH, "crawler", "open", "");

    assertThat(IntStream.range(0, 200).filter(it -> unsaved.tryAdd("s" + it, open))).hasSize(50);
    assertThat(unsaved.tryAdd("rates", READ)).isTrue();
    assertThat(unsaved.stories()).startsWith("rates");
  }

  @Test
  void theFileIsKeptUntilItsEntriesAreSaved(@TempDir Path dir) {
    Path file = dir.resolve("audit.json");
    var before = new UnsavedAudit(file, 100);
    before.tryAdd("rates", READ);
    before.tryAdd("bribes", READ);
    before.close();
    assertThat(before.tryAdd("late", READ)).isFalse();

    var after = new UnsavedAudit(file, 100);
    after.load();
    after.onSaved("rates", List.of(READ));
    assertThat(after.of("bribes")).containsExactly(READ);
    assertThat(file).exists();

    after.onSaved("bribes", List.of(READ));
    assertThat(file).doesNotExist();
    assertThat(after.count()).isZero();
  }
}
