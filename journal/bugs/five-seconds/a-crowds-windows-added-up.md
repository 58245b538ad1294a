# Twenty backlogs held up a colleague's key for over 400 ms

**Found by** a developer, who ran a test on other seeds than its own.

**Cause.** Each laptop had a window of at least two unsaved pages, which grew while its pages were saved about as quickly as its quickest. In a crowd even the quickest had queued, so the windows grew, and they added up.

**Fix.** While its last page took over 50 ms, a laptop counts all of the story's unsaved pages against its window. It may always have one.

| Simulated | The worst key among twenty backlogs, ms | Ten backlogs that are 4 s of work, ms |
| --- | --: | --: |
| Before, 30 seeds | 430 | Under 5,000 |
| Others' pages always count, 30 seeds | 270 | 4,920 to 5,160 |
| **They count while saves are slow**, 20 seeds | 330 | 4,500 to 4,740 |

Sixty further seeds of the chosen rule had at most 360 ms. The second row failed another test: with quick saves and one page each, the nodes stood idle between pages. The last column has three seeds.

This does not help fifty real backlogs, which pass the story's bound of 8 MB and so had one page each already.

**Test.** `SlowProcessorsTest.twentyBacklogsDoNotHoldUpTheKeysOfAFewColleagues` runs twenty seeds, of which the ninth failed before.
