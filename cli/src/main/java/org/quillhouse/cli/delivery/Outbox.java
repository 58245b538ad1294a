package org.quillhouse.cli.delivery;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import org.quillhouse.node.signoff.FeedRoutes.Push;
import org.quillhouse.node.signoff.item.SignOffKind;

/// What one customer is owed, and which of it is to be tried next. Each item's revisions go one at
/// a time and in order, and no item waits long for another. A hold or a kill goes first, but its
/// retries take turns with words.
///
/// It does no I/O and reads no clock. For one thread at a time. Choosing costs O(items).
final class Outbox {
  static final long FIRST_RETRY_MILLIS = 100;
  static final long LONGEST_RETRY_MILLIS = 5_000;

  /// A customer that answers within this time gets one post at a time.
  private static final long PATIENCE_MILLIS = 250;

  /// Items that are being stopped have as many again.
  private static final int MOST_AT_ONCE = 8;

  private static final int REFUSALS_BEFORE_GIVING_WAY = 3;

  /// A correction says that earlier words were wrong, which later words may not say. So it gives
  /// way to those only once it has been singled out for this long, and never to passing trouble.
  static final long CORRECTION_PATIENCE_MILLIS = 30_000;

  /// @param givesWay whether it has been refused so often that a later revision is to replace it
  /// @param listedMillis when the feed last gave a revision of its item
  record Attempt(Push push, boolean givesWay, long listedMillis) {}

  private static final class Item {
    final NavigableSet<Push> revisions =
        new TreeSet<>(
            Comparator.comparingInt(Push::revision)
                .thenComparing(Push::kind)
                .thenComparing(Push::id));

    /// Those that gave way to revisions which the feed has not given. They count as owed, so that a
    /// successor finds the same.
    final Set<Push> replaced = new HashSet<>();

    final long owedSinceMillis;
    long listedMillis;
    long dueMillis;
    int failures;
    int refusals;
    int timeouts;
    long takenAtLastFailure;
    long takenAtFirstRefusal;
    long firstRefusalMillis;

    /// Whether its last failure was the customer's as a whole.
    boolean awaitsCustomer;

    /// Whether it has had an attempt since it last got or lost a revision.
    boolean isTried;

    Item(long nowMillis) {
      owedSinceMillis = nowMillis;
      dueMillis = nowMillis;
    }

    boolean endsWithWords() {
      return revisions.getLast().kind().hasWords();
    }
  }

  private final SequencedMap<String, Item> byUri = new LinkedHashMap<>();

  /// When each attempt that is under way began, by its item's `uri`.
  private final SequencedMap<String, Long> underWay = new LinkedHashMap<>();

  private long taken;
  private boolean wasLastOfWords = true;
  private long quietUntilMillis = Long.MIN_VALUE;

  /// A customer that is away gets one retry at a time, however much it is owed.
  private long nextRetryMillis = Long.MIN_VALUE;

  void add(Push push, long nowMillis) {
    Item item = byUri.computeIfAbsent(push.uri(), _ -> new Item(nowMillis));
    item.isTried &= !item.revisions.add(push);
    item.listedMillis = nowMillis;
  }

  boolean owes(Push push) {
    Item item = byUri.get(push.uri());
    return item != null && (item.revisions.contains(push) || item.replaced.contains(push));
  }

  int itemCount() {
    return byUri.size();
  }

  long longestWaitMillis(long nowMillis) {
    return byUri.isEmpty() ? 0 : nowMillis - byUri.firstEntry().getValue().owedSinceMillis;
  }

  /// The attempt to make now, if any. The caller must [#end] it.
  Optional<Attempt> begin(long nowMillis) {
    if (nowMillis < quietUntilMillis
        || (!underWay.isEmpty() && nowMillis - underWay.lastEntry().getValue() < PATIENCE_MILLIS)) {
      return Optional.empty();
    }
    Optional<Item> next =
        byUri.values().stream()
            .filter(it -> isDue(it, nowMillis))
            .min(
                Comparator.comparing((Item it) -> it.isTried || it.endsWithWords())
                    .thenComparing(it -> it.endsWithWords() == wasLastOfWords)
                    .thenComparingLong(it -> it.dueMillis));
    next.ifPresent(item -> {
      item.isTried = true;
      wasLastOfWords = item.endsWithWords();
      underWay.put(item.revisions.getFirst().uri(), nowMillis);
      if (item.awaitsCustomer) {
        nextRetryMillis = nowMillis + pauseMillisAfter(item.failures) / 2;
      }
    });
    return next.map(
        it -> new Attempt(it.revisions.getFirst(), givesWay(it, nowMillis), it.listedMillis));
  }

