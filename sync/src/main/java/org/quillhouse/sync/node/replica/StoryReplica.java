package org.quillhouse.sync.node.replica;

import static java.util.Comparator.comparingLong;
import static org.quillhouse.text.edit.Preconditions.checkState;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.EditLists;
import org.quillhouse.sync.node.replica.AuthorProgress.Unsaved;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.Vote;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.codec.DecodedPage;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.ApplyResult;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.KnownSteps;
import org.quillhouse.text.edit.Prerequisites;
import org.quillhouse.text.edit.Transactions;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.TransactionAssembler;
import org.quillhouse.text.history.Version;

/// A node's replica of one story: a [History] of the saved edits, and on top of it the unsaved
/// ones.
///
/// Keeping the two apart enforces three rules. Readers are fed from the history, so they get only
/// saved edits (R6). An edit enters the history after all that it refers to, so what is saved is
/// complete. And only the top layer is ever taken back, when one id turns out to have two contents
/// (R5).
///
/// Both layers hold only whole transactions: one is applied, saved and set aside in one go.
///
/// There is no text here, and no tree: a node never needs a position. A replica is built by
/// whichever thread reads it from disk, and from then on belongs to the node's thread.
public final class StoryReplica implements KnownSteps {
  /// Hears of each change, in the middle of it, so it must not change the replica.
  public interface Listener {
    void onApplied(MeasuredParts parts);

    /// In place of the other, for [#loadSavedPage].
    default void onApplied(SavedPage page) {}

    /// @param was what the first of the parts had been here, if it had been here unsaved
    void onSaved(List<Edit> parts, @Nullable Unsaved was);

    /// In place of [#onSaved] for each of its transactions.
    default void onSaved(SavedPage page) {
      onSaved(page.edits(), null);
    }

    /// Whether nobody needs to hear of each key, so that [#onLoaded] would do.
    default boolean needsNoKeys() {
      return false;
    }

    /// In place of all the above, for [#loadSealedPage].
    ///
    /// @param writers those whose saved steps have grown
    /// @param others the new edits, but for text beside a character and deletes
    default void onLoaded(List<Author> writers, List<Edit> others) {}

    void onSetAside(List<Edit> edits);

    void onQuarantined();
  }

  /// Less than this takes no time worth allowing for.
  private static final long LARGE_BYTES = 64 << 10;

  private static final long BYTES_PER_GRACE_MILLI = 4 << 10;
  static final int MAX_GRACE_MILLIS = 2_000;

  private static final int PLACES_AN_AUTHOR = 4;
  private static final int MOST_PLACES = 2_048;

  private final Checksum checksum;
  private final History saved = new History();
  private final StoryUsageByUser usage = new StoryUsageByUser(saved);
  private final TransactionAssembler arriving = new TransactionAssembler(saved);
  private final Map<Author, AuthorProgress> progressByAuthor = new LinkedHashMap<>();

  /// A cache of that map, by an author's nonce. It saves a keystroke three reads of cold memory.
  private @Nullable AuthorProgress[] recentAuthors = new AuthorProgress[2 * PLACES_AN_AUTHOR];

  private final AuthorSet unsettled = new AuthorSet(AuthorSet.Kind.UNSETTLED);
  private Set<Author> quarantined = Collections.emptySet();
  private @Nullable Listener listener;
  private long arrivals;
  private long digest;

  public StoryReplica(Checksum checksum) {
    this.checksum = checksum;
  }

  public void listen(Listener listener) {
    this.listener = listener;
  }

  Checksum checksum() {
    return checksum;
  }

  public History saved() {
    return saved;
  }

  public @Nullable AuthorProgress find(Author author) {
    int place = (int) author.nonce() & (recentAuthors.length - 1);
    AuthorProgress progress = recentAuthors[place];
    if (progress == null || !progress.author.equals(author)) {
      progress = progressByAuthor.get(author);
      recentAuthors[place] = progress;
    }
    return progress;
  }

  /// The progress of an author that this replica has had steps of.
  public AuthorProgress get(Author author) {
    return Objects.requireNonNull(find(author));
  }

  public Collection<AuthorProgress> allProgress() {
    return progressByAuthor.values();
  }

  /// The authors that have unsaved edits.
  public Collection<AuthorProgress> unsettled() {
    return unsettled;
  }

