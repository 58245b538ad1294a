package org.quillhouse.text.history;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Id;

/// One story's stamps, and what follows from them: Lamport times, and what the next stamp names.
///
/// A burst is named by the offset of its stamp, which is kept as about ten bytes of varints. Its
/// Lamport time is one more than the highest among the bursts that it saw and its author's previous
/// one. That is worked out here and never sent, so it cannot be forged.
///
/// The *frontier* is the authors whose latest burst no other burst has named, newest first. It is
/// what the next stamp made here has to say. Adding a stamp costs O(its length).
public final class CausalIndex {
  /// The burst of steps that no stamp precedes. Its times are zero.
  static final int NONE = -1;

  /// A burst lasts no longer than this, so that the times shown to people are about right.
  private static final int LONGEST_SECONDS = 10;

  /// After this long, an edit in a new place is worth a new time even if nobody else has typed.
  private static final int PAUSE_SECONDS = 3;

  /// How many authors a stamp names if the frontier has more than [CausalStamp#MAX_SAW]. The stamp
  /// cannot be exact then, so it is kept small.
  private static final int SAW_IN_A_CROWD = 4;

  /// A stamp looks for steps that none has named among this many of the newest authors.
  private static final int AUTHORS_SEARCHED = 1024;

  private static final int MOST_STAMP_BYTES = 28 + 10 * CausalStamp.MAX_SAW;
  private static final int LONG_STAMPS_BYTES = 64 << 10;

  // What is kept for each author: the latest burst, its neighbours in the frontier's list, and how
  // many steps stamps have named.
  private static final int START = 0;
  private static final int LAMPORT = 1;
  private static final int OLDER = 2;
  private static final int NEWER = 3;
  private static final int NAMED = 4;
  private static final int STRIDE = 5;
  private static final int END = -1;
  private static final int OUTSIDE = -2;

  private final AuthorLogs logs;
  private final ByteWriter stamps;
  private boolean isGrowingQuickly;
  private long firstSeconds;
  private int[] latest = {};
  private long[] latestSeconds = {};
  private int newest = END;

  CausalIndex(AuthorLogs logs) {
    this.logs = logs;
    stamps = new ByteWriter();
  }

  /// For reading what `other` has now. Nothing may be added to this one.
  CausalIndex(CausalIndex other, AuthorLogs frozenLogs) {
    logs = frozenLogs;
    stamps = other.stamps.frozen();
    firstSeconds = other.firstSeconds;
    latest = other.latest.clone();
    latestSeconds = other.latestSeconds.clone();
    newest = other.newest;
  }

  /// See [History#thaw].
  void thaw() {
    stamps.resize(stamps.capacity());
  }

  /// Opens a burst at `log`'s next step, and returns its name.
  int open(AuthorLog log, CausalStamp stamp) {
    var saw = new int[2 * stamp.saw().size()];
    for (int i = 0; i < stamp.saw().size(); i++) {
      saw[2 * i] = logs.of(stamp.saw().get(i).author()).index;
      saw[2 * i + 1] = stamp.saw().get(i).number();
    }
    return open(log, stamp.epochSeconds(), saw, stamp.saw().size(), stamp.transactionSteps());
  }

  /// @param saw starts with `sawCount` pairs of a log's index and a step
  int open(AuthorLog log, long epochSeconds, int[] saw, int sawCount, int transactionSteps) {
    makeRoom();
    int burst = stamps.size();
    if (burst == 0) {
      firstSeconds = epochSeconds;
    }
    int lamport = latest[log.index * STRIDE + LAMPORT];
    for (int i = 0; i < sawCount; i++) {
      lamport = see(saw[2 * i], saw[2 * i + 1], lamport);
    }
    stamps.writeVarint(lamport + 1L);
    stamps.writeVarint(transactionSteps);
    stamps.writeSigned(epochSeconds - firstSeconds);
    stamps.writeByte(sawCount);
    stamps.writeVarints(saw, 2 * sawCount);
    // `trim` leaves up to half as much again unused.
    log.countBytesElsewhere(3 * (stamps.size() - burst) / 2);
    latest[log.index * STRIDE + START] = log.count();
    latest[log.index * STRIDE + LAMPORT] = lamport + 1;
    latestSeconds[log.index] = epochSeconds;
    leaveFrontier(log.index);
    joinFrontier(log.index);
    return burst;
  }

