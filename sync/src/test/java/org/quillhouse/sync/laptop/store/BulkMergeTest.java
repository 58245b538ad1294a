package org.quillhouse.sync.laptop.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.Clock;
import org.quillhouse.text.Replica;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;

class BulkMergeTest {
  private static final List<String> KEYS = List.of("a", "b", "é", "語", "😀", "word ".repeat(60));
  private static final BulkMerge.Goal[] GOALS = BulkMerge.Goal.values();

  /// Reporters' pages are merged in steps, any of which may be a false end, while the user types.
  /// Later pages build on that typing.
  @Test
  void keyByKeyInStepsAndInOneLoadGiveTheSameTextAndTheExactDifference() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new SplittableRandom(seed);
      var own = new Replica();
      var keyByKey = new Replica();
      var pages = new ArrayList<byte[]>();
      type(own, "user", 100, random);
      var merge = new BulkMerge(own.history(), 1, new StoppedClock());

      for (int step = random.nextInt(5); step >= 0; step--) {
        type(own, "user", 20, random);
        pages.addAll(deliver(own, keyByKey, random));
        var reporter = Replica.load(pages);
        type(reporter, "reporter" + random.nextInt(3), random.nextInt(400), random);
        List<byte[]> backlog = deliver(reporter, keyByKey, random);
        pages.addAll(backlog);
        List<Delivery> more = backlog.stream().map(it -> new Delivery(it, List.of())).toList();
        var work = merge.step(lackedBy(merge, own), more, GOALS[random.nextInt(GOALS.length)]);
        type(own, "user", 20, random);
        assertThat(work.get()).isTrue();
      }
      assertThat(merge.add(lackedBy(merge, own))).isTrue();
      pages.addAll(deliver(own, keyByKey, random));
      var screen = new StringBuilder(own.text());
      merge
          .difference()
          .tell(
              own,
              merge.replica(),
              (at, deleted, inserted) ->
                  screen.replace(
                      screen.offsetByCodePoints(0, at),
                      screen.offsetByCodePoints(0, at + deleted),
                      inserted));

      assertThat(keyByKey.text())
          .as("seed %d", seed)
          .isEqualTo(screen.toString())
          .isEqualTo(merge.replica().text())
          .isEqualTo(Replica.load(pages).text())
          .isEqualTo(TextSnapshot.of(History.of(pages)).text());
      merge.replica().checkInvariants();
    }
  }

  @Test
  void aPartOfADeliveryHasTheTagsOfItsOwnAuthors() {
    var replica = new Replica();
    var ben = new Author("ben", 1);
    List<Edit> edits =
        List.of(
            replica.insert(new Author("cy", 1), 0, "c", 0),
            replica.insert(ben, 0, "b", 0),
            replica.insert(new Author("ana", 1), 0, "a", 0));
    var whole = new Delivery(Batch.encode(edits), List.of(1L, 2L, 3L));

    Delivery part = whole.partOf(edits, author -> !author.equals(ben));

    assertThat(Batch.decode(part.batch(), 1_000)).containsExactly(edits.get(0), edits.get(2));
    assertThat(part.tags()).containsExactly(1L, 3L);
  }

  private static List<Edit> lackedBy(BulkMerge merge, Replica own) {
    return own.history().lacking(merge.history().version(), Integer.MAX_VALUE);
  }

  /// Gives `to` what it lacks edit by edit, as a watcher gets it, and returns the same as pages.
  private static List<byte[]> deliver(Replica from, Replica to, SplittableRandom random) {
    var pages = new ArrayList<byte[]>();
    for (Version has = to.history().version();
        !has.covers(from.history().version());
        has = to.history().version()) {
      List<Edit> edits = from.history().lacking(has, 100 + random.nextInt(3_000));
      edits.forEach(edit -> to.apply(edit, (_, _, _) -> {}));
      pages.add(Batch.pack(edits));
    }
    return pages;
  }

  private static void type(Replica replica, String user, int most, SplittableRandom random) {
    var author = new Author(user, 1);
    int caret = replica.length();
    for (int left = random.nextInt(most + 1); left > 0; left--) {
      caret = random.nextBoolean() ? random.nextInt(replica.length() + 1) : caret;
      if (caret > 0 && random.nextInt(4) == 0) {
        int count = 1 + random.nextInt(Math.min(caret, 30));
        replica.delete(author, caret - count, caret, 0);
        caret -= count;
      } else {
        caret += replica.insert(author, caret, KEYS.get(random.nextInt(KEYS.size())), 0).length();
      }
    }
  }

  private static final class StoppedClock implements Clock {
    @Override
    public long nowMillis() {
      return 0;
    }

    @Override
    public long epochMillis() {
      return 0;
    }

    @Override
    public void schedule(long delayMillis, Runnable task) {
      throw new AssertionError("a merge sets no timer");
    }
  }
}
