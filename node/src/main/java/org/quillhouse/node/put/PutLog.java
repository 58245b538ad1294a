package org.quillhouse.node.put;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Collections.emptySortedSet;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.quillhouse.text.codec.AuthorTable;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.History;

/// A small consensus log, kept in the story's field [PutAttempt#FIELD], that keeps one user's puts
/// to one section in order, so that two never both make the same change. Each slot of the log is a
/// *turn*.
///
/// A *plan* is the edits of one put, under an author of their own. It is written down here before
/// any is sent, so whoever finds it chosen can send the very same edits. A turn chooses one plan by
/// rounds of votes. Each voter takes the least plan of the last round into the next, and a plan is
/// chosen once it stands alone in one round and the next has begun.
///
/// That is safe if each voter sees all the votes that were saved at some one moment. A vote for
/// another plan in the later round needs a voter who saw that plan in the earlier round, and did
/// not see the later one. So it would have been there already. A vote in the first round is always
/// safe, so a plan that has got no further can be cancelled by one for [#NO_PLAN].
///
/// A put that changes nothing takes a turn too, with a plan of no edits, so that no older put can
/// follow it. A script may repeat its text for ever, so the second such turn in a row is *quiet*:
/// after it they write nothing. Whoever would change the text first *wakes* the log, and then
/// records until when such puts may have come. Reading costs O(puts).
final class PutLog {
  /// The least of all names. It has no edits.
  static final String NO_PLAN = "0";

  /// More than the largest transaction weighs. Its user may have written anything in the field.
  private static final int MAX_PLAN_WEIGHT = 32 << 20;

  /// More than the base64 of the largest transaction.
  private static final int MAX_PLAN_DIGITS = 48 << 20;

  /// A vote that opens a turn, with its maps, and its twin in the log of the read before.
  private static final int BYTES_PER_VOTE = 560;

  private static final int BYTES_PER_OTHER_VALUE = 200;
  private static final int VALUES_BETWEEN_LOANS = 1024;

  private static final int PART_LENGTH = Edit.Field.MAX_VALUE_BYTES - 48;
  private static final Pattern PART = Pattern.compile("part (\\p{XDigit}{1,16}) ");
  private static final Pattern CHANGE =
      Pattern.compile("change (\\p{XDigit}{1,16}) ([1-9]\\d{0,8}) (\\S{1,64})");
  private static final Pattern ARRIVAL = Pattern.compile("arrived (\\d{1,18})");
  private static final Pattern QUIET = Pattern.compile("quiet (\\p{XDigit}{1,16})");
  private static final Pattern WAKE = Pattern.compile("wake (\\d{1,9})");
  private static final Pattern QUIET_END = Pattern.compile("ended (\\d{1,9}) (\\d{1,18})");
  private static final Pattern VOTE =
      Pattern.compile("vote (\\d{1,9}) (\\d{1,9}) (\\p{XDigit}{1,16})");

  /// Turns and rounds count from 1. A plan goes by its author's nonce, in hex.
  record Vote(int turn, int round, String plan) {
    String spelled() {
      return "vote " + turn + " " + round + " " + plan;
    }
  }

  /// The base64 in `value`, which is not copied until its plan is needed.
  private record Part(String value, int from) {}

  /// What a plan does.
  ///
  /// @param steps that its edits take
  /// @param hash names the text that it was made from, and the text that it makes
  record Change(int steps, String hash) {}

  private final Map<String, List<Part>> parts = new HashMap<>();
  private final Map<String, Change> changes = new HashMap<>();
  private final Set<Vote> votes = new HashSet<>();
  private final Map<Integer, Map<Integer, SortedSet<String>>> plansByTurnAndRound = new HashMap<>();
  private final NavigableSet<Long> arrivalsMillis = new TreeSet<>();
  private final Set<String> quietPlans = new HashSet<>();
  private final Set<Integer> wokenTurns = new HashSet<>();
  private final Map<Integer, Long> quietEndMillisByTurn = new HashMap<>();

  /// Begins each of this section's values. A put of the headline never finishes one of the body.
  private final String prefix;

  private final History history;
  private final String user;
  private final PutMemory memory;
  private int turn;

