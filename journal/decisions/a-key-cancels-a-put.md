# A key cancels a PUT that it overtakes

A node that has a key which an undecided PUT lacks, in the text that the PUT replaces, logs the PUT's cancellation as its own first content for that id.
It looks when it is offered the PUT's transaction and when it pledges, so no rule of replication changes and an ordinary key pays one comparison.

## The problem

A home logged a PUT and failed. The other two saved a key and answered a read. The home returned within 30 s, and the PUT landed beside that key.
[Three earlier attempts](script-writes.md#why-the-thirty-seconds-stayed-open) had looked for a rule that serves PUT and PATCH alike, and proved that there is none. But a PUT may be refused.

## The options

| Option | Verdict |
| --- | --- |
| A home quarantines an overtaken PUT | The earlier prototypes. A quarantined author can never be cancelled, so with a home down the story's scripts wait, even if both other homes agree. |
| **A home logs the cancellation in its place** | Built. If the homes agree, it is saved like any step. If they do not, it is the dispute that a write and its cancellation could always have. |
| Look only when the transaction is offered | Built first. A home that restarts must take all that it is offered while it catches up, so two of the four cases of `LateWriteTest` still failed. |
| **Also look at each pledge** | Built. A key that is saved without the PUT's home has two pledges, and the cancellation is on those disks with them. |
| Look at each key | Not built. It adds to every keystroke, and each key that crosses a PUT would be a dispute. |
| Cancel from the request's side, when a key is saved | Not built. It shortens the time to one save, and closes nothing. |

## Which keys count

Typing in the body must not refuse a PUT of the headline, but a node does not know a key's section: only an insert at a root names it.
`SectionSteps` counts each section's steps when it is first asked, and afterwards only the new ones. The PUT's opening step has the count that it saw, so a home with a higher count has a key that it lacks.
We first put the count in the transaction. In the opening it serves both moments, and no plan changes.

An unsaved key counts too, unless the offer comes from another home, when it counts only if it is pledged. That home has voted already, so a cancellation there is always a dispute.

A laptop can bring a saved PUT back after a restore, by which time somebody may have typed. Cancelling that would lose a write that got 200. So the opening also names the story's last loss.

## The prices

- A PUT that races a key now gets 412, where it used to merge.
- If a guest's PUT and a key reach two homes in opposite orders, that is a dispute. It raises no alarm any more, but counts among the user's 100 for that story, and with a home down the story's scripts wait for it.
- A PUT that two homes had logged before the key still lands, as it must: they may have saved it.
- A home that pledges a key before it knows that the keys which the PUT saw are saved cannot tell, and looks again only at the offer or its next pledge.
- The first question about a story walks all its spans on the core thread. We did not time that on the largest story.

The simulator's random seeds make no scripts' writes, so only the scripted scenes cover this.
