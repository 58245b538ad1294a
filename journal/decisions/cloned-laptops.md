# A laptop that is cloned with its memory

A node acknowledges only steps that it has compared with what that laptop offered. A laptop whose
ids have gone to a clone makes its unsaved edits again under a new author, by itself, and its text
does not change.

## The problem

A laptop draws a new author at each start, so a restored backup reuses no id. A virtual machine that
is reverted with its memory does not start. In a review, two unmodified laptops with one state of
their random numbers typed "guilty" and "exempt". The second showed "exempt" with nothing unsaved,
while the cluster had "guilty": an acknowledgement was a count, and the node sent it before it had
compared anything. We had written that such a laptop's "acknowledgements mean nothing", which is a
wrong answer with no hostile client.

## The options

Only the chosen ones were built.

| To make "saved" true | Why not, or why |
| --- | --- |
| A checksum in each acknowledgement | The nodes' checksum has a secret key, so it takes a second one, in two languages, on each keystroke's path. |
| The laptop waits until its own edit comes back in the stream | The stream is sent in delayed batches, so every save would be slower. |
| **The node counts what it has compared, for each subscription** | It compares every offer anyway. Open leaves out the unacknowledged steps, so no new message is needed. |

| To keep the words | Why not, or why |
| --- | --- |
| Refuse, and let the user download them | It is what a reader who may not edit gets. Here the user has done nothing wrong. |
| Give the same edits new ids | Where a character goes depends on who typed it (R2). "not" typed inside one's own "is guilty" would move to the end of the run. |
| Fetch the story again, and patch it | It needs the network, and a text diff may match the clone's words. |
| **Take the steps out, and type the difference again** | The characters that both texts have keep their ids, so the difference is exact. |

## What was not obvious

- **A laptop must check before it applies.** The other laptop's steps arrive as duplicates, and a
  longer run of theirs would be joined to the end of ours.
- **It must not start again too soon.** A step that one home refuses may still be saved by the other
  two, and the words would then be there twice. So a node says Forked only when other content is
  saved, or when all three homes have quarantined the author and hold nothing of it. Two would not
  do, since the third may have pledged it.
- **Nothing may be sent that builds on an unacknowledged step of another author**, such as one from
  before a restart. The node would take it for the other laptop's character, and a delete would
  remove the other laptop's words. It costs a round trip for each such author.
- **The new edits must be on the laptop's disk before they are sent.** Otherwise a crash has them
  made a third time. In a browser, the tab that replaces the log first wins, and the others reload.
- **Keys that both typed alike, in the same place and second, are the same steps**, and are saved
  once. Nothing tells them from what was typed before the machine was cloned.
- **The new author may be the other laptop's too**, since both draw the same numbers. Then it forks
  again. Our first count of rebases that were not yet on disk went below zero in that case, and the
  laptop never sent again. The simulator found that in 3 of its first 500 seeds.
- **Two uploads of a large edit that began alike were joined**, and each sender was acknowledged for
  the mixture: 10 of 4,000 seeds. A node now compares the parts that overlap. A resumed upload skips
  parts altogether, so a laptop also sends a hash of the whole edit, and can take up only an upload
  that has the same one.

## One laptop's end on the other's beginning

An edit's number says how many steps come before it, but not which. Offers between nodes once said
no more than that. We knew of the gap, and left it because the simulator had not met it. Then seeds
1,030,249 and 1,069,503 did, at commit d9f7519, and each ended with a clone's character in the story
twice.

In the first, a home had steps 3 and 4 of one laptop waiting. The other laptop's steps 0 to 2 came
through another node, and the home applied the two on top of them. That mixture, which nobody had
typed, was saved. The laptop was rightly told that step 0 had other content, and made all its edits
again, steps 3 and 4 included. The second seed is the same, but the waiting steps came from a home
and not from a guest.

| To keep the two apart | Why not, or why |
| --- | --- |
| Take no more of an author from a guest whose edit was found to differ | That was the rule. An edit that is held or refused has not been compared yet, and homes were exempt. |
| Have the laptop leave out of its rebase the steps that were saved | They would sit among the other laptop's words, and a delete would have removed the other laptop's characters. |
| **Send the author's checksum with each edit that a node passes on** | A home adds the edit only if it then has the same checksum, whatever came in between. Nodes keep these sums for their votes anyway. |

The message that carries it is Forward. It costs 8 bytes an edit between nodes, and a second
checksum of the edit at each home; we have not measured the time. A held edit keeps its checksum
until it wakes. Laptops send none, since the key is secret and their node compares their steps in
order. `ForkedRunTest` stages the first seed's case, and fails without the check. Both seeds pass
with it, but that shows little, since any change moves a seed's course. The model follows a single
step, so it cannot have this fault.

## A quarantine must outlive its homes

Seed 3,081,638, at commit 1d910147, also ended with a clone's character in the story twice. All
three homes had quarantined the author and held nothing of it, so the laptop was rightly told
Forked, and its words were saved under a new author. Then two homes were replaced. A guest still had
the first edits, the newcomers knew of no quarantine, and their two pledges saved them.

"No home will ever vote for it" was a promise of three disks, and nothing copied it. We first
suspected the offers that a laptop makes to its standby. They are not needed: the scripted test has
only a late copy, and fails in the same way when two homes lose their disks, one after the other.

| To keep the promise | Why not, or why |
| --- | --- |
| Have guests drop the steps | A copy may be anywhere: on a node that is cut off, or on an old disk. |
| Inherit every quarantine | A newcomer does not copy a quarantined author's unsaved steps, and its source's vote for them may be one of three that saved them. |
| **Inherit those of which the source has nothing unsaved** | These are the ones that Forked rests on. The newcomer does just what it would have done had it offered the steps to that source, and been contradicted. |

Only the last was built. A report now lists those authors, and a home that is copying has them on
its disk before it is in sync. `InheritedQuarantineTest` stages both cases, and each ends with
"xzxy" without this. [Later](disputes.md) every quarantine came to be inherited.

## What is left

A clone whose ids are in dispute, with no content saved for them, waits while its story has a dead
home. The simulator [gives it five seconds from then](simulator.md).
