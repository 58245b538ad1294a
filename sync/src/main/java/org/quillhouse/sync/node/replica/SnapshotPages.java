package org.quillhouse.sync.node.replica;

import static org.quillhouse.text.edit.Preconditions.checkState;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.EditLists;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.DecodedPage;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Prerequisites;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.PageNeeds;
import org.quillhouse.text.history.Version;

/// A story's saved history as a list of packed pages that never change, and a short tail after
/// them.
///
/// The pages are both the snapshot on disk and what a newcomer is sent. So taking a snapshot and
/// serving an open cost one tail at most, however long the story, and can run between keystrokes.
///
/// Each page applies after those before it. A snapshot replaces the log, so steps in a gap between
/// two pages would be on no part of the disk. Nothing comes between the pages of one transaction,
/// since a reader applies none of it before the last. Release 0.2.0 did not keep that rule, and its
/// snapshots are loaded as they are.
public final class SnapshotPages {
  public static final int PAGE_WEIGHT = 64 << 10;

  /// How far the packed tail may lag before it is packed again.
  private static final int STALE_WEIGHT = 4 << 10;

  private static final int REACH_BYTES_PER_AUTHOR = 24;

  /// @param reach how far the page takes each of its authors
  /// @param needs what must come before it, until it is added
  /// @param begun the end of each transaction that it begins and does not finish, until it is added
  /// @param weights of each user's edits in it, until it is added
  /// @param sums each author's checksum at its reach, once it is added
  public record Page(
      byte[] batch,
      Version reach,
      Version needs,
      Version begun,
      int weight,
      Map<String, Integer> weights,
      long[] sums) {
    public static Page of(byte[] batch, List<Edit> edits) {
      var weights = new HashMap<String, Integer>();
      edits.forEach(edit -> weights.merge(edit.author().user(), edit.weight(), Integer::sum));
      Version reach = Version.EMPTY.with(edits);
      var begun = new HashMap<Author, Integer>();
      for (Edit edit : edits) {
        int end = edit.number() + edit.transactionSteps();
        if (edit.needsSequel() && end > reach.count(edit.author())) {
          begun.put(edit.author(), end);
        }
      }
      return new Page(
          batch,
          reach,
          Version.of(Prerequisites.needsOf(edits)),
          Version.of(begun),
          EditLists.weight(edits),
          weights,
          new long[0]);
    }

    List<Long> sumsAsList() {
      return Arrays.stream(sums).boxed().toList();
    }

    static Page pack(List<Edit> edits) {
      return of(Batch.pack(edits), edits);
    }
  }

  private final StoryReplica replica;
  private final History saved;
  private final StoryUsageByUser usage;
  private final SavedChecksums checksums;
  private final List<Page> pages = new ArrayList<>();
  private final List<ReceiptIssuer.KeptTags> tags = new ArrayList<>();

  /// For each index up to the number of pages, the weight of the pages before it.
  private long[] weightsBefore = {0};

  private Version sealed = Version.EMPTY;

  /// Where the transactions end that the pages stop in the middle of.
  private Version unfinished = Version.EMPTY;

  private long sealAtWeight = PAGE_WEIGHT;
  private @Nullable Page recentTail;
  private long recentAtWeight;

  public SnapshotPages(StoryReplica replica) {
    this.replica = replica;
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
    return weightsBefore[pages.size()] - weightsBefore[index];
  }

  /// Whether the tail is empty, so that a page packed elsewhere can be the next one here.
  public boolean endsAtPage() {
    return sealed.covers(saved.version());
  }

  /// Whether the pages hold all that `page` builds on, and it goes on with a transaction that they
  /// leave unfinished.
  public boolean mayBeFollowedBy(Page page) {
    return sealed.covers(page.needs())
        && unfinished.stream()
            .allMatch(it -> page.reach().count(it.getKey()) > sealed.count(it.getKey()));
  }

