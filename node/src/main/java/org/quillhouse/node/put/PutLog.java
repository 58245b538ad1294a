package org.quillhouse.node.put;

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
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Author;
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
/// not see the later one. So it would have been there already. Reading costs O(puts).
final class PutLog {
  /// More than the largest transaction weighs. Its user may have written anything in the field.
  private static final int MAX_PLAN_WEIGHT = 32 << 20;

  private static final int PART_LENGTH = Edit.Field.MAX_VALUE_BYTES - 48;
  private static final Pattern PART = Pattern.compile("part (\\p{XDigit}{1,16}) (\\S+)");
  private static final Pattern ARRIVAL = Pattern.compile("arrived (\\d{1,18})");
  private static final Pattern VOTE =
      Pattern.compile("vote (\\d{1,9}) (\\d{1,9}) (\\p{XDigit}{1,16})");

  /// Turns and rounds count from 1. A plan goes by its author's nonce, in hex.
  record Vote(int turn, int round, String plan) {
    String spelled() {
      return "vote " + turn + " " + round + " " + plan;
    }
  }

  private final Map<String, List<String>> parts = new HashMap<>();
  private final Set<Vote> votes = new HashSet<>();
  private final Map<Integer, Set<Integer>> roundsByTurn = new HashMap<>();
  private final NavigableSet<Long> arrivalsMillis = new TreeSet<>();

  /// Begins each of this section's values. A put of the headline never finishes one of the body.
  private final String prefix;

  private int turn;

  PutLog(History history, String user, Section section) {
    prefix = section == Section.BODY ? "" : section.name().toLowerCase(Locale.ROOT) + " ";
    for (Edit.Field change : history.fieldChanges()) {
      if (change.name().equals(PutAttempt.FIELD)
          && change.author().user().equals(user)
          && change.value().startsWith(prefix)) {
        note(change.value().substring(prefix.length()));
      }
    }
    // No put skips a turn or a round. A forged vote that did could leave no number for the next.
    while (hasVotes(turn + 1, 1)) {
      turn++;
    }
  }

  /// Whether a put that arrived after `fromMillis`, and by `toMillis`, has proposed a plan.
  boolean hasArrivalBetween(long fromMillis, long toMillis) {
    Long latest = arrivalsMillis.floor(toMillis);
    return latest != null && latest > fromMillis;
  }

  Set<Vote> votes() {
    return votes;
  }

  /// The edits that the latest turn has chosen. There are none before the first, nor in a plan that
  /// no put can have written, so that a damaged field does not stop all later puts.
  Optional<List<Edit>> chosen(PutMemory memory) {
    if (turn == 0) {
      return Optional.of(List.of());
    }
    SortedSet<String> before = plansIn(lastRound() - 1);
    if (before.size() != 1) {
      return Optional.empty();
    }
    try {
      String base64 = String.join("", parts.getOrDefault(before.first(), List.of()));
      byte[] packed = Base64.getDecoder().decode(base64);
      memory.reserveForPlan(packed);
      return Optional.of(Batch.decode(packed, MAX_PLAN_WEIGHT));
    } catch (MalformedException | IllegalArgumentException _) {
      return Optional.of(List.of());
    }
  }

  /// The value of the field that takes the latest turn nearer to a choice.
  String nextVote() {
    return prefix + new Vote(turn, lastRound() + 1, plansIn(lastRound()).first()).spelled();
  }

  /// The values of the field that put a packed `plan` forward for the next turn. The vote comes
  /// last, so whoever has it has the parts.
  List<String> proposalOf(Author author, byte[] plan, long arrivedMillis) {
    String name = Long.toHexString(author.nonce());
    String packed = Base64.getEncoder().encodeToString(plan);
    var values = new ArrayList<String>();
    for (int at = 0; at < packed.length(); at += PART_LENGTH) {
      int end = Math.min(packed.length(), at + PART_LENGTH);
      values.add("part " + name + " " + packed.substring(at, end));
    }
    values.add("arrived " + arrivedMillis);
    values.add(new Vote(turn + 1, 1, name).spelled());
    return values.stream().map(prefix::concat).toList();
  }

  private void note(String value) {
    Matcher part = PART.matcher(value);
    Matcher vote = VOTE.matcher(value);
    Matcher arrival = ARRIVAL.matcher(value);
    if (arrival.matches()) {
      arrivalsMillis.add(Long.parseLong(arrival.group(1)));
    } else if (part.matches()) {
      parts.computeIfAbsent(part.group(1), _ -> new ArrayList<>()).add(part.group(2));
    } else if (vote.matches()) {
      int its = Integer.parseInt(vote.group(1));
      int round = Integer.parseInt(vote.group(2));
      votes.add(new Vote(its, round, vote.group(3)));
      roundsByTurn.computeIfAbsent(its, _ -> new HashSet<>()).add(round);
    }
  }

  private int lastRound() {
    int round = 0;
    while (hasVotes(turn, round + 1)) {
      round++;
    }
    return round;
  }

  private boolean hasVotes(int inTurn, int round) {
    return roundsByTurn.getOrDefault(inTurn, Set.of()).contains(round);
  }

  private SortedSet<String> plansIn(int round) {
    var plans = new TreeSet<String>();
    votes.stream()
        .filter(it -> it.turn() == turn && it.round() == round)
        .forEach(it -> plans.add(it.plan()));
    return plans;
  }
}
