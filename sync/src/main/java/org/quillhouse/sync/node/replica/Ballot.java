package org.quillhouse.sync.node.replica;

import static org.quillhouse.text.edit.Preconditions.checkState;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.protocol.VoteKind;

/// How far each of the three homes has voted for one author's steps, and how far it has pledged
/// them (R5). It is kept with the author's [AuthorProgress], and `WriteQuorum` fills it in. Counts
/// that are no higher than what is saved mean nothing.
public final class Ballot {
  // Each kind of count has a place for each slot.
  private static final int VOTED = 0;
  private static final int PLEDGED = Placement.HOMES;

  /// The greatest of the other two and a provisional vote.
  private static final int CONFIRMED = 2 * Placement.HOMES;

  private final int[] counts = new int[3 * Placement.HOMES];

  /// For each slot, what it has confirmed other than tentatively. It is null until some vote is
  /// tentative, which only a script's can be.
  private int @Nullable [] firm;

  private long askedMillis = Long.MIN_VALUE;

  /// @param provisional whether a plain vote is too weak to be one of three
  public void add(int slot, int count, VoteKind kind, boolean provisional) {
    boolean pledged = kind == VoteKind.PLEDGE;
    if (firm == null && kind == VoteKind.TENTATIVE) {
      firm = Arrays.copyOfRange(counts, CONFIRMED, CONFIRMED + Placement.HOMES);
    } else if (firm != null && kind != VoteKind.TENTATIVE) {
      firm[slot] = Math.max(firm[slot], count);
    }
    raise(CONFIRMED + slot, count);
    if (pledged || !provisional) {
      raise((pledged ? PLEDGED : VOTED) + slot, count);
    }
    checkState(agreed() <= withTwoVotes(), "one home saves nothing");
  }

  /// How many steps have three votes or two pledges.
  public int agreed() {
    int lowest = Math.min(counts[VOTED], Math.min(counts[VOTED + 1], counts[VOTED + 2]));
    return Math.max(lowest, secondHighest(counts, PLEDGED));
  }

  public int withTwoVotes() {
    return secondHighest(counts, CONFIRMED);
  }

  /// The same without tentative votes, which lead to no pledge (R22).
  public int withTwoFirmVotes() {
    return firm == null ? withTwoVotes() : secondHighest(firm, 0);
  }

  /// Whether steps that have had two votes must be voted for again before any home pledges them.
  public boolean needsFirmVotesFor(int count) {
    return firm != null && withTwoFirmVotes() < count;
  }

  public int confirmedBy(int slot) {
    return counts[CONFIRMED + slot];
  }

  /// The slot of a home that has confirmed the fewest steps.
  public int lastSlot() {
    int last = confirmedBy(0) <= confirmedBy(1) ? 0 : 1;
    return confirmedBy(last) <= confirmedBy(2) ? last : 2;
  }

  /// When this node last asked for pledges because the steps were overdue.
  public long askedMillis() {
    return askedMillis;
  }

  public void onAsked(long nowMillis) {
    askedMillis = nowMillis;
  }

  public void forget(int slot) {
    counts[VOTED + slot] = 0;
    counts[PLEDGED + slot] = 0;
    counts[CONFIRMED + slot] = 0;
    if (firm != null) {
      firm[slot] = 0;
    }
  }

  private void raise(int place, int count) {
    counts[place] = Math.max(counts[place], count);
  }

  private static int secondHighest(int[] counts, int kind) {
    int first = counts[kind];
    int second = counts[kind + 1];
    return Math.max(Math.min(first, second), Math.min(Math.max(first, second), counts[kind + 2]));
  }
}
