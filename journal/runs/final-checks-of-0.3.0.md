# The final checks of 0.3.0

**The independent check passed on neither of two new seeds.** It lost nothing in 1.69 million cases, but missed the five seconds in every part, and found one wrong answer.

None of these runs had the machine to itself, so they do not say whether the five seconds hold on idle processors.

## The independent check

Each seed ran once, in three parts side by side on 32 cores, with six nodes and 200 laptops in each.
Seed 9301, at b30df002, ran beside the whole suite. Seed 9302, at 597925d1, ran beside the other checks below, which had the lowest priority.

| Seed | Part | Rounds | Slowest match, s | Broken |
| --- | --- | --: | --: | --- |
| 9301 | Share 1 | 33 | 7.8 | 7, 25, F1, N54 |
| 9301 | Share 2 | 32 | 16.6 | 7, 32, N54 |
| 9301 | `MACHINES` | 37 | 11.1 | 7, 14, F1 |
| 9302 | Share 1 | 33 | 5.3 | 7, 21, F1, N54 |
| 9302 | Share 2 | 32 | 7.8 | 7, 32 |
| 9302 | `MACHINES` | 37 | 6.6 | 7, 14 |

- **7, 14 and F1** are times, and known issues. At seed 9302, copies matched late in 11 of 102 rounds.
- **25:** whole lists lacked a story. We [fixed the likely cause](../bugs/search/a-story-that-was-copied-back-stayed-unlisted.md) between the two seeds.
- **21:** twice, two PUTs against a story's first text both got 412. That fits [a known issue](../bugs/wire-scripts-and-backups/a-first-puts-twin-spoiled-its-tag.md), and we did not trace it.
- **32 and N54, for three items:** an update reached a customer who had not bought it. Each had replaced a correction under embargo, and so [has that correction's audience](../../docs/integrate/delivery.md). The judge lacks that rule.
- **N54, once:** a customer got old words late with their item's last hold, and not with an earlier hold that had been lifted. The manual says so, and the judge demands both.

We left the judge as it is, since nobody could have checked a change to it. So it will go on reporting the last two.

## The other checks, at 597925d1

| Check | Result |
| --- | --- |
| The testers' 109 scripts for the bugs of 0.2.0 | None showed its bug. Two ran out of time beside the other work, and passed when repeated. One missed its race, and had passed at f886e63a. |
| An upgrade of a used cluster from 0.2.0, with unsent edits, a cursor, a deliverer and a followed folder | All 499 checks held. |
| A tester's fault run of the wire, with the rule for an update's audience added | No breach |
| `./quillhouse model` | All eight large configurations hold. |

Ten of those scripts were adapted. Seven now send `If-Match`, one speaks protocol 3, and one reads a lone node with `inspect`.
One waits for a failed write, where it had waited for the false alarm that was its bug.

[The simulator's new seeds](new-seeds-in-0.3.0.md) have their own entry. The [fault run at full size](full-size-in-0.3.0.md) was not repeated.

## The suite, under that load

Beside seed 9301, at a load average of about 200, `HostNamesTest` failed. `cluster retire` heard from only two of the three running nodes, and rightly refused.
The nodes' logs show no fault, and two had taken 9 and 12 s to start, so we take starved processors for the cause. We did not change the test.
