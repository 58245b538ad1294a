# Another tab's recovery stranded the keys of whoever was typing (partly open)

A tab now leaves a recovery, a mending or a rebase to the tab in which somebody is typing.

**Found by** a tester of the clients, in Chromium. After a restore a reporter typed on, with the desk open in another tab. That tab
recovered the story first. Hers then stayed at "Not saved, 88 edits in this tab only" for good, and told her to keep it open. It hit 2 of 8 users.

**Cause.** A recovery replaces the stored log, and other tabs must load it again. A tab with a key that is not yet stored cannot do so
without losing the key, and can never store it either.

**Fix.** A tab with no unstored keys of its own does not replace the log until no other tab has stored a key for 3 s. If keys are
stranded all the same, the notice says that the tab can no longer save, and what to do.

**Test.** `storage.test.ts`, "a tab does not replace the log…". The notice has no test.

**Cost.** With two tabs, a recovery can come 3 s later.

**Still open.** The first key after a pause is still stranded if it falls within the other tab's write, and so are those after it.
The next test there is expected to fail. The stranded tab could put its own log back, and recover as a second laptop would. That was
not built, since it would drop whatever the other tab had stored and not sent.
