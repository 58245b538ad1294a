# A tab that asked "Leave site?" kept the others from storing (partly open)

A page now gives up its write before that prompt or a print dialog, and makes it again afterwards.

**Found by** a tester of the clients, in Chromium. Ana typed a key and left at once, so the page asked whether to leave. In another
tab, offline, she typed a sentence. The browser was killed 2 s later, and the sentence was gone.

**Cause.** A write reads the story's header, and then writes. In between it holds the lock on all of the user's storage, and needs its
page to run. The prompt stops the page, and comes exactly when a write is under way.

**Fix.** `letOtherTabsStore` abandons writes that are at that point. Other transactions are committed by hand after their last
request, so that they end without their page. For these writes [that was unsafe](bug-firefox-committed-half-a-write.md).

**Test.** `offline.test.ts`, "a tab that asks whether to leave…".

**Cost.** The key that caused the prompt is stored a little later. Speed was not measured.

**Still open.** A page that stops with no warning, as in a long task or a debugger, can still do so in the instant between the read and
the commit. Other tabs then say after 5 s that their edits are in the tab only. The next test there is expected to fail. A cure needs
the header to be revised off the page's thread, or a log without one, which is a new format. Neither was tried.
