# A script's write names its text, and takes the story's turn

A PUT replaces only the text whose tag it has, and a PATCH makes exact changes to a named version. One story's writes take
turns in a ledger, and a write that stalls in its turn is cancelled by the next and never finished by it.

This replaces the design in [http-put.md](http-put.md).

## The problem

On real nodes at a18607f3, with no fault:

- A plain PUT removed an editor's saved "not".
- Two users PUT with one tag, and the story read "Dead: 1314". Both got 200 in 9 of 10 races, since each user had turns of their own.
- A robot that did send `If-Match` got 412 for 49 of 50 PUTs beside 750 keys a second, and for 10 of 50 beside 5.
- Of 2,000 tables of look-alike rows, the diff put a colleague's note in the wrong row in 1,674.

A PUT that a script had given up on could also replace a later one. We had patched that with times of arrival, a watch for stalls,
a header from the balancer, and a quiet state of the log. Each guessed how old a request was, and a case was still open.

## What a request names

| Option | Result |
| --- | --- |
| The text's hash | Scripts could go on computing tags. But after 12, 13, 12, a late copy of "12 to 13" lands. `TurnModelTest` finds it. |
| **The hash, and the count of scripts' writes** | Chosen. The count comes from the story itself, so a GET needs no second read. |
| That, with a turn for each PUT that changes nothing | It would also stop a late write after "put the same text". It needs an unbounded log, or a quiet state that refuses a current tag once. Not built. |

A repeat gets 200 only if the very same request made its user's latest write. RFC 9110 would allow 200 whenever the text is already as
wanted, as before. But then two robots that each add one to 12 both "win".

A PATCH is refused if a character that it deletes is gone, or if its version lacks a write of its own user. Without the second rule, an
abandoned insertion of "13" and its successor "14" both land.

## What happens to a write that stalls

Its edits may be on one disk that nobody can reach, so the next write cannot simply go ahead. We designed three ways, and built the last.

| Option | Why, or why not |
| --- | --- |
| Store the plan, and have the next write finish it, as before | The old write lands hours later, on a text that editors have changed, and the next script's current tag gets 412. A plan that is past its user's share blocks every other user. Stored plans were 28% of a tally's growth. |
| Wait out a lease, and go on | Wrong when the disk returns: both writes land. It is the planted bug `slow-write-is-not-cancelled`. |
| **Write other content under the plan's first id** | Chosen. R5 already saves at most one content for an id, because of cloned laptops. So either the plan or the cancellation wins, and a read says which. |

Our first design was the first row. We changed it on asking what "lands late" would mean after an editor had typed.

A write first saves one empty step under its author, with the caller's token. That step pays for the turn, so the user's share bounds the ledger. It also lets
the cancellation be exempt from that share: there is at most one for each author that was paid for.

The prices:

- The next write waits 3 s, or up to 25 s behind a very large one, before it cancels. That only avoids alarms, and safety does not depend on it.
- If the plan does turn up, the alarm for a disputed edit is raised though nobody was cloned. If two homes have one content each while the third is down, that story's scripts wait for it.
- `put` can no longer be a laptop, since only nodes write ledgers. It sends HTTP, so a body may now have 16 MB and take 30 s. It has lost the ability to change a story
  that is too long for a node to compare, of over about 30 million characters. PATCH can.

## When no other script comes

At first only the next script cancelled a stalled write. A dead node could then return hours later with the write on its disk, and it merged with every key since.

| Option | Why, or why not |
| --- | --- |
| Keys wait while a write is undecided | Exact, but a node that dies in a PUT would stop typing for seconds. |
| A key cancels an undecided write | Exact, but typing would refuse a PATCH, and each race would be a dispute that needs all three homes. |
| Homes cancel at the end of the turn, after 3 s | A user whose rate is limited would never finish. |
| **Homes cancel once the request's 30 s are over** | Chosen. An unanswered write then merges only with keys that an answered one could have met. |

