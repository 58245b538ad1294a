# A clone's merged sentence, and those of a large edit, were not marked

**How it showed.** A reviewer staged it on replicas. A cloned browser typed "not", and Cleo's change of
"said" to "denied" reached it before it learnt of its twin. It made its edit again, and "He denied he
would not go." had no mark. Also, an edit that had missed changes to 40 sentences marked only 16.

**Cause.** An edit that is made again gets a new stamp, which says that it had seen everything. And a
claim kept only its last 16 ranges of steps.

**Fix.** A rebase's claim also names what the first of the old edits had not seen. A claim with too
many ranges has one for each author.

**Test.** `web/test/page/remade-edits.test.ts`. On a busy machine the same race also failed a test in
`cloned-laptop.test.ts`. There, "it stays marked if the colleague's edit arrives before the clone learns
of its twin" now forces that order, by holding back the clone's offers.

**Cost.** Both can mark more sentences than they need to. A rebase reads the text once more. Speed was
not measured. No format changed.

Two more cases were fixed later: [a Java clone](a-java-clones-sentence-was-not-marked.md), and
[more than 16 authors](a-claim-named-only-16-authors.md).
