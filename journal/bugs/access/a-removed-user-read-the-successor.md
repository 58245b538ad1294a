# A removed user read the successor

**Found by** an independent tester, on real processes with one slow line.

**How it showed.** A removal from a list got 200 while `archive` ran. The successor's list still had that user. A story's first list would have left the successor open to all.

**Cause.** The route looked for an archiving only before the change went to its ledger.

**Fix.** R23. The order's request adds the ledger's last record to the story before the command reads it. A record that is chosen later is never added, and its request gets 503.

**Test.** `ListBesideArchivingTest`, which archives before each step of a change in turn.
