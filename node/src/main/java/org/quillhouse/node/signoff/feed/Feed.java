package org.quillhouse.node.signoff.feed;

import java.time.Instant;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.quillhouse.node.http.ConcurrencyLimit;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.text.edit.Edit;

/// Publishes sign-offs, and lists them for wire systems so that none is missed.
///
/// A sign-off is written to the [EmbargoSchedule] if it has an embargo, then to the [FeedLog], and
/// last to its story's [SignOffs]. So whatever a story shows is in the feed. A node may die between
/// the writes; whoever reads the feed log then publishes the sign-off again, so whatever the feed
/// shows is in its story.
///
/// A sign-off can be *cancelled* until it is in the feed log. Whoever cancels flags a [Ballot] in
/// the story and then looks in the feed log. Whoever would enter it in the story does the reverse,
/// so at least one sees the other (R10), and then they vote. Readers pass over an entry that has
/// lost.
///
/// None of this reads or writes the draft.
///
/// A clock decides when an embargo ends, and never whether a sign-off is listed. For any thread.
public final class Feed {
  /// From the feed log, and as many again from the embargo schedule.
  static final int PAGE_ITEMS = 50;

  /// A [Ballot] takes five reads, and a few more when nodes vote at once.
  private static final int MAX_READS_TO_DECIDE = 64;

  /// @param more whether to ask again at once
  /// @param delayed how many sign-offs the cursor is still owed, since they could not be read
  public record Page(List<SignOffs.Summary> items, String cursor, boolean more, int delayed) {}

  private final SignOffStore store;
  private final SignOffMemory memory;
  private final FeedLog feedLog;
  private final EmbargoSchedule embargoSchedule;
  private final VoteWriter voteWriter;

  public Feed(SignOffStore store) {
    this(store, Runtime.getRuntime().maxMemory());
  }

  Feed(SignOffStore store, long heapBytes) {
    this.memory = new SignOffMemory(store, heapBytes);
    this.store = store;
    this.feedLog = new FeedLog(store);
    this.embargoSchedule = new EmbargoSchedule(store);
    this.voteWriter = new VoteWriter(store);
  }

  /// @throws HttpProblem 422 if its editor has too many embargoes in its hour
  public void checkRoom(SignOffRecord signOff) throws InterruptedException, CoreBusyException {
    Optional<Instant> embargo = signOff.embargo();
    if (embargo.isPresent()) {
      embargoSchedule.checkRoom(signOff, embargo.get());
    }
  }

  /// Refuses nothing. If it throws, the sign-off may still go out, unless it has been cancelled.
  public void publish(SignOffRecord signOff) throws InterruptedException, CoreBusyException {
    file(signOff);
    if (!mayEnter(signOff)) {
      throw HttpProblem.notNow("Another attempt at this sign-off was refused. Send it again.");
    }
    enter(signOff);
  }

  /// For a sign-off that has been found in the feed log or in its story.
  void publishAgain(SignOffRecord signOff) throws InterruptedException, CoreBusyException {
    if (mayEnter(signOff)) {
      file(signOff);
      enter(signOff);
    }
  }

  /// Nothing that is published from now on is filed in an earlier volume.
  public int openVolume() throws InterruptedException, CoreBusyException {
    return feedLog.open();
  }

  /// Makes sure that a sign-off never goes out, or else returns it, and it is to be published.
  ///
  /// @param firstVolume the [#openVolume] before any attempt began to publish it
  public Optional<SignOffRecord> cancel(String story, String id, int firstVolume)
      throws InterruptedException, CoreBusyException {
    Ballot ballot = read(story).ballotOn(SignOffs.entryOf(id));
    if (!ballot.isFlagged()) {
      store.enter(SignOffs.storedAs(story), ballot.flag().statement());
    }
    Optional<SignOffRecord> filed =
        ballot.hasChosen(Ballot.Outcome.WITHDRAWN)
            ? Optional.empty()
            : feedLog.find(id, firstVolume);
    SignOffs known = read(story);
    if (known.find(id).isPresent()) {
      return known.find(id);
    }
    Ballot.Outcome proposed = filed.isPresent() ? Ballot.Outcome.OUT : Ballot.Outcome.WITHDRAWN;
    if (!voteOnEntry(story, known, id, proposed)) {
      return Optional.empty();
    }
    return Optional.of(
        filed.orElseThrow(() -> HttpProblem.notNow("Another attempt has just gone out.")));
  }

