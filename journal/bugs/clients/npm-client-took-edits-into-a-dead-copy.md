# In a second tab, the npm client took edits that were neither stored nor sent

**How it showed.** A tester of the clients found it. Two tabs of a program had one story open through a restore, and one made the
recovery. The other kept its old text and took edits, which were lost. Its `saved` never ended.

**Cause.** A recovery or a rebase replaces the stored copy, and other tabs' copies are then set aside. The editor's page reloads.
The npm package neither looked nor let its caller look.

**Fix.** Edits of such a story throw, and `saved` and `upToDate` reject. The error says to close the story and open it again.
The tester also read that `saved` waits for ever while IndexedDB fails, though two servers have the edit. It now resolves.

**Tests.** `npm-client.test.ts`, "that another tab has replaced", and `renewed-token.test.ts`, "storage that is failing".

**Cost.** A program has one more error to handle.