A node learns of such a write when its opening step is saved, or when it loads the story. It cancels beside the keys, and not before them. So if the failed
node returns within a save's time of the other two, the write can still win, beside the keys of that moment.

The old test staged its write by timing and was expected to fail, so it failed the suite whenever the staging missed. The new one passes either way.
It took 34 s in its first run, so there the staging held.

A misspelled guard, such as `only_own`, was passed over. Each route could have listed its parameters, but `openapi.yaml` already does, so a node refuses any other.

## Why the thirty seconds stayed open

They have since been closed for a PUT: [a key cancels a PUT that it overtakes](a-key-cancels-a-put.md).

We looked again for a simple rule by which an unanswered write lands only on the very text that it named, and found none. `LateWriteTest` shows the case.

A node cannot tell that a write is unanswered, since the answer may be lost on its way. So the rule would have to hold for every PUT: none is saved after a key
that it did not see. That puts a write and a key in an order, and each home sees them in its own.

| Option, none built | Why not |
| --- | --- |
| A home refuses a plan if it has a key that the plan's stamps lack | It is exact, and no key waits. But the first node has voted already, so every race with a key is a dispute, which raises the alarm. With one home down it stops the story's scripts. |
| A restarted node cancels the undecided writes on its disk | It may have voted for them, and a vote cannot be taken back alone. A node that was only paused or cut off never restarts. |
| Homes cancel as soon as they suspect the write's node | It shortens the time to a second or so, and closes nothing. A false suspicion fails a healthy write. |
| Readers ignore a write that has a concurrent key | A reporter who returns hours later would then undo a write that was answered with 200. |

The first is the one to build if a dispute ever becomes cheap.

### A second look

Another reader tried again, and also found none. "Only on the very text that it named" has two readings.

- **No node begins a write unless its tag is current.** That holds, however late the request is. So does "never after another script's write".
- **No write appears after a read has shown a later key without it.** That fails for up to 30 s, and needs a change to how edits are saved (R5).

Let A hold the write and fail, and let B and C save a key and answer a read. Their votes for that key must have killed the write, since nothing else need happen before the read.
So a home that has voted for such a key must never vote for the write. But today a home votes for every valid edit, in any order, and a logged edit leaves a disk only by a dispute.
Any exact rule is therefore a new way to refuse and drop a logged edit, with a check on each key's path. The first option above is one, and "a key cancels" is the other.

| Also tried, on paper | Why not |
| --- | --- |
| Save the plan unseen, and show it with one small step | That step can be alone on A in the same way. |
| Decide the write in the ledger first | Keys are not in the ledger. The decided write then lands beside later keys, as it did in the first release. |
| Have B and C log it before A does | The only copy is then in A's socket, or on B when B fails. |

For a PATCH, the second reading cannot hold at all. Typing elsewhere may not refuse one, and no node knows whether its answer arrived.

### Built, and left out

[A prototype](overtaken-writes.patch) of the first option had a home quarantine a plan if it had a later key by an author whom the plan names.
In the simulator the late write no longer landed. With three homes up, a write that raced one key still merged. But with one home down it was unsaved after 10 s (`LateWriteTest.aCureMustLet…`).
PATCH must work beside typing with a rack gone, so we left it out.

We did not build the smaller step of cancelling an overdue write before a loaded story takes keys. A home that was merely behind would dispute a write that had landed, unless it first had a read quorum.
And a quorum that includes the returning node saves that node's plan.

### A third try, and a proof

[A second prototype](overtaken-by-saved-keys.patch) let only a *saved* key overtake a plan, and only while all three homes were healthy. A write then merged beside a racing key, also with a home down.
But it refused a healthy write if a key was saved while it was being planned (`LateWriteTest.soMustItIf…`). And the late write still landed, probably since its node does not yet count as healthy when the plan arrives. We left it out.

No rule can both merge a write with live typing and keep every unanswered one from landing. Let a guest send a plan, and let a key be saved and read while that is on its way.
In one run the guest lives, and the write must merge. In the other it has just died. The homes have heard the same in both when they vote, so the write lands in both.
A rule can only bound how late that is.

