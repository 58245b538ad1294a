package org.quillhouse.trials.model;

import static java.util.stream.Collectors.joining;

import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/// What may happen in one exploration, and which rule is broken on purpose. Restarts, pauses, cuts
/// and delays may always happen.
record Scenario(Set<Feature> features) {
  enum Feature {
    /// A read begins after the step has been shown.
    READ,
    /// A node that is no home counts votes, and is slow to notice that a connection has ended.
    GUEST,
    /// D replaces C.
    MOVE,
    /// With `MOVE`: C takes its slot back, whether or not D is complete.
    MOVE_BACK,
    /// The laptop makes its edits again once all three homes have a final quarantine (R8).
    REBASE,
    /// A laptop offers a second content for the same id.
    FORGER,
    /// A guest that has met another content asks homes to quarantine the author, as for a clone.
    CLONE,
    /// With `FORGER`: the two contents are a script's write and its cancellation (R22).
    SCRIPT,
    /// Homes take an order to archive the story, and note it (R23).
    ARCHIVING,
    /// A disk comes back empty.
    WIPE,
    /// A disk comes back rolled back.
    ROLLBACK,
    /// Any machines reboot, at any time, and their homes are then `UNVERIFIED` (R16).
    REBOOT,
    /// An operator runs `cluster recover --trust-copy` for a home that has only rebooted.
    TRUST_COPY,
    /// A second disk is lost, once the shard is whole again.
    TWICE,
    /// The disk that was lost is put back with its seal, once the shard is whole again.
    PUT_BACK,
    /// The `restoresSnapshots` setting, by which every start counts as one in a copied folder.
    RESTORES_SNAPSHOTS,
    /// With `MOVE`: the old homes record how far D may have got, and it is relied on (R13). Without
    /// it nobody does, which leaves only stalls.
    RECORDS,
    /// A rebooted home that its witnesses have cleared needs only one source (R18).
    WITNESSES,
    /// With a snapshot: its node changes its witnesses or goes without, and one loses its disk.
    NEW_WITNESSES,
    /// With `NEW_WITNESSES`: one of its lists has three pairs, of which any two will do (R18).
    THREE_PAIRS,
    /// A home that is copying gets itself covered (R19).
    COVER,
    /// A home that is copying skips a story of which all three homes have had one digest (R12).
    EQUAL_DIGESTS,
    /// With `RECORDS`: the home that was replaced stands in for a newcomer that has never voted, as
    /// a source of a rebooted home (R16).
    UNUSED_MOVE,
    /// A goes back to any earlier state of its disk, which looks like a reboot.
    SNAPSHOT_A,
    /// The same for the home that a move replaces.
    SNAPSHOT_C,
    /// The same for the newcomer.
    SNAPSHOT_D,
    /// Like `REBOOT`, but only B does, which leaves far fewer states.
    REBOOT_B,
    /// With `WIPE` and a snapshot: B is wiped as well. Then the step may be lost, but not silently.
    AT_ONCE,
    /// C dies, and the other two must be able to heal without it.
    DEAD_HOME,
    /// Also checks that a shard which is whole could lose a disk. That finds with one loss and no
    /// forger what otherwise takes `TWICE` and `FORGER`, and ten times the states.
    NEXT_LOSS,

    /// The shard may need an operator, so only the promises are checked.
    MAY_STALL,

    // The rest each break one rule.

