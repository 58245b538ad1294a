package org.quillhouse.text.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.HostileHistory;
import org.quillhouse.text.ReplicaGroup;
import org.quillhouse.text.Seeds;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Side;

class BatchTest {
  private static final int ANY_WEIGHT = Integer.MAX_VALUE;

  @Test
  void aKeyOfThreeBytesIsReadOrRefusedAsTheJdkWould() {
    for (int lead : new int[] {0xE0, 0xE4, 0xED, 0xEF}) {
      for (int second = 0; second < 256; second++) {
        for (int third : new int[] {0x00, 0x7F, 0x80, 0xBD, 0xBF, 0xC0, 0xFF}) {
          byte[] key = {(byte) lead, (byte) second, (byte) third};
          var text = new String(key, UTF_8);
          if (Arrays.equals(text.getBytes(UTF_8), key)) {
            assertThat(new ByteReader(key).readUtf8(3)).isEqualTo(text);
          } else {
            assertThatThrownBy(() -> new ByteReader(key).readUtf8(3))
                .isInstanceOf(MalformedException.class);
          }
        }
      }
    }
  }

  @Test
  void anyListOfEditsComesBackAsItWasWithinItsOwnWeight() {
    Seeds.forEach(
        300,
        random -> {
          var edits = new ArrayList<>(HostileHistory.generate(random, 1 << random.nextInt(12)));
          if (random.nextBoolean()) {
            Collections.shuffle(edits, random);
          }
          int weight = edits.stream().mapToInt(Edit::weight).sum();

          for (byte[] bytes : List.of(Batch.encode(edits), Batch.pack(edits))) {
            assertThat(Batch.decode(bytes, weight)).isEqualTo(edits);
            assertMalformed(bytes, weight - 1);
          }
        });
  }

  /// A thread's small batches share one reader and one writer. A `GrowingBatch` and a `Taker` each
  /// have their own.
  @Test
  void aSmallBatchIsWrittenAndReadTheSameWhateverCameBeforeIt() {
    Seeds.forEach(
        100,
        random -> {
          List<Edit> history = HostileHistory.generate(random, 100);
          for (int from = 0; from < history.size(); from++) {
            int to = Math.min(history.size(), from + 1 + random.nextInt(RowScratch.MOST_EDITS));
            var fresh = new GrowingBatch(0);
            history.subList(from, to).forEach(fresh::add);
            byte[] bytes = Batch.encode(history.subList(from, to));
            assertThat(bytes).isEqualTo(fresh.soFar().toBytes());

            if (random.nextBoolean()) {
              bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
            }
            assertThat(unlessMalformed(() -> Batch.decode(bytes, ANY_WEIGHT)))
                .isEqualTo(unlessMalformed(() -> decodeWithANewReader(bytes)));
          }
        });
  }

  /// Damage may go unnoticed in an edit that is skipped, but must not change what is returned.
  @Test
  void theNewsInABatchAreJustItsEditsThatEndBeyondWhatIsKnown() {
    Seeds.forEach(
        300,
        random -> {
          List<Edit> edits = HostileHistory.generate(random, 1 + random.nextInt(200));
          var counts = new HashMap<Author, Integer>();
          edits.forEach(it -> counts.put(it.author(), random.nextInt(it.end() + 2)));
          ToIntFunction<Author> known = author -> counts.getOrDefault(author, 0);
          byte[] bytes = random.nextBoolean() ? Batch.encode(edits) : Batch.pack(edits);
          if (random.nextBoolean()) {
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
          }

          var news =
              unlessMalformed(() -> Batch.decodeNews(bytes, new AuthorTable(), ANY_WEIGHT, known));

          unlessMalformed(() -> Batch.decode(bytes, ANY_WEIGHT))
              .map(all -> all.stream().filter(it -> it.end() > known.applyAsInt(it.author())))
              .ifPresent(expected -> assertThat(news).contains(expected.toList()));
        });
  }

  private static List<Edit> decodeWithANewReader(byte[] bytes) {
    var edits = new ArrayList<Edit>();
    Batch.decode(
        bytes,
        new AuthorTable(),
        ANY_WEIGHT,
        in -> {
          edits.add(in.edit());
          return edits.getLast().weight();
        });
    return edits;
  }

  private static Optional<List<Edit>> unlessMalformed(Supplier<List<Edit>> decoding) {
    try {
      return Optional.of(decoding.get());
    } catch (MalformedException _) {
      return Optional.empty();
    }
  }

  @Test
  void aCrowdWithLongNamesIsNotMistakenForABomb() {
    List<Edit.Insert> edits =
        IntStream.range(0, 100)
            .mapToObj(i -> new Author("x".repeat(128), i))
            .map(author -> new Edit.Insert(author, 0, null, null, Side.RIGHT, "x"))
            .toList();

    assertThat(Batch.decode(Batch.pack(edits), 1300)).isEqualTo(edits);
  }

  @Test
  void aReaderCanJoinAStreamLateAndSurviveABadBatch() {
    Seeds.forEach(
        100,
        random -> {
          var writer = new AuthorTable();
          var reader = new AuthorTable();
          for (Edit edit : HostileHistory.generate(random, 100)) {
            var latecomer = new AuthorTable(writer.authors());
            byte[] bytes = Batch.encode(List.of(edit), writer);
            byte[] cut = Arrays.copyOf(bytes, bytes.length - 1);

            assertThatThrownBy(() -> Batch.decode(cut, reader, ANY_WEIGHT))
                .isInstanceOf(MalformedException.class);
            assertThat(Batch.decode(bytes, reader, ANY_WEIGHT)).containsExactly(edit);
            assertThat(Batch.decode(bytes, latecomer, ANY_WEIGHT)).containsExactly(edit);
          }
        });
  }

  @Test
  void aKeystrokeTakesAFewBytes() {
    ReplicaGroup group = ReplicaGroup.withText("x".repeat(10_000));
    ReplicaGroup.Person ana = group.person("ana");
    var stream = new AuthorTable();
    ana.type(0, "x".repeat(10_000));
    Batch.encode(ReplicaGroup.everything(ana.replica), stream);
    ana.clock += 60;

    assertThat(Batch.encode(List.of(ana.type(15_000, "a")), stream)).hasSizeLessThanOrEqualTo(20);
    assertThat(Batch.encode(List.of(ana.type(15_001, "b")), stream)).hasSizeLessThanOrEqualTo(8);
  }

  @Test
  void aBatchCutShortAnywhereOrWithMoreAfterItIsRefused() {
    List<Edit> edits = HostileHistory.generate(new Random(1), 100);
    for (byte[] bytes : List.of(Batch.encode(edits), Batch.pack(edits))) {
      for (int length = 0; length < bytes.length; length++) {
        assertMalformed(Arrays.copyOf(bytes, length), ANY_WEIGHT);
      }
      assertMalformed(Arrays.copyOf(bytes, bytes.length + 1), ANY_WEIGHT);
    }
  }

  @Test
  void aBombIsRefusedBeforeItIsInflated() {
    var author = new Author("mallory", 1);
    String text = "x".repeat(20_000_000);
    byte[] bomb = Batch.pack(List.of(new Edit.Insert(author, 0, null, null, Side.RIGHT, text)));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    assertMalformed(new byte[0], 0);

    long before = threads.getCurrentThreadAllocatedBytes();
    assertMalformed(bomb, 1 << 20);

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(2_000_000);
  }

  private static void assertMalformed(byte[] bytes, int maxWeight) {
    assertThatThrownBy(() -> Batch.decode(bytes, maxWeight)).isInstanceOf(MalformedException.class);
  }
}
