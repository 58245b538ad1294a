# A key just after opening the big story waited three seconds

The speed changes in this entry were [left out of 0.3.0](../../decisions/left-out-of-0.3.0.md).

**How it showed.** In one full-size run of `bench browser`, the first key took 3,053 ms to paint, and the next thirty queued behind it. That run also failed its
check, with 281 steps saved for 280 keys. I first took the stall for the machine, whose load was 100, and the extra step for a mark. It was a claim that the first key
had met a colleague's change unnoticed, which tied the two together.

**Cause.** To make that claim, the page asks whether the colleague had seen the words there. `Concurrency` answers from a table of every burst's blind spot, which the review
fills a few milliseconds at a time. A question that came first filled all the rest at once. Another run's profile has 2.5 s for that table. The stall itself was not profiled.
A field with a lost value asks the same question as the page opens.

**Fix.** Until the table has first been filled, a question walks back through the stamps, oldest parent first, and stops at the first that shows the answer. Once walks have
cost as much as the table would, it is filled after all, so many questions cost at most about twice what they did. Cards ask only after it is filled. That matters, since the
table rounds down beyond 512 unseen authors and a walk does not, and cards must be the same on every screen.

The benchmark was wrong to fail. It now demands exactly the characters that were typed, and counts marks and claims apart.

**Test.** It was left out with the change. It is "just after opening" in `cost.test.ts`, which read 3,000 stamps and now may read 100. `replica.test.ts` compares both ways of answering with vector clocks.
The stall came by chance, so later runs without it prove nothing.

**Cost.** A second way to answer one question, of 20 lines.