  /// The time of the first stamp that came here, by its author's clock, or 0.
  public long firstSeconds() {
    return firstSeconds;
  }

  /// While many pages are applied the stamps' array doubles, since an eighth at a time would leave
  /// nine times its size as garbage. [#trim] ends that.
  public void growQuickly() {
    isGrowingQuickly = true;
  }

  /// Gives back room that was reserved and not used, if it is more than growing would have left.
  public void trim() {
    isGrowingQuickly = false;
    if (stamps.capacity() > stamps.size() + stamps.size() / 2 + 64) {
      stamps.resize(stamps.size() + stamps.size() / 16);
    }
  }

  CausalStamp stamp(int burst) {
    ByteReader in = stamps.readerAt(burst);
    in.readVarint();
    int transactionSteps = in.readInt();
    long seconds = firstSeconds + in.readSigned();
    var saw = new Id[in.readByte()];
    for (int i = 0; i < saw.length; i++) {
      saw[i] = new Id(logs.get(in.readInt()).author, in.readInt());
    }
    return new CausalStamp(seconds, List.of(saw), transactionSteps);
  }

  /// The stamps so far, for any thread to read.
  public FrozenStamps frozenStamps() {
    return new FrozenStamps(stamps.frozen());
  }

  int lamport(int burst) {
    return burst == NONE ? 0 : stamps.intAt(burst);
  }

  /// Whether the next edit in `log`, which is null for a new author, must open a new burst.
  public boolean isStampDue(@Nullable AuthorLog log, long epochSeconds, boolean continuesLastEdit) {
    if (log == null || log.lastBurst() == NONE) {
      return true;
    }
    long age = Math.abs(epochSeconds - latestSeconds[log.index]);
    boolean nothingSince = newest == log.index;
    return continuesLastEdit ? age >= LONGEST_SECONDS : !nothingSince || age >= PAUSE_SECONDS;
  }

  /// A stamp that names the latest burst of `rival`, the author whose field value is being
  /// replaced, if any; then the frontier, and then the ends of bursts that were named only in part.
  public CausalStamp newStamp(Author author, long epochSeconds, @Nullable Author rival) {
    return newStampNaming(author, epochSeconds, rival == null ? List.of() : List.of(rival));
  }

  /// The same, with the latest steps of up to [CausalStamp#MAX_SAW] authors in the rival's place.
  public CausalStamp newStampNaming(Author author, long epochSeconds, List<Author> first) {
    var saw = new ArrayList<Id>(2);
    for (Author other : first) {
      if (!other.equals(author)) {
        saw.add(new Id(other, logs.of(other).count() - 1));
      }
    }
    for (int i = newest;
        i != END && saw.size() <= CausalStamp.MAX_SAW;
        i = latest[i * STRIDE + OLDER]) {
      AuthorLog other = logs.get(i);
      if (!other.author.equals(author) && !first.contains(other.author)) {
        saw.add(new Id(other.author, other.count() - 1));
      }
    }
    if (saw.size() > CausalStamp.MAX_SAW) {
      // A row of transactions would otherwise name four more bursts each, and never become exact.
      boolean nothingSince = first.isEmpty() && logs.get(newest).author.equals(author);
      saw.subList(nothingSince ? 0 : Math.max(SAW_IN_A_CROWD, first.size()), saw.size()).clear();
    }
    addUnnamedSteps(saw, author, epochSeconds);
    return new CausalStamp(epochSeconds, saw);
  }

  /// The last step of each log in `version` that none of the stamps in it names. O(authors) if no
  /// later stamp names any step, and otherwise O(spans).
  ///
  /// @param version this story's logs, each cut short or whole
  public List<Id> headsOf(AuthorLogs version) {
    var named = new int[version.size()];
    if (version.stream().anyMatch(this::isFollowedByAStampThatNames)) {
      findNamedIn(version, named);
    } else {
      Arrays.setAll(named, i -> i * STRIDE < latest.length ? latest[i * STRIDE + NAMED] : 0);
    }
    return version.stream()
        .filter(log -> named[log.index] < log.count())
        .map(log -> new Id(log.author, log.count() - 1))
        .toList();
  }

