package org.quillhouse.node.search.index;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.disk.RocksDisk;
import org.quillhouse.node.search.index.PendingChanges.Change;
import org.quillhouse.node.search.index.PendingChanges.Reading;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.replica.HeapBudget;

/// One question to this node's stories. It is answered from the index, with the latest
/// [PendingChanges] laid over it, so the order of stories is current to the last keystroke.
///
/// It does not depend on the [Indexer] keeping up. It reads from the disk any story that it needs
/// and the index has not read, and searches those in a small index of its own. A plain list needs
/// the words of only the stories that it shows. What is too large, or finds no time or memory,
/// leaves its shard uncovered.
///
/// A page of the latest stories does not need one that last changed before the page's last row. So
/// its cost follows its length, however many stories the index lacks.
///
/// `caughtUpAt` always gives, for each shard, the time by which all that the answer needs was
/// written. For one thread, which must close it.
public final class Lookup implements AutoCloseable {
  private static final long MAX_KEPT_BYTES = 32 << 20;

  /// What `own` keeps of a story without its words: its beginning, and its fields.
  private static final long MAX_ROW_BYTES = 4L * StoryIndex.KEPT_CHARS;

  /// How long one search may spend on reading long stories for their passages.
  private static final int PASSAGES_MILLIS = 50;

  /// @param covered the shards of which nothing is missing or too old
  /// @param counts how many match in each shard, if that was asked
  /// @param readers see [StoryIndex#readers]
  /// @param restrictions see [StoryIndex#restrictions]
  public record Answer(
      List<StorySummary> summaries,
      BitSet covered,
      List<StoryCount.Part> counts,
      Map<String, Integer> readers,
      Map<Integer, Long> restrictions) {}

  /// What one answer is made from. A story's row and its count come from the same one of these.
  ///
  /// @param fresh see [#freshSummary]
  /// @param verdicts see [#isListedIn]
  private record Sources(
      Map<String, Boolean> verdicts,
      Map<String, StorySummary> fresh,
      StoryIndex.Snapshot index,
      StoryIndex.@Nullable Snapshot own)
      implements Closeable {
    @Override
    public void close() throws IOException {
      IOUtils.close(own, index);
    }

    List<StoryIndex.Snapshot> indexes() {
      return own == null ? List.of(index) : List.of(index, own);
    }
  }

  private final SearchQuery query;
  private final Predicate<StorySummary> isListed;
  private final Shards shards;
  private final PendingChanges changes;
  private final RocksDisk disk;
  private final HeapBudget heapBudget;
  private final Clock clock;
  private final Set<String> tried = new HashSet<>();

  /// The stories that are in `own`, which are then not looked for in the node's index.
  private final Set<String> read = new HashSet<>();

  /// The stories that have been written again, but are in the node's index as they are.
  private final Set<String> indexed = new HashSet<>();

  private final Set<String> lacking = new HashSet<>();

  /// When each unread story had last changed, as this question first saw it. What is typed after
  /// that need not be in the answer.
  private final Map<String, Long> changedBy = new HashMap<>();

  private final boolean dependsOnEveryEdit;
  private final boolean isDecidedByRow;

  /// The last `caughtUpAt`.
  private Map<Integer, Long> needed = Map.of();

  private @Nullable StoryIndex own;
  private long borrowedBytes;
  private @Nullable IntPredicate candidates;
  private long keptBytes;

  Lookup(
      SearchQuery query,
      Predicate<StorySummary> isListed,
      Shards shards,
      PendingChanges changes,
      RocksDisk disk,
      HeapBudget heapBudget,
      Clock clock) {
    this.query = query;
    dependsOnEveryEdit = query.dependsOnEveryEdit();
    isDecidedByRow = query.isDecidedByRow();
    this.isListed = isListed;
    this.shards = shards;
    this.changes = changes;
    this.disk = disk;
    this.heapBudget = heapBudget;
    this.clock = clock;
  }

  /// The shards for which it is known which stories belong in the answer.
  ///
  /// @param stored the shards that this node's disk has
  public BitSet covered(StoryIndex index, BitSet stored, Map<Integer, Long> caughtUpAt)
      throws IOException {
    BitSet compared = compared(caughtUpAt);
    return without(compared, missing(index, stored, compared, unread(caughtUpAt)));
  }