  /// The authors whose further steps are taken only if pledged or saved. See `Equivocations`.
  public Set<Author> quarantined() {
    return quarantined;
  }

  public void quarantine(Author author) {
    quarantined = quarantined.isEmpty() ? new LinkedHashSet<>() : quarantined;
    if (!quarantined.add(author)) {
      return;
    }
    digest += checksum.of(author);
    usage.countQuarantined(author);
    if (listener != null) {
      listener.onQuarantined();
    }
  }

  public long unsavedBytes() {
    return usage.total().unsavedBytes();
  }

  public StoryUsageByUser usage() {
    return usage;
  }

  /// Equal for replicas that have the same edits and quarantines, whichever edits each knows to be
  /// saved.
  public long digest() {
    return digest;
  }

  @Override
  public int count(Author author) {
    AuthorProgress progress = find(author);
    return progress == null ? 0 : progress.applied();
  }

  /// The author's last step, saved or not, or the unsaved edit that ends with it.
  public Optional<Edit> lastStepOf(Author author) {
    AuthorProgress progress = find(author);
    if (progress == null || progress.applied() == 0) {
      return Optional.empty();
    }
    int end = progress.applied();
    return Optional.of(
        end > progress.saved()
            ? progress.at(end - 1).edit()
            : saved.firstEditOf(author, end - 1, end));
  }

  /// As [History#count] of what is saved, with fewer reads of cold memory.
  public int countSaved(Author author) {
    AuthorProgress progress = find(author);
    return progress == null ? 0 : progress.saved();
  }

  @Override
  public boolean areCharacters(Author author, int from, int to) {
    AuthorProgress progress = find(author);
    if (progress == null || to > progress.applied()) {
      return false;
    }
    if (progress.areRecentCharacters(from, to)) {
      return true;
    }
    int split = progress.saved();
    if (from < split && !saved.areCharacters(author, from, Math.min(to, split))) {
      return false;
    }
    return to <= split || progress.areInserts(Math.max(from, split), to);
  }

  /// What an unsaved edit by `writer` may build on: its own steps, and only the saved ones of other
  /// authors. So a dispute never takes another author's edits with it.
  private KnownSteps openTo(Author writer) {
    return new KnownSteps() {
      @Override
      public int count(Author author) {
        return author.equals(writer) ? StoryReplica.this.count(author) : saved.count(author);
      }

      @Override
      public boolean areCharacters(Author author, int from, int to) {
        return StoryReplica.this.areCharacters(author, from, to);
      }
    };
  }

  /// How much longer than a keystroke a transaction of this size may take to be saved.
  public static int graceMillis(long bytes) {
    return bytes < LARGE_BYTES ? 0 : Math.clamp(bytes / BYTES_PER_GRACE_MILLI, 0, MAX_GRACE_MILLIS);
  }

  public MeasuredParts measure(List<Edit> parts) {
    return new MeasuredParts(parts, checksum);
  }

  public ApplyResult addUnsaved(Edit edit, long nowMillis, boolean fromLaptop) {
    return addUnsaved(measure(List.of(edit)), nowMillis, fromLaptop);
  }

  /// Applies a whole transaction that nobody has said is saved, if all that it refers to is
  /// [#openTo] its author, and otherwise none of it. Says what became of its last part.
  public ApplyResult addUnsaved(MeasuredParts parts, long nowMillis, boolean fromLaptop) {
    Edit first = parts.edits().getFirst();
    int graceMillis = graceMillis(parts.bytesToKeep());
    if (!first.needsSequel()) {
      return addPart(parts, nowMillis, fromLaptop, graceMillis);
    }
    ApplyResult obstacle = Transactions.obstacle(parts.edits(), openTo(first.author()));
    if (obstacle != null) {
      return obstacle;
    }
    int known = count(first.author());
    if (parts.edits().getLast().end() <= known) {
      return new ApplyResult.Duplicate();
    }
    MeasuredParts fresh = parts.from(known);
    append(fresh, nowMillis, fromLaptop, graceMillis);
    return new ApplyResult.Applied(fresh.edits().getLast());
  }

  private ApplyResult addPart(
      MeasuredParts part, long nowMillis, boolean fromLaptop, int graceMillis) {
    checkState(part.edits().size() == 1, "only a transaction has several parts");
    Edit edit = part.edits().getFirst();
    ApplyResult result = Prerequisites.check(edit, openTo(edit.author()));
    if (result instanceof ApplyResult.Applied(Edit fresh)) {
      append(part.from(fresh.number()), nowMillis, fromLaptop, graceMillis);
    }
    return result;
  }

