# An old pledge came back, and a clone's words were saved twice

A home that is copying now passes on no pledge that it may have had from before, and drops one that
two intact sources contradict. A newcomer's quarantine is final only once it is complete.

**How it showed.** C alone pledged a cloned laptop's "x", and died. D replaced it. All three homes
had the quarantine, so both clones made their edits again. C returned and took its slot back, and
the story read "xyx". While fixing it we found four more ways:

- C is wiped and refilled, and later its old folder is restored.
- C rejoins and is given up, and its successor takes the pledge over.
- A newcomer takes over C's pledge before the other homes hear of the move, and C is wiped and
  refilled under the old placement. The model found this in our first fix.
- D says that its quarantine is final while it is in sync for that story alone, and then takes over
  C's pledge. The model found this one, and a reviewer has since staged it.

**The cause.** A pledge bound the other homes however old it was, so a final quarantine was not final.

**The fix.** `Equivocations.passesOnPledges` and `hasStalePledge`. Steps that two pledges saved are
on one of any two intact sources, so dropping the rest loses nothing. A newcomer that has something
of the shard from before casts no vote until it is complete, so no successor needs its pledges. One
that has nothing takes no pledge until two intact sources have its placement.

**The tests.** `StalePledgeTest`, `model forger move move_back rebase stale_pledges`, and
`model forger move rebase early_rebase`.

**The cost.** Availability, not measured. While a node rejoins a shard that it has not deleted and
another home is down, the shard's stories wait until it has caught up on all of them. A clone in
dispute waits until a newcomer is complete.

**Not taken.** Storing the placement with each pledge would not cover the restored folder.
