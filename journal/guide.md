# A guide to the decisions

Each entry is one design decision. It opens with what we decided, and then gives the problem, the
options with their numbers, and what failed. Where an option was only reasoned about, the entry says
so. A commit id names the code that was measured, including losing designs that have since been
removed.

If you read five, read [the tie rule](decisions/tie-rule.md), [the engine](decisions/engine.md), [one id with two
contents](decisions/forged-ids.md), [the read quorum](decisions/read-quorum.md) and [against Hocuspocus](decisions/hocuspocus.md).
The [words](#words) that the entries share are at the end.

## The text

| Entry | Decision and outcome |
| --- | --- |
| [The tie rule](decisions/tie-rule.md) | Fugue, with an author's own continuation first. It split no forward run in 74 million histories. |
| [Data structure](decisions/data-structure.md) | A log of edits, and a B+ tree of runs for their order. Warm, it beats the best library; cold, not always. |
| [Steps and bursts](decisions/edits-and-bursts.md) | Number every character, and record causality only for each burst. A keystroke is 7.7 bytes. |
| [Edit format](decisions/edit-format.md) | Transactions, sections and annotations use spare bits, so a keystroke costs no more. |
| [Transactions](decisions/transactions.md) | A paste is saved whole or not at all. The big story now misses its size targets. |
| [The headline](decisions/shared-headline.md) | It is CRDT text in the body's tree, at no cost that we could measure. |
| [Cost of an edit](decisions/cost.md) | A delete is handled as a range. One attack fell from 466 MB to 0.6 MB; ordinary work is up to 7% slower. |
| [Formatting](decisions/formatting.md) | Marks on characters, stored as changes to one field. No rule of replication changed. |

## Replication

| Entry | Decision and outcome |
| --- | --- |
| [The engine](decisions/engine.md) | Edits have no leader, and Helix runs membership. A kill stalled the prototype for 27 ms, and Kafka for 3,400. |
| [What a node keeps](decisions/replication.md) | Saved edits and a small unsaved layer, but no text. Reasoned, not measured. |
| [One id with two contents](decisions/forged-ids.md) | Three votes or two pledges save an edit. No lost disk changes saved text. It costs 2 to 3 ms, and about 10 at p99; a faster design failed in the model. |
| [The read quorum](decisions/read-quorum.md) | A read waits for all that two in-sync homes have on disk, or is refused. |
| [Anti-entropy](decisions/anti-entropy.md) | Homes compare sums of digests every second. On 30 machines, copies matched within 2.6 s of a heal. |
| [Held edits](decisions/held-edits.md) | Early edits wait, up to a bound in bytes; past it the sender is told to retry. |
| [Shards and placement](decisions/placement.md) | 1,024 shards on fixed triples of nodes: two peers each, not 20. The targets for growth are missed. |
| [The protocol](decisions/protocol.md) | One binary protocol for laptops and nodes. A keystroke costs 33 bytes, both ways together. |
| [Formats](decisions/formats.md) | Each build states a range of versions. The upgrade test runs this release as the old one, against a patched successor. |
| [Two ranges of protocol](decisions/two-ranges-of-protocol.md) | Nodes and laptops have separate versions, so the nodes' can rise while open tabs go on saving. |
| [A key between the homes](decisions/a-key-between-homes.md) | Passive homes stay passive. One frame a turn was built, gained nothing, and was removed. |
| [Ranges](decisions/ranges.md) | A refill copies quiet stories as bytes, about thirty times as fast. Anti-entropy is still the only proof. |
| [A key as one batch](decisions/a-key-as-one-batch.md) | A key enters as the same checked batch as a page. Halving its whole cost is missed. |
| [A key's garbage, and guests that leave](decisions/a-keys-garbage-and-guests.md) | One change a key for the disk, repeats skipped unread, and guests gone in 2 s. A quarter less garbage; halving the time is missed again. |
| [A key goes ahead of the news](decisions/keys-ahead-of-the-news.md) | The other homes judge for themselves that they have no news, so a save takes one round trip and not two. |

## Failures

| Entry | Decision and outcome |
| --- | --- |
| [Holes in the rules](decisions/holes-in-the-rules.md) | Gaps in the first rules for saving, catching up and moving, and how each was closed. Some rare cases still need an operator. |
| [Two homes settle a dispute](decisions/disputes.md) | One objection drops a forger's unpledged steps. Making that safe closed a stale read that no seed had found. |
| [Stale votes](decisions/stale-words.md) | What a peer said ends with its connection. This closed two wrong answers that 102,000 seeds had missed. |
| [Copied folders](decisions/copied-folders.md) | A restored folder is recognised by its inodes, and waits for both other homes. So does a node after a reboot. |
| [Cloned laptops](decisions/cloned-laptops.md) | A laptop whose ids went to a clone makes its edits again under new ones. |
| [Cut-off nodes](decisions/cut-off-nodes.md) | A node is ready only while it hears another rack. Laptops behind a balancer escape in 0.24 s. |
| [Restarting a rack](decisions/restarting.md) | Faster TLS, wider repair and a start-up cache. Five seconds hold on four cores, though mostly because the check changed. |
| [Healing](decisions/healing.md) | Laptops hang up their spare dials. The whole desk is back in 2.2 to 2.5 s, from 2.7 to 4.1. |
| [Witnesses](decisions/witnesses.md) | Two nodes outside a shard note how far each disk has got, so a rebooted home needs one fellow home and not both. Losing both witnesses is a new stall. |
| [Three pairs of witnesses](decisions/three-pairs-of-witnesses.md) | They go by majority, so a rack and one more node may fail together. A pledge sends twice the notes. |
| [One failure at a time](decisions/one-failure-at-a-time.md) | The simulator fails a seed whose shard needs the operator after one failure. One new seed in 400 still does. |
| [Covered refills](decisions/covered-refills.md) | After its first round, a refill no longer keeps the other two homes from rebooting. |
| [Standing in](decisions/standing-in.md) | A laptop's second node saves beside a suspected one, and the laptop leaves only a dead node. |
| [Failover on real processes](decisions/failover-on-real-processes.md) | A busy node keeps its standbys. A paused rack cost a key 0.16 s, from 3.5; the target is missed. |
| [Answering while catching up](decisions/answering-while-catching-up.md) | A restarted node spares its core thread. The five seconds are still missed after a blackout. |
| [A restore is a merge](decisions/a-restore-is-a-merge.md) | Laptops return anybody's original edits against receipts, so no word is ever made again. |
| [Catching up by bytes](decisions/catching-up-by-bytes.md) | Three equal digests stand for three votes, so a returning node loads tens of stories and not thousands. |
| [In sync before opening](decisions/in-sync-before-opening.md) | After a blackout, opens wait until the node has caught up. A typical node gains a second, and the last screen half of one. |
| [Short turns after a blackout](decisions/short-turns-after-a-blackout.md) | A trace of 30 machines shows that the seconds are the last node's cold computing. Three waits are gone, and the five seconds are still missed. |
| [A head start](decisions/head-start.md) | Peers leave a starting node alone, and long stories stay on their homes. That kept the five seconds only in short runs. |
| [A guest loads pages](decisions/a-guest-loads-pages.md) | It builds no edits, and trusts the home's checksums. An aged hot story is back 3 to 4 s after a blackout, from up to 11. |
| [Back to the speed of 0.4.0](decisions/back-to-the-speed-of-0.4.0.md) | An audit wakes no home, and leaves memory at once. A stricter rule for a late home was undone. |
| [The copier, reviewed](runs/the-copier-reviewed.md) | A check that needs no second fault found two lax rules in the model. Reading found one narrow gap in the code. |
| [An unused move](decisions/an-unused-move.md) | A blackout during a move heals itself if the newcomer never voted. Nodes still do not run `recover` themselves. |
| [Failover's states](decisions/failover-states.md) | Seven named states, replayed by both clients. The code is clearer, and no shorter. |
| [Browsers come back](decisions/browsers-come-back.md) | Each socket has a path of its own. Firefox behind a proxy still waits. |
| [Versions before bytes](decisions/versions-before-bytes.md) | A home fetches only the steps that it lacks. Thirty missed keys move 1.3 MB, from 220. |
| [Chores](decisions/chores.md) | Lasting work is repeated whatever it throws, and its failure shows for as long as it stands. |

## Storage and memory

| Entry | Decision and outcome |
| --- | --- |
| [Storage](decisions/storage.md) | One RocksDB store for each node, with group commit. Preallocating its log gained nothing clear. |
| [Pages](decisions/pages.md) | A snapshot is a list of immutable pages. Packing one takes 5 ms, not 280, for 16% more bytes. |
| [Memory](decisions/memory.md) | Stories wait for memory in one order on every node. Reading a huge idle story still misses the 512 MB limit. |
| [Backup, and `put`](decisions/backup.md) | Copy from one disk where two homes' digests agree. A million stories took 162 s. |
| [Writing over HTTP](decisions/http-put.md) | The node runs `put` on a laptop inside itself, so a repeat on any node is safe and the core is unchanged. |
| [The commit journal](decisions/commit-journal.md) | One record for each commit. About thirty keys share a checkpoint. |
| [The heap budget](decisions/heap-budget.md) | One budget counts the whole heap, and a real JVM checks the count. |
| [A backup that follows](decisions/following-backup.md) | The difference is appended twice a second, and a restore merges the parts. |
| [Scripts' writes](decisions/script-writes.md) | A write names its text and takes the story's turn. An unanswered one can still land beside later keys. |
| [Memory by turns](decisions/memory-by-turns.md) | Stories that do not fit get memory in one order on every node, so every key is saved in the end. |
| [Writes are decided from the disk](decisions/writes-are-decided-from-the-disk.md) | A home judges a write by its opening step whenever it would log it. No timer decides anything. |
| [A robot keeps its author](decisions/a-robot-keeps-its-author.md) | One author serves a user's writes to one part of a story, so a write does not slow the next. |

## Speed

| Entry | Decision and outcome |
| --- | --- |
| [The baseline](runs/baseline.md) | Commit 9b1b1ad, untuned, is what later versions are measured against. |
| [Correcting the benchmarks](runs/benchmark-corrections.md) | Equal work for every system and size. Scattered offline edits turned two met targets into misses. |
| [Against Hocuspocus](decisions/hocuspocus.md) | Our own CRDT and server. Faster in a crowded story, on more cores; fewer laptops for each core that it is given. |
| [Fan-out](decisions/fan-out.md) | Broadcasts are batched for 0.4 ms × √readers: 2 ms slower when idle, 25 ms faster when full. |
| [Sending together](decisions/sending-together.md) | One home has all nodes send a batch at once. About 1 ms faster, and level with the baseline; the time of each step. |
| [Steering](decisions/steering.md) | A story's few readers are redirected to one home: 0.8 ms faster, and 12% less CPU. |
| [Passive homes](decisions/passive-homes.md) | A home where nobody has the story open is sent no votes and no stream. The core thread saves 12%; twice Hocuspocus is missed. |
| [Busy batching](decisions/busy-batching.md) | A node that is short of CPU batches turns and deliveries. A busy core holds 1.2 times Hocuspocus's laptops, from 0.5; twice is missed. |
| [Threads](decisions/threads.md) | One thread decides everything. |
| [The collector](decisions/collector.md) | G1, with a heap of at least 256 MB. Nodes are paused a third as much. |
| [Many cores](decisions/many-cores.md) | A large machine runs several nodes, all in one rack. |
| [The desk's latency](decisions/desk-latency.md) | Shorter batches, fewer turns and a recycled log were tried, and not kept. |
| [Wake-ups](decisions/wake-ups.md) | Cross fewer threads. On one machine, save p99 fell from 79–137 ms to 16–18. |
| [Pruning](decisions/pruning.md) | Four optimisations were switched off in turn. Three save CPU and stay; `RackPreference` went. |
| [Compiling](decisions/compiling.md) | Nodes run with less inlining, which cut the JIT's CPU by two thirds. |
| [Overload](decisions/overload.md) | A waiting read rechecks one author, not all. That ended a 20 s standstill with 1,500 typists. |
| [Saturation](decisions/saturation.md) | A busy node asks for a gap between offers, and keys merge. At four times its capacity it saves them all, or refuses them within 2 s. One run moved too many laptops. |
| [Backlogs](decisions/backlogs.md) | Offline edits come in by slices. Other typists' targets are still missed. |
| [Opening in a browser](decisions/browser-opening.md) | A row of transactions names a crowd once, and pages load as rows of integers. A first open meets 1 s on one machine, and misses it on two. |
| [Loading](decisions/loading.md) | The walk joins a typist's stamped spans, and is 40% faster. Load time and size on the wire are missed. |
| [Opening](decisions/opening.md) | A download is put in order once, at its end. One open is three times faster; 600 at once miss their 3 s. |
| [The yardsticks](decisions/yardsticks.md) | The nodes, a bare relay and Hocuspocus are measured in one run, with light laptops. |
| [Short turns](decisions/short-turns.md) | A node batches just enough to stay a quarter idle, and writes to a crowd in slices. |
| [The tail](decisions/the-tail.md) | Fewer pauses of the collector cut the tail by a third. |
| [Many nodes](decisions/many-nodes.md) | Gathering a crowd saved a tenth of the cores, made backlogs five times slower, and was removed. Six cores for the desk are missed. |
| [Sealed pages](decisions/sealed-pages.md) | A backlog is checked once, and then logged and forwarded as the same bytes. The throttle went. |
| [Merging once](decisions/merging-once.md) | A laptop shows only the pages that a colleague's key needs, and merges the rest at the end. |
| [Separate machines](runs/separate-machines.md) | Ninety nodes hold 1.9 times what thirty do. Real power cuts lost nothing, and ten desks are too many. |
| [A fixed beat](decisions/the-beat.md) | Spare CPU no longer shortens turns, commits or batches. |
| [The heap and the collector](decisions/heap-and-collector.md) | G1 in up to 1.5 GB beat Shenandoah and ZGC on nodes of two cores. |
| [Background threads](decisions/background-threads.md) | They give way to keys by default. |
| [Shedding by story](decisions/shedding-by-story.md) | Only a standing queue is shed. A bound on each turn made a full node collapse. |
| [Leaving a slow node](unfinished/leaving-a-slow-node.md) | It cut the p99 fifteenfold on three nodes, made ten desks on 30 machines worse, and was taken out. |
| [Right of way](decisions/right-of-way.md) | Overloaded nodes let a hold or a kill pass the typing. A lone one took 0.4 to 1.1 s; one a second still misses. |
| [Rehearsing a failure](decisions/rehearsing-a-failure.md) | What happens in the 200 ms after a kill, a stall of the generator among it. No gain is shown yet. |
| [A kill, traced](decisions/a-kill-traced.md) | A Java laptop took the end of its socket for a download, and held keys for 0.6 s. Collections and noticing still cost more than 25 ms. |
| [Laptops' sockets](decisions/laptops-sockets.md) | They have threads of their own, and a turn crosses to them once. |
| [A crowd's nodes](decisions/crowd-nodes.md) | A crowd gets one node for every 110 laptops. Links still grow with the cluster. |
| [Five desks](decisions/five-desks.md) | One generator drives any number of desks, on any release's nodes. |
| [Lists under load](decisions/lists-under-load.md) | The indexer waited for the core for each story. Search now takes a third of the processor time that it did. |
| [Where the time goes](runs/where-the-time-goes.md) | Under ten desks a typical save takes three times the limit. Packets cost most, and one to three slow machines make the tail. |
| [Separate machines, in 0.4.0](runs/separate-machines-in-0.4.0.md) | One slow machine sets the p99 of ten desks, and a blackout still misses the five seconds. |
| [Even crowds](decisions/even-crowds.md) | A crowd gets the triples that serve the fewest others, and fewer of them where crowds must share. |
| [Leaving a slow node, again](decisions/leaving-a-slow-node.md) | Laptops go only to nodes that have room and have their story. The slow node still does most of its work. |
| [A late home](decisions/a-late-home.md) | The other two pledge at once beside a home whose votes are mostly late. |
| [A gap must earn its length](decisions/a-gap-must-earn-its-length.md) | A node does not hold its laptops back for other nodes' work. |
| [Who is behind](decisions/who-is-behind.md) | The stalls of 20 s were a node that read its peers late while its heartbeats looked well. |
| [Carets](decisions/carets-ride-with-keys.md) | They cost an eighth more. Sharing the keys' packets showed no gain in time. |
| [Separate machines, in 0.5.0](runs/separate-machines-in-0.5.0.md) | Where the time goes after those changes, what broke at the limits, and what stands in the way. |
| [The manual](decisions/the-manual.md) | Four folders and one list of bugs. A newcomer then put it into plain sentences, so the aim of half the words is missed. |
| [The tail of five desks](runs/five-desks-tail.md) | It is the collector, and waits for a processor. No setting removed it, and the target is missed. |

## Laptops and the editor

| Entry | Decision and outcome |
| --- | --- |
| [The laptop](decisions/laptop.md) | One append-only file for each story. |
| [Failover](decisions/failover.md) | A laptop compares its node with a standby. Readers of a paused rack wait 0.15 s, not 1.2; a rack's kill still misses. |
| [What a failure costs](decisions/failover-costs.md) | Laptops take turns to replace a standby, and background work yields to keystrokes. |
| [The balancer](decisions/balancer.md) | Readers behind a balancer get one packet in 20 ms, and standbys withhold their counts of a busy story. |
| [The browser's replica](decisions/twin.md) | A TypeScript port, held to the Java by golden files and a differential fuzzer. |
| [The editor](decisions/editor.md) | CodeMirror 6, with the replica on the page's thread. Key to paint is 24 ms at p99; one huge paragraph misses. |
| [Sentence marks](decisions/sentence-marks.md) | A sentence is marked when two people changed it unaware of each other. |
| [States and comments](decisions/states-and-comments.md) | A field and annotations, so the replication is unchanged. Undoing a spike or closing a thread covers only what was seen. |
| [Review by words](decisions/merge-review.md) | The first rule for marks, since replaced by sentence marks. |
| [Search](decisions/search.md) | Each home indexes its own disk in Lucene. A million stories: p99 38 to 89 ms. |
| [Cards](decisions/cards.md) | A card opens wherever an edit met an unaware one, and only a person closes it. It replaced the sentence marks. |
| [Storage that only grows](decisions/storage-that-only-grows.md) | A tab only adds records, so a frozen tab holds up no other. |
| [Suggestions](decisions/suggestions.md) | A suggestion is a comment, and accepting it is a script's write, so two accepts insert it once. |
| [Keeping stories offline](decisions/keep-offline.md) | The page opens and closes them, which needed no new message or format. |
| [Opening a formatted story](decisions/opening-a-formatted-story.md) | The text is shown before its marks are read. |
| [Desks](decisions/desks.md) | Desks and assignees are ordinary fields, and all users share the answer to a list. |
| [Merging in a worker](decisions/merging-in-a-worker.md) | Typed arrays are the browser's one layout, and a worker merges backlogs. |
| [Bulk merging in a browser](decisions/bulk-merging-in-a-browser.md) | An earlier design merged on the page's own thread. It showed fifty backlogs in about 18 s, and was undone because a click could replace the wrong figure. |
| [Reading pages as they come](decisions/pages-as-they-come.md) | A Java laptop merges in steps and shows a crowd once, and keys pass pastes. Opening from a snapshot was not built. |
| [A whole story in one request](decisions/a-whole-story-in-one-request.md) | Import and export as ninjs, in one transaction, and what those and a list by `wire` cost. |
| [Where a place ends](decisions/where-a-place-ends.md) | A reach is spent character by character, and the review reads every delete, so long and crowded sentences have the same cards on every screen. |
| [Edits that need no judging](decisions/edits-that-need-no-judging.md) | The review skips work that can change no card. A crowd on one word costs under a tenth of what it did. |
| [Imported stories die young](decisions/imports-die-young.md) | An import stalled typists because the collector copied stories that lingered. They now leave memory at once, and an import asks the homes half as often. |
| [Sweeping the text](decisions/sweeping-the-text.md) | After many edits the review judges each passage's edits from one table. It is a hundred times as cheap, but misses its 30 s on the page's thread. |
| [Search by language](decisions/search-by-language.md) | Each story is stemmed by its own language. |
| [The first page](decisions/the-first-page.md) | Twelve stories fit on a laptop's screen. |
| [A clipboard is a rectangle](decisions/a-clipboard-is-a-rectangle.md) | A paste in a table replaces exactly its cells, or is refused. |
| [Crossed tables](decisions/crossed-tables-wait-for-an-editor.md) | The node refuses to sign off a table in which edits crossed, until an editor has checked it. |
| [A crossing follows its table](decisions/a-crossing-follows-its-table.md) | That refusal outlasts a split, a move, a copy and an archiving. |
| [Tombstones at cells' ends](decisions/tombstones-at-the-ends-of-cells.md) | A late digit stays in its cell. Of the wrong merges, 95% remain. |
| [Two Keeps that cross](decisions/crossed-keeps.md) | One tab gives the passage its wording once more, and the card stays open. |
| [Copies that lack a change](decisions/copies-that-lack-a-change.md) | Deleting the original of a paste opens a card if the copy lacks a colleague's change. |
| [What a sign-off repeats](decisions/what-a-sign-off-repeats.md) | The dialog follows each item's words by their characters, whichever button opened it. |

## The wire

| Entry | Decision and outcome |
| --- | --- |
| [Sign-off and the feed](decisions/sign-off.md) | The feed is a row of internal stories, so it is saved and repaired like any other. |
| [The wire apart from drafts](decisions/wire-apart.md) | Signed words are stored outside the draft. Fetching got faster, and signing off slower. |
| [The sign-off dialog](decisions/sign-off-dialog.md) | No default wherever a guess could send wrong words. |
| [The ledger](decisions/ledger.md) | All that goes on the wire follows from one agreed list for each story. |
| [Spare lanes](decisions/feed-lanes.md) | A sign-off needs only its own story's homes. |
| [Delivery](decisions/delivery.md) | Nodes decide who gets each item, and one deliverer follows the feed once for all who have caught up. |
| [A known place always wins](decisions/a-known-place-always-wins.md) | A deliverer never discards a customer's saved place, so a lost URL costs no kill. |
| [Takes](decisions/takes.md) | An excerpt gets its number in the ledger's turn. |
| [Purge](decisions/purge.md) | One filter at the store's door keeps purged words out. |
| [HTML as a browser shows it](decisions/html-as-a-browser-shows-it.md) | An import and a paste share one file of cases, for which Chromium vouches. |

## Users and abuse

| Entry | Decision and outcome |
| --- | --- |
| [Sign-in](decisions/sign-in.md) | Our own tokens, and revocations by gossip. Reasoned, not measured. |
| [Quotas](decisions/quotas.md) | A user may hold no more of anything than is left for the others. An attack still slows the slowest saves. |
| [Large transactions](decisions/large-transactions.md) | Parts are measured as they arrive. The longest turn for 500,000 edits is about 0.1 s, from up to 1.7; it is not sliced. |
| [Story shares](decisions/story-shares.md) | Each user has a share of a story's memory and authors, so nobody can fill it for the rest. |
| [Archiving](decisions/archiving.md) | A ruined story is closed, and its text goes on under a new id. |
| [Archivings in files](decisions/archivings-in-files.md) | The gossip names immutable files, so millions of archivings fit. |
| [Restricted stories](decisions/restricted-stories.md) | The access list travels ahead of votes and edits, so a removed user gets no later edit, with no clock. |
| [A ring of keys](decisions/a-ring-of-keys.md) | A cluster's key is replaced while it runs. |
| [Keys are orders](decisions/keys-are-orders.md) | A silent node is fenced by the news of a dropped key, as by that of a revocation. |
| [A request's cost is measured](decisions/a-requests-cost-is-measured.md) | An import borrows what its thread has allocated, and users take turns on the threads. |
| [The homes close an archived story](decisions/the-homes-close-an-archived-story.md) | A home that has the order refuses every new edit. |

## Rules in place of guesses

Each of these replaced code that guessed, after a loss, about a request with no tag, or about what a user meant.

| Entry | Decision and outcome |
| --- | --- |
| [Access from before a loss](decisions/access-from-before-a-loss.md) | A story that had a list is closed until an admin confirms one. The oracle had failed 29 of 100 seeds. |
| [The wire waits for an admin](decisions/the-wire-waits-for-an-admin.md) | After a loss, customers get only holds and kills until `confirm`. |
| [An interim hold](decisions/an-interim-hold.md) | A correction that must wait for `confirm` sends a hold ahead. |
| [What a restore cannot know](decisions/what-a-restore-cannot-know.md) | Four wrong answers stay, each with the promise that a fix would have to give up. |
| [A restore never guesses a verdict](decisions/a-restore-never-guesses-a-verdict.md) | A request with no verdict gets 410, and a hold or a kill is filed again. |
| [Every write counts](decisions/every-write-counts.md) | A write with no tag only fills what was never written. An unchanged PUT now costs a ledger's entry. |
| [News after the request](decisions/news-after-the-request.md) | Every offer waits for another rack's answer. It costs a save about 1.5 ms. |
| [A week to found](decisions/a-week-to-found.md) | An unused folder founds a cluster only within a week of `init`. |
| [A first start is spent](decisions/a-first-start-is-spent.md) | A founder that has been seen to run founds no second cluster. A copy of its folder from before that still can. |
| [Typed keys are kept](decisions/typed-keys-are-kept.md) | A spare write goes only once the log has it, or its user removes it. |
| [A step is remade once](decisions/a-step-is-remade-once.md) | All remakes of a clone's steps share one author. |
| [Tables are a grid](decisions/table-grid.md) | A key goes into the cell that was pointed at, and only commands change columns. |
| [Undo](decisions/undo-only-your-own.md) | It skips what a colleague has changed since, and says so. |
| [A suggestion has wordings](decisions/a-suggestion-has-wordings.md) | It stays its writer's until it is answered, and is accepted whole. |
| [A caret has a side](decisions/a-caret-has-a-side.md) | A key that is aimed at a colleague's suggested words is refused, and never reaches the story's own. |
| [A check is of one wording](decisions/a-check-is-of-one-wording.md) | A check and a Keep that cross leave the card open. |
| [A press takes what was seen](decisions/a-press-takes-what-was-seen.md) | A click is resolved against the screen as it was just before a colleague's edit moved it. |
| [Comments follow ids](decisions/comments-follow-ids.md) | A paste, an undo and a restore note which characters they copy. |
| [Notes on short pastes](decisions/paste-notes.md) | A short paste said where it came from. The entry above replaced that before it was released. |
| [Figures that touch in a paste](decisions/figures-that-touch-in-a-paste.md) | Digits that were drawn differently are kept apart, and the user is asked. |
| [A key cancels a PUT](decisions/a-key-cancels-a-put.md) | A node that has a key which an undecided PUT lacks cancels the PUT. |
| [Tentative votes](decisions/tentative-votes.md) | Two homes decide a write that has crossed its cancellation. The first version lost a confirmed write. |
| [Summaries between writes](decisions/summaries-between-writes.md) | A PUT reads only what has come since the last, so a robot's cost stays flat. |

## Testing

| Entry | Decision and outcome |
| --- | --- |
| [The simulator](decisions/simulator.md) | The shipped code runs in a seeded, made-up world, with an oracle that reads the disks. |
| [The model](decisions/model.md) | Every state of a small model is explored. It found three faults that the simulator had missed. |
| [Fault runs](runs/fault-runs.md) | Real processes, partitions and power cuts, judged from what clients saw. |
| [Changed tests](runs/changed-tests.md) | A second reader judges each test that was changed after a failure. Several had been loosened. |
| [What the simulator allows](decisions/simulator-allowances.md) | Each allowance was removed or has a reason. An operator comes only for a named cause. |
| [The independent check](decisions/independent-check.md) | At 1a04bef and c0786e5 every promise held, in 34 of 36 kinds of fault at full size. |
| [Checks of the promises](runs/promise-checks.md) | One independent check, repeated, with a row for each run. |
| [Tried as a user](runs/a-desk-tried-in-0.4.0.md) | An independent tester broke three rules of tables, and found faults in takes and import. After a purge, only a take’s title had kept the name. |
| [The check brought up to 0.4.0](runs/the-check-brought-up-to-0.4.0.md) | The independent check judges takes, imports, purges and keys. A returning disk closes the feed for seconds, and loses nothing. |
| [The figures of 0.4.0](runs/figures-of-0.4.0.md) | Every run behind the page of performance, beside release 0.3.0. Most targets are missed. |
| [The final checks of 0.4.0](runs/final-checks-of-0.4.0.md) | An upgrade from 0.3.0 lost nothing, and `test core` took under ten minutes on two cores. One old reproduction missed on overloaded processors. |
| [The attacks, run again](runs/attacks-run-again.md) | All 21 failed to harm f1555088. Of three earlier fixes that were attacked too, one broke. |
| [The suite](decisions/suite.md) | It then took about 15 minutes on 32 cores, and had not passed on two since it was much smaller. |
| [The suite in stages](decisions/suite-in-stages.md) | Tests of real processes never share the cores with the simulator, and none is retried. `test core` took 11.5 minutes on two cores. |
| [Bugs](bugs/earlier.md) | Every bug in code that was thought finished, and what found it. |
| [What the fixes cost](runs/cost-of-the-fixes.md) | Typing and saving take about 1 ms longer than at dde8ae29, at three tenths of the full size. One run was far slower. |
| [Aimed runs](decisions/aimed-runs.md) | Rare planted bugs are caught in six seeds, and not by luck. |

## Words

R1, R2 and so on are the rules in [docs/maintain/design.md](../docs/maintain/design.md), and [the glossary](../docs/glossary.md) has the full vocabulary.

| Word | Meaning |
| --- | --- |
| story, laptop, desk | A document; a client with its own replica and disk; the whole newsroom, and also the page that lists its stories |
| the big story, the hot story | The benchmarks' story of 2M characters; the same while 150 people type in it and 1,200 watch |
| the wire | The news feed that customers read. "On the wire", of bytes, means on the network. |
| home, guest | One of the three nodes that store a story; any other node that has it open, in memory only |
| author, step | One sequential writer (a user and a random number); one character inserted or deleted, numbered by its author |
| run, burst, stamp | Characters typed forward; up to 10 s of one author's steps; a burst's time, and which other bursts its author had seen |
| weight | A measure of an edit's size, about one for each character, by which messages and pages are bounded |
| saved, seen | On two homes' disks and acknowledged; in the text of the last laptop that has the story open |
| vote, pledge | A home's statement that its disk has an edit; its promise, in a second round, to keep that content |
| complete, incomplete, in sync | A home that has copied its whole shard; one that has not; one that has also caught up since it started, and so may vote and answer |
| incarnation | One life of a node's process, from a start to the next |
| equivocation | One id sent with two different contents, by a cloned or hostile laptop. A *forger* does it on purpose. |
| core thread | The one thread on which a node makes all its decisions |
| the five seconds | The promise that all copies match within 5 s, once faults have healed and typing has stopped |
| load 120 | The machine's load average. Most runs shared 32 cores with other work, so times at a high load are rough. |