  public CheckedBatch check(List<Edit> edits) {
    return CheckedBatch.of(edits, checksum);
  }

  /// Whether a whole `batch` is its author's very next steps, and all that it refers to is
  /// [#openTo] them.
  public boolean isReadyFor(CheckedBatch batch) {
    if (batch.isPage()) {
      return batch.page().needs().areMetBy(this, saved);
    }
    List<Edit> edits = batch.edits();
    boolean standsAlone = edits.size() == 1 && !Prerequisites.refersToOthers(edits.getFirst());
    return Transactions.allApply(edits, standsAlone ? this : openTo(batch.author()));
  }

  /// The author's checksum, if a whole `batch` followed the steps that are here.
  public long checksumWith(CheckedBatch batch) {
    AuthorProgress progress = find(batch.author());
    return (progress == null ? 0 : progress.appliedSum()) + batch.parts().sum();
  }

  /// A sender's checksum after each of `edits`, from the one that it has after the last.
  public SenderChecksums checksumsLeadingTo(long sumAtEnd, List<Edit> edits) {
    return new SenderChecksums(edits, sumAtEnd, checksum);
  }

  /// Applies a batch that this replica [#isReadyFor], and that nobody has said is saved.
  public AuthorProgress addUnsaved(CheckedBatch batch, long nowMillis, boolean fromLaptop) {
    // A page is not worth sending to a home that may have it, nor does its time say anything.
    AuthorProgress progress =
        append(batch.parts(), nowMillis, fromLaptop && !batch.isPage(), batch.graceMillis());
    if (batch.isPage()) {
      progress.markPage(batch);
    }
    return progress;
  }

  /// Applies a page that a home says is saved, as [#addSaved(Edit)] does. It is not even decoded if
  /// this replica has the very same steps.
  ///
  /// @param end how far the page takes its author, with that home's checksum
  public boolean addSavedPage(Vote end, byte[] batch) {
    if (saveIfHere(end)) {
      return true;
    }
    CheckedBatch page = CheckedBatch.of(batch, checksum);
    if (page.isPage() && page.from() == saved.count(page.author()) && isReadyFor(page)) {
      addUnsaved(page, 0, false);
      return save(get(page.author()), page.end());
    }
    return page.edits().stream().allMatch(this::addSaved);
  }

  /// The same for a replica that has no log and casts no votes, at a tenth of the cost. The bytes
  /// go straight into the history, and the home's checksum is taken on trust, as its edits are.
  public boolean loadSavedPage(Vote end, byte[] batch) {
    int from = saved.count(end.author());
    if (end.count() <= from || count(end.author()) > from || !arriving.isEmpty()) {
      return addSavedPage(end, batch);
    }
    long weightBefore = saved.weight();
    try {
      saved.applyPage(batch, Protocol.MAX_BATCH_WEIGHT, arriving);
    } finally {
      // Even a bad page may have applied in part.
      if (saved.count(end.author()) > from) {
        int weight = (int) (saved.weight() - weightBefore);
        onLoaded(new SavedPage(batch, saved.viewOf(end.author(), from), weight, end, null));
      }
    }
    return hasSaved(end);
  }

  private void onLoaded(SavedPage page) {
    AuthorProgress progress = progressOf(page.end().author());
    if (saved.count(progress.author) != page.end().count()) {
      onAppendedSaved(progress, measure(page.edits()));
      return;
    }
    trust(progress, page.end());
    if (listener != null) {
      listener.onApplied(page);
      listener.onSaved(page);
    }
  }

  /// Whether [#loadSealedPage] may take a page, if that builds only on what is saved here.
  boolean mayLoad(DecodedPage page) {
    return (listener == null || listener.needsNoKeys())
        && arriving.isEmpty()
        && page.finishesItsTransactions()
        && Arrays.stream(page.writers()).allMatch(it -> count(it) == countSaved(it));
  }

