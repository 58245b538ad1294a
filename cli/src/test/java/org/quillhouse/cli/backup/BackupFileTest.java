package org.quillhouse.cli.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.sync.ChangeTime;

final class BackupFileTest {
  private static final Path FOLDER = Path.of("/old");

  private static final BackupMoment MOMENT = new BackupMoment(Instant.ofEpochMilli(3), 2);

  private final Path path;

  BackupFileTest(@TempDir Path dir) throws IOException {
    path = dir.resolve("backup");
    try (var file = new BackupFile(path)) {
      file.writer().add(new BackupEntry("story", List.of("batch".getBytes(ISO_8859_1))));
      file.writer()
          .add(new BackupEntry("dated", List.of(), Optional.of(new ChangeTime(5, 6)), 4, true));
      file.writer().addOrders(Map.of("key", new GossipMap.Entry(2, "value")));
      file.finish(
          List.of(new Succession("new", "next", "first", 8, "last", true)),
          new BackupOrigin(7, 9, FOLDER),
          MOMENT);
    }
  }

  @Test
  void itsBytesDoNotChangeWithoutANewNumber() throws IOException {
    try (var in = new GZIPInputStream(Files.newInputStream(path))) {
      assertThat(new String(in.readAllBytes(), ISO_8859_1))
          .as("a change to a released format needs a new number: see docs/maintain/formats.md")
          .isEqualTo(
              "quillhouse backup 7\n"
                  + "\0\0\0\0"
                  + "\1\0\5story\0\0\0\1\0\0\0\5batch\0\0\0\0\0\0\0\0\0\0"
                  + "\352\245\044\263\353\126\004\070"
                  + "\1\0\5dated\0\0\0\0\1\0\0\0\0\0\0\0\5\0\0\0\0\0\0\0\6\0\0\0\0\0\0\0\4\1"
                  + "\350\247\335\123\050\247\114\331"
                  + "\0"
                  + "\0\0\0\1\0\3new\0\4next\0\5first\0\0\0\0\0\0\0\10\0\4last\1"
                  + "\0\0\0\0\0\0\0\7\0\0\0\0\0\0\0\11\0\4/old"
                  + "\0\0\0\0\0\0\0\3\0\0\0\0\0\0\0\2\0\0\0\0\0\0\0\3"
                  + "\0\0\0\1\0\3key\0\0\0\0\0\0\0\2\0\5value"
                  + "\207\260\031\142");
    }
  }

  @Test
  void theArchivingsOfFormatFourAreFinished() throws IOException {
    try (var out = new GZIPOutputStream(Files.newOutputStream(path))) {
      String older =
          "quillhouse backup 4\n\0\0\0\0\0"
              + "\0\0\0\1\0\3new\0\4next\0\5first\0\0\0\0\0\0\0\10"
              + "\0\0\0\0\0\0\0\7\0\0\0\0\0\0\0\11\0\4/old"
              + "\0\0\0\0\0\0\0\3\0\0\0\0\0\0\0\2\0\0\0\0\0\0\0\3";
      out.write(older.getBytes(ISO_8859_1));
    }
    var archived = new ArrayList<Succession>();

    assertThat(BackupFile.read(path, archived::add, _ -> {}).moment()).contains(MOMENT);
    assertThat(archived).containsExactly(new Succession("new", "next", "first", 8, "", false));
  }

  @Test
  void itNamesItsDeskAndAnOlderOneIsStillRead() throws IOException {
    assertThat(BackupFile.read(path, _ -> {}, _ -> {}).firstClusterId()).hasValue(7);

    try (var out = new GZIPOutputStream(Files.newOutputStream(path))) {
      out.write("quillhouse backup 2\n\0\0\0\0\0".getBytes(ISO_8859_1));
    }

    assertThat(BackupFile.read(path, _ -> {}, _ -> {}).firstClusterId()).isEmpty();
  }

  @Test
  void aStoryKeepsItsTimeAndThoseOfTheFormatWithoutTimesAreStillRead() throws IOException {
    var entries = new ArrayList<BackupEntry>();
    BackupFile.read(path, _ -> {}, entries::add);
    try (var out = new GZIPOutputStream(Files.newOutputStream(path))) {
      String older =
          "quillhouse backup 2\n"
              + "\0\0\0\1\0\3old\0\3new\0\5first\0\0\0\0\0\0\0\7"
              + "\1\0\5story\0\0\0\1\0\0\0\5batch"
              + "\0"
              + "\0\0\0\0\0\0\0\7";
      out.write(older.getBytes(ISO_8859_1));
    }

    assertThat(BackupFile.read(path, _ -> {}, entries::add).firstClusterId()).hasValue(7);

    assertThat(entries)
        .extracting(BackupEntry::time)
        .containsExactly(Optional.empty(), Optional.of(new ChangeTime(5, 6)), Optional.empty());
    assertThat(entries.getLast().batches()).containsExactly("batch".getBytes(ISO_8859_1));
  }

