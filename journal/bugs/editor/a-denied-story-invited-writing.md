# A denied story said "You can write in it"

**Found by** an independent tester, in Chromium against three real nodes.

**How it showed.** Somebody who was not on its list opened it, and got that notice.

**Cause.** The notice waited only for a live copy.

**Fix.** A denial has its own message.

**Test.** `true-messages.test.ts`, "an outsider is not told to write".