  /// As [#loadSavedPage], for a page of a home's snapshot, which may have many writers.
  ///
  /// @param sums that home's checksum of each of the page's writers, at its end
  /// @throws MalformedException if it does not apply, which an honest home's stream never causes
  void loadSealedPage(DecodedPage page, List<Long> sums) {
    List<Edit> others =
        page.others().stream().filter(it -> it.end() > countSaved(it.author())).toList();
    var writers = new ArrayList<Author>();
    try {
      saved.applyPage(page, arriving);
    } finally {
      // Even a bad page may have applied in part.
      for (int i = 0; i < page.writers().length; i++) {
        Author author = page.writers()[i];
        int from = countSaved(author);
        int to = saved.count(author);
        if (to > from) {
          AuthorProgress progress = progressOf(author);
          long sum =
              to == page.endOfWriter(i)
                  ? sums.get(i)
                  : progress.appliedSum() + measure(saved.viewOf(author, from)).sum();
          trust(progress, new Vote(author, to, sum));
          writers.add(author);
        }
      }
      if (listener != null) {
        listener.onLoaded(
            writers, others.stream().filter(it -> it.end() <= countSaved(it.author())).toList());
      }
    }
  }

  /// The history has been given the author's steps up to `end`.
  private void trust(AuthorProgress progress, Vote end) {
    digest += end.checksum() - progress.appliedSum();
    progress.addSaved(end);
    usage.recount(progress);
  }

  private boolean saveIfHere(Vote end) {
    return has(end) && save(get(end.author()), end.count()) && hasSaved(end);
  }

  /// Applies an edit from this node's own log. It was taken when all that it needs of other authors
  /// was saved, so it is proof of that.
  ///
  /// @return false if it cannot be applied, which means that the log is damaged
  public boolean addLogged(Edit edit, long nowMillis) {
    MeasuredParts part = measure(List.of(edit));
    ApplyResult result = addPart(part, nowMillis, false, 0);
    while (result instanceof ApplyResult.Missing(Id needed) && saveThrough(needed)) {
      result = addPart(part, nowMillis, false, 0);
    }
    return result instanceof ApplyResult.Applied;
  }

  /// Applies an edit that a home says is saved. It wins over any other content that is unsaved
  /// here. A part of a transaction is kept back until the rest has come, from whichever home.
  ///
  /// @return false if it cannot be applied, which an honest home's stream never causes
  public boolean addSaved(Edit edit) {
    List<Edit> parts = arriving.add(edit);
    for (int from = 0, to; from < parts.size(); from = to) {
      to = Transactions.endIndex(parts, from);
      if (!addSavedParts(to - from == parts.size() ? parts : parts.subList(from, to))) {
        return false;
      }
    }
    return true;
  }

  /// Where a download goes on from: what is saved, and the parts that [#addSaved] keeps back.
  public Version received() {
    return arriving.isEmpty() ? saved.version() : saved.version().union(arriving.reach());
  }

  /// What the parts take that [#addSaved] keeps back.
  public long arrivingBytes() {
    return arriving.sizeBytes();
  }

  /// The same with nothing kept back, for a replica that nobody sees before it has all the parts.
  boolean addSavedParts(List<Edit> parts) {
    Author author = parts.getFirst().author();
    int end = parts.getLast().end();
    AuthorProgress progress = progressOf(author);
    if (end <= progress.saved()) {
      return true;
    }
    if (parts.getFirst().number() > progress.saved()) {
      return false;
    }
    MeasuredParts rest = measure(EditLists.from(parts, progress.saved()));
    // Before any is saved, since those that agree go with the one that does not.
    int different = firstDifference(rest);
    if (different >= 0) {
      setAside(author, different);
    }
    int shared = Math.min(end, progress.applied());
    return saveExactly(progress, shared)
        && (shared == end || appendSaved(progress, rest.from(shared)));
  }

  /// Adds saved edits that were not here. Returns false if it had to stop at one.
  private boolean appendSaved(AuthorProgress progress, MeasuredParts parts) {
    List<Edit> edits = parts.edits();
    int count = 0;
    while (count < edits.size() && saved.apply(edits.get(count)) instanceof ApplyResult.Applied) {
      count++;
    }
    if (count > 0) {
      onAppendedSaved(progress, count == edits.size() ? parts : measure(edits.subList(0, count)));
    }
    return count == edits.size();
  }

  private void onAppendedSaved(AuthorProgress progress, MeasuredParts added) {
    progress.addSaved(added);
    usage.recount(progress);
    digest += added.sum();
    if (listener != null) {
      listener.onApplied(added);
      listener.onSaved(added.edits(), null);
    }
  }

