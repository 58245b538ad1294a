# A manual in four folders

The manual is in four folders, for those who use, operate, integrate and maintain Quillhouse, and each topic stands once. **It is only a tenth shorter, where we aimed at half.**

## The problem

Known issues were two thirds of the README, and stood again in a second list that disagreed with it. The steps after a restore were spread over five pages. Over a hundred links to the journal stood in for explanations.

## What each cut gained

| Part | Words before | Words after |
| --- | --: | --: |
| The README | 1,440 | 700 |
| The known issues | 1,820 | 1,170 |
| The editor's reference | 5,390 | 2,860 |
| Operations, the lost site, keys and erasing | 9,790 | 8,010 |
| The promises | 6,260 | 5,530 |
| The rules of replication, which gained 21 examples and lost their glossary | 8,010 | 8,090 |
| All of `docs` | 68,200 | 61,100 |

The editor's page halved because it had described every small behaviour, which users learn from the page's own notices. The others are mostly formats, limits and rules, all of which had to survive, and whole sentences are longer than the ones that they replaced.
The protocols, the encoding, the tests' and the benchmarks' pages were moved and hardly rewritten. Half the size would need whole specifications to go, or to move into the code, which only hides them.

## Keeping it true

`KnownIssuesTest` holds the one list of bugs to the tests that are expected to fail, in both directions. `DocumentLinksTest` now checks headings as well as files. No newcomer has yet read the new pages.
