package org.quillhouse.node.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.sync.node.env.Disk;

class StoreConditionTest {
  /// The store then has the old copy's log and the newest, but not the one between them.
  @Test
  void anOldCopyLaidOverAStoreLeavesAGapInItsJournalWhichIsDamage(
      @TempDir Path store, @TempDir Path old) throws IOException {
    run(store, "Verdict");
    copy(store, old);
    run(store, "Verdict: not");
    run(store, "Verdict: not guilty");
    copy(old, store);

    assertThat(StoreCondition.of(store, /* readsEveryBlock= */ false))
        .isEqualTo(new StoreCondition.Damaged("its journal is damaged: record 1 is missing"));
  }

  private static void run(Path folder, String text) {
    try (RocksStore store = RocksStore.open(folder)) {
      store.commit(List.of(new Disk.Put("story".getBytes(UTF_8), text.getBytes(UTF_8))));
    }
  }

  private static void copy(Path from, Path to) throws IOException {
    for (Path file : FileTrees.list(from)) {
      Files.copy(file, to.resolve(file.getFileName()), REPLACE_EXISTING);
    }
  }
}
