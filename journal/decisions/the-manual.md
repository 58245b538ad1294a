# A manual in four folders

The manual is in four folders, for those who use, operate, integrate and maintain Quillhouse, and each topic stands once. **The aim of half its size is missed.** The move made it a tenth shorter, and putting it into plain sentences then took back much of that.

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

`KnownIssuesTest` holds the one list of bugs to the tests that are expected to fail, in both directions. `DocumentLinksTest` now checks headings as well as files.

## A newcomer's reading

A reader who was new to the project then read every page but the performance figures, and rewrote the sentences that it could follow only by reading the code.
It began with the four pages that had only been moved. The laptops' protocol gained an example exchange and a heading for each job, the benchmarks became one table, and the glossary gained about twenty words that pages had used without defining them.

| Part | Words before | Words after |
| --- | --: | --: |
| The laptops' protocol | 3,040 | 3,720 |
| The encoding | 2,950 | 3,220 |
| Testing | 2,790 | 3,010 |
| The benchmarks | 2,070 | 2,610 |
| All of `docs`, which had grown since the move | 62,200 | 66,000 |

We had expected that reading to find repeats to cut, and it found almost none. The pages were hard because they were too short: most rewrites put back a subject or a reason.

It also found these errors:

- The page on sizing still gave the balancer's old limit of 25,000 laptops, where the shipped file allows about 130,000.
- The page on importing sent readers to the installation page for backups.

An independent tester found a third. The page on delivery said that every URL gets 503 while the customers' records are out of reach, but killed words get 410.

The rules of replication after R11 are still hard to read. They are plainer now, but most of their clauses have no example of their own.
