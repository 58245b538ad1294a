package org.quillhouse.sync.node.replica;

import static org.quillhouse.text.edit.Preconditions.checkState;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Side;

/// Loads a made-up story a few times, so that the JVM has compiled that code when the first long
/// story comes. A node's start leaves a processor idle for a second, and the seconds after it do
/// not. It shares nothing with the node, so any thread may run it.
public final class LoadingWarmUp {
  private static final int AUTHORS = 50;
  private static final int PAGES = 4;
  private static final int BURSTS_A_PAGE = 700;
  private static final int LOADS = 12;

  private LoadingWarmUp() {}

  public static void run(Checksum checksum) {
    List<byte[]> batches = madeUpPages();
    for (int load = 0; load < LOADS; load++) {
      loadAsAGuest(loadAsAHome(batches, checksum), checksum);
    }
  }

  private static SnapshotPages loadAsAHome(List<byte[]> batches, Checksum checksum) {
    var replica = new StoryReplica(checksum);
    var pages = new SnapshotPages(replica);
    for (byte[] batch : batches) {
      List<Edit> edits = Batch.decode(batch, Integer.MAX_VALUE);
      checkState(edits.stream().allMatch(replica::addSaved), "the made-up story does not apply");
      pages.add(SnapshotPages.Page.of(batch, edits));
    }
    return pages;
  }

  private static void loadAsAGuest(SnapshotPages sent, Checksum checksum) {
    var pages = new SnapshotPages(new StoryReplica(checksum));
    for (int i = 0; i < sent.size(); i++) {
      SnapshotPages.Page page = sent.get(i);
      checkState(pages.load(page.batch(), page.sumsAsList()), "a made-up page does not load");
    }
  }

  private static List<byte[]> madeUpPages() {
    var random = new SplittableRandom(1);
    var steps = new int[AUTHORS];
    var typed = new ArrayList<Id>();
    var pages = new ArrayList<byte[]>();
    while (pages.size() < PAGES) {
      var edits = new ArrayList<Edit>();
      for (int burst = 0; burst < BURSTS_A_PAGE; burst++) {
        // A page has each author's edits together.
        int who = burst * AUTHORS / BURSTS_A_PAGE;
        var author = new Author("user" + who, who + 1);
        Edit.Insert words = wordsOf(author, steps[who], typed, random);
        typed.add(new Id(author, words.number()));
        edits.add(words);
        if (random.nextInt(4) == 0) {
          var typo = new IdRange(author, words.end() - 2, words.end());
          edits.add(new Edit.Delete(author, words.end(), null, typo, /* backward= */ true));
        }
        steps[who] = edits.getLast().end();
      }
      pages.add(Batch.pack(edits));
    }
    return pages;
  }

  private static Edit.Insert wordsOf(
      Author author, int number, List<Id> typed, RandomGenerator random) {
    Id parent = typed.isEmpty() ? null : typed.get(random.nextInt(typed.size()));
    boolean isBesideAnother = parent != null && !parent.author().equals(author);
    return new Edit.Insert(
        author,
        number,
        new CausalStamp(typed.size(), isBesideAnother ? List.of(parent) : List.of()),
        parent,
        parent != null && random.nextBoolean() ? Side.LEFT : Side.RIGHT,
        "The jury’s verdict is in. ".substring(random.nextInt(22)));
  }
}