  /// The stories that kept a shard from being covered, in the last [#covered] or [#answer].
  public Set<String> lacking() {
    return Set.copyOf(lacking);
  }

  /// Whether the latest page of [what is lacking][#readWhatIsLacking] is probably all that it
  /// needs, and has yet to be read.
  public boolean needsOnlyAPage() {
    return isPageOfLatest() && tried.isEmpty();
  }

  /// Reads what keeps shards from being [#covered], the latest first, until `deadlineMillis`. It
  /// stops after a page of them if the rest may not be needed, and then returns true.
  public boolean readWhatIsLacking(
      StoryIndex index, BitSet stored, Map<Integer, Long> caughtUpAt, long deadlineMillis)
      throws IOException {
    List<Change> wanted =
        missing(index, stored, compared(caughtUpAt), unread(caughtUpAt)).stream()
            .filter(change -> !tried.contains(change.story()))
            .sorted(Comparator.comparingLong(this::earliestRankOf))
            // Each further batch is as long as all before it, since a quiet desk needs them all.
            .limit(isPageOfLatest() ? Math.max(query.limit(), tried.size()) : Long.MAX_VALUE)
            .toList();
    var ahead =
        new StoryPrefetch(wanted.stream().map(Change::story).toList(), disk, changes, clock);
    for (Change change : wanted) {
      if (clock.nowMillis() >= deadlineMillis) {
        return false;
      }
      tried.add(change.story());
      StoryPrefetch.Story onDisk = ahead.take(change.story());
      // A snapshot changes only a story's form, and must not move it up the list.
      if (change.reading() == null && index.has(change.story(), change.digest())) {
        indexed.add(change.story());
        continue;
      }
      IndexInput story = read(onDisk, query.hasWords());
      if (story != null) {
        keep(story, change);
      }
    }
    return !wanted.isEmpty();
  }

  private void keep(IndexInput story, Change change) throws IOException {
    own = own == null ? StoryIndex.inMemory(shards) : own;
    StorySummary row = story.summary(story.changedAtMillis(change.time()));
    if (query.hasWords()) {
      own.put(story, row, change.digest());
      keptBytes += story.buildBytes();
    } else {
      own.putRow(story, row, change.digest());
      keptBytes += Math.min(story.buildBytes(), MAX_ROW_BYTES);
    }
    read.add(story.id());
  }

  public SearchQuery query() {
    return query;
  }

  /// Has it read only the stories whose [StoryCount#digestOf] passes. No other may be listed.
  public void narrowTo(@Nullable IntPredicate digests) {
    candidates = digests;
  }

