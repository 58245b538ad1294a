# A restore ignored the old folder's receipt keys

**Found by** an independent tester, on three unchanged nodes of 0.4.0.

**How it showed.** With no `FILE.keys`, `restore` found the old folder and still said that there were no receipt keys. A laptop could not return a colleague's saved sentence.

**Cause.** The keys of found folders were taken only if a file of keys was given too.

**Fix.** They are always taken.

**Test.** `SecondRestoreTest.anUnrelatedClustersReceiptKeysCountAsNone`, which had demanded the wrong warning. It now looks at the keys themselves.
