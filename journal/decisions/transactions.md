# A large edit is whole or not there

One action of a user is a transaction, whose first stamp says how many steps it has. A node gathers
its parts outside the story and takes in only the whole, and every reader keeps parts back until the
last.

## The problem

An edit was any run of one author's steps, and could be cut anywhere. That made offers, pages and
resuming simple, and it meant that a laptop which died in mid-upload left half an action in the
saved text, where it could be signed off. We killed a laptop just after one edit:

| Edit | Killed after, ms | Saved before the change | Saved after it |
| --- | --: | --: | --: |
| A paste of 1,500,000 characters | 150 | 261,952 | 0 |
| A delete of 210,000 scattered characters | 60 | 86,134 | 210,000 |

Size is not the cause. A paste of 20 characters could be cut at the edge of an offer or a page, and
a paste over a selection was two edits, so "not" could go and its replacement never come.

## What marks the boundaries

[The format](edit-format.md) put a count in the first step's stamp. The open question was when to
pay for it. The big story of `bench text` is the worst case: all of its 185,000 bursts are typed as
pastes of about 11 characters. A person who types key by key makes no transaction and pays nothing.

| Encoding | Edits | One batch, kB | As pages, kB | History in memory, MB | Load, CPU ms |
| --- | --: | --: | --: | --: | --: |
| No transactions | 132,043 | 1,472 | 1,704 | 7.5 | 82 |
| A varint for every count | 194,726 | 1,607 | 1,909 | 9.9 | 90 |
| **One bit where the count is the edit's own length** | 194,726 | 1,521 | 1,823 | 9.9 | 90 |

The three differ by one line each. The times are the best of 15 on a busy machine. The size that we
aim at is 1,500 kB, so this is missed. The remaining cost is not the count itself. A paste that
continues its author's run used to join it, and now starts an edit of its own, with an author, a
size and a head.

`bench text` merges 40,000 offline edits in as well, and loads the order of the text. With the
counts left out and then in:

| Figure | Without | With | Target |
| --- | --: | --: | --: |
| Size on the wire, kB | 1,515 | 1,559 | 1,500, missed both ways |
| Memory when loaded, MB | 12.4 | 15.3 | 16 |
| Memory when received live, MB | 13.3 | 16.2 | 16, now missed |

Two cheaper ways were only reasoned:

- **Count only what is large or has several edits, and never cut a small edit.** It costs the big
  story almost nothing. But the history would not know where a small paste ends inside a run, so a
  sign-off whose version ends in the middle of "guilty of nothing" could not be refused.
- **A bit for each step, beside the runs.** It keeps runs joined, but every kind of edit would carry
  a list of boundaries through cutting, checksums and both codecs.

## Where the parts wait

| Option | Why not, or why |
| --- | --- |
| Save the parts, and hide them from readers | An abandoned upload stays in the history for ever, and every read, index and backup must know to skip it. |
| Log the parts on the homes as unsaved steps | A read waits for what the homes have voted for, so an upload would hold up reads, or votes would need a second kind. |
| Pass the parts on to the homes' memory as they come | An upload could go on at any node, and the last hop would overlap the first. It needs messages to ask the homes what they have, and three homes' limits that agree. |
| One message for the whole edit | A slow line never finishes it, and nothing shows the laptop that the node is alive. |
| **In the memory of the node that the laptop reached** | Chosen. The story, the log and the votes see only whole transactions, so the rules of saving did not change. |

Only the last was built. Its weakness is that a laptop whose line breaks usually reaches another
node first. So it dials the old one once more, as it does on a node's advice, and moves back if it
is welcomed. Behind a load balancer with no other address it cannot choose, and each node keeps its
own parts.

After reconnecting, a laptop resumes an upload by sending the same first part and waiting for the
receipt, which says how much the node has. If it sent a whole window first, a line that breaks every
two seconds at 1 Mbit/s would never get further.

## What it costs a node

A transaction is applied in one turn, logged in one and saved in one. We made three edits, three
times each from a cold start, on four nodes with 512 MB heaps, while another user typed into another
story. The machine was shared and its load was about 65 on 32 cores, so the ranges matter more than
any one figure.

| Edit | Code | Saved after, ms | Longest wait for a node's Pong, ms | The other user's worst save, ms |
| --- | --- | --: | --: | --: |
| 4,000,000 ASCII letters | before | 304 to 2,812 | 17 to 206 | 35 to 163 |
| | after | 499 to 2,395 | 30 to 243 | 43 to 375 |
| 4,000,000 emoji, 16 MB | before | 2,963 to 5,218 | 67 to 151 | 122 to 177 |
| | after | 2,890 to 4,202 | 165 to 484 | 304 to 513 |
| A delete of about 80,000 pieces | before | 270 to 677 | 48 to 234 | 25 to 244 |
| | after | 338 to 930 | 167 to 289 | 139 to 536 |

"Before" is e0b23ac, and "after" is 4fdb9c9, which also has pledges and quotas. So the largest edits
hold a node up for two or three times as long as they did in parts. A watcher sees them 0.2 to 2.8 s
after they are saved, since it no longer downloads during the upload.

No node ran out of memory, and no laptop left its node.

## What went wrong on the way

- We expected the one long turn to be what others feel. It was mostly the burst around it. Sent at
  once, 16 MB stood in the queues between nodes ahead of every other story's keys, and packing its
  pages back to back kept the core busy for a second after it was saved. Both now go in rounds, 8 ms
  apart. With 1 ms between rounds the other user's worst save beside the emoji was 0.9 to 1.4 s, and
  with only the sending slowed, 0.2 to 1.5 s.
- Each sealed page used to bring a snapshot, whose tail is all that is not yet on a page. For a
  paste of 60 pages that would have written the rest 60 times. The snapshot now waits for the last
  page.
- Our first measure of the other typist used the same user as the paste, and so mixed in that user's
  rate limit.
- A watcher was told of a paste in as many changes as it had parts, so a script could act on half of
  it. Changes that touch are now joined, and the others say that more follows.
- `Replica.load` keeps an unfinished transaction back, which would have hidden a node's fault from
  the simulator. Its oracle reads the raw batches, and knows the actions from the people who made
  them and not from their stamps.

## How it is checked

With the counts left out (`trials/planted/unmarked-transaction.bug`), `AtomicEditTest` finds 130,968
of 250,000 characters saved, the fault run's `half-edit` finds 212,832 of 3,000,000, and the
simulator fails at seed 1. With them, 5,000 seeds passed, and 1,346 of those sent an edit in parts.
