package org.quillhouse.sync.node.replica;

import static org.quillhouse.text.edit.Preconditions.checkState;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.EditLists;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Prerequisites;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;

/// A story's saved history as a list of packed pages that never change, and a short tail after
/// them.
///
/// The pages are both the snapshot on disk and what a newcomer is sent. So taking a snapshot and
/// serving an open cost one tail at most, however long the story, and can run between keystrokes.
///
/// Each page applies after those before it. A snapshot replaces the log, so steps in a gap between
/// two pages would be on no part of the disk.
public final class SnapshotPages {
  public static final int PAGE_WEIGHT = 64 << 10;

  /// How far the packed tail may lag before it is packed again.
  private static final int STALE_WEIGHT = 4 << 10;

  private static final int REACH_BYTES_PER_AUTHOR = 16;

  /// @param reach how far the page takes each of its authors
  /// @param needs what must come before it, until it is added
  /// @param weights of each user's edits in it, until it is added
  /// @param sums each author's checksum at its reach, once it is added
  public record Page(
      byte[] batch,
      Version reach,
      Version needs,
      int weight,
      Map<String, Integer> weights,
      long[] sums) {
    public static Page of(byte[] batch, List<Edit> edits) {
      var weights = new HashMap<String, Integer>();
      edits.forEach(edit -> weights.merge(edit.author().user(), edit.weight(), Integer::sum));
      return new Page(
          batch,
          Version.EMPTY.with(edits),
          Version.of(Prerequisites.needsOf(edits)),
          EditLists.weight(edits),
          weights,
          new long[0]);
    }

    static Page pack(List<Edit> edits) {
      return of(Batch.pack(edits), edits);
    }
  }

  private final History saved;
  private final StoryUsageByUser usage;
  private final SavedChecksums checksums;
  private final List<Page> pages = new ArrayList<>();
  private Version sealed = Version.EMPTY;
  private long sealAtWeight = PAGE_WEIGHT;
  private @Nullable Page recentTail;
  private long recentAtWeight;

  public SnapshotPages(StoryReplica replica) {
    saved = replica.saved();
    usage = replica.usage();
    checksums = new SavedChecksums(replica);
  }

  public int size() {
    return pages.size();
  }

  public Page get(int index) {
    return pages.get(index);
  }

  long weightFrom(int index) {
    return pages.subList(index, pages.size()).stream().mapToLong(Page::weight).sum();
  }

  /// Whether the tail is empty, so that a page packed elsewhere can be the next one here.
  public boolean endsAtPage() {
    return sealed.covers(saved.version());
  }

  /// Whether the pages hold all that `page` builds on.
  public boolean mayBeFollowedBy(Page page) {
    return sealed.covers(page.needs());
  }

  public void add(Page page) {
    checkState(mayBeFollowedBy(page), "a page would leave a gap in the snapshot");
    Version reach = saved.sharingAuthors(page.reach());
    long[] sums =
        reach.stream().mapToLong(it -> checksums.sumAt(it.getKey(), it.getValue())).toArray();
    pages.add(new Page(page.batch(), reach, Version.EMPTY, page.weight(), Map.of(), sums));
    long bytes = page.batch().length + REACH_BYTES_PER_AUTHOR * reach.stream().count();
    page.weights().forEach((user, weight) -> usage.addPacked(user, bytes * weight / page.weight()));
    sealed = sealed.union(reach);
    recentTail = null;
  }

  /// Takes a laptop's page, which has just been saved, for the next one here. If it builds on the
  /// tail, the two are packed together, so that the pages behind it need not be. Says whether a
  /// page was added: a small one stays in the tail, and so does any behind a long tail.
  public boolean adopt(SavedPage page) {
    Author author = page.end().author();
    if (page.weight() < PAGE_WEIGHT / 8) {
      return false;
    } else if (saved.canFollow(sealed, author, page.edits().getFirst().number())) {
      Version reach = Version.of(Map.of(author, page.end().count()));
      Map<String, Integer> weights = Map.of(author.user(), page.weight());
      add(new Page(page.batch(), reach, Version.EMPTY, page.weight(), weights, new long[0]));
      sealAtWeight += page.weight();
    } else if (saved.weight() - page.weight() < sealAtWeight) {
      add(Page.pack(saved.lacking(sealed, 2 * PAGE_WEIGHT)));
      sealAtWeight = endsAtPage() ? saved.weight() + PAGE_WEIGHT : sealAtWeight;
    } else {
      return false;
    }
    return true;
  }

  /// Cheap enough to ask after every edit.
  public boolean maySeal() {
    return saved.weight() >= sealAtWeight;
  }

  /// Packs one more page if the tail has about filled one, and says whether it did.
  public boolean seal() {
    List<Edit> edits = saved.lacking(sealed, PAGE_WEIGHT);
    int room = PAGE_WEIGHT - EditLists.weight(edits);
    if (room > PAGE_WEIGHT / 8 && sealed.with(edits).covers(saved.version())) {
      sealAtWeight = saved.weight() + room;
      return false;
    }
    add(Page.pack(edits));
    return true;
  }

  /// The saved edits that are on no page.
  public List<Edit> tail() {
    return saved.lacking(sealed, Integer.MAX_VALUE);
  }

  /// Most of the tail, packed once for a crowd that opens the story together.
  Page recentTail() {
    if (recentTail == null || saved.weight() - recentAtWeight > STALE_WEIGHT) {
      recentTail = Page.pack(saved.lacking(sealed, PAGE_WEIGHT));
      recentAtWeight = saved.weight();
    }
    return recentTail;
  }

  /// The whole saved history.
  public List<byte[]> batches() {
    var batches = new ArrayList<byte[]>();
    pages.forEach(page -> batches.add(page.batch()));
    batches.add(Batch.encode(tail()));
    return batches;
  }
}
