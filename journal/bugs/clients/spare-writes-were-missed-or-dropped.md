# Spare writes were missed offline, or dropped

Every tab now looks for [spare writes](a-stopped-tab-kept-others-from-storing.md) while it is offline too, and a sign-out keeps
a story that has any.

**Found by** a tester of spare writes, in Chromium and Firefox. Each time, Ana typed beside a frozen tab, was told that her edits were
on this laptop, and closed her tab.

1. Her other tab, which was offline, never showed those words. She typed them again, and the story later had them twice. Only a
   tab's start and its sweep restored spare writes, and the sweep runs only while there is a connection.
2. She signed out. Restoring the spare writes timed out, and then the frozen tab went on. The sign-out erased the story, whose log had
   nothing unsaved. The spare writes then continued nothing, and were dropped.

**Fix.** Restoring has a timer of its own. `eraseSaved` leaves a story that has a spare write.

**Tests.** `spare-writes.test.ts`, "a tab that stays offline…" and "a sign-out that could not restore…".

**Cost.** An offline tab reads the spare writes every 2 s, as an online one did. A tab that is already open shows such words up to
12 s after the last of them was typed, if the lock is free by then. Until then a sign-out does not warn of them, though it keeps them.

**Later.** Keys in spare writes were still lost if another tab replaced the log after their own tab had ended. They are now
[offered as a file](../../decisions/typed-keys-are-kept.md).
