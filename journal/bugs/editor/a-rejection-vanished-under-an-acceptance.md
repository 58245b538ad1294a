# A rejection vanished under an acceptance

**Found by** an independent tester of 0.4.0.

**How it showed.** Ana suggested 21 for 12. Eve rejected that offline, or a moment before Ed accepted it. The story said 21, with no trace of the rejection.

**Cause.** A rejection changes no text, so no two edits clashed, and a thread showed only its acceptance.

**Fix.** A wording that has both answers gets a card, unless somebody pressed Reopen on that rejection. Its check lists the two annotations, so a later rejection opens it again. The thread names the rejection too.
Annotations do not record what their writers had seen. So a rejection that is reopened by a written reply, and then accepted, also gets a card.

**Tests.** The first two in `crossed-decisions.test.ts`.
