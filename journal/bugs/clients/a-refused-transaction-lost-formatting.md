# A refused transaction turns 10⁶ into 106 (open)

**How it showed.** An independent tester deleted a raised figure in the npm client, in a `transact` whose function returned a promise. That is refused and reversed, but the figure came back plain. Another found that one which joins two paragraphs and formats them can leave a stray bullet.

**The cause.** A delete is reversed by a bare insert.

**A fix that was undone** (f9d9affa). Each delete noted the look of its paragraphs, and the reversal marked them all again. The next tester found two faults in that:

- It overrode a colleague's concurrent change to a link in the same paragraph.
- It slowed every transaction. A thousand deletes in a paragraph of a thousand spans took 3,119 ms, against 93 (one run, on busy cores).

A right fix would work out the earlier look only at the reversal, and mark only what differs.

**The test.** An expected failure in `npm-client.test.ts`, "nor does it change the formatting…".
