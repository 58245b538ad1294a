package org.quillhouse.node.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class UnsavedAuditTest {
  private static final AuditEntry READ = new AuditEntry(Instant.EPOCH, "leaker", "read", "text");

  @TempDir Path dir;

  @Test
  void aCrawlerLeavesRoomForOthersWhoseEntriesAreSavedFirst() {
    UnsavedAudit unsaved = start();
    var open = new AuditEntry(Instant.EPOCH, "crawler", "open", "");

    assertThat(IntStream.range(0, 200).filter(it -> unsaved.tryAdd("s" + it, open).isPresent()))
        .hasSize(50);
    assertThat(unsaved.tryAdd("rates", READ)).isPresent();
    assertThat(unsaved.stories()).startsWith("rates");
  }

  @Test
  void anEntryOutlastsEveryCrashUntilItIsSaved() {
    UnsavedAudit before = start();
    assertThat(before.tryAdd("rates", READ).orElseThrow()).isCompletedWithValue(true);
    assertThat(before.tryAdd("bribes", READ).orElseThrow()).isCompletedWithValue(true);

    start().onSaved("rates", List.of(READ));
    UnsavedAudit after = start();
    assertThat(after.of("bribes")).containsExactly(READ);

    after.stories().forEach(it -> after.onSaved(it, List.of(READ)));
    assertThat(start().count()).isZero();
  }

  @Test
  void entriesThatComeDuringOneWriteShareTheNextAndAreNotDurableBefore() {
    var writes = new ArrayList<Runnable>();
    var unsaved = new UnsavedAudit(new AuditFile(dir), writes::add, 100);

    var durable = Stream.of("a", "b").map(it -> unsaved.tryAdd(it, READ).orElseThrow()).toList();

    assertThat(durable).noneMatch(CompletableFuture::isDone);
    assertThat(writes).hasSize(1);
    writes.getFirst().run();
    assertThat(durable).allMatch(CompletableFuture::join);
  }

  @Test
  void aWriteThatFailsSaysSoAndTheNextHasItsEntryToo() throws IOException {
    UnsavedAudit unsaved = start();
    unsaved.tryAdd("first", READ);
    Files.delete(dir.resolve("audit.log"));

    assertThat(unsaved.tryAdd("second", READ).orElseThrow()).isCompletedWithValue(false);
    assertThat(unsaved.tryAdd("third", READ).orElseThrow()).isCompletedWithValue(true);

    assertThat(start().stories()).containsExactlyInAnyOrder("first", "second", "third");
  }

  @Test
  void whatAnEarlierReleaseLeftAtItsStopIsTakenUp() throws IOException {
    Files.writeString(
        dir.resolve("audit.json"),
        """
        {"stories":{"rates":[{"at":"1970-01-01T00:00:00Z","user":"leaker","action":"read","detail":"text"}]}}
        """);

    start().tryAdd("bribes", READ);

    assertThat(dir.resolve("audit.json")).doesNotExist();
    assertThat(start().of("rates")).containsExactly(READ);
  }

  @Test
  void damageToTheFileCostsOnlyTheLinesThatItTouches() throws IOException {
    var file = new AuditFile(dir);
    List<AuditFile.Line> lines =
        IntStream.range(0, 8)
            .mapToObj(it ->
                new AuditFile.Line(
                    "s" + it, new AuditEntry(Instant.EPOCH, "é\n\u2028" + it, "read", "")))
            .toList();
    file.replace(lines);
    byte[] sound = Files.readAllBytes(dir.resolve("audit.log"));
    assertThat(file.read()).isEqualTo(lines);
    for (int seed = 0; seed < 500; seed++) {
      var random = new SplittableRandom(seed);
      byte[] bytes = Arrays.copyOf(sound, sound.length - random.nextInt(20));
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      Files.write(dir.resolve("audit.log"), bytes);

      assertThat(file.read()).as("seed %d", seed).filteredOn(lines::contains).hasSizeGreaterThan(4);
    }
  }

  private UnsavedAudit start() {
    return new UnsavedAudit(new AuditFile(dir), Runnable::run, 100);
  }
}
