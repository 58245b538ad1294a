# What testers found in 0.4.0, and in its fixes

Each tester was a language model that had written none of the code. Each had under an hour, on three to nine cores of a busy machine.
We count their finds to see whether the number falls. The testers before these found about a hundred, and there were twelve of them.

## New testers of 0.4.0

| Part | New bugs | The worst |
| --- | --: | --- |
| The core at its limits | 2 | A restart during a catch-up left a story that its home could never load. |
| The clients | 12 | A restored 15 came back as 150. The feed lists a killed headline, which is still open. |
| The operator's tools, and a record of requests | 7 | A restore cancelled an import that had succeeded. One flipped bit voided a backup. |

## New testers of 33206b44

That build had the first fixes and the work on speed. The three made 21 finds again, most of which 0.4.0 has too.

| Part | New bugs | The worst |
| --- | --: | --- |
| The core at its limits | 1 | Hundreds of longer stories took 13 s to catch up. |
| The clients | 14 | A writer finished a sentence whose verb a colleague had just changed, and got no card. Eight finds put a figure in the wrong row or column. |
| The operator's tools, and a record of requests | 6 | A node ended during a change of keys. A rebuild undid a purge. One find is a stale round of the independent check. |

## Testers of the fixes

| Fixes | Finds | Caused by a fix | The worst |
| --- | --: | --: | --- |
| Tables, the sign-off's dialog and History | 11 | 5 | A pasted figure wiped its cell's minus sign. |
| Writes, memory and returns | 3 | 2 | A tab of 0.4.0 showed no embargo where a script had set one. |
| Import and export | 8 | 7 | A style sheet of 59 kB ended a node. |
| Keys, delivery, backups and laptops | 4 | 3 | The upgrade silently ended a customer's pushes. |
| The second fixes | 3 | 2 | A rebuild leaves a resumed customer's pushes ended. |
| Later fixes to tables, the page, import, search and the wire | 4 | 4 | A copy of a crossed table went out unchecked. A correction carried an unsent sentence after "12 Mio." |
| The work on speed | 1 | 0 | An earlier refusal made an admin's laptop ignore a purge. |
| Witnesses, tentative votes, guests' downloads and streams | 1 | 1 | A confirmed PATCH was undone after one snapshot. It was shown only in the simulator, and is fixed. |
| Restores, the feed, tables' labels and imports | 10 | 4 | A restore with an old copy of the folder served a purged name. End at an unmoved caret hid a wrong quote. Both are fixed. |
| Takes and `transact` | 6 | 4 | A correction preselected an unsent paragraph, which is fixed. |

So over half of these finds came from the fixes themselves. Those that are still open are in [the list](../../docs/known-issues.md). No tester tried the new selector code for its cost, or Firefox's clipboard.

## Changed tests that a second reader found looser

| Change | What became of it |
| --- | --- |
| The fault run and the independent check lost their tab, so that neither met the refusal of crossed tables. | Both have it again, and check the table. Another reader found them as strict as before. |
| `LateStepOracle` excused a late edit on a refilling disk. | The excuse is gone, and the product waits for its second source. |
| `another-desk.test.ts` no longer saw a browser stop for a copy that differs. | A new test sees that, with a reply that it alters. Nobody else has read it. |
| `NinjsReaderTest` lost its case of an unknown property. | It is back. |
| One case of `DisputeTest` waits for its scene's quarantine, and not for 300 ms. | It stays so. The scene now takes up to 320 ms to set, and the case's claim comes after that. |
| `EvenCrowdsTest`, which is new, came to allow 1% of late moves. | It stays so, since a crowd's nodes go on evening out a few laptops. It would miss a slow, endless bounce. |

[The other readings](changed-tests.md) found nothing looser.

## What the fixes cost a key

`quillhouse bench key`, in turn with 0.4.0, on a machine of 32 cores that ran nothing else. The third run of the new build was cut off by a limit of 70 s, where the others took 49 to 61 s.

| Processor time for a key on all nodes, µs | 0.4.0 | With the fixes |
| --- | --: | --: |
| 60 typists on 3 nodes | 21.5, 16.9, 11.3 | 12.9, 11.7 |
| 3,000 typists on 3 nodes | 37.3, 33.8, 38.5 | 31.3, 35.7 |
| 10 crowds of 150 on 9 nodes | 56.0, 91.3, 92.2 | 70.5, 89.6 |

The times are too scattered to show a change. Messages and bytes are the same, and garbage is within 1%.
[A catch-up of short stories](../decisions/versions-before-bytes.md) became about twice as slow, until [the audit waited for a starting node](../decisions/head-start.md).
