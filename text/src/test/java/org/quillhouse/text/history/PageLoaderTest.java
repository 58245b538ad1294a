package org.quillhouse.text.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.HostileHistory;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.AuthorTable;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.DecodedPage;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// Reading a page straight into a history must be the same as decoding it and applying each edit.
public class PageLoaderTest {
  private static final int MAX_WEIGHT = 100_000;

  @Test
  void aPageWholeOrDamagedDoesWhatItsEditsWouldOneByOne() {
    for (int seed = 0; seed < 300; seed++) {
      var random = new Random(seed);
      List<Edit> edits = HostileHistory.generate(random, 60);
      List<Edit> known = edits.subList(0, 40);
      // It may overlap what is known, or leave a gap.
      List<Edit> next = HostileHistory.recut(random, edits.subList(random.nextInt(37, 42), 60));
      checkAgainstEditByEdit(known, Batch.pack(next));
      for (int damages = 0; damages < 100; damages++) {
        byte[] page = Batch.encode(next);
        int at = random.nextInt(page.length);
        page[at] =
            (byte) (random.nextBoolean() ? page[at] + 1 : page[at] ^ (1 << random.nextInt(8)));
        checkAgainstEditByEdit(known, page);
      }
    }
  }

  @Test
  void aDeletedSelectionIsAppliedWholeOrNotAtAllWhereverItsPageIsCutOrDamaged() {
    for (int seed = 0; seed < 300; seed++) {
      var random = new Random(seed);
      var replica = new Replica();
      var known = new ArrayList<Edit>();
      for (int i = 0; i < 40; i++) {
        var author = new Author("ana", random.nextInt(4));
        known.add(replica.insert(author, random.nextInt(replica.length() + 1), "word", 0));
      }
      var next = new ArrayList<Edit>();
      for (int i = 0; i < 5; i++) {
        int from = random.nextInt(replica.length() - 12);
        next.addAll(replica.delete(new Author("ben", i % 2), from, from + 12, 0));
      }
      checkAgainstEditByEdit(known, Batch.seal(next));
      checkAgainstEditByEdit(known, Batch.encode(next.subList(0, random.nextInt(next.size()))));
      for (int damages = 0; damages < 100; damages++) {
        byte[] page = Batch.encode(next);
        page[random.nextInt(page.length)] ^= (byte) (1 << random.nextInt(8));
        checkAgainstEditByEdit(known, page);
      }
    }
  }

  @Test
  void roomThatWasMadeForAnAuthorWhoWroteNoMoreIsGivenBack() {
    var random = new Random(1);
    var replica = new Replica();
    var pages = new ArrayList<byte[]>();
    for (int page = 0; page < 60; page++) {
      var author = new Author("ana", page / 10);
      pages.add(
          Batch.encode(
              IntStream.range(0, 1_000)
                  .mapToObj(
                      _ -> replica.insert(author, random.nextInt(replica.length() + 1), "x", 0))
                  .toList()));
    }

    History loaded = History.of(pages);

    assertThat(loaded.sizeBytes()).isLessThan(replica.history().sizeBytes() * 5 / 4);
    assertThat(new Replica(loaded).text()).isEqualTo(replica.text());
  }

  public static void checkAgainstEditByEdit(List<Edit> known, byte[] page) {
    var slow = new History();
    var quick = new History();
    known.forEach(slow::apply);
    known.forEach(quick::apply);

    var decoded = new ArrayList<Edit>();
    var fromRows = new ArrayList<Edit>();
    assertThat(takes(() -> fromRows.addAll(new DecodedPage(page, MAX_WEIGHT).edits())))
        .isEqualTo(takes(() -> decoded.addAll(Batch.decode(page, MAX_WEIGHT))));
    assertThat(fromRows).isEqualTo(decoded);
    if (!decoded.isEmpty()) {
      assertThat(Version.endsOf(new DecodedPage(page, MAX_WEIGHT)))
          .isEqualTo(Version.endsOf(decoded))
          .isEqualTo(Version.EMPTY.with(decoded));
    }

    boolean slowTook =
        takes(() -> Batch.decode(page, new AuthorTable(), MAX_WEIGHT, oneByOne(slow)));

    assertThat(takes(() -> quick.applyPage(page, MAX_WEIGHT, new TransactionAssembler(quick))))
        .isEqualTo(slowTook);
    assertThat(quick.weight()).isEqualTo(slow.weight());
    assertThat(quick.lacking(Version.EMPTY, Integer.MAX_VALUE))
        .isEqualTo(slow.lacking(Version.EMPTY, Integer.MAX_VALUE));
  }

  private static Batch.Taker oneByOne(History history) {
    var assembler = new TransactionAssembler(history);
    return in -> {
      Edit edit = in.edit();
      assembler.add(edit).forEach(history::load);
      return edit.weight();
    };
  }

  private static boolean takes(Runnable reading) {
    try {
      reading.run();
      return true;
    } catch (MalformedException _) {
      return false;
    }
  }
}
