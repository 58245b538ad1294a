# The offline list applies few filters

**How it showed.** Offline, a filter by desk, date or "For me" left all of the laptop's stories listed.

**Found by.** An independent tester, in Chromium against three real nodes.

**Cause.** A stored story's summary has only its opening words, state and urgency.

**Fix.** Only in part: the list names each filter that it has not applied. Applying them needs new members in every stored summary, and for "For me" a twin of the nodes' index.

**Test.** `true-messages.test.ts`, "leaves out another desk's story", which is expected to fail.