  /// Moves the author's first `count` steps into the history, but for a transaction that they cut.
  ///
  /// @return false if it had to stop at an edit that refers to something not saved yet
  public boolean save(AuthorProgress progress, int count) {
    return saveExactly(progress, progress.roundDown(count));
  }

  private boolean saveExactly(AuthorProgress progress, int count) {
    while (progress.saved() < count) {
      CheckedBatch page = progress.nextPage();
      if (page != null && page.end() <= count) {
        savePage(progress, page);
        continue;
      }
      Unsaved first = progress.next();
      List<Edit> parts = saveTransaction(progress, count);
      if (parts.isEmpty()) {
        return false;
      }
      recount(progress);
      if (listener != null) {
        listener.onSaved(parts, first);
      }
    }
    return true;
  }

  /// All that it needs of other authors was saved before it was applied, so nothing is checked
  /// again.
  private void savePage(AuthorProgress progress, CheckedBatch page) {
    long weightBefore = saved.weight();
    saved.applyPage(page.page().rows(), new TransactionAssembler(saved));
    progress.saveNextPage();
    usage.countUnsaved(progress, page.parts(), page.graceMillis(), -1);
    recount(progress);
    if (listener != null) {
      int weight = (int) (saved.weight() - weightBefore);
      listener.onSaved(
          new SavedPage(
              page.batch(),
              page.edits(),
              weight,
              progress.voteAt(page.end()),
              page.page().needs()));
    }
  }

  private void recount(AuthorProgress progress) {
    usage.recount(progress);
    if (progress.saved() == progress.applied()) {
      unsettled.exclude(progress);
    }
  }

  /// Moves the next transaction into the history, as far as `count`, and returns what it moved.
  private List<Edit> saveTransaction(AuthorProgress progress, int count) {
    List<Edit> parts = List.of();
    int end = Math.min(count, progress.roundUp(progress.saved() + 1));
    while (progress.saved() < end) {
      Unsaved next = progress.next();
      Edit edit = next.edit();
      Edit part = edit.end() <= count ? edit : edit.slice(edit.number(), count);
      if (!Prerequisites.refersToOthers(part)) {
        // It was checked against its author's earlier steps when it was applied.
        saved.append(part);
      } else if (!(saved.apply(part) instanceof ApplyResult.Applied)) {
        break;
      }
      progress.saveNext(count);
      usage.countUnsaved(progress, next, -1);
      if (progress.saved() < edit.end()) {
        usage.countUnsaved(progress, progress.next(), 1);
      }
      if (parts.isEmpty() && progress.saved() >= end) {
        return List.of(part);
      }
      parts = parts.isEmpty() ? new ArrayList<>() : parts;
      parts.add(part);
    }
    return parts;
  }

  /// The first step at which `edit` and this replica have different contents, or -1. A difference
  /// inside an unsaved transaction counts from its start, since a transaction is kept or dropped
  /// whole.
  public int firstDifference(Edit edit) {
    int same = edit.number();
    int shared = Math.min(edit.end(), count(edit.author()));
    int different = same;
    // A short delete can claim millions of steps, so compare growing prefixes, not all at once.
    for (long reach = edit.weight(); different == same; reach *= 4) {
      if (same >= shared) {
        return -1;
      }
      different = (int) Math.min(shared, edit.number() + reach);
      same = agreesUpTo(edit, different) ? different : same;
    }
    while (different - same > 1) {
      int middle = (same + different) >>> 1;
      if (agreesUpTo(edit, middle)) {
        same = middle;
      } else {
        different = middle;
      }
    }
    return get(edit.author()).roundDown(same);
  }

  /// The same for the parts of a transaction.
  public int firstDifference(MeasuredParts parts) {
    AuthorProgress progress = find(parts.edits().getFirst().author());
    int from = parts.edits().getFirst().number();
    int to = parts.edits().getLast().end();
    if (progress == null
        || from >= progress.applied()
        || (progress.saved() <= from
            && to <= progress.applied()
            && progress.sumAt(to) - progress.sumAt(from) == parts.sum())) {
      return -1;
    }
    List<Edit> edits = parts.edits();
    int same = parts.sameAsSaved();
    // The story may have been loaded again since, and may not know yet that those are saved.
    boolean skips = same > 0 && edits.get(same - 1).end() <= progress.saved();
    for (Edit part : edits.subList(skips ? same : 0, edits.size())) {
      int different = firstDifference(part);
      if (different >= 0) {
        return different;
      }
    }
    return -1;
  }

