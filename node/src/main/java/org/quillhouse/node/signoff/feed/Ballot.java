package org.quillhouse.node.signoff.feed;

import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/// The votes on whether one sign-off goes out, if it could be stopped. A kill may be on its way as
/// an embargo ends, and any node may stall or die, so the nodes have to agree.
///
/// Anybody may vote either way in the first round. Each later voter takes the safer outcome of the
/// last round into the next. An outcome is chosen once it stands alone in one round and the next
/// has begun. That is the rule of a turn in `PutLog`, which says why it is safe. A slow vote can
/// make a chosen outcome look open again, but more votes then choose the same one.
final class Ballot {
  /// The safer comes first.
  enum Outcome {
    WITHDRAWN,
    OUT
  }

  record Vote(String id, int round, Outcome outcome) {
    private static final String PREFIX = "vote ";

    static Optional<Vote> in(String statement) {
      if (!statement.startsWith(PREFIX)) {
        return Optional.empty();
      }
      String[] words = statement.split(" ", -1);
      return Optional.of(
          new Vote(
              words[1],
              Integer.parseInt(words[2]),
              Outcome.valueOf(words[3].toUpperCase(Locale.ROOT))));
    }

    String statement() {
      return PREFIX + id + " " + round + " " + outcome.name().toLowerCase(Locale.ROOT);
    }
  }

  /// Holds the flag. No outcome depends on this round, so a build that knows no flags ignores it.
  private static final int FLAG_ROUND = -2;

  private final String id;
  private final Map<Integer, Set<Outcome>> rounds = new HashMap<>();
  private int lastRound;

  Ballot(String id) {
    this.id = id;
  }

  void add(Vote vote) {
    rounds.computeIfAbsent(vote.round(), _ -> EnumSet.noneOf(Outcome.class)).add(vote.outcome());
    lastRound = Math.max(lastRound, vote.round());
  }

  boolean hasChosen(Outcome outcome) {
    return Set.of(outcome).equals(rounds.get(lastRound - 1));
  }

  boolean hasTheVotesOf(Ballot other) {
    return rounds.equals(other.rounds);
  }

  boolean isOpen() {
    return !hasChosen(Outcome.WITHDRAWN) && !hasChosen(Outcome.OUT);
  }

  /// Whether these could be a part of votes that chose [Outcome#OUT], or such votes mixed with
  /// those of a ballot that was held again without them.
  boolean mayHaveChosenOut() {
    return isOpen()
        || rounds.entrySet().stream()
            .anyMatch(round -> round.getKey() > 1 && round.getValue().contains(Outcome.OUT));
  }

  /// A mark that is kept with the votes, and is not one. [SignOffs] says what it means.
  Vote flag() {
    return new Vote(id, FLAG_ROUND, Outcome.OUT);
  }

  boolean isFlagged() {
    return rounds.containsKey(FLAG_ROUND);
  }

  /// Votes that choose `outcome` whatever has been cast. Only for when nobody else can vote.
  List<Vote> overrule(Outcome outcome) {
    return List.of(new Vote(id, lastRound + 1, outcome), new Vote(id, lastRound + 2, outcome));
  }

  /// @param ifFirst counts only if nobody has voted
  Vote nextVote(Outcome ifFirst) {
    Outcome outcome = rounds.getOrDefault(lastRound, Set.of(ifFirst)).iterator().next();
    return new Vote(id, lastRound + 1, outcome);
  }
}
