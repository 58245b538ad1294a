package org.quillhouse.node.signoff.feed;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.token.ClockSkew;
import org.quillhouse.text.edit.Edit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Makes the feed log, the embargo schedule and the stories' sign-offs agree again after a shard
/// was rebuilt. They are in different shards, and any of them may have lost what another still has.
///
/// It fills each volume that has a later one, since readers and writers stop at the first that is
/// not full. Then it publishes again every sign-off that one of the three lacks. Last, it flags
/// each that may have gone out on votes that are lost. All of that is safe to repeat, and to do on
/// two nodes at once. It reads every sign-off, and keeps about 100 bytes for each. Used once, by
/// one thread.
public final class FeedRepair {
  /// Names the internal stories.
  public interface Listing {
    /// Those whose ids start with `prefix`, among them all that have a saved edit.
    Collection<String> storiesWith(String prefix) throws InterruptedException, CoreBusyException;
  }

  /// Reads a story's sign-offs, or gives up on them. Several threads call it at once.
  public interface Loader {
    Optional<List<Edit.SignOff>> load(String stored) throws InterruptedException, CoreBusyException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(FeedRepair.class);

  /// Twice what a `signedAt` may differ from its node's clock, for another node's may be off too.
  private static final Duration TIMES_DIFFER_BY_AT_MOST = Duration.ofMinutes(10);

  private final SignOffStore store;
  private final Listing listing;
  private final InstantSource clock;
  private final Feed feed;
  private final FeedLog feedLog;
  private final EmbargoSchedule embargoSchedule;
  private final Map<Instant, Set<String>> notedByHour = new HashMap<>();

  /// For each sign-off, the internal story that has it.
  private final Map<Long, String> shownIn = new LinkedHashMap<>();

  /// Only these stories have votes.
  private final Set<String> withEmbargoes = new TreeSet<>();

  public FeedRepair(SignOffStore store, Listing listing, InstantSource clock) {
    this.clock = clock;
    this.store = store;
    this.listing = listing;
    feed = new Feed(store);
    feedLog = new FeedLog(store);
    embargoSchedule = new EmbargoSchedule(store);
  }

  /// Whether an internal story has sign-offs or their words. The rest can be made from those.
  public static boolean isOfTheWire(String story) {
    return Stream.of(FeedLog.PREFIX, SignOffs.PREFIX, SignedTextStore.PREFIX)
        .anyMatch(story::startsWith);
  }

  /// The volume from which a reader must go on, if it had got further. Ask before [#run].
  ///
  /// @param trustedAt volumes that were filled after this may have lacked entries that are back now
  public int firstChangedVolume(Instant trustedAt) throws InterruptedException, CoreBusyException {
    int volume = 0;
    try (ReadAhead volumes = feedLog.volumesBefore(Integer.MAX_VALUE)) {
      while (wasFullBefore(trustedAt, volumes.next().edits().orElseThrow())) {
        volume++;
      }
    }
    // An entry that came too late for the volume before may have lost its copy in this one.
    return Math.max(0, volume - 1);
  }

  public void run() throws InterruptedException, CoreBusyException {
    run(stored -> Optional.of(store.read(stored)));
  }

  /// Returns the internal stories that `loader` gave up on. Each may still lack a kill, so nobody
  /// may use it until [#runFor] it has run.
  public Set<String> run(Loader loader) throws InterruptedException, CoreBusyException {
    int lastVolume = feedLog.fillGaps(listing.storiesWith(FeedLog.PREFIX));
    var leftOut = new TreeSet<String>();
    Collection<String> all = listing.storiesWith(SignOffs.PREFIX);
    LOG.info("Reading the sign-offs of {} stories", all.size());
    try (var stories = new ReadAhead(all.iterator(), loader)) {
      while (stories.hasNext()) {
        ReadAhead.Read read = stories.next();
        read.edits().ifPresentOrElse(it -> take(read.story(), it), () -> leftOut.add(read.story()));
      }
    }
    LOG.info("Checking them against {} volumes of the feed", lastVolume + 1);
    reconcile(lastVolume, stored -> !leftOut.contains(stored));
    return leftOut;
  }

  /// Repairs a story that was left out, while the rest of the wire is in use.
  public void runFor(String stored) throws InterruptedException, CoreBusyException {
    take(stored, store.read(stored));
    reconcile(feedLog.open(), stored::equals);
  }

  private static boolean wasFullBefore(Instant time, List<Edit.SignOff> entries) {
    Instant safely = time.minus(TIMES_DIFFER_BY_AT_MOST);
    return FeedLog.isFull(entries)
        && signOffsIn(entries).stream().allMatch(it -> it.signedAt().isBefore(safely));
  }

  private void take(String stored, List<Edit.SignOff> edits) {
    for (SignOffRecord signOff : signOffsIn(edits)) {
      shownIn.put(keyOf(signOff), stored);
      noteIfEmbargoed(signOff);
    }
  }

  private void reconcile(int lastVolume, Predicate<String> isWanted)
      throws InterruptedException, CoreBusyException {
    var filed = new HashSet<Long>();
    try (ReadAhead volumes = feedLog.volumesBefore(lastVolume + 1)) {
      while (volumes.hasNext()) {
        for (SignOffRecord signOff : signOffsIn(volumes.next().edits().orElseThrow())) {
          long key = keyOf(signOff);
          if (isWanted.test(SignOffs.storedAs(signOff.story()))
              && filed.add(key)
              && (shownIn.remove(key) == null || lacksNote(signOff))) {
            feed.publishAgain(signOff);
            noteIfEmbargoed(signOff);
          }
        }
      }
    }

    for (String stored : shownIn.values().stream().distinct().toList()) {
      for (SignOffRecord signOff : signOffsIn(store.read(stored))) {
        if (filed.add(keyOf(signOff))) {
          feed.publishAgain(signOff);
        }
      }
    }

    try (ReadAhead stories = ReadAhead.of(withEmbargoes.iterator(), store)) {
      while (stories.hasNext()) {
        ReadAhead.Read read = stories.next();
        // Another node's clock may be ahead.
        Instant latest = clock.instant().plus(ClockSkew.DIFFER_BY_AT_MOST);
        var signOffs = new SignOffs(read.edits().orElseThrow());
        store.enterAll(read.story(), signOffs.flagsForLostVotes(latest));
      }
    }
  }

  private void noteIfEmbargoed(SignOffRecord signOff) {
    if (signOff.embargo().isPresent()) {
      withEmbargoes.add(SignOffs.storedAs(signOff.story()));
    }
  }

  private boolean lacksNote(SignOffRecord signOff) throws InterruptedException, CoreBusyException {
    Instant embargo = signOff.embargo().orElse(null);
    if (embargo == null) {
      return false;
    }
    Instant hour = embargo.truncatedTo(ChronoUnit.HOURS);
    Set<String> noted = notedByHour.get(hour);
    if (noted == null) {
      noted = embargoSchedule.idsInHourOf(hour);
      notedByHour.put(hour, noted);
    }
    return !noted.contains(signOff.id());
  }

  private static List<SignOffRecord> signOffsIn(List<Edit.SignOff> edits) {
    return edits.stream()
        .map(Edit.SignOff::statement)
        .filter(statement -> Ballot.Vote.in(statement).isEmpty())
        .map(SignOffRecord::decode)
        .toList();
  }

  /// Not the id, which two attempts share though only one may have come under the embargo.
  private static long keyOf(SignOffRecord signOff) {
    return Long.parseUnsignedLong(SignedText.sha256Of(signOff.encode()), 0, 16, 16);
  }
}
