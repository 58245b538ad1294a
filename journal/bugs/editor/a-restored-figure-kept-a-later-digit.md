# A restored 15 came back as 150

**Found by** an independent tester, in Chromium on three unchanged nodes of 0.4.0.

**How it showed.** A toll went from 15 to 25 to 250. **Restore selection** on the old "15" gave 150, with no notice or card, and that went out.

**Cause.** A passage took in what was typed against one of its ends only if that end's own character had been deleted.

**Fix.** A passage that ended with a whole word or figure takes out whatever has since been typed onto it, with a figure's separators and sign. If some of that came after History was opened, or a figure would still read otherwise, as "15" before an old comma and a new "000", the restore is refused.

**What failed.** The first fix took any run of letters for one word. A second tester showed that in Japanese and Thai, which have no spaces, it deleted a whole new clause, with the attribution in it. It also missed "didn't", Swiss and French thousands, a bare point and a dash for a minus. Words are now those of `Intl.Segmenter`.

**Test.** `history.test.ts`, "a restored … takes out what has been typed onto its ends", and the tests after it.
