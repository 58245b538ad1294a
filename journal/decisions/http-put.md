# Writing over HTTP

A node answers `PUT /api/stories/ID/text` by running the steps of `quillhouse put` on a laptop inside
its own process, signed in with the caller's token. A text's ETag is its SHA-256, and `If-Match` is
checked against the very text that the edit is worked out from.

[script-writes.md](script-writes.md) has since replaced the turns, the tag and the laptop inside the node.

## The problem

A script could read over HTTP, but needed our command or a client library to write. A write whose
answer is lost gets repeated, usually at another node, and the first may have left its edits on one
home. If the repeat made its own edits, both would be saved in the end, and the words would double.

## Options

We built only the last, so the others have no figures.

| Option | Why, or why not |
| --- | --- |
| An `Idempotency-Key` that nodes remember | The repeat's node may not hear of the first try, for the same reason that it may not see its edits. Two tries at once would need an agreement, which `PutLog` already is. |
| The core applies the edits, as it does a sign-off | Roles, quotas, archiving, large uploads and waiting for the save would each need a second implementation. |
| The node dials its own public port with the Java client | The same code path, but with a temporary folder, TLS to itself, and `node` depending on `laptop`. |
| **The laptop's state machine, on an in-process connection** | Chosen. The core sees one more laptop, so nothing on a keystroke's path changed. A PUT and a `quillhouse put` by one user even finish each other's tries. |

The price is that each request downloads the story and builds its text, on a thread of its own, and
that a change takes seven quorum reads and three saves, one after another. We have only rough
figures, from `curl` against a cluster that `up` had just started, on 32 cores at a load average of
166. We have not measured a quiet machine.

| PUT | Requests | Seconds |
| --- | --: | --: |
| One short sentence, median | 15 | 0.9 |
| A new story of two million characters | 1 | 3.9 |
| One more word in that story | 1 | 1.2 |

## The tag

A version vector would be an exact tag, but it grows with the story's authors, and it changes with
every comment and with the put's own votes. A hash of the text changes only when the words do. The
answer to a PUT has the tag of what was *sent*. The tag of the merged text would have let the next
PUT delete a colleague's words that the script had never seen.

`If-Match` is not a lock. A colleague's key that is saved just after the check is merged, and not
refused. It cannot be lost, because the edit deletes only characters of the text that matched.

## Two things that the command did not need

- **A try can outlive its caller.** A script that gives up on `put` kills it. A paused node instead
  wakes with the request in its socket, after the script has repeated it elsewhere and gone on to a
  newer text. So a try stops as soon as its connection has closed. If the network hides the close,
  [its time of arrival](../bugs/wire-scripts-and-backups/late-put-still-replaces.md) protects the newer text.
- **The comparison now runs on a server.** Two texts of 45,000 lines with little in common took
  billions of steps. After 50 million, the texts are [cut at lines that pair up](../bugs/wire-scripts-and-backups/a-put-moved-a-note-to-another-row.md).
  After as many again, what is left is replaced whole.

## One PUT could kill a node

At first a PUT borrowed memory once, by a guess from the story's characters and the body's size. An
independent test put four million empty lines, and then as many one-letter words. The comparison
made a string of each, and the node ran out of heap and exited. The script's repeat would have
stopped the next one. The guess also left out the story's fields, which hold every earlier plan.

Now the comparison counts pieces before it copies any, and `PutMemory` asks for memory before each
step, from what that step will really handle. One user gets at most three eighths of the heap, and a
PUT that could never fit gets 413, where it used to get 503 for ever. With the default heap of
512 MB, on 32 cores at a load average of 120 to 170:

| PUT | Before | After | Peak resident after, MB |
| --- | --- | --- | --: |
| Four million empty lines | 200, at 696 MB | 200 | 331 |
| Two million words in their place | The node exited | 200 | 367 |
| One word in place of 20 million characters | Not tried | 200 | 457 |
| The sixth rewrite of a story by megabytes of random text | Not tried | 413 | 537 |
| One word, in a story with 53 MB of fields | Not tried | 413 | 683 |

The last row shows a price: any reporter can make a story too large to PUT on that heap. The command
still works there, since it uses the script's own memory.

## Other people's keys

One reporter sent large PUTs to one node on eight connections for 40 s, while another typed there.
The collector's pauses slowed the typist, so a user may now borrow only a thirty-second of the heap
each second. These are single runs on a busy machine, and the load fell between them.

| | No limit | Limit |
| --- | --: | --: |
| Load average | 66 | 27 |
| PUTs saved | 44 | 14 |
| The node's pauses in all, ms | 2,239 | 646 |
| A key's save before the PUTs, p99 ms | 17 | 12 |
| A key's save during them, p99 ms | 60 | 37 |
| The slowest save during them, ms | 119 | 242 |
| The node's peak resident memory, MB | 659 | 724 |

So such a flood is still felt on its node, and it missed the 512 MB that a node should stay within.
