# After a restore, a hand-in that had been taken back stood again

**Found by** a tester who tried to break [the fix for fields](a-remade-field-undid-a-correction.md), with random histories on
replicas in one process. Two people handed a story in, an editor took both back, and a restore lost that. The story was "ready" again.

**Cause.** Only the last change to `state` was made again, as for other fields. But each taking-back names one hand-in.

**Fix.** Both clients make all of the user's lost takings-back again.

**Tests.** "two hand-ins" in `remade-fields.test.ts`, and its twin in `RemadeFieldsTest`.

**Cost.** A step for each.

**A second way**, found by a tester of the clients on real nodes. A script's hand-in was in the backup, and the script had then set `state`
again. That ends its own author's hand-in, but a copy has a new author. Both clients now also take that hand-in back by name, which costs one
step. The tests are "its own author" in the same two files.
