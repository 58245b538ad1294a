# How far a review read depended on how deletes had arrived

**How it showed.** Two screens with the same edits held them in different pieces. A review reads only so many pieces of a crowded sentence, so their cards could list different steps. The different pieces were shown, and different cards were not.

**Found by.** A reviewer, reading the journal. A random test of six writers in one sentence then showed the pieces at its first seed.

**Cause.** Neighbouring tombstones were joined only if their earlier deletes were the same objects, in the same order, and they were in one branch of the tree.

**Fix.** They are joined if they have the same deletes, in any order, and the review's walk joins them across branches. A character that more than eight people deleted at once still records the first eight to arrive.

**Test.** `crowded-cards.test.ts`, "in a sentence too crowded".