  PutLog(History history, String user, Section section, PutMemory memory) {
    this.memory = memory;
    this.history = history;
    this.user = user;
    prefix = section == Section.BODY ? "" : section.name().toLowerCase(Locale.ROOT) + " ";
    long values = 0;
    for (Edit.Field change : history.fieldChanges()) {
      if (change.name().equals(PutAttempt.FIELD)
          && change.author().user().equals(user)
          && change.value().startsWith(prefix)) {
        note(change.value());
        if (++values % VALUES_BETWEEN_LOANS == 0) {
          long others = values - votes.size();
          memory.reserveForLog(
              (long) BYTES_PER_VOTE * votes.size() + BYTES_PER_OTHER_VALUE * others);
        }
      }
    }
    // No put skips a turn or a round. A forged vote that did could leave no number for the next.
    while (!plansIn(turn + 1, 1).isEmpty()) {
      turn++;
    }
  }

  static String nameOf(Author planAuthor) {
    return Long.toHexString(planAuthor.nonce());
  }

  /// The latest, or 0 before the first.
  int turn() {
    return turn;
  }

  /// Whether a put that arrived after `fromMillis`, and by `toMillis`, has proposed a plan.
  boolean hasArrivalBetween(long fromMillis, long toMillis) {
    Long latest = arrivalsMillis.floor(toMillis);
    return latest != null && latest > fromMillis;
  }

  /// The same for the last moment at which a put may have arrived and written nothing.
  boolean hasQuietEndBetween(long fromMillis, long toMillis) {
    return quietEndMillisByTurn.values().stream().anyMatch(it -> fromMillis < it && it <= toMillis);
  }

  Set<Vote> votes() {
    return votes;
  }

  /// The plan that the latest turn has chosen, if it has.
  Optional<String> chosen() {
    if (turn == 0) {
      return Optional.of(NO_PLAN);
    }
    SortedSet<String> before = plansIn(turn, lastRound(turn) - 1);
    return before.size() == 1 ? Optional.of(before.first()) : Optional.empty();
  }

  /// Whether the latest turn, or an earlier one, has chosen `plan`.
  boolean hasChosen(int inTurn, String plan) {
    return (inTurn < turn || chosen().isPresent())
        && plansIn(inTurn, lastRound(inTurn)).contains(plan);
  }

  /// There are none in a plan that no put can have written, so that a damaged field does not stop
  /// all later puts.
  List<Edit> editsOf(String plan) {
    if (!hasEdits(plan)) {
      return List.of();
    }
    try {
      return decode(joined(parts.getOrDefault(plan, List.of())));
    } catch (MalformedException | IllegalArgumentException _) {
      return List.of();
    }
  }

  static int seenIdsOf(Edit edit) {
    CausalStamp stamp = edit.stamp();
    return stamp == null ? 0 : stamp.saw().size();
  }

  private byte[] joined(List<Part> plan) {
    long digits = plan.stream().mapToLong(it -> it.value().length() - it.from()).sum();
    if (digits > MAX_PLAN_DIGITS) {
      throw new MalformedException("no plan is this long");
    }
    memory.reserveForJoining(digits);
    var base64 = ByteBuffer.allocate((int) digits);
    for (Part part : plan) {
      // What is not ASCII becomes a question mark, which is not base64 either.
      base64.put(part.value().substring(part.from()).getBytes(US_ASCII));
    }
    return Base64.getDecoder().decode(base64.array());
  }

  /// A stamp's id can take two bytes here and far more in memory, so those are counted as they
  /// come.
  private List<Edit> decode(byte[] packed) {
    memory.reserveForPlan(packed, 0);
    var edits = new ArrayList<Edit>();
    var seenIds = new long[1];
    Batch.decode(
        packed,
        new AuthorTable(),
        MAX_PLAN_WEIGHT,
        in -> {
          Edit edit = in.edit();
          edits.add(edit);
          if (edit.stamp() != null) {
            seenIds[0] += seenIdsOf(edit);
            memory.reserveForPlan(packed, seenIds[0]);
          }
          return edit.weight();
        });
    return edits;
  }

  boolean hasEdits(String plan) {
    return parts.containsKey(plan);
  }

  boolean makes(String plan, String changeHash) {
    Change change = changes.get(plan);
    return change != null && change.hash().equals(changeHash);
  }

