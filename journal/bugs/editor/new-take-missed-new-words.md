# New take said that nothing was new

**Found by** an independent tester of 0.4.0.

**How it showed.** Paragraphs that were typed where the last take had been deleted were labelled as that take, and were never offered. Nor was an entry above or between the takes.
The top Update button did not say which take it opened, embargoed takes were offered last first, and a killed take had a sent one's colour. The loser of two first takes was told to update the other's item.

**Cause.** "New" meant "after the last take", and a deleted take still has a place, which lay after the new paragraphs.

**Fix.** What is new is whatever lies between sent words. The passage at the end is chosen, and those further up are only offered, since they may be notes. The buttons and notices name their take, and the refusal gives no such advice.

**Tests.** The last three in `repeats-and-changes.test.ts`. The colour and the refusal's last words have none.
