# Each user has a share of a story, and the homes judge it

A user may have seven eighths of what the other users leave of a story's memory and of its authors,
and reporters stop an eighth short of the limit, which is kept for editors. Every node judges what a
laptop or a guest offers before applying it, and nobody judges what another home has taken.

## The problem

A security review ruined stories with valid edits from one reporter's token. The size limit was one
number for all users, so whoever reached it froze the story for everybody. It counted weight, which
is not memory, and was looked at only after the edit. The limit of 10,000 authors for a user was
checked only by the laptop's own node, against a copy that might still be empty. When we wrote the
test, one offer to each of nine nodes made **89,910** authors. A version above 1 MB could not be
sent in an Open, so no laptop that had the story could ever open it again.

## What to count

| Option | Why not, or why |
| --- | --- |
| Weight, as before | Reasoned only. A unit of weight takes from 1 byte (plain text) to about 60 (a new author). A limit that lets in an honest story of 20M characters lets in a hostile one that no node can load. |
| A formula: 1.5 times the characters' bytes, 24 a span, 800 an author | Built first, and not committed. The typed story of 20M characters came to 125 MB, where its history really took 101 MB, and did not fit. Random text packs badly and could take 1.4 times what was counted. A limit that fitted the honest story would have let in hostile ones that were too large. |
| **The memory that the edits really take** | Chosen. An author's arrays, stamps and notes, and the user's part of each packed page, by weight. The node's memory budget now reads the same sum, in O(1), where it used to walk all authors now and then. |

Two nodes can count a few percent apart, since arrays grow by a quarter at a time. That is harmless,
because no two nodes ever have to agree on a refusal (below).

## How to share it

| Option | Why not, or why |
| --- | --- |
| A fixed share for each user | Reasoned only. One robot must be able to write 20M characters, and that is most of what a 512 MB heap can load. Two such shares do not fit, so one attacker beside one robot would fill the story. |
| A user may have as much as is left for the others, as in [quotas](quotas.md) | Reasoned only. One user gets half: 77 MB of the reporters' part, which is less than that typed story. |
| **Seven eighths of what the others leave** | Chosen. One reporter alone can have 135 MB. When an attacker has taken all that she can, an honest user is refused only if he has more than she does. |

What the attacker leaves to the other reporters is 19 MB and 3,584 authors. `UserShareLimitsTest`
fits a backlog of 100,000 scattered edits, and 150 deletes of a million characters, beside a full
share.

## Who judges

A home cannot refuse what another home has on its disk: reads wait until all that two homes report
is saved (R10), so that story would never be read again. So each home judges laptops and guests, and
takes anything from the other homes. That has two consequences.

**Three homes can each let in a share at the same moment.** So a user's unsaved edits may be only a
fraction of the room that the user has left, and beyond it the refusal is retryable. Our first guess
was a third, since there are three homes. The simulator's hostile client refuted it within 920
seeds: a home that was cut off let in a third, the other two then saved a whole share, and together
that was more than the story had, so another user was refused. It is now a sixteenth, so that two
stale homes add less than the eighth that is left. Typing does not wait for the user's own unsaved
paste.

**A guest may have taken what the homes refuse**, because it takes offers before it has the story.
We considered making it wait until it has caught up, which would put a download before the first
save of every returning laptop, and would still need an answer for nodes that count differently.
Instead a home says `OverLimit`, and the guest takes the steps back and refuses the laptop. A guest
casts no votes, so it may.

Homes see no tokens. A guest therefore names the editors among its users (`Editor`). Keeping room
for whoever has written little would have needed no message, but would have refused the editor who
wrote the story.

## A part of a version

A laptop whose version passes 512 KB gives its own user's authors and then those with the most
steps. It is sent the pages of the others again, which is harmless. On three real nodes an
attacker's authors made a version of 1,103,932 bytes, and an editor's typing in Chromium was saved
before and after a reload.

## What is left

- A share is as large as an honest story of 20M characters, so an attacker can still make a story
  that a browser opens slowly or not at all. Lower `bytes_per_story` if no story is ever that long.
- A home that is cut off always lets in one edit that fits its old count, and an edit can be 4M
  characters. At the default limit that can use up the reporters' room, but not the editors' too.
- Sign-offs are never refused, and count towards the story's total.
- A refusal at a home ends the offers of all that user's laptops on that guest, also of one whose
  own author was within the limit.