  /// The shards that are not covered are searched apart, so that their stories, which may be out of
  /// date, do not use up the limit.
  ///
  /// @param stored the shards that this node's disk has
  public Answer answer(
      StoryIndex index,
      BitSet asked,
      BitSet stored,
      Map<Integer, Long> caughtUpAt,
      UnlistedDocuments unlisted,
      long deadlineMillis)
      throws IOException {
    // Before the index is searched, since a story passes from the changes to the index.
    Map<String, Change> unread = unread(caughtUpAt);
    BitSet compared = compared(caughtUpAt);
    List<StorySummary> cut = index.cutStories(query);
    var doubtful = new HashSet<String>();
    changes.all().stream().filter(Change::affectsList).forEach(it -> doubtful.add(it.story()));
    try (Sources sources = sourcesWith(index)) {
      Map<String, StorySummary> fresh = sources.fresh();
      var overlaid = new HashSet<>(read);
      overlaid.addAll(fresh.keySet());
      StoryIndex.Found all = latestIn(compared, stored, sources);
      List<Change> mayMatch = unread.values().stream().filter(this::mayChangeMatches).toList();
      // With fewer shards the page reaches further back, so then every story counts.
      boolean isWhole = thoseThatMayBelong(mayMatch, all.summaries()).isEmpty();
      BitSet covered = without(compared, isWhole ? List.of() : mayMatch);
      StoryIndex.Found sure = covered.equals(compared) ? all : latestIn(covered, stored, sources);
      // A disk that is behind may lack a story's access list, so it gives no rows.
      var others = new BitSet();
      caughtUpAt.keySet().forEach(others::set);
      others.andNot(covered);
      List<StorySummary> summaries =
          withLatestWords(sure.summaries(), unread.keySet(), covered, deadlineMillis);
      // Before and after, since the indexer may have cut a story meanwhile, or read all of it.
      Stream.concat(cut.stream(), index.cutStories(query).stream())
          .filter(story -> mayMislead(story, sure.summaries()))
          .forEach(story -> lack(story.id(), covered));
      summaries.addAll(latestIn(others, stored, sources).summaries());
      for (int i = 0; query.hasWords() && i < summaries.size(); i++) {
        summaries.set(i, summaries.get(i).withMatchesOf(query.words()));
      }
      boolean complete = sure.complete();
      var counts = new ArrayList<StoryCount.Part>();
      var readers = new TreeMap<String, Integer>();
      long lastRank = lastRankOf(sure.summaries());
      List<Integer> unwanted = unwanted(asked, stored);
      var restrictions = new HashMap<Integer, Long>();
      if (query.counts()) {
        sources.verdicts().entrySet().stream()
            .filter(verdict -> !verdict.getValue() || unlisted.has(verdict.getKey()))
            .forEach(verdict -> doubtful.add(verdict.getKey()));
        List<StorySummary> typedIn =
            fresh.values().stream()
                .filter(it -> asked.get(shards.of(it.id())))
                .filter(isListedIn(sources))
                .toList();
        counts.addAll(StoryIndex.count(typedIn, query, shards));
      }
      for (StoryIndex.Snapshot each : sources.indexes()) {
        Set<String> leftOut = each.equals(sources.index()) ? overlaid : Set.of();
        StoryIndex.restrictions(each, query, unwanted, leftOut)
            .forEach((shard, digest) -> restrictions.merge(shard, digest, Long::sum));
        StoryIndex.readers(each, query, unwanted, lastRank)
            .forEach((label, digest) -> readers.merge(label, digest, Integer::sum));
        if (query.counts()) {
          StoryIndex.Counted counted =
              StoryIndex.count(
                  each, query, unwanted, leftOut, doubtful, unlisted, isListedIn(sources));
          counts.addAll(counted.parts());
          complete &= counted.complete();
        }
      }
      return new Answer(
          summaries, complete ? covered : new BitSet(), counts, readers, restrictions);
    }
  }

  /// The changes are looked at before the index, since a story passes from them to it.
  private Sources sourcesWith(StoryIndex index) throws IOException {
    var fresh = new HashMap<String, StorySummary>();
    changes.all().forEach(change -> freshSummary(change).ifPresent(it -> fresh.put(it.id(), it)));
    fresh.keySet().removeAll(read);
    if (own != null) {
      own.refresh();
    }
    StoryIndex.Snapshot ofNode = index.snapshot();
    try {
      return new Sources(
          new HashMap<>(), fresh, ofNode, own == null ? null : own.snapshotBeside(ofNode));
    } catch (IOException | RuntimeException e) {
      ofNode.close();
      throw e;
    }
  }

  /// Asks once about each story, since the disk may change between an answer's rows and its count.
  private Predicate<StorySummary> isListedIn(Sources sources) {
    return story -> sources.verdicts().computeIfAbsent(story.id(), _ -> isListed.test(story));
  }

  /// Clears in `covered` the shard of each row whose words cannot be given.
  private List<StorySummary> withLatestWords(
      List<StorySummary> rows, Set<String> unread, BitSet covered, long deadlineMillis)
      throws IOException {
    long passagesUntilMillis = clock.nowMillis() + PASSAGES_MILLIS;
    var summaries = new ArrayList<StorySummary>();
    var ahead =
        new StoryPrefetch(
            rows.stream().map(StorySummary::id).filter(unread::contains).toList(),
            disk,
            changes,
            clock);
    for (StorySummary row : rows) {
      if (!unread.contains(row.id())) {
        summaries.add(clock.nowMillis() < passagesUntilMillis ? withPassage(row) : row);
        continue;
      }
      IndexInput story =
          clock.nowMillis() < deadlineMillis ? read(ahead.take(row.id()), false) : null;
      if (story != null && !mayUpdate(row, story)) {
        // It has been restricted since it was indexed, and has taken another's place on the page.
        lack(row.id(), covered);
        continue;
      }
      if (story == null) {
        lack(row.id(), covered);
      }
      summaries.add(story == null ? row : row.withWordsOf(story.summary(0)));
    }
    return summaries;
  }

