# What is typed is stored, and only its owner drops it

A browser makes a spare write whenever a key is late for its story's log, and removes it only once the log has the key or the user says so.
One that fits no log is offered as a file, and unposted comments are stored too.

## The problem

Spare writes had been mended four times, case by case: [a held lock](../bugs/editor/a-held-lock-kept-keys-off-the-disk.md),
[two missed cases](../bugs/editor/spare-writes-miss-two-cases.md), [an offline tab](../bugs/clients/spare-writes-were-missed-or-dropped.md) and
[a missing batch](../bugs/editor/a-spare-write-lacked-a-colleagues-batch.md). Each fix added a condition, and the code still gave up in four places:

- It made no spare write while its tab was rebasing, or after another tab had replaced the log.
- It deleted a spare write whose log had been rebased, given up or erased, or which did not apply.
- Only a connected tab looked for them.
- It guessed that a tab was dead after 2 s without one.

So we wrote an oracle first, `typed-keys-oracle.test.ts`. Three tabs type letters that are each used once, among locks, stalls, crashes, failed reads,
rebases and set-asides. Each tab has its own clock. A letter that was 250 ms old must end up in the story once, or in a file.

| Of 300 histories, with 1,563 such letters | Lost a letter | Doubled one |
| --- | --: | --: |
| Before | 113 | 0 |
| After | 0 | 0 |

Those histories are far denser in rebases than life is. Since then a third of them have no rebase or set-aside, and there nothing may be offered, so that offering everything does not pass.

## The options

| Option | Outcome |
| --- | --- |
| **Offer what does not fit** | Built. The file has what was typed, and the 200 characters on each side as they then read. |
| Merge a dead tab's keys through the log's records of rebases | Not built. It serves only cloned laptops, and a log that was erased or given up would still need the file. |
| Put the whole story in each spare write | Not built. It would copy two million characters every 75 ms, on a disk that is already slow. |
| Make spare writes entries of the log | Not built. They exist because the log's database is locked. |
| Keep comments in the spare writes' database | Not built. A tab of 0.3.0 would take them for edits, and a new format would stop such a tab from storing anything. They have a third database. |
| Put an unposted comment back into its box | Not built. Its tab may still be open, and it would be posted twice. The story's next page shows it instead. |

## What was not obvious

- A tab that has never read the log can find that another has appended its spare write, and then rebased it. It would store those keys again. It now takes itself to be from before every rebase, and merges.
- A spare write names its log's edition. Otherwise one that was offered could be appended later, to the empty log that a sign-out leaves.
- No tab needs to know whether another is dead. A look at the log's header shows whether it has the keys, and only if not is the story loaded.

## What it costs

An offline tab lists its databases every 2 s. Each key in a comment box is one write. No format changes: spare writes gain three optional members.
Keys can be offered although the story has them, if a tab dies between merging and dropping its spare write. The notice therefore says "may be missing".
`unposted-comments.ts` and its marks in local storage are deleted.