  /// Only for a sign-off that was in the feed log or in its story before this call.
  private boolean mayEnter(SignOffRecord signOff) throws InterruptedException, CoreBusyException {
    String id = signOff.id();
    SignOffs known = read(signOff.story());
    return !known.ballotOn(SignOffs.entryOf(id)).isFlagged()
        || known.find(id).isPresent()
        || voteOnEntry(signOff.story(), known, id, Ballot.Outcome.OUT);
  }

  /// Returns whether the sign-off enters its story.
  private boolean voteOnEntry(String story, SignOffs known, String id, Ballot.Outcome proposed)
      throws InterruptedException, CoreBusyException {
    String entry = SignOffs.entryOf(id);
    return decide(story, known, _ -> List.of(entry), proposed)
        .ballotOn(entry)
        .hasChosen(Ballot.Outcome.OUT);
  }

  private void file(SignOffRecord signOff) throws InterruptedException, CoreBusyException {
    Optional<Instant> embargo = signOff.embargo();
    if (embargo.isPresent()) {
      embargoSchedule.note(signOff, embargo.get());
    }
    feedLog.file(signOff);
  }

  private void enter(SignOffRecord signOff) throws InterruptedException, CoreBusyException {
    store.enter(SignOffs.storedAs(signOff.story()), signOff.encode());
    store.announce(signOff.story());
  }

  /// Each of these that was stopped is either withdrawn or out, for good.
  public SignOffs signOffsOf(String story) throws InterruptedException, CoreBusyException {
    return decide(story, read(story), SignOffs::stopped, Ballot.Outcome.OUT);
  }

  /// Decides whether customers get those of these sign-offs that are not under embargo, and returns
  /// the story's as they then stand. Only one that [SignOffs#isOut] may be given to a customer, and
  /// no other of these will ever be.
  public SignOffs letOut(String story, SignOffs known, List<String> ids, Instant now)
      throws InterruptedException, CoreBusyException {
    return decide(
        story,
        known,
        signOffs ->
            ids.stream()
                .filter(id -> signOffs.find(id).filter(it -> !it.isEmbargoedAt(now)).isPresent())
                .toList(),
        Ballot.Outcome.OUT);
  }

  /// Votes until each [Ballot] that is `wanted` has chosen.
  private SignOffs decide(
      String story,
      SignOffs known,
      Function<SignOffs, Collection<String>> wanted,
      Ballot.Outcome unlessStopped)
      throws InterruptedException, CoreBusyException {
    var earlier = new SignOffs(List.of());
    var leftToOthers = new HashSet<String>();
    SignOffs signOffs = known;
    for (int reads = 0; reads < MAX_READS_TO_DECIDE; reads++) {
      Collection<String> ids = wanted.apply(signOffs);
      // A read is not atomic. Two that agree show the votes as they were at a moment between them.
      if (signOffs.hasTheVotesOf(earlier, ids)) {
        List<String> votes = signOffs.nextVotesOn(ids, unlessStopped);
        if (votes.isEmpty()) {
          return signOffs;
        }
        voteWriter.cast(story, votes, leftToOthers);
      }
      earlier = signOffs;
      signOffs = read(story);
    }
    throw HttpProblem.notNow("This story's sign-offs are busy. Ask again.");
  }

  SignOffs read(String story) throws InterruptedException, CoreBusyException {
    return memory.read(story);
  }

  /// Runs a request that reads one story's sign-offs, within [SignOffMemory]'s bound.
  public <T> T serve(ConcurrencyLimit.Work<T> request)
      throws InterruptedException, CoreBusyException {
    return serve(false, request);
  }

  /// @param isUrgent whether it is to wait only for others that are
  public <T> T serve(boolean isUrgent, ConcurrencyLimit.Work<T> request)
      throws InterruptedException, CoreBusyException {
    return memory.serve(isUrgent ? SignOffMemory.Room.URGENT : SignOffMemory.Room.COMMON, request);
  }

  /// The same for a page's look at one story, which waits only for other pages.
  <T> T servePoll(ConcurrencyLimit.Work<T> lookUp) throws InterruptedException, CoreBusyException {
    return memory.serve(SignOffMemory.Room.POLLS, lookUp);
  }

  Map<String, Set<String>> homesOf(Set<String> stories)
      throws InterruptedException, CoreBusyException {
    return store.homesOf(stories);
  }