The 30 s are no bound either, if no two homes were up meanwhile. Let A and B log a plan, and all three homes stop for hours. A and B return.
C may have voted too, and the script have got 200, so they must save it. Reads wait until they have.

What could still be closed is a plan on one disk, whose node returns just as the other two begin to cancel it. Holding keys back until then changes no text, since they were typed without the plan either way.
A home could refuse an overdue plan by its clock. But one that was merely behind would then dispute a write that had landed, and with a home down the story's scripts would wait.

## Starvation, tried again

Three nodes shared one core with eight busy loops for 70 s. Four scripts wrote a story each, and tried another node every 1.6 s. Their 267 writes took 0.9 s at the median, and 4.4 s at most.
That is not the run in which writes starved, which also had typists and faults, and we did not try it without the back-off.

## Wrong guesses

- We first listed that open case as a limit of any system. A second reader showed that it is not.
- We first had the node sign a token for the stalled write's user. That user's own quotas could then have refused the cancellation, and blocked everybody.
  It now goes on the caller's session, which may send another's step only because it is the node's own.
- Every turn had the same 3 s. On full processors a script's small writes then took 20 to 150 s, and the logs suggest that each retry cancelled the one before it.
  A turn now has 12 s if the last ran out. A unit test shows that, and we did not repeat the run.
- A restore nearly became a trap. A backup can have a turn and lack its write, and cancelling that would collide with the copy that laptops bring back. So a turn names its cluster.
- We paced a long plan by the clock, and sent it again from the start after a refusal. Four million emoji took 18 s, and a plan larger than the user's burst would never have finished
  at a lower rate. Going on from what the node says it has took that to 10 s. At a tenth of the default rate it still never finished, because asking cost a whole part. So the first edit goes alone.

## The diff

It is frozen, less the two rules that joined reworded sentences so that the right one got a mark. They had a cost: a colleague's corrected figure landed after the
sentence, and the old figure stayed. A card now opens wherever a change met an unaware one, and `MisplacedWordsTest` records ten such stories for the editor's test.

`NearbyAuthors` guessed which 16 authors a stamp should name. A plan now begins with as many stamps as it takes to name all.

## Evidence

- `TurnModelTest` explores every state of four requests by two users. It fails with turns for each user, with a bare hash, and with no cancellation.
- `PatchTest` compares 2,000 patches with a real replica at that version. It catches the planted `patch-counts-in-the-present-text`.
- Eight users added words to four stories on four nodes for three minutes, through 31 kills and pauses. Of 5,646 tries, 611 got no answer. Each story was exactly the 2,771 writes
  that got 200, in order. The longest gap between two writes to a story was 3.4 s, and no alarm was raised.
- That run never left a plan on one disk alone, so `ScriptFaultsTest` stages it. `inspect` showed 3,900,006 characters on the dead node and 8 on another. All three ended with the later text.

## Speed

Three nodes and a Python client shared four cores of a busy machine, at a load average of 23 before and 45 after. So small differences mean nothing. The times are medians.

| Request | Requests | a18607f3, ms | Now, ms |
| --- | --: | --: | --: |
| PUT of one figure in a short story | 200 | 54 | 82 |
| The same, after 1,300 writes to that story | 200 | Not finished | 162 |
| PATCH of one figure in it, after 1,500 | 200 | | 178 |
| A new story of two million characters | 1 | 585 | 504 |
| PUT of one figure in that story | 10 | 92 | 96 |
| PATCH of one figure in it | 10 | | 47 |

a18607f3 had not finished 1,500 PUTs after 400 s. A write's time still grows with the story's earlier writes, because each of its reads copies the whole ledger or the
story's field changes. We did not measure one near the limit of 25,000.

The long story was pasted in one piece. Planning alone took 0.5 to 1.1 s in a prototype whose story had 200,000 pieces, and which rebuilt the history at the version. The product only cuts the logs short.
