# A crowd's carets fed a storm of reopenings

**Found by** an independent tester, with 4,200 imitations of the editor on links of 200 Mbit/s. No benchmark sends carets.

**How it showed.** One of three nodes was killed. The other two sent 5 GB of carets, and dropped 8,600 connections that were reading as fast as they could. Up to 2,500 pages heard no key for 5 s, and that went on for over a minute.

**Cause.** Each new subscription was sent every caret at once, and every arrival and departure went to every page. All that was queued ahead of edits, whatever the reader's backlog. A reader that fell behind was reopened, which began it again.

**Fix.** `PresenceFeed` queues nothing. It numbers each window's latest presence, and knows how far each laptop has been told.
Five times a second it sends 400 bytes for each laptop that the node has, and at least 256 KB, only to laptops that are live and have under 16 KB waiting. Writers' windows go first.

**What it costs.** A new page learns of 1,350 people in about 3 s. When thousands move at once, the carets of those who only read take minutes.

Showing each page only a few hundred windows would bound the total as well as the rate. We did not, because the list of who is in a story would then be wrong at the brief's own size.

**Tests.** `CrowdsCaretsTest`.
