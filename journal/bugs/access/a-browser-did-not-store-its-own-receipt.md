# A browser did not store the receipt for its own words

**Found by** an independent tester, in one of 208 restored stories. A browser returned a lost list and a colleague's words, but not its own user's saved words.

**Cause.** A laptop gets the receipt for its own edit with the node's echo, after the acknowledgement. Only the acknowledgement asked for a write, within 250 ms, since an echo changes no text.
If that write came first, and nothing followed before the page closed, the receipt was never stored. The words then needed their author's right to write, which the restored list denied him.
They stayed on the laptop. Our first guess, that they had never been saved, was wrong as far as we can tell.

**How we repeated it.** With real nodes and Chromium, an echo that was held for 700 ms left the words out, though the page had said "Saved". Without the delay they returned.
The tester's run kept no storage, so we cannot prove that it had this cause.

**Fix.** An echo asks for a write too. The Java laptop already stores every batch that it is sent.

**Test.** `receipts.test.ts`, "the receipt for a tab's own words".