  void end(Push push, Outcome outcome, long nowMillis) {
    underWay.remove(push.uri());
    Item item = Objects.requireNonNull(byUri.get(push.uri()));
    switch (outcome) {
      case Outcome.Taken _ -> {
        taken++;
        nextRetryMillis = Long.MIN_VALUE;
        remove(push, item);
      }
      case Outcome.LeftOut it -> {
        if (it.instead().filter(item.revisions::add).isPresent()) {
          item.replaced.add(push);
        }
        nextRetryMillis = Long.MIN_VALUE;
        remove(push, item);
      }
      case Outcome.NotYet it -> item.dueMillis = nowMillis + it.waitMillis();
      case Outcome.Failed it -> {
        boolean tookOthers = item.failures > 0 && taken > item.takenAtLastFailure;
        item.awaitsCustomer = it.fault() != Outcome.Fault.REFUSED && !tookOthers;
        if (!item.awaitsCustomer && item.refusals++ == 0) {
          item.firstRefusalMillis = nowMillis;
          item.takenAtFirstRefusal = taken;
        }
        item.timeouts += it.fault() == Outcome.Fault.TIMED_OUT ? 1 : 0;
        item.takenAtLastFailure = taken;
        long askedMillis = Math.min(it.retryAfterMillis(), LONGEST_RETRY_MILLIS);
        item.dueMillis = nowMillis + Math.max(askedMillis, pauseMillisAfter(++item.failures));
        if (item.awaitsCustomer) {
          quietUntilMillis = Math.max(quietUntilMillis, nowMillis + askedMillis);
        }
      }
    }
  }

  private boolean givesWay(Item item, long nowMillis) {
    if (item.revisions.getLast().kind() == SignOffKind.HOLD) {
      // Words that time out look like a customer that is down, so only a hold passes those.
      return Math.max(item.refusals, item.timeouts) >= REFUSALS_BEFORE_GIVING_WAY;
    }
    return item.refusals >= REFUSALS_BEFORE_GIVING_WAY
        && (item.revisions.getFirst().kind() != SignOffKind.CORRECTION
            || (nowMillis - item.firstRefusalMillis >= CORRECTION_PATIENCE_MILLIS
                && (isCorrectedAgain(item) || isSingledOut(item))));
  }

  /// A later correction also says that earlier words were wrong.
  private static boolean isCorrectedAgain(Item item) {
    return item.revisions.stream().skip(1).anyMatch(it -> it.kind() == SignOffKind.CORRECTION);
  }

  /// Whether the customer has taken another item meanwhile, or is refusing no other.
  private boolean isSingledOut(Item item) {
    return taken > item.takenAtFirstRefusal
        || byUri.values().stream().noneMatch(it -> it != item && it.failures > 0);
  }

  private boolean isDue(Item item, long nowMillis) {
    return nowMillis >= item.dueMillis
        && (!item.awaitsCustomer || nowMillis >= nextRetryMillis)
        && underWay.size() < (item.endsWithWords() ? MOST_AT_ONCE : 2 * MOST_AT_ONCE)
        && !underWay.containsKey(item.revisions.getFirst().uri());
  }

  private void remove(Push push, Item item) {
    item.revisions.remove(push);
    item.failures = 0;
    item.isTried = false;
    item.refusals = 0;
    item.timeouts = 0;
    item.awaitsCustomer = false;
    if (item.revisions.isEmpty()) {
      byUri.remove(push.uri());
    }
  }

  private static long pauseMillisAfter(int failures) {
    return Math.min(FIRST_RETRY_MILLIS << Math.min(failures - 1, 16), LONGEST_RETRY_MILLIS);
  }
}
