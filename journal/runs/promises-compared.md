# The promises of 0.3.0 against those of 0.2.0

Somebody who wrote neither the product nor the pages compared docs/promises.md, docs/limits.md, docs/delivery.md and trials/promises/PROMISES.md with 42f9f8a8.
They say less only where that was decided on purpose, as listed below. This was by reading, but for the judge's new rule.

## Words that give way to their hold

In [seed 9101](promise-checks.md#seeds-9101-and-9102-with-the-manuals-promises) a release came out at 119.5 s, and its correction and hold followed by 120.9 s.
The two sets of homes were cut apart from 121.4 to 135.4 s. A customer was pushed only the hold, at 128.3 s, and the judge called promise 32 broken.

**The judge was wrong.** Release 0.2.0 said in delivery.md, and in promise 32's limit, that a revision is left out once a later one has overtaken it. Its judge took any later revision as the excuse.
The rule had since been narrowed to kills. But words cannot be permitted while the customers' records are out of reach, a hold must not wait for those, and no words may follow their hold.
So the only other choice was to keep the hold back for the whole cut. The customer ended with the item's latest state, and its feed listed all three.

The judge now excuses words only if all of these hold:

- That customer's next push of the item was a hold.
- It came at least 5 s after the words were out.
- In between, a line was cut, or two nodes were dead or paused at once.

That is looser than the rule which failed, and much stricter than 0.2.0's. Four new spoilings each break one condition, and are caught.
The record does not show lost packets or hung disks, so words that gave way in such a round would still be reported.

## The late post

docs/limits.md says that one post from a paused deliverer cannot be stopped. **The proof holds.**

- A takeover is promised, so the second deliverer must post without knowing whether the first is dead.
- A look at a permit and a write to a socket are two steps, and a machine can stop between them. A watchdog on that machine would stop too. The network can hold up what was written.
- So only the customer could refuse the post, and the highest `version` lets it.

It does not cover two things.

- **A suspension before the last look.** The permit went by the monotonic clock alone, which stands still then, so the look would pass. That can be fixed, and was reported as a bug.
- **What comes afterwards.** A deliverer that wakes could post the latest revision again, for customers that keep the last post. It does not. That could not be promised, since it may die just after its write.

The late post may have killed words, and each customer can get one. The page now says both.

## What reads as less

| Promise | The difference | Verdict |
| --- | --- | --- |
| 27 | "unless release 0.2 stored it" | It promises more. Accepting such a suggestion [always opens a card](../bugs/editor/an-old-suggestion-opened-no-card.md). The sentence read as an exception, and is reworded. |
| 32 | Overtaken pushes are left out "in the cases that delivery.md names" | Narrower than the old limit. That page lacked two cases, a rebuild and the upgrade from 0.2.0, and now has them. |
| 32 and N55 | One late post | A new limit, proved above |
| 32 and N54 | After a restore or a rebuild, an older item's hold or kill goes to every customer. | **Less, on purpose**: nobody knows any more who had its words. |
| 31 | An editor who is off the list still gets the sign-offs that they signed. | **Less, on purpose**, so that no list can block a kill |
| N47, N54 and N67 | Words wait for the customers' records. Once one is lost, no record no longer means every item. `revoke` needs two homes of every shard. | Availability that is given up to close a wrong answer |
| 1, 5, 11, 14, 21, 26, D4, D13 and D20 | Node.js has no disk, a node refuses another's folder, and the like | Two pages of 0.2.0 contradicted each other, and the true one was kept. |