  /// A row that passes for open gets no restricted words, since reading it is not audited.
  private boolean mayUpdate(StorySummary row, IndexInput story) {
    return row.routing().restricted()
        ? query.mayShow(story.access())
        : !story.access().isRestricted();
  }

  @Override
  public void close() {
    if (own != null) {
      own.close();
    }
    heapBudget.giveBack(borrowedBytes);
    borrowedBytes = 0;
  }

  /// The index keeps only a story's beginning, so a passage after that is read from the disk.
  private StorySummary withPassage(StorySummary row) throws IOException {
    if (!query.hasWords()) {
      return row;
    }
    String language = row.routing().language();
    String shown =
        String.join("\n", row.id(), row.slug(), row.headline(), row.byline(), row.excerpt());
    IndexInput story =
        SearchTerms.lacksAll(shown, query.words(), language)
            ? read(StoryPrefetch.single(row.id(), disk, changes, clock), true)
            : null;
    return story == null || !mayUpdate(row, story)
        ? row
        : row.withWordsOf(
            story.summary(0, SearchTerms.passage(story.text(), query.words(), language)));
  }

  /// The changes that the answer needs, and that neither index has.
  private Map<String, Change> unread(Map<Integer, Long> caughtUpAt) {
    needed = caughtUpAt;
    var unread = new HashMap<String, Change>();
    for (Change change : changes.all()) {
      Long millis = caughtUpAt.get(shards.of(change.story()));
      // The cluster's own records are not for the story list.
      if (millis != null
          && change.isNeededFor(millis)
          && Names.isValid(change.story())
          && !read.contains(change.story())
          && !indexed.contains(change.story())) {
        unread.put(change.story(), change);
        changedBy.putIfAbsent(change.story(), change.time().latestMillis());
      }
    }
    return unread;
  }

  /// The shards of which the index and the changes together know every story.
  private BitSet compared(Map<Integer, Long> caughtUpAt) {
    var compared = new BitSet();
    caughtUpAt.keySet().stream().filter(it -> changes.doubtsAbout(it) == 0).forEach(compared::set);
    return compared;
  }

  private BitSet without(BitSet compared, List<Change> missing) {
    var covered = (BitSet) compared.clone();
    lacking.clear();
    missing.forEach(change -> lack(change.story(), covered));
    return covered;
  }

  /// Those of `unread` without which the answer may be wrong.
  private List<Change> missing(
      StoryIndex index, BitSet stored, BitSet compared, Map<String, Change> unread)
      throws IOException {
    List<Change> mayMatch = unread.values().stream().filter(this::mayChangeMatches).toList();
    if (mayMatch.isEmpty() || !isPageOfLatest()) {
      return mayMatch;
    }
    try (Sources sources = sourcesWith(index)) {
      return thoseThatMayBelong(mayMatch, latestIn(compared, stored, sources).summaries());
    }
  }

  /// One that is among `rows` is there by what it was, and may have left the list.
  private List<Change> thoseThatMayBelong(List<Change> unread, List<StorySummary> rows) {
    if (!isPageOfLatest()) {
      return unread;
    }
    long lastRank = lastRankOf(rows);
    Set<String> shown = rows.stream().map(StorySummary::id).collect(Collectors.toSet());
    return unread.stream()
        .filter(change -> earliestRankOf(change) <= lastRank || shown.contains(change.story()))
        .toList();
  }

  /// Any other question's page takes too long to find, to be found again after each reading.
  private boolean isPageOfLatest() {
    return query.order() == ListOrder.LATEST && !query.counts() && !dependsOnEveryEdit;
  }

  /// In [ListOrder#LATEST]. No story is dated later than the time of its change.
  private long earliestRankOf(Change unread) {
    return -changedBy.getOrDefault(unread.story(), Long.MAX_VALUE);
  }

  /// No story that ranks later can be on a page with `rows`, which are in order.
  private long lastRankOf(List<StorySummary> rows) {
    return rows.size() < query.limit()
        ? Long.MAX_VALUE
        : query.order().positionOf(rows.getLast()).rank();
  }

