# Pasted figures were raised or joined by what held them

**Found by** an independent tester, with Chromium's real clipboard.

**How it showed.** A raised figure joined the one before it if it was a link, bold, in a second span, after an en dash, or raised by `font-variant-position`. So 4,200¹ became 4,2001.
Level figures were split if both parts had been nudged alike: 1250 became 12⁵⁰.

**Cause.** `shiftOf` took only `span` and `small`, and compared only the alignment of the element's own previous sibling.

**A fix that was undone** (a4e6b7e9). It took any run of letters, and found the digit before through the runs around either. A figure that was moved just as that digit was stood where that digit did.
The next tester found that it traded these faults for others. Cents joined their dollars if both were aligned at the top. A nudged 45 under a heading that ended in 2024 came out raised.
The clipboard has no layout, so each such rule is a guess.

**Fix.** [A third outcome](../../decisions/figures-that-touch-in-a-paste.md) for the cases that cannot be known.

**Test.** `pasted-pages.test.ts`, "a pasted figure is raised only if it stood above its neighbour".