    /// Two plain votes save a step (R5).
    NO_PLEDGES,
    /// Nobody passes on that a node has started again (R15).
    NO_NEWS_OF_RESTART,
    /// A node cannot tell that its folder is a copy, as with a snapshot of the device (R16).
    NO_SEAL,
    /// A newcomer can be complete without having heard of the disk that another home is using. With
    /// `PUT_BACK`, that is outside the promises unless `restoresSnapshots` is on.
    DEAF_NEWCOMER,
    /// A home that has just started takes a newcomer that is still copying for another home (R15).
    MEET_ANY_HOME,
    /// One vote saves a step (R5).
    ONE_VOTE,
    /// A home that is being filled need not take over its sources' pledges (R5).
    FORGET_PLEDGES,
    /// A home that is being filled keeps the first of two contents (R5).
    TAKE_SIDES,
    /// A home that is being filled need not take over its sources' quarantines (R5).
    FORGET_QUARANTINES,
    /// A home that is being filled goes without any steps of an author that it has quarantined
    /// (R5).
    SKIP_QUARANTINED,
    /// A home that is being filled takes steps and evidence from a newcomer that was given up (R5).
    TRUST_OWN_VOTES,
    /// A home that is being filled misses the pledges of a source whose digest equals its own (R5).
    TRUST_DIGESTS,
    /// A home that is being filled inherits a quarantine before the source's saved steps (R5).
    EARLY_QUARANTINE,
    /// A home that is being filled believes what a source said before it knew of the start (R15).
    EARLY_PROOF,
    /// A home that rejoins keeps its old pledges, and the others take them over (R5).
    STALE_PLEDGES,
    /// A newcomer's quarantine is final before it is complete (R8).
    EARLY_REBASE,
    /// Two final quarantines let the laptop make its edits again (R8).
    REBASE_ON_TWO,
    /// A home with a final quarantine takes over no pledge (R5).
    REFUSE_PLEDGES,
    /// A newcomer's vote is one of three before it is complete (R5).
    COUNT_NEWCOMER,
    /// A home is complete once it has copied one other (R11).
    COPY_FROM_ONE,
    /// A newcomer whose folder is restored still copies from the home that it replaces (R11).
    REFILL_FROM_PREDECESSOR,
    /// A newcomer does not wait for the old homes to record what it is about to do (R13).
    NO_REGISTERING,
    /// Votes and reports count whatever their placement (R13).
    MIX_PLACEMENTS,
    /// A former home deletes the shard at once (R14).
    DELETE_EARLY,
    /// A pledge counts before it is witnessed (R18).
    UNWITNESSED_PLEDGES,
    /// A home objects before its quarantine is witnessed (R18).
    UNWITNESSED_OBJECTIONS,
    /// A source confirms another home's start before its record of that is witnessed (R18).
    UNWITNESSED_STARTS,
    /// A node acts under a placement before that is witnessed (R18).
    UNWITNESSED_MOVES,
    /// A newcomer acts as a complete home before that is witnessed (R18).
    UNWITNESSED_COMPLETION,
    /// A newcomer copies from two rebooted homes that have not been cleared (R18).
    UNCLEARED_SOURCES,
    /// The homes witness a placement without the home that it replaces (R18).
    FORGET_THE_REPLACED,
    /// One other home can stand in for the witnesses (R18).
    ONE_FELLOW_WITNESSES,
    /// Either witness can clear a node (R18).
    ONE_WITNESS_CLEARS,
    /// A write is witnessed once any one of several pairs has noted it (R18).
    ONE_PAIR_WITNESSES,
    /// A witness answers before its fsync (R18).
    NOTED_IN_MEMORY,
    /// Peers compare only counts of writes, which a machine that was reverted with its memory can
    /// pass (R11).
    COUNTED_WRITES,
    /// A witness that has lost its disk clears a node (R18).
    BLANK_WITNESS_CLEARS,
    /// A new list of witnesses counts before the old one has witnessed it (R18).
    UNWITNESSED_CHANGE,
    /// A node takes new witnesses while its disk may be old (R18).
    CHANGE_WHILE_UNVERIFIED,
    /// A cleared home relies on a newcomer alone, which it has never seen complete (R18).
    ANY_ONLY_SOURCE,
    /// One home's having caught up with the other covers a refill (R19).
    COVER_ONE_WAY,
    /// The two homes do not take over each other's pledges for a cover (R19).
    COVER_WITHOUT_PLEDGES,
    /// Their disks need not say what they know to be saved (R19).
    COVER_FORGETS_SAVED,
    /// They compare before they have heard that the copying home has started again (R19).
    COVER_BEFORE_THE_NEWS,
    /// A home is covered with pledges that it has from before it began to copy (R19).
    COVER_STALE_PLEDGES,
    /// With `EQUAL_DIGESTS`: the third home's digest is not compared (R12).
    TWO_EQUAL_DIGESTS,
    /// With `EQUAL_DIGESTS`: equal digests count though they include a quarantine (R12).
    EQUAL_IN_QUARANTINE,
    /// With `EQUAL_DIGESTS`: the third home's digest counts though it is no source (R12).
    ANY_THIRD_DIGEST,
    /// With `EQUAL_DIGESTS`: a home's digest still counts after the news that it has started again
    /// (R15).
    STALE_DIGESTS,

    /// With `EQUAL_DIGESTS`: a cleared home goes by one source's digest though the shard has moved
    /// (R12).
    TWO_DIGESTS_IN_A_MOVE,

    /// With `SCRIPT`: tentative votes for a write lead to its pledge (R22).
    PLEDGE_ON_TENTATIVE_VOTES,
    /// With `SCRIPT`: a home follows a vote for the cancellation before that is witnessed (R22).
    UNWITNESSED_CANCELLATIONS,
    /// With `ARCHIVING`: a home whose disk may be old notes the order too (R23).
    NOTE_WHILE_UNVERIFIED,

    /// With `UNUSED_MOVE`: two old homes' records are enough to show that it has never voted (R16).
    TWO_RECORDS,
    /// A newcomer whose disk may be old takes all that the three old homes have, pledges included,
    /// as under `cluster recover`, though it may have been complete since (R16).
    RECOVER_UNASKED
  }

  static Scenario of(Feature first, Feature... more) {
    return new Scenario(EnumSet.of(first, more));
  }

  static Scenario of(List<Feature> features) {
    return new Scenario(EnumSet.copyOf(features));
  }

  boolean has(Feature feature) {
    return features.contains(feature);
  }

  /// As `quillhouse model` takes it.
  @Override
  public String toString() {
    return features.stream().map(it -> it.name().toLowerCase(Locale.ROOT)).collect(joining(" "));
  }
}
