# One ledger for each story

All that an editor or a customer is told follows from one agreed list for each story, its *ledger*. Nodes add to it by
Paxos on top of an internal story's saved statements, so it needs no membership, repair or backup of its own.

## The problem

Trying a18607f3 as its users would gave wrong words on the wire with no fault at all. An update that followed an older
sign-off was taken after a kill, and after a correction. A kill of an item that never went out showed customers its id and
reason. An item that was killed after a backup went out after the restore.

A check on the node closes the first two in sequence, but not when two requests race. And the wire already had three
agreements: on a request's attempts, on its entry into the story, and on each embargo's end. Four open bugs were cases in
which two of those decided the same thing.

## Options

The figures in this table are from prototypes, on a busy machine.

| Option | Result |
| --- | --- |
| Ratis | In an earlier trial it missed a wiped disk. It needs its own membership and backup. |
| ZooKeeper | Here it may be down or forget, and has no backup. |
| A register on the homes | It would repeat R11 to R16. |
| One ledger for the whole feed | At 50 appends a second the median was 3,960 ms, against 48 ms with one for each story. |
| **A ledger for each story** | 5,458 appends through 20 faults, with none lost or doubled. Chosen. |

## The agreement

`LedgerAppend` does no I/O. It is handed each read, and says what to write. So the simulator drives it with callbacks,
request threads drive it with blocking calls, and no ledger is parsed on the core thread.

The simulator's oracle catches a node that ignores an earlier offer at seed 266, and one that ignores a higher claim at seed 314.

Two things differ from the prototype.

- **A slot is named by the entries before it**, and not only by its number. The first design began a new ledger after each
  restore or rebuild, since a backup can have a hole and a returned disk a second choice for one slot. With such names, a
  hole or a second choice only changes the next slot's name, and an old offer cannot be adopted after entries that it was
  not made from. So there are no epochs, and scripts' turns need no repair.
- **The last line names the value, and does not repeat it.** That halves what a sign-off stores.

## The wire's rules

`WireRules` has them in five sentences. Each sign-off has a *fate* that only moves one way, so two branches of a ledger merge
by taking all their entries.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How is an item's state read? | From the first line of each entry, with no JSON decoded | A copy of the state in each entry. After a returned disk, the last entry can be from the branch without the kill. |
| How are older sign-offs migrated? | They are read as entries that come before the ledger | A first entry that merges them. It can exceed one statement, and a returned disk can bring more. |
| What is an id? | A hash of the user and the request's meaning | A hash of the record, which had the revision in it. Two spellings then had two verdicts. |
| Which embargoes does a rebuild hold? | Those in the rebuilt shards, taken before it | All. One lost triple would hold the whole agency's embargoes, and so would each returned disk. |
| A kill comes back below newer words | It is repeated, above them | Telling customers to let any kill win. A client that keeps the highest revision would keep killed words. |
| A kill's reason has no room | 422, as an entry | Cutting the reason, which could change its meaning |

## The cost

Medians of 80 requests, on six nodes that shared four busy cores, without the optimising compiler. The columns are single runs, minutes apart.

| Request | a18607f3, ms | With ledgers and lanes, ms |
| --- | --- | --- |
| Release | 73 | 116 |
| Kill | 61 | 112 |
| Idle poll | 7 | 12 |

A kill took three writes, and now takes five.

## Wrong guesses

- I first took "words that are not recorded as out stay in" to cover every request in the feed's log with no verdict. But
  `AfterRecoverTest` showed what that gives up: the log used to bring back acknowledged releases whose own shard was lost. So
  each verdict is now copied into the log, and a repair puts it back. That costs a sign-off one more write, and fills volumes twice as fast.
- I dated a request by when a node took it. The independent check sent a refused update again after a rebuild had lost the refusal, and it
  went out, and lifted the rebuild's hold. Words are now also dated by their `signedAt`, and that hold is lifted only as any other is.
- I counted only entries against a story's room. Racing nodes can store many times that, so claims and offers count too.
- dde8ae29 recorded nothing as out, so the same rule would have held every item that ever had an embargo in its backups. An old
  record now counts as out if its embargo ended before the backup's newest sign-off was taken.

## Three answers that a loss made wrong

Each now has a test in `WireAfterLossTest`, which failed first.

### A kill after the loss of the update that ended an embargo

The item looked as if it had never been out, so its kill stayed in while customers had its words. The nodes cannot know: a run with
that update and a run without it leave the same disks.

| Rule | With the lost update | Without it |
| --- | --- | --- |
| The kill stays in, as before | Killed words stay on the wire | Right |
| It goes out when the old embargo ends | The kill can be days late | The reason of a killed hoax is shown |
| It goes out at once | Right | The reason breaks the embargo |
| **It goes out at once, with no reason, slug or headline** | Right, but for the reason | Customers learn a story's id and the signer |

A repair or a restore now adds a `Gap` entry to each live item that is not known to be out. It is an entry, and not a comparison with the
time of the loss, so that it survives the next backup and needs no clock.

### A hold or a kill that was refused for room

One attempt was filed, and its node died. A second got 422 for room, and the refusal was lost. The repair found a filed kill with no verdict.
That looks exactly like an acknowledged kill whose verdict was lost, so it must go out. Copying refusals into the log would only need one
more disk to be lost. So no node can truthfully call such a refusal final. It is now a 413, which is not recorded and promises nothing about earlier attempts.
The page already tells those apart: "Your earlier try may still go out".

### A refused body that is sent again after a loss

A rebuild was dated, and a restore was not. `restore` now gives the new cluster its time, so words that were signed before it get 410.

Two kinds of body are left: words that were dated ahead, beyond the loss, and a stop that was refused for naming an unknown sign-off which has come back since.

Proof that no system can keep those out: let a body get 422, and let every disk that heard of it be lost. Its editor sends it again, though
told not to, at a time when it passes every check. In a second run she sends the same bytes then for the first time. All living disks and all messages
after the loss are the same. The second run's request is a valid sign-off and must be taken, so the first run's is too. The only way out is never to refuse
a body that is dated ahead, and one dated in the year 9999 would then get no answer. The page dates its requests by the nodes' clock, so it sends no such words.

## The cache of long ledgers

It was eight soft references that nothing counted, each of up to 100 MB. Each is now a loan from the heap budget for 2 s, since other work waits for
loans to come back. Readers of a live story all ask within that time of a sign-off.

## What is left

- The end of an embargo has no copy in the log. If a shard loses all its ledgers, every item whose latest words had an embargo is held.