  /// Whether all of its edits are in the story. That needs no decoding.
  boolean isApplied(String plan) {
    Change change = changes.get(plan);
    return change != null
        && history.count(new Author(user, Long.parseUnsignedLong(plan, 16))) >= change.steps();
  }

  /// The plan that the next vote is for, while the latest turn has not chosen.
  String favourite() {
    return plansIn(turn, lastRound(turn)).first();
  }

  boolean isInFirstRound() {
    return lastRound(turn) == 1;
  }

  /// Whether the latest turn has chosen a quiet plan, and nobody has recorded when that ended.
  boolean isQuiet() {
    return chosen().filter(quietPlans::contains).isPresent()
        && !quietEndMillisByTurn.containsKey(turn);
  }

  boolean isWoken() {
    return wokenTurns.contains(turn);
  }

  /// The value of the field that takes the latest turn nearer to a choice.
  String nextVote() {
    return prefix + new Vote(turn, lastRound(turn) + 1, favourite()).spelled();
  }

  String voteToCancel() {
    return prefix + new Vote(turn, 1, NO_PLAN).spelled();
  }

  String waking() {
    return prefix + "wake " + turn;
  }

  String endOfQuiet(long millis) {
    return prefix + "ended " + turn + " " + millis;
  }

  /// The values of the field that put a packed `plan` forward for the next turn.
  List<String> proposalOf(String name, byte[] plan, Change change, long arrivedMillis) {
    String packed = Base64.getEncoder().encodeToString(plan);
    var values = new ArrayList<String>();
    for (int at = 0; at < packed.length(); at += PART_LENGTH) {
      int end = Math.min(packed.length(), at + PART_LENGTH);
      values.add("part " + name + " " + packed.substring(at, end));
    }
    values.add("change " + name + " " + change.steps() + " " + change.hash());
    return withVote(values, name, arrivedMillis);
  }

  /// The same for a plan with no edits.
  List<String> proposalOfNoChange(String name, boolean mayBeQuiet, long arrivedMillis) {
    boolean isQuiet = mayBeQuiet && turn > 0 && !hasEdits(chosen().orElseThrow());
    return withVote(isQuiet ? List.of("quiet " + name) : List.of(), name, arrivedMillis);
  }

  /// The vote comes last, so whoever has it has the rest.
  private List<String> withVote(List<String> plan, String name, long arrivedMillis) {
    var values = new ArrayList<>(plan);
    values.add("arrived " + arrivedMillis);
    values.add(new Vote(turn + 1, 1, name).spelled());
    return values.stream().map(prefix::concat).toList();
  }

  private void note(String value) {
    Matcher it = PART.matcher(value).region(prefix.length(), value.length());
    if (it.lookingAt()) {
      parts.computeIfAbsent(it.group(1), _ -> new ArrayList<>()).add(new Part(value, it.end()));
    } else if (it.usePattern(VOTE).matches()) {
      var vote =
          new Vote(Integer.parseInt(it.group(1)), Integer.parseInt(it.group(2)), it.group(3));
      votes.add(vote);
      plansByTurnAndRound
          .computeIfAbsent(vote.turn(), _ -> new HashMap<>())
          .computeIfAbsent(vote.round(), _ -> new TreeSet<>())
          .add(vote.plan());
    } else if (it.usePattern(ARRIVAL).matches()) {
      arrivalsMillis.add(Long.parseLong(it.group(1)));
    } else if (it.usePattern(CHANGE).matches()) {
      changes.put(it.group(1), new Change(Integer.parseInt(it.group(2)), it.group(3)));
    } else if (it.usePattern(QUIET).matches()) {
      quietPlans.add(it.group(1));
    } else if (it.usePattern(WAKE).matches()) {
      wokenTurns.add(Integer.parseInt(it.group(1)));
    } else if (it.usePattern(QUIET_END).matches()) {
      // Each is late enough, so the earliest will do.
      quietEndMillisByTurn.merge(
          Integer.parseInt(it.group(1)), Long.parseLong(it.group(2)), Math::min);
    }
  }

  private int lastRound(int inTurn) {
    int round = 0;
    while (!plansIn(inTurn, round + 1).isEmpty()) {
      round++;
    }
    return round;
  }

  private SortedSet<String> plansIn(int inTurn, int round) {
    return plansByTurnAndRound.getOrDefault(inTurn, Map.of()).getOrDefault(round, emptySortedSet());
  }
}