  @Test
  void anArchivingWhoseRepeatHasRecordedItMeanwhileGoesOn(@TempDir Path dir) throws IOException {
    var records = new ArchivingRecords(new BackupOrigin(7, 9, dir));
    var orders = List.of(new Succession("new", "next", "first", 8, "last", true));
    var repeatedWhileWritten =
        new AbstractList<Succession>() {
          @Override
          public Succession get(int index) {
            assertThatCode(() -> records.save("next", orders, List.of()))
                .doesNotThrowAnyException();
            return orders.get(index);
          }

          @Override
          public int size() {
            return orders.size();
          }
        };

    records.save("next", repeatedWhileWritten, List.of());

    assertThat(records.orders()).isEqualTo(orders);
  }

  @Test
  void ofTwoAtOnceTheOneThatBeganLaterIsKept() throws Exception {
    try (var first = new BackupFile(path);
        var second = later();
        var third = later()) {
      second.finish(List.of(), new BackupOrigin(2, 9, FOLDER), MOMENT);
      third.finish(List.of(), new BackupOrigin(3, 9, FOLDER), MOMENT);

      assertThatThrownBy(() -> first.finish(List.of(), new BackupOrigin(1, 9, FOLDER), MOMENT))
          .hasMessageContaining("began later");
    }

    assertThat(BackupFile.read(path, _ -> {}, _ -> {}).firstClusterId()).hasValue(3);
  }

  @Test
  void oneIsKeptOnAShareThatRefusesToSetItsTime() throws IOException {
    BackupFile.Dater refuses =
        (draft, _) -> {
          throw new FileSystemException(draft.toString(), null, "Operation not permitted");
        };
    try (var file = new BackupFile(path, refuses)) {
      file.finish(List.of(), new BackupOrigin(8, 9, FOLDER), MOMENT);
    }

    assertThat(BackupFile.read(path, _ -> {}, _ -> {}).firstClusterId()).hasValue(8);
  }

  private BackupFile later() throws IOException, InterruptedException {
    Thread.sleep(20);
    return new BackupFile(path);
  }

  @Test
  void aFlippedBitCostsOnlyItsOwnStoryOrIsRefused() throws IOException {
    byte[] whole = Files.readAllBytes(path);
    int words = new String(whole, ISO_8859_1).indexOf("batch");
    List<String> sound = contents();

    for (int bit = 0; bit < 8 * whole.length; bit++) {
      byte[] flipped = whole.clone();
      flipped[bit / 8] ^= (byte) (1 << bit % 8);
      Files.write(path, flipped);

      var got = new ArrayList<String>();
      Throwable refusal = catchThrowable(() -> got.addAll(contents()));

      List<String> firstDamaged = List.of("story is damaged", sound.get(1), sound.get(2));
      if (words <= bit / 8 && bit / 8 < words + "batch".length()) {
        assertThat(got).isEqualTo(firstDamaged);
      } else if (refusal == null) {
        assertThat(got)
            .isIn(sound, firstDamaged, List.of(sound.get(0), "dated is damaged", sound.get(2)));
      } else {
        assertThat(refusal).isInstanceOf(IOException.class);
      }
    }
  }

  /// Each story, and then all the rest.
  private List<String> contents() throws IOException {
    var all = new ArrayList<String>();
    var archived = new ArrayList<Succession>();
    BackupReader.Summary rest = BackupFile.read(path, archived::add, it -> all.add(spelled(it)));
    all.add("%s %s %s %s".formatted(archived, rest.origin(), rest.moment(), rest.orders()));
    return all;
  }

  private static String spelled(BackupEntry it) {
    return it.isMarkedDamaged()
        ? it.story() + " is damaged"
        : Arrays.deepToString(
            new Object[] {
              it.story(), it.batches().toArray(), it.time(), it.fingerprint(), it.continues()
            });
  }

  @Test
  void oneThatWasCutShortSaysSo() throws IOException {
    byte[] whole = Files.readAllBytes(path);
    for (int length = 0; length < whole.length; length++) {
      Files.write(path, Arrays.copyOf(whole, length));

      assertThatThrownBy(() -> BackupFile.read(path, _ -> {}, _ -> {}))
          .hasMessageContaining("it ends too soon");
    }
  }
}