  public static FeedCursor beginning(Instant now) {
    return new FeedCursor(0, EmbargoSchedule.Place.at(now));
  }

  /// Before all that is filed, or comes out of embargo, from now on, and a few earlier ones.
  public FeedCursor recent(Instant now) throws InterruptedException, CoreBusyException {
    return new FeedCursor(feedLog.open(), EmbargoSchedule.Place.at(now));
  }

  public Page after(FeedCursor cursor, Instant now) throws InterruptedException, CoreBusyException {
    FeedLog.Volume volume = feedLog.read(cursor.volume());
    checkBelongs(cursor, volume);
    List<Edit.SignOff> unread =
        volume.entries().stream().filter(entry -> !hasRead(cursor, entry)).toList();
    List<FeedCursor.Entry> filed =
        unread.stream()
            .limit(PAGE_ITEMS)
            .map(edit -> SignOffRecord.decode(edit.statement()))
            .map(signOff -> new FeedCursor.Entry(signOff.story(), signOff.id(), cursor.volume()))
            .toList();

    // If the last node's clock was ahead of this one's, the embargo schedule is read again from
    // here.
    var present = EmbargoSchedule.Place.at(now);
    EmbargoSchedule.Place from =
        cursor.schedulePlace().compareTo(present) < 0 ? cursor.schedulePlace() : present;
    EmbargoSchedule.Due due = embargoSchedule.between(from, present, PAGE_ITEMS);
    List<FeedCursor.Entry> noted =
        due.notes().stream()
            .map(note ->
                new FeedCursor.Entry(note.story(), note.due().id(), FeedCursor.Entry.FROM_SCHEDULE))
            .toList();

    var page =
        new FeedPage(
            this, now, Stream.of(cursor.delayed(), filed, noted).flatMap(List::stream).toList());
    page.addNamed(cursor.delayed());
    // No later than `from`: a named entry that is under embargo by this clock has been dropped.
    FeedCursor.Overflow earlier = cursor.overflowWith(0, from);
    if (earlier != null && page.delayed().size() < cursor.delayed().size()) {
      // A shard is back, so some of the overflow may be too.
      var back =
          new FeedCursor(earlier.volume(), Map.of(), earlier.schedulePlace(), page.delayed(), null);
      return new Page(page.items(), back.encode(), true, page.delayed().size() + earlier.count());
    }
    FeedCursor.Overflow overflow = cursor.overflowWith(page.add(filed) + page.add(noted), from);

    var counts = new TreeMap<>(cursor.counts());
    unread.subList(0, filed.size()).forEach(edit -> counts.put(edit.author().nonce(), edit.end()));
    boolean isRead = filed.size() == unread.size();
    FeedCursor next =
        isRead && volume.isFinal()
            ? new FeedCursor(cursor.volume() + 1, Map.of(), due.reached(), page.delayed(), overflow)
            : new FeedCursor(cursor.volume(), counts, due.reached(), page.delayed(), overflow);
    return new Page(
        page.items(),
        next.encode(),
        !isRead || volume.isFinal() || !due.reached().equals(present),
        next.owedCount());
  }

  /// Publishes an entry of the feed log that its story lacks. That takes all three writes, since it
  /// may have come too late for its volume.
  void finish(FeedCursor.Entry entry) throws InterruptedException, CoreBusyException {
    for (Edit.SignOff edit : feedLog.read(entry.volume()).entries()) {
      SignOffRecord signOff = SignOffRecord.decode(edit.statement());
      if (signOff.id().equals(entry.id()) && signOff.story().equals(entry.story())) {
        publishAgain(signOff);
        return;
      }
    }
  }

  /// A cursor from another cluster, or from after the backup that this one was restored from, would
  /// pass over sign-offs in silence.
  private void checkBelongs(FeedCursor cursor, FeedLog.Volume volume)
      throws InterruptedException, CoreBusyException {
    long claimed = cursor.counts().values().stream().mapToLong(count -> count).sum();
    long found = volume.entries().stream().filter(entry -> hasRead(cursor, entry)).count();
    if (claimed != found || (cursor.volume() > 0 && !feedLog.isFull(cursor.volume() - 1))) {
      throw new HttpProblem(409, "That cursor is not from this feed. Start again without one.");
    }
  }

  private static boolean hasRead(FeedCursor cursor, Edit.SignOff entry) {
    return entry.number() < cursor.counts().getOrDefault(entry.author().nonce(), 0);
  }
}
