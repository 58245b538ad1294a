# A refused transaction turns 10⁶ into 106

**How it showed.** An independent tester deleted a raised figure in the npm client, in a `transact` whose function returned a promise. That is refused and reversed, but the figure came back plain. Another found that one which joins two paragraphs and formats them can leave a stray bullet.

**The cause.** A delete is reversed by a bare insert.

**A fix that was undone** (f9d9affa). Each delete noted the look of its paragraphs, and the reversal marked them all again. The next tester found two faults in that:

- It overrode a colleague's concurrent change to a link in the same paragraph.
- It slowed every transaction. A thousand deletes in a paragraph of a thousand spans took 3,119 ms, against 93 (one run, on busy cores).

**The fix.** Nothing is reversed any more. A transaction is neither stored nor sent before it ends, so the laptop builds its replica again without those steps.
No mark is made, so none can meet a colleague's, and a transaction that is taken does no extra work. A refusal costs O(story) and a new subscription, and it is a programming error that closes the `Story` anyway.
The lists of reversals are deleted, and so is what `format` worked out for them.

**The tests.** `npm-client.test.ts`, "a refused transaction changes no formatting", which was expected to fail, and "leaves no step".
