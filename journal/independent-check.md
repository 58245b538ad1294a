# The independent check, after the last fixes

By someone who wrote none of the product or its tests. It repeats [the check of a75ed88](fault-runs.md#an-independent-check-of-a75ed88).

## What is promised, and what holds a record against it

Numbers are those of [promises.md](../docs/promises.md). "Second driver" is a throwaway load and checker, written for this check from the commands, HTTP and JSON lines alone.

| Promise | The fault run's checker | Second driver |
| --- | --- | --- |
| A saved edit is on two disks (1) and survives (2) | Yes. It inspects as many stories as there are nodes. | Yes |
| No silent loss (3); exactly once (4); a laptop's disk (5) | Yes | Yes, without forgery or power cuts |
| The same bytes (6) | Yes, by digests | Yes |
| Within five seconds (7) | **In part.** It fails only on a difference seen at 5 s or later, and its count of cases includes copies that it first saw after that. The clock starts at `/ready`. | Yes, from `/ready` too |
| Exact deletes (8); the right place (9) | Yes. The selection is the one that the laptop reports. | The same |
| Whole runs (10) | Yes, where the record proves that the intruder had not seen the letter | Yes |
| Own edits (11); fresh reads (12) | Yes | Yes, but not a first open |
| Watchers' events (13); running (14); healing (15) | Yes; events on a sample of laptops | Only that no process dies |
| Overload is delay or a retryable refusal (3, 17) | **No**: it never overloads a node | A flood of pastes |
| 40,000 offline edits against two million characters | **No**: its hot story is at most 500,000, and no node fails meanwhile | Yes, with a home killed in the merge |
| Sign-offs, the feed, fields, `put`, revocation (18 to 22) | Yes, but no withdrawal under embargo | No |
| Roles and TLS (16), bounds (17), sign-in (23), backup (24), search (25), the editor | **No.** Only tests with no desk's load. | No |

**Nothing checks:** a restore that is interrupted; an upgrade between builds; that alerts fire; the systemd sandbox; torn writes on real disks; a real screen reader; any browser but Chromium;
and 150 typists in two million characters under faults with every character followed.

## Changed tests, read again

| Change | Verdict |
| --- | --- |
| `LostVotes.passOrExplain` (c4d461f) | As strict: the same two comparisons, now counted. The count has **no cap**. |
| A laptop stranded "in doubt" (c4d461f) | Stricter, and still **wider than the design**: any disk lost earlier in the run allows it, not only one of that story's homes during the dispute. |
| The simulator's other changes (11b07b3, 5c30ee0, dc7b4a4, f9f7df9) | They only add staged cases, and loosen nothing. One (5c30ee0) pins a limit, and does not mend it. |
| More tests on C1 alone (0d9e8e7) | The same assertions and limits. But the suite's fault run, like its crash tests, does not use the compiler that ships; only runs by hand do. |
| Trials make their own tokens (d816fe4) | As strict, with the command's own code. `CommandsTest` and the browser tests still run `token`. The fault run is no longer quite a black box. |
| `ConvergenceTest` (a0383f6) | Sound. It drops the order of sign-offs, whose reader was removed; it now holds their set against what was made, and adds the order of field changes. |
| `replica.test.ts`, steps for bursts (6aa557b) | Stricter: vector clocks for the first and last step of every edit, where it had only stamped edits. Steps inside an edit are not tried. |
| `ScriptsTest` (198ea3b) | As strict about the text, and adds six tries at once. It no longer shows that a repeat *finishes* an earlier try, since the refused one leaves nothing; EXACT_PUTS kills tries for that. |
