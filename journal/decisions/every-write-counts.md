# Every write with the present tag counts, and no other does

A write with no `If-Match` may only fill what was never written, and a write with the present tag always changes that tag, even if it changes nothing else.
Writes that change nothing are counted in a ledger beside the story, and a list's change is chosen in a ledger before the story has it.

This replaces [quiet texts](repeated-puts.md), and extends [the turns of scripts' writes](script-writes.md) to access lists.

## The problem

Eight open bugs had two causes. Each had a test that was expected to fail, but for the racing lists, which the manual described as intended.

| Cause | Bugs |
| --- | --- |
| A request with no tag could change things, so nodes guessed whether it was old or a twin | A held-up removal, desk or fill landed late. A first PUT's twin voided a good tag, so two rival PUTs both got 412. |
| Some writes with a good tag were not put in one order | After 100 repeats a good tag got 412, and a held-up write of the other kind landed. A PATCH of fields could not be called off. Racing lists both got 200. A given-up list narrowed a later one. |

The guesses were a watch for the node's own stalls, a test of whether a list only tightened, a keyed hash in each record's id, a flag for having come before one's twin, and quiet texts.

## The oracle

`WriteOracle` came first. It runs the shipped code for 28 requests by two users, one call to the cluster at a time. One call in 25 fails, and what it wrote is saved at any later time.
Requests name old tags, have none, change nothing, or repeat earlier ones byte for byte. It then searches for one order of all requests that explains every answer, by a model of 50 lines that never looks inside a tag.

| Seeds that fit no order | 0.3.0's rules, of 1,000 | Now, of 5,000 |
| --- | --: | --: |
| A text, by PUT and PATCH | 523 | 0 |
| A field | 951 | 0 |
| A list | Could not be run in memory | 0 |

The first column counts every answer that the new rule forbids, and many of those were documented. No seed reached 100 repeats, so that column leaves out the quiet texts' bugs.

## A request with no tag

| Option, for one that asks for what is there | Why, or why not |
| --- | --- |
| Record it, as before | It calls off a held-up write. But its own late copy then voids a good tag, which broke promise 21. |
| Record it once for each user and text | Two robots that both send a story's first text would still void each other's tags. |
| 428 | Exact, but the retry of any first write would need its own memory, and harmless scripts would break. |
| **200, and store nothing** | It is a read. The cost is that it calls nothing off. |

A text's retry gets 200 whatever others have written since, as it did. For fields and lists we chose 428 there. In 0.3.0 such a request took effect, so a script that
removes a user by sending its first list again would have been told 200 while the user stayed.

## A write that changes nothing

It must call off an earlier request with the same tag. [The earlier entry](repeated-puts.md) shows that this needs something stored for each such write.

| Option | Result |
| --- | --- |
| Store nothing, and promise less | Linearizable, and 100 lines shorter. But a robot that gives up on "Dead: 120" and puts "Dead: 12" again can still get 120 on the wire. Not built. |
| Record each in the story | Exact and simplest. At one PUT in 2 s a robot's share lasts 14 hours, and every laptop downloads the records. That was a bug once. |
| One author for all of a run's repeats | Each is still a field change that every GET sorts and every laptop keeps: 43,200 a day. Not built. |
| Go quiet, as before | It refuses a good tag, and two kinds of write went quiet apart. |
| **An entry in the ledger of turns, and a new ledger every 256 turns** | Chosen. Exact, and a share lasts 256 times as long, or 148 days at that rate. |

The earlier entry rejected the ledger because it grows without end, and each write reads it. We had missed that the story itself can name the present ledger:
the write that finds one full is recorded in the story, and begins the next.

- A GET reads a ledger only if a write has ever changed nothing in that text.
- A PATCH names a version, which cannot show these entries. So a proof's version ends in `.N` for a user whose last N writes are only in a ledger. Nobody else gets a suffix.
- A user's first such write in each ledger is recorded in the story. Otherwise a PATCH would have to search every ledger since its version.
- Each entry is three statements, about 320 bytes, which count against the user's daily writes. That robot adds 14 MB and 169 internal stories a day. In 0.3.0 it added nothing.

One client sent 600 such PUTs to three nodes on three cores of a busy machine. Each build ran once, and not alternately, so only the large difference means anything.

| Median, ms | Quiet texts | Now |
| --- | --: | --: |
| PUT, the first 100 | 176 | 137 |
| PUT, the last 100 | 15 | 91 |
| GET, the last 100 | 10 | 15 |

So a repeat now costs about what a change does, since it is three saved statements. The change after them got 412 before, and 200 now.

## A list

| Option | Why, or why not |
| --- | --- |
| Cancel a slow change by taking its id, as for texts | A node obeys a record before it is saved (R20), so a cancelled grant could already have shown words. |
| Let the next record replace the slow one unseen | The slow one may be saved and read in between. A stale tag would then undo a removal that somebody had seen. |
| **Choose the whole record in a ledger. Whoever comes next finishes it.** | Chosen. |

At first a change whose node died just after its offer landed only when the next one was tried. So a grant that somebody had given up on could take effect days later.
Now the homes finish it after 3 s (`AbandonedLists`), which costs each of them two small reads for each change.

We killed a node three times while it had 60 changes under way. Of the 180, 18 were in force a second later, 15 more within ten seconds, and 147 never.
The next change with a fresh tag got 200 in all 180 stories, and stood alone once the node was back.

## The rival PUTs that both got 412

The independent check saw that three times, each against a story's first text, and had not traced it. Its first PUT has no tag, and it sends twins and abandons tries.
Every other write in that story changes the text, so a twin is the only thing that could void the tag alone.
We staged the same on three real nodes, with the twin up to 250 ms late. Both rivals got 412 in 13 of 60 races before, and in none of 60 now. We did not replay the check's own seeds.

## Settings

The provider's name was the last user of the watch for stalls, and the topics had no guard at all. Both now take a tag, as customers' records did.
There a request that changes nothing is not counted, since a file of topics has 200 KB and a script may load it daily.

## Size

The product gained 1,288 lines and lost 771, with comments and imports. We had expected it to shrink. The guesses were short, and the ledgers for lists and for unchanged writes are new.

## Still open

An unanswered PUT [can land beside keys that were saved since](../bugs/wire-scripts-and-backups/a-late-write-lands-beside-later-keys.md). The oracle types only while no write is under way.
We considered cancelling a PUT at the end of its turn, and not after 30 s, once a key has been saved. That would beat most restarts. It closes nothing, and we did not build it.
[A later rule](a-key-cancels-a-put.md) has such a key cancel the PUT.

## Wrong guesses

- The first draft judged a list by the records that a node had applied. One of those may be unsaved, and a record that replaced only it would have left the list before it standing too. We saw that by reading, since the oracle's store has no unsaved records.
- We meant to count a write that changed nothing only for the text's hash at that time, so that a stranded one could not void a later tag. But a colleague who types and undoes would then revive a tag that was called off.
- The oracle's first model knew a list's retry by its bytes, and 3 of 200 seeds failed. In the one that we read, a user sent his first list with no tag, and again with the tag of no list. The product took that for a retry, which is harmless, so we changed the model.
- The search first tried unanswered requests first, and 200 seeds took 60 s. Trying them last, and never moving a refusal that fits, made it 13 s, on a loaded machine.