  private boolean isFollowedByAStampThatNames(AuthorLog cut) {
    AuthorLog whole = logs.get(cut.index);
    return IntStream.range(cut.spanCount(), whole.spanCount())
        .anyMatch(span -> whole.opensBurst(span) && !stamp(whole.burst(span)).saw().isEmpty());
  }

  private void findNamedIn(AuthorLogs version, int[] named) {
    for (int index = 0; index < version.size(); index++) {
      AuthorLog log = version.get(index);
      for (int span = 0; span < log.spanCount(); span++) {
        if (log.opensBurst(span)) {
          for (Id seen : stamp(log.burst(span)).saw()) {
            int other = logs.of(seen.author()).index;
            named[other] = Math.max(named[other], seen.number() + 1);
          }
        }
      }
    }
  }

  /// A burst leaves the frontier once any of its steps is named, but its author may go on typing.
  /// Unless its last step is named too, the editor marks the rest as unseen. With many typists,
  /// that is put off until the burst is over, to keep stamps small.
  private void addUnnamedSteps(List<Id> saw, Author author, long epochSeconds) {
    var recent = new ArrayList<Id>(0);
    int end = Math.min(logs.size(), latestSeconds.length);
    for (int i = Math.max(0, logs.size() - AUTHORS_SEARCHED); i < end; i++) {
      AuthorLog other = logs.get(i);
      boolean isOver = Math.abs(epochSeconds - latestSeconds[i]) >= LONGEST_SECONDS;
      boolean hasRoom = isOver ? saw.size() < CausalStamp.MAX_SAW : recent.size() <= SAW_IN_A_CROWD;
      if (hasRoom && latest[i * STRIDE + NAMED] < other.count() && other.lastBurst() != NONE) {
        var last = new Id(other.author, other.count() - 1);
        if (!other.author.equals(author) && !saw.contains(last)) {
          (isOver ? saw : recent).add(last);
        }
      }
    }
    if (saw.size() + recent.size() <= SAW_IN_A_CROWD) {
      saw.addAll(recent);
    }
  }

  /// A new stamp names `author`'s `step`. Returns the Lamport time of its burst, or `atLeast` if
  /// that is later.
  private int see(int author, int step, int atLeast) {
    latest[author * STRIDE + NAMED] = Math.max(latest[author * STRIDE + NAMED], step + 1);
    if (latest[author * STRIDE + START] <= step) {
      leaveFrontier(author);
      return Math.max(atLeast, latest[author * STRIDE + LAMPORT]);
    } else if (latest[author * STRIDE + LAMPORT] - 1 <= atLeast) {
      return atLeast;
    }
    AuthorLog log = logs.get(author);
    return Math.max(atLeast, lamport(log.burst(log.spanOf(step))));
  }

  private void makeRoom() {
    // The writer would grow by half, which is too much to keep for as long as a story is open.
    if (stamps.size() > LONG_STAMPS_BYTES && stamps.capacity() - stamps.size() < MOST_STAMP_BYTES) {
      stamps.resize(stamps.size() + stamps.size() / (isGrowingQuickly ? 1 : 8));
    }
    int before = latest.length;
    if (before < logs.size() * STRIDE) {
      latest = Arrays.copyOf(latest, Math.max(logs.size() * STRIDE, 2 * before));
      latestSeconds = Arrays.copyOf(latestSeconds, latest.length / STRIDE);
      for (int at = before; at < latest.length; at += STRIDE) {
        latest[at + NEWER] = OUTSIDE;
      }
    }
  }

  private void joinFrontier(int author) {
    latest[author * STRIDE + OLDER] = newest;
    latest[author * STRIDE + NEWER] = END;
    if (newest != END) {
      latest[newest * STRIDE + NEWER] = author;
    }
    newest = author;
  }

  private void leaveFrontier(int author) {
    int older = latest[author * STRIDE + OLDER];
    int newer = latest[author * STRIDE + NEWER];
    if (newer == OUTSIDE) {
      return;
    }
    if (newer == END) {
      newest = older;
    } else {
      latest[newer * STRIDE + OLDER] = older;
    }
    if (older != END) {
      latest[older * STRIDE + NEWER] = newer;
    }
    latest[author * STRIDE + NEWER] = OUTSIDE;
  }
}
