# A restored 15 came back as 150

**Found by** an independent tester, in Chromium on three unchanged nodes of 0.4.0.

**How it showed.** A toll went from 15 to 25 to 250. **Restore selection** on the old "15" gave 150, with no notice or card, and that went out.

**Cause.** A passage took in what was typed against one of its ends only if that end's own character had been deleted.

**Fix.** A passage that ended with a whole word or figure takes out whatever has since been typed onto it, with a figure's separators and sign. If some of that came after History was opened, the restore is refused.

**Test.** `history.test.ts`, "a restored … takes out what has been typed onto its ends", and the test after it.
