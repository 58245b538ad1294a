# A flood held up others' cards

**How it showed.** After one user's million separate letters, the card on a clash between two others came hours late.

**Found by.** A developer, measuring the review.

**Cause.** The review took edits in the order of their arrival, at milliseconds for each such letter, and looked at nothing new until it had finished.

**Fix.** A user gets 512 steps of a round, and then takes turns with the others who are past theirs. The work of up to four users may outlast the round. A crowd's round still runs to its end, since short rounds would judge a crowded card again and again.

**Still open.** The flood's own review takes as long as before, and a sign-off says meanwhile that the review is still looking. Five flooding users still hold up new edits. Remembering where a reading found nothing
was designed and not built: it would not help letters that really clash, and each of those must be judged on its own screen.

**Test.** `review-cost.test.ts`, "a flood holds up no card". `crowded-cards.test.ts` checks that putting work off changes no card.