  private void lack(String story, BitSet covered) {
    lacking.add(story);
    covered.clear(shards.of(story));
  }

  /// Whether a story whose words and fields are not all known is among `rows`, or might belong.
  private boolean mayMislead(StorySummary cut, List<StorySummary> rows) {
    return (query.hasWords() || query.urgency() > 0 || !query.labels().isEmpty())
        ? isListed.test(cut.withUrgency(query.urgency()))
        : rows.stream().anyMatch(row -> row.id().equals(cut.id()));
  }

  private boolean mayChangeMatches(Change change) {
    return change.affectsList() || dependsOnEveryEdit;
  }

  /// Null if the story is too large, there is no memory for it, it has left this disk, or steps
  /// that the answer may need are not known to be saved. A damaged story is left to the indexer,
  /// which reports it.
  private @Nullable IndexInput read(StoryPrefetch.Story stored, boolean isSearched) {
    String id = stored.id();
    SavedOnly saved = stored.saved();
    try {
      return (isSearched
              ? IndexInput.readIfSmall(id, stored.entries(), saved, this::tryBorrow)
              : IndexInput.readForRow(id, stored.entries(), saved, this::tryBorrow))
          .filter(
              _ -> saved.lacksSinceMillis() > needed.getOrDefault(shards.of(id), Long.MIN_VALUE))
          .orElse(null);
    } catch (RuntimeException _) {
      return null;
    }
  }

  /// Makes sure of room for what `own` keeps, and for reading one more story.
  private boolean tryBorrow(long storyBytes) {
    long moreBytes = Math.max(0, keptBytes + storyBytes - borrowedBytes);
    boolean hasRoom = keptBytes < MAX_KEPT_BYTES && heapBudget.tryBorrow(moreBytes);
    borrowedBytes += hasRoom ? moreBytes : 0;
    return hasRoom;
  }

  private StoryIndex.Found latestIn(BitSet wanted, BitSet stored, Sources sources)
      throws IOException {
    if (wanted.isEmpty()) {
      return new StoryIndex.Found(List.of(), true);
    }
    Predicate<StorySummary> counts = isListedIn(sources);
    Map<String, StorySummary> fresh = sources.fresh();
    var summaries = new ArrayList<StorySummary>();
    fresh.values().stream()
        .filter(it -> wanted.get(shards.of(it.id())))
        .filter(query::isAhead)
        .sorted(Comparator.comparing(query.order()::positionOf))
        .filter(counts)
        .limit(query.limit())
        .forEach(summaries::add);
    List<Integer> unwanted = unwanted(wanted, stored);
    // The index's latest rows are mostly of the fresh stories, and each would be read in vain.
    long lastRank = lastRankOf(summaries);
    StoryIndex.Found found =
        StoryIndex.find(
            sources.index(),
            query,
            unwanted,
            candidates,
            lastRank,
            it -> !fresh.containsKey(it.id()) && !read.contains(it.id()) && counts.test(it));
    summaries.addAll(found.summaries());
    boolean complete = found.complete();
    if (sources.own() != null) {
      found = StoryIndex.find(sources.own(), query, unwanted, candidates, lastRank, counts);
      summaries.addAll(found.summaries());
      complete &= found.complete();
    }
    return new StoryIndex.Found(query.order().first(summaries, query.limit()), complete);
  }

  private List<Integer> unwanted(BitSet wanted, BitSet stored) {
    return IntStream.range(0, shards.count())
        .filter(shard -> !wanted.get(shard))
        .filter(shard -> stored.get(shard) || changes.doubtsAbout(shard) > 0)
        .boxed()
        .toList();
  }

  /// The row of a story that has been typed in since it was indexed, if it still matches.
  private Optional<StorySummary> freshSummary(Change change) {
    Reading reading = change.reading();
    if (reading == null
        || reading.summary() == null
        || change.isRead()
        || !isDecidedByRow
        || reading.summary().routing().restricted()
        || !query.hasLabelsOf(reading.summary())) {
      return Optional.empty();
    }
    return query.writer().isEmpty()
            || reading.writers().stream().flatMap(Labels::ofWriter).anyMatch(query.writer()::equals)
        ? Optional.of(reading.summary().changedAt(change.time().latestMillis()))
        : Optional.empty();
  }
}
