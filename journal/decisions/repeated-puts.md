# A text that is put again and again goes quiet

After 100 PUTs that changed nothing, further ones store nothing. The next PUT that would change the text changes only its tag, and gets 412.

This has been replaced by [a count of every write](every-write-counts.md).

## The problem

A PUT that changes nothing must shut out an earlier, abandoned one. Recording each did that, but used up a robot's share in 14 hours.

Take two runs. In one a script reads the tag, repeats the text, and then sends a change. In the other the change was sent first, and held up.
If the repeat stores nothing, the node gets the same bytes in the same state. So it must store something for each repeat, or ask the sender of the change for a sign of life.

## The options

Only the last was built.

| Option | Why, or why not |
| --- | --- |
| Record repeats only in the ledger of turns | That is 43,200 entries a day, and each write reads them all. A PUT already takes 162 ms after 1,300. |
| One author for all of a user's repeats | It moves the limit from authors to bytes. |
| A counter that is overwritten | Exact, but the cluster only appends. It would need its own replication, repair and backup. |
| Answer 503, and take the same request the second time | No script would notice. But two held-up copies of one request would land. |
| Redirect to an address with the new tag | Plain `curl -f` would exit with 0, and save nothing. |
| **Answer 412, and change the tag** | Exact. Every script must handle 412 already, since any key causes one. |

## The costs

- A script that both repeats and changes its file reads the tag twice for such a change. `put` does so by itself. Of several PUTs with a quiet tag, none wins.
- Such a change uses three writes: the waking, the change and the first repeat. So that robot gets about 8,000 changes of one story, where one that never repeats gets 25,000.
