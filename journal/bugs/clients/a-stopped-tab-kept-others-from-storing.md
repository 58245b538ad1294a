# A tab that stopped in the middle of a write kept the others from storing (partly open)

A page now gives up its write before a "Leave site?" prompt or a print dialog. And a tab that cannot get the lock on storage within
100 ms puts its keys into a second database, from which the next start recovers them.

**Found by** a tester of the clients, in Chromium. Ana typed a key and left at once, so the page asked whether to leave. In another
tab, offline, she typed a sentence. The browser was killed 2 s later, and the sentence was gone.

**Cause.** A write reads the story's header, and then writes. In between it holds the lock on all of the user's storage, and needs its
page to run. The prompt stops the page, and comes exactly when a write is under way. A long task or a debugger can do so with no warning.

**First fix.** `letOtherTabsStore` abandons writes that are at that point. Other transactions are committed by hand after their last
request, so that they end without their page. For these writes [that was unsafe](firefox-committed-half-a-write.md).

**Second fix.** `SpareWriter` writes keys that no node has acknowledged to the database `quillhouse.spare/USER`. A spare write is one
request and reads nothing, so it needs no page to end. The tab removes its spare writes once the log has the keys. Those that are left are
appended to their log at a tab's start, by any open tab once they are 10 s old, and before a sign-out erases anything. They are dropped if the log has since been set
aside or replaced, is damaged, or has a twin's steps under their ids.

Writing from a worker was considered and not built. It would put every key on a new path, and a stopped process stops its workers too.

**Tests.** `offline.test.ts`: "a tab that asks whether to leave…", "nor does one that stops without warning", and one that kills Chromium
while the lock is held. `spare-writes.test.ts` has the rules for appending. Without the fix, the last two fail, and the killed browser
comes back without the words. A tester also killed Firefox with keys in spare writes, and [found three flaws](spare-writes-were-missed-or-dropped.md). Safari was not tried.

**Cost.** The key that caused the prompt is stored a little later. Each user has a second database, which a tab reads at its start and every 2 s.
An older build does not look there. On a slow disk, a write that waits behind the tab's own causes spare writes too. Speed was not measured.
After 5 s without the lock, the page still warns that it cannot store, though the keys are in spare writes.

**Still open.** A tab that opens a story *while* the lock is held cannot read its log, and so makes no spare writes: it cannot tell which
copy they would belong to. It says from the start that its edits are in the tab only (`spare-writes.test.ts`, "opens the story meanwhile", which is expected to fail).
