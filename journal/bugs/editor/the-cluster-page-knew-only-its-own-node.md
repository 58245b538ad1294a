# The cluster's page knew only its own node

**How it showed.** An admin's node died, and `/cluster` loaded from the browser's cache. It said "No node answers", while two did.

**Cause.** It learned the other nodes' addresses only from its first answer.

**Fix.** Until then it uses the members that this user's laptop has stored.

**Test.** `cluster-page.test.ts`, "asks other nodes", which failed before.