  public void add(Page page) {
    checkState(sealed.covers(page.needs()), "a page would leave a gap in the snapshot");
    Version reach = saved.sharingAuthors(page.reach());
    long[] sums =
        reach.stream().mapToLong(it -> checksums.sumAt(it.getKey(), it.getValue())).toArray();
    pages.add(
        new Page(page.batch(), reach, Version.EMPTY, Version.EMPTY, page.weight(), Map.of(), sums));
    tags.add(new ReceiptIssuer.KeptTags());
    if (pages.size() == weightsBefore.length) {
      weightsBefore = Arrays.copyOf(weightsBefore, 2 * pages.size());
    }
    weightsBefore[pages.size()] = weightsBefore[pages.size() - 1] + page.weight();
    long bytes = page.batch().length + REACH_BYTES_PER_AUTHOR * reach.stream().count();
    page.weights().forEach((user, weight) -> usage.addPacked(user, bytes * weight / page.weight()));
    sealed = sealed.union(reach);
    unfinished = sealed.covers(unfinished) ? page.begun() : unfinished.union(page.begun());
    recentTail = null;
  }

  /// Takes a home's page into a guest's history, and for the next page here, at a quarter of the
  /// cost of applying its edits. Returns false, having changed nothing, if it must go that way.
  ///
  /// @param sums the [Page#sums] that the home has for it
  /// @throws MalformedException if it is bad, or does not apply
  public boolean load(byte[] batch, List<Long> sums) {
    if (!endsAtPage() || !unfinished.isEmpty()) {
      return false;
    }
    var page = new DecodedPage(batch, Protocol.MAX_BATCH_WEIGHT);
    page.checkEnd();
    if (sums.size() != page.writers().length || !replica.mayLoad(page)) {
      return false;
    }
    replica.loadSealedPage(page, sums);
    Version reach = Version.endsOf(page);
    if (!sealed.covers(reach) && reach.stream().allMatch(replica::hasSaved)) {
      var weights = new HashMap<String, Integer>();
      for (int i = 0; i < sums.size(); i++) {
        weights.merge(page.writers()[i].user(), page.weightOfWriter(i), Integer::sum);
      }
      int weight = weights.values().stream().mapToInt(Integer::intValue).sum();
      add(new Page(batch, reach, Version.EMPTY, Version.EMPTY, weight, weights, new long[0]));
    }
    return true;
  }

  /// Takes a laptop's page, which has just been saved, for the next one here. If it builds on the
  /// tail, or that has the rest of a transaction, the two are packed together, so that the pages
  /// behind it need not be. Says whether a page was added: a small one stays in the tail, and so
  /// does any behind a long tail.
  public boolean adopt(SavedPage page) {
    Author author = page.end().author();
    if (page.weight() < PAGE_WEIGHT / 8) {
      return false;
    } else if (unfinished.isEmpty() && buildsOnlyOnPages(page)) {
      Version reach = Version.of(Map.of(author, page.end().count()));
      Map<String, Integer> weights = Map.of(author.user(), page.weight());
      add(
          new Page(
              page.batch(),
              reach,
              Version.EMPTY,
              Version.EMPTY,
              page.weight(),
              weights,
              new long[0]));
      sealAtWeight += page.weight();
    } else if (saved.weight() - page.weight() < sealAtWeight) {
      add(Page.pack(saved.lacking(sealed, 2 * PAGE_WEIGHT)));
      sealAtWeight = endsAtPage() ? saved.weight() + PAGE_WEIGHT : sealAtWeight;
    } else {
      return false;
    }
    return true;
  }

  private boolean buildsOnlyOnPages(SavedPage page) {
    PageNeeds needs = page.needs();
    return needs != null
        ? needs.areWithin(sealed)
        : saved.canFollow(sealed, page.end().author(), page.edits().getFirst().number());
  }

  /// All that is on the pages.
  Version sealed() {
    return sealed;
  }

  /// Where a page's tags are kept, once a laptop has been sent them.
  ReceiptIssuer.KeptTags tagsOf(int index) {
    return tags.get(index);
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