  /// Does some of [#firstDifference] ahead of time, for an upload that repeats saved steps.
  public void compareWithSaved(MeasuredParts parts) {
    List<Edit> edits = parts.edits();
    for (Edit part : edits.subList(parts.sameAsSaved(), edits.size())) {
      if (part.end() > saved.count(part.author()) || firstDifference(part) >= 0) {
        return;
      }
      parts.markNextSameAsSaved();
    }
  }

  /// A checksum of the step `number` of `parts`, or of the whole transaction if it begins one.
  public long checksumOfStep(List<Edit> parts, int number) {
    int end = number + Math.max(1, from(parts.getFirst(), number).transactionSteps());
    return parts.stream()
        .filter(part -> part.number() < end)
        .map(part -> part.slice(Math.max(number, part.number()), Math.min(end, part.end())))
        .mapToLong(checksum::of)
        .sum();
  }

  /// Takes back the author's unsaved steps from `from` on, with any transaction that it cuts. The
  /// author is quarantined, or this node might go on to vote for other content in their place.
  public void setAside(Author author, int from) {
    List<Edit> aside = takeBack(progressOf(author), from);
    if (!aside.isEmpty()) {
      quarantine(author);
      if (listener != null) {
        listener.onSetAside(aside);
      }
    }
  }

  /// Takes back the same steps without quarantining the author, which only a node that casts no
  /// votes may do.
  public List<Edit> takeBack(AuthorProgress progress, int from) {
    int number = progress.roundDown(from);
    if (number >= progress.applied()) {
      return List.of();
    }
    digest -= progress.appliedSum();
    progress.unsaved().forEach(entry -> usage.countUnsaved(progress, entry, -1));
    List<Edit> taken = progress.removeFrom(number);
    digest += progress.appliedSum();
    progress.unsaved().forEach(entry -> usage.countUnsaved(progress, entry, 1));
    recount(progress);
    return taken;
  }

  /// The unsaved edits that pass `test`, in an order in which they apply.
  public List<Edit> unsaved(Predicate<Unsaved> test) {
    return unsettled.stream()
        .flatMap(progress -> progress.unsaved().stream())
        .filter(test)
        .sorted(comparingLong(Unsaved::order))
        .map(Unsaved::edit)
        .toList();
  }

  /// Whether any unsaved edit had arrived by `millis`.
  public boolean hasUnsavedSince(long millis) {
    for (int i = 0; i < unsettled.size(); i++) {
      if (unsettled.get(i).next().arrivedMillis() <= millis) {
        return true;
      }
    }
    return false;
  }

  /// Whether the last step of `edit` is applied and not yet saved.
  public boolean awaitsSave(Edit edit) {
    AuthorProgress progress = find(edit.author());
    return progress != null && progress.saved() < edit.end() && edit.end() <= progress.applied();
  }

  /// The author's checksum up to the end of `edit`, which must be unsaved.
  public long checksumAfter(Edit edit) {
    return get(edit.author()).sumAt(edit.end());
  }

  /// How far each author is on this node's disk, where that is further than is known to be saved.
  public List<Vote> openVotes() {
    return votesAt(AuthorProgress::durable);
  }

  /// The same for how far each is pledged there.
  public List<Vote> openPledges() {
    return votesAt(AuthorProgress::pledgedOnDisk);
  }

  /// Whether this replica's steps, followed by `parts`, are the content that was voted for.
  public boolean leadsTo(Vote vote, MeasuredParts parts) {
    AuthorProgress progress = find(vote.author());
    int from = Math.max(parts.edits().getFirst().number(), saved.count(vote.author()));
    if (from > count(vote.author())) {
      return false;
    }
    int end = Math.max(from, parts.edits().getLast().end());
    long before = progress == null ? 0 : progress.sumAt(from);
    long added = from < end ? parts.from(from).sum() : 0;
    return end == vote.count() && before + added == vote.checksum();
  }

  /// Whether this replica has the very content that was voted for, or has those steps saved.
  public boolean has(Vote vote) {
    AuthorProgress progress = find(vote.author());
    return progress != null
        && vote.count() <= progress.applied()
        && (vote.count() <= progress.saved() || progress.sumAt(vote.count()) == vote.checksum());
  }

  public boolean hasOnDisk(Vote vote) {
    return has(vote) && progressOf(vote.author()).durable() >= vote.count();
  }

  public boolean hasSaved(Vote vote) {
    return countSaved(vote.author()) >= vote.count();
  }

  public boolean hasOnDisk(Map.Entry<Author, Integer> steps) {
    AuthorProgress progress = find(steps.getKey());
    return progress != null
        && progress.durable() >= steps.getValue()
        && progress.isPledgeDurable(steps.getValue());
  }

  public boolean hasSaved(Map.Entry<Author, Integer> steps) {
    return saved.count(steps.getKey()) >= steps.getValue();
  }

  /// Recomputes all that is kept up to date, in O(authors + unsaved edits). For tests.
  public void checkInvariants() {
    long sum = quarantined.stream().mapToLong(checksum::of).sum();
    for (AuthorProgress progress : progressByAuthor.values()) {
      progress.checkInvariants();
      checkState(
          progress.saved() == saved.count(progress.author), "the history has other steps saved");
      checkState(
          unsettled.includes(progress) == progress.saved() < progress.applied(),
          "an author is misfiled");
      sum += progress.appliedSum();
    }
    checkState(digest == sum, "the digest is not the sum of the authors' checksums");
  }

  /// Saves `step`, and first all that it builds on. Returns false if it has not been applied.
  private boolean saveThrough(Id step) {
    if (step.number() >= count(step.author())) {
      return false;
    }
    var wanted = new ArrayDeque<>(List.of(step));
    while (!wanted.isEmpty()) {
      AuthorProgress progress = progressOf(wanted.element().author());
      int end = progress.roundUp(wanted.element().number() + 1);
      if (save(progress, end)) {
        wanted.pop();
      } else {
        Edit next = progress.next().edit();
        Edit part = next.slice(next.number(), Math.min(end, next.end()));
        wanted.push(((ApplyResult.Missing) Prerequisites.check(part, saved)).id());
      }
    }
    return true;
  }

  private List<Vote> votesAt(ToIntFunction<AuthorProgress> reach) {
    return unsettled.stream()
        .filter(progress -> reach.applyAsInt(progress) > progress.saved())
        .map(progress -> progress.voteAt(reach.applyAsInt(progress)))
        .toList();
  }

  private AuthorProgress progressOf(Author author) {
    AuthorProgress progress = find(author);
    if (progress == null) {
      progress = new AuthorProgress(author, usage.account(author.user()), checksum);
      progressByAuthor.put(author, progress);
      int places = recentAuthors.length;
      if (PLACES_AN_AUTHOR * progressByAuthor.size() > places && places < MOST_PLACES) {
        recentAuthors = new AuthorProgress[2 * places];
      }
    }
    return progress;
  }

  private AuthorProgress append(
      MeasuredParts parts, long arrivedMillis, boolean fromLaptop, int graceMillis) {
    AuthorProgress progress = progressOf(parts.edits().getFirst().author());
    progress.addUnsaved(parts, arrivals++, arrivedMillis, fromLaptop, graceMillis);
    usage.countUnsaved(progress, parts, graceMillis, 1);
    if (progress.saved() == 0) {
      usage.recount(progress);
    }
    digest += parts.sum();
    unsettled.include(progress);
    if (listener != null) {
      listener.onApplied(parts);
    }
    return progress;
  }

  private boolean agreesUpTo(Edit edit, int to) {
    AuthorProgress progress = progressOf(edit.author());
    int from = edit.number();
    int split = Math.clamp(progress.saved(), from, to);
    // One by one, since a delete of a few bytes can claim millions of edits, or long fields.
    for (int step = from; step < split; ) {
      Edit own = saved.firstEditOf(edit.author(), step, split);
      if (own.getClass() != edit.getClass()
          || checksum.of(own) != checksum.of(edit.slice(step, own.end()))) {
        return false;
      }
      step = own.end();
    }
    return split == to
        || progress.sumAt(to) - progress.sumAt(split) == checksum.of(edit.slice(split, to));
  }

  private static Edit from(Edit edit, int number) {
    return number == edit.number() ? edit : edit.slice(number, edit.end());
  }
}
