# The journal

A decision gives the problem, the options with their numbers, and what failed. A run records a check
or a measurement, and a bug its cause and what found it. Entries describe the code of their day.
Its writers, testers, reviewers and second readers were language models, and its labels are model-labelled.
Start with [the guide](guide.md). `journal/index` writes this list.

## Decisions

- [A caret has a side of a colleague's suggested words](decisions/a-caret-has-a-side.md)
- [A check is of one wording](decisions/a-check-is-of-one-wording.md)
- [A click in the text moves no text](decisions/a-click-moves-no-text.md)
- [A clipboard is a rectangle](decisions/a-clipboard-is-a-rectangle.md)
- [A crossing follows its table](decisions/a-crossing-follows-its-table.md)
- [A node's first start is spent once somebody has seen it run](decisions/a-first-start-is-spent.md)
- [A gap must earn its length](decisions/a-gap-must-earn-its-length.md)
- [A guest loads a home's pages without building their edits](decisions/a-guest-loads-pages.md)
- [A key as one batch, and what is left of its cost](decisions/a-key-as-one-batch.md)
- [What a key costs between the homes](decisions/a-key-between-homes.md)
- [A key cancels a PUT that it overtakes](decisions/a-key-cancels-a-put.md)
- [A key's garbage, and guests that leave](decisions/a-keys-garbage-and-guests.md)
- [A connection that has ended excuses nothing](decisions/a-kill-traced.md)
- [A customer's known place always wins](decisions/a-known-place-always-wins.md)
- [A late home is not waited for](decisions/a-late-home.md)
- [A press takes the letter that its user saw](decisions/a-press-takes-what-was-seen.md)
- [A request's cost is measured, and users take turns on the threads that pay it](decisions/a-requests-cost-is-measured.md)
- [A restore is a merge](decisions/a-restore-is-a-merge.md)
- [A restore never guesses a verdict](decisions/a-restore-never-guesses-a-verdict.md)
- [A ring of keys, in the file that every node already needs](decisions/a-ring-of-keys.md)
- [A robot keeps its author](decisions/a-robot-keeps-its-author.md)
- [A clone's step is remade once](decisions/a-step-is-remade-once.md)
- [A suggestion is one thread, with wordings of several parts](decisions/a-suggestion-has-wordings.md)
- [A folder that has never been used founds a cluster only for a week](decisions/a-week-to-found.md)
- [A whole story in one request](decisions/a-whole-story-in-one-request.md)
- [Access from before a loss grants nothing](decisions/access-from-before-a-loss.md)
- [A planted bug that seeds seldom catch gets runs that are aimed at its fault](decisions/aimed-runs.md)
- [A correction that must wait sends a hold ahead](decisions/an-interim-hold.md)
- [After a blackout, the old homes go by each other if the newcomer has never voted](decisions/an-unused-move.md)
- [Answering while a node catches up](decisions/answering-while-catching-up.md)
- [Anti-entropy: how homes find what they missed](decisions/anti-entropy.md)
- [Archives across backups and restores](decisions/archives-across-restores.md)
- [Getting a ruined story back](decisions/archiving.md)
- [Archivings in files that the gossip only names](decisions/archivings-in-files.md)
- [Back to the speed of 0.4.0](decisions/back-to-the-speed-of-0.4.0.md)
- [Background threads give way by default](decisions/background-threads.md)
- [A returning reporter's backlog, and everybody else's keys](decisions/backlogs.md)
- [Backup and restore, and a put that can be repeated](decisions/backup.md)
- [A balancer pays by the packet](decisions/balancer.md)
- [Sending less to nodes that are catching up](decisions/blackout-congestion.md)
- [Opening the big story in a browser](decisions/browser-opening.md)
- [A browser's quirks are handled below the state machine](decisions/browsers-come-back.md)
- [Bulk merging in a browser](decisions/bulk-merging-in-a-browser.md)
- [A busy node batches, and what a core holds](decisions/busy-batching.md)
- [Cards on changes](decisions/cards.md)
- [A crowd's carets ride with its keys](decisions/carets-ride-with-keys.md)
- [A home catches up by bytes, and three equal digests stand for three votes](decisions/catching-up-by-bytes.md)
- [Lasting work is a chore](decisions/chores.md)
- [A laptop that is cloned with its memory](decisions/cloned-laptops.md)
- [The collector](decisions/collector.md)
- [A comment follows ids, never words](decisions/comments-follow-ids.md)
- [One journal record for each commit](decisions/commit-journal.md)
- [What the compiler costs](decisions/compiling.md)
- [Copied data folders](decisions/copied-folders.md)
- [A clone copies its steps one for one](decisions/copied-steps.md)
- [Finding a copy that lacks a colleague's change](decisions/copies-that-lack-a-change.md)
- [Cost follows characters and pieces, not steps](decisions/cost.md)
- [A refill is covered after its first round](decisions/covered-refills.md)
- [Two Keeps that cross](decisions/crossed-keeps.md)
- [A table in which edits crossed waits for an editor](decisions/crossed-tables-wait-for-an-editor.md)
- [A crowd gets as many nodes as it needs](decisions/crowd-nodes.md)
- [A node that is cut off must not trap people](decisions/cut-off-nodes.md)
- [Keeping the text in order](decisions/data-structure.md)
- [Delivery to customers](decisions/delivery.md)
- [The desk's latency: ideas that were not kept](decisions/desk-latency.md)
- [Desks, and lists that stay shared](decisions/desks.md)
- [Two homes settle a dispute](decisions/disputes.md)
- [Three additions to the format of edits](decisions/edit-format.md)
- [The editor](decisions/editor.md)
- [Steps, bursts, and the bytes that carry them](decisions/edits-and-bursts.md)
- [Edits that need no judging](decisions/edits-that-need-no-judging.md)
- [One grammar, one rule and one clock for an embargo](decisions/embargo-rule.md)
- [The engine: Helix runs the cluster, and edits need no leader](decisions/engine.md)
- [A crowd gets the triples that serve the fewest others](decisions/even-crowds.md)
- [Every write with the present tag counts, and no other does](decisions/every-write-counts.md)
- [Suggesting edits the text as its user wants it](decisions/exact-suggestions.md)
- [What a failure costs the nodes that are left](decisions/failover-costs.md)
- [Failover on real processes: busy is not overloaded](decisions/failover-on-real-processes.md)
- [Failover is one state machine, and nearly all of its parts stay](decisions/failover-states.md)
- [Failover: compare two nodes, and do not guess](decisions/failover.md)
- [Fan-out: at once, or in batches](decisions/fan-out.md)
- [What features are handed, and who decides access](decisions/feature-ports.md)
- [Spare lanes for the feed](decisions/feed-lanes.md)
- [Changing what a customer buys](decisions/fenced-purchases.md)
- [Digits that touch in a paste are joined only if they were drawn alike](decisions/figures-that-touch-in-a-paste.md)
- [Find is loose, and Replace all changes what looks the same](decisions/find-by-look.md)
- [The election benchmark runs any number of desks, on any checkout's nodes](decisions/five-desks.md)
- [A backup that follows the cluster, and one that keeps its bytes](decisions/following-backup.md)
- [One id with two contents](decisions/forged-ids.md)
- [Formats: a range for each, and an upgrade that is tested forwards](decisions/formats.md)
- [Formatting is marks on characters, stored as changes to one field](decisions/formatting.md)
- [A node that starts is left alone, and long stories are not downloaded by every node](decisions/head-start.md)
- [When the whole desk comes back at once](decisions/healing.md)
- [The heap and the collector](decisions/heap-and-collector.md)
- [One budget for the whole heap](decisions/heap-budget.md)
- [The bound on held edits](decisions/held-edits.md)
- [Against Hocuspocus, and why we wrote our own CRDT](decisions/hocuspocus.md)
- [Holes in the rules, and how they were closed](decisions/holes-in-the-rules.md)
- [HTML is read as a browser shows it](decisions/html-as-a-browser-shows-it.md)
- [Writing over HTTP](decisions/http-put.md)
- [Imported stories die young](decisions/imports-die-young.md)
- [After a blackout a node catches up first, and opens stories afterwards](decisions/in-sync-before-opening.md)
- [The independent check, after the last fixes](decisions/independent-check.md)
- [A story is kept offline by opening it and closing it](decisions/keep-offline.md)
- [A key goes ahead of the news](decisions/keys-ahead-of-the-news.md)
- [A change of keys is an order](decisions/keys-are-orders.md)
- [The laptop's store, and when it leaves a node](decisions/laptop.md)
- [Laptops' sockets have threads of their own, and a turn crosses to them once](decisions/laptops-sockets.md)
- [A large transaction's turn on the core](decisions/large-transactions.md)
- [A follower fetches large stories beside its rounds](decisions/late-stories.md)
- [A sign-out leaves no address and no provider's session](decisions/leaving-a-shared-computer.md)
- [Laptops leave a slow node, for nodes that have their story](decisions/leaving-a-slow-node.md)
- [One ledger for each story](decisions/ledger.md)
- [Speed changes that were left out of 0.3.0](decisions/left-out-of-0.3.0.md)
- [The editor adapts to a paragraph's line end and direction](decisions/line-ends-and-direction.md)
- [A list waits only for what it lacks, and the indexer asks the core once for 32 stories](decisions/lists-under-load.md)
- [Winning back the cost of transactions](decisions/loading.md)
- [Lists that a restore has lost](decisions/lost-lists.md)
- [A machine with many cores](decisions/many-cores.md)
- [What a key costs on many nodes](decisions/many-nodes.md)
- [Memory by turns](decisions/memory-by-turns.md)
- [Keeping a node inside its heap](decisions/memory.md)
- [Review after a merge, by words](decisions/merge-review.md)
- [A browser merges backlogs in a worker, in typed arrays](decisions/merging-in-a-worker.md)
- [Merging a crowd's backlogs once](decisions/merging-once.md)
- [Merging a backlog without holding up anybody's keys](decisions/merging.md)
- [A model of the rules](decisions/model.md)
- [Every offer waits for news that is newer than it](decisions/news-after-the-request.md)
- [One gesture makes one action, by rules at the top of the page](decisions/one-action-for-each-gesture.md)
- [The simulator's operator never comes for one failure](decisions/one-failure-at-a-time.md)
- [A story is shown before its marks are read, and the editor is a script of its own](decisions/opening-a-formatted-story.md)
- [What a laptop costs: opening the big story, and watching it](decisions/opening.md)
- [A crowd that a node could not catch up with](decisions/overload.md)
- [Reading pages as they come, and showing a crowd's backlogs once](decisions/pages-as-they-come.md)
- [A snapshot is a list of pages](decisions/pages.md)
- [A node has several pairs of witnesses, and any one clears it](decisions/pairs-of-witnesses.md)
- [Passive homes](decisions/passive-homes.md)
- [A short paste says where it came from](decisions/paste-notes.md)
- [A paste has the plain text's words, and spells out the HTML's formatting](decisions/pastes.md)
- [Shards and placement](decisions/placement.md)
- [One protocol, for laptops and for nodes](decisions/protocol.md)
- [Which speed tricks earn their place](decisions/pruning.md)
- [A purge is one filter at the store's door](decisions/purge.md)
- [Permits for pushes](decisions/push-permits.md)
- [Sharing a node among users](decisions/quotas.md)
- [Refills and moves copy ranges of keys](decisions/ranges.md)
- [The read quorum](decisions/read-quorum.md)
- [The rehearsal includes a failure](decisions/rehearsing-a-failure.md)
- [A text that is put again and again goes quiet](decisions/repeated-puts.md)
- [Replication: who decides that an edit is saved, and what a node keeps](decisions/replication.md)
- [Restarting a rack on a starved machine](decisions/restarting.md)
- [Restore selection never deletes a wholly new sentence](decisions/restore-beside-new-sentences.md)
- [Restricted stories](decisions/restricted-stories.md)
- [Holds and kills pass the typing](decisions/right-of-way.md)
- [Saturation: fewer, larger offers](decisions/saturation.md)
- [A script's write marks the difference](decisions/script-formatting.md)
- [A script's write names its text, and takes the story's turn](decisions/script-writes.md)
- [Backlogs as sealed pages](decisions/sealed-pages.md)
- [Search by each story's language](decisions/search-by-language.md)
- [The desk's list, and search](decisions/search.md)
- [All nodes send a busy story's batch together](decisions/sending-together.md)
- [Marking sentences that nobody has read](decisions/sentence-marks.md)
- [The headline is shared text](decisions/shared-headline.md)
- [Shedding a standing queue, by story](decisions/shedding-by-story.md)
- [Keeping a cursor short](decisions/short-cursors.md)
- [After a blackout the shedder's waits go, but the last node's long turns remain](decisions/short-turns-after-a-blackout.md)
- [Short turns, and a crowd in slices](decisions/short-turns.md)
- [Signing in, and being shut out](decisions/sign-in.md)
- [A sign-off that sends only what was meant](decisions/sign-off-dialog.md)
- [Sign-off, and a feed that misses nothing](decisions/sign-off.md)
- [What the simulator allows, and why](decisions/simulator-allowances.md)
- [The simulator](decisions/simulator.md)
- [Stale votes: what a peer said ends with its connection](decisions/stale-words.md)
- [A standby stands in, and a laptop leaves only a dead node](decisions/standing-in.md)
- [States and comments: a field and annotations](decisions/states-and-comments.md)
- [Laptops stay where they land, or are steered to a home](decisions/steering.md)
- [Browser storage that only grows](decisions/storage-that-only-grows.md)
- [Storage](decisions/storage.md)
- [Splitting a story by job, and messages by family](decisions/story-packages.md)
- [A story's page is a list of features](decisions/story-page-features.md)
- [Each user has a share of a story, and the homes judge it](decisions/story-shares.md)
- [A suggestion is a comment, and accepting it is a script's write](decisions/suggestions.md)
- [The suite runs in stages](decisions/suite-in-stages.md)
- [The suite on two cores](decisions/suite.md)
- [A write reads only what has come since the last](decisions/summaries-between-writes.md)
- [The review sweeps the text after many edits](decisions/sweeping-the-text.md)
- [A table is a grid on the screen, and lines with tabs in the story](decisions/table-grid.md)
- [One rule keeps a table's cells](decisions/table-rule.md)
- [Takes](decisions/takes.md)
- [A vote for a script's write is tentative](decisions/tentative-votes.md)
- [A fixed beat](decisions/the-beat.md)
- [The first page](decisions/the-first-page.md)
- [The homes close an archived story](decisions/the-homes-close-an-archived-story.md)
- [A manual in four folders](decisions/the-manual.md)
- [The tail of a key's wait on a full node](decisions/the-tail.md)
- [After a loss, the wire waits for an admin](decisions/the-wire-waits-for-an-admin.md)
- [Threads](decisions/threads.md)
- [Three pairs of witnesses go by majority](decisions/three-pairs-of-witnesses.md)
- [The tie rule: own-first Fugue](decisions/tie-rule.md)
- [Tombstones at the ends of cells](decisions/tombstones-at-the-ends-of-cells.md)
- [A large edit is whole or not there](decisions/transactions.md)
- [The browser's replica: a TypeScript twin of the Java](decisions/twin.md)
- [Nodes and laptops have separate versions of the protocol](decisions/two-ranges-of-protocol.md)
- [What is typed is stored, and only its owner drops it](decisions/typed-keys-are-kept.md)
- [Undo takes back only what is still as its user left it](decisions/undo-only-your-own.md)
- [Undo takes back the last action, wherever it was](decisions/undo-order.md)
- [Nobody reaches a successor until it is finished](decisions/unfinished-successors.md)
- [Versions before bytes](decisions/versions-before-bytes.md)
- [Which waits safety forces, and which it does not](decisions/waits-that-remain.md)
- [Waking a thread is the cost](decisions/wake-ups.md)
- [The sign-off compares the story with what came before](decisions/warnings-before-sending.md)
- [What a restore cannot know](decisions/what-a-restore-cannot-know.md)
- [How the dialog knows what a sign-off repeats](decisions/what-a-sign-off-repeats.md)
- [Where a place ends](decisions/where-a-place-ends.md)
- [Heartbeats show which node is behind](decisions/who-is-behind.md)
- [Whose upload gives way](decisions/whose-upload-gives-way.md)
- [The wire apart from the drafts](decisions/wire-apart.md)
- [Witnesses end the stall after a reboot](decisions/witnesses.md)
- [A script's write is decided from the disk](decisions/writes-are-decided-from-the-disk.md)
- [The relay and the light laptops](decisions/yardsticks.md)

## Runs

- [The page, takes, import, erasing and keys, tried as a user](runs/a-desk-tried-in-0.4.0.md)
- [What the fixes of 0.3.0 cost a keystroke](runs/a-keystroke-in-0.3.0.md)
- [A keystroke and a kill on the way to 0.4.0](runs/a-keystroke-in-0.4.0.md)
- [A failover with 50,000 old stories](runs/a-small-aged-cluster.md)
- [A blackout under an aged hot story](runs/an-aged-blackout.md)
- [The security review's attacks, run again](runs/attacks-run-again.md)
- [The baseline](runs/baseline.md)
- [Correcting the benchmarks](runs/benchmark-corrections.md)
- [Tests that were changed after a failure](runs/changed-tests.md)
- [What the fixes cost the main job](runs/cost-of-the-fixes.md)
- [Crowds, as a laptop with a processor of its own sees them](runs/crowds-and-a-laptop-of-its-own.md)
- [Fault runs on real processes](runs/fault-runs.md)
- [Fifty backlogs, before and after the fixes of 0.3.0](runs/fifty-backlogs-in-0.3.0.md)
- [The figures of release 0.4.0](runs/figures-of-0.4.0.md)
- [The final checks of 0.3.0](runs/final-checks-of-0.3.0.md)
- [The final checks of 0.4.0](runs/final-checks-of-0.4.0.md)
- [The figures of release 0.2.0](runs/final-figures.md)
- [A first try at breaking scripts' writes, restores and the heap budget](runs/first-try-at-scripts-and-restores.md)
- [A first try at breaking the editor](runs/first-try-at-the-editor.md)
- [What the tail of five desks is made of](runs/five-desks-tail.md)
- [The full-size fault run at c5000d44 lost nothing, and failed](runs/full-size-in-0.3.0.md)
- [The limits, checked](runs/limits-checked.md)
- [New simulator seeds, after the last change to the rules in 0.3.0](runs/new-seeds-in-0.3.0.md)
- [Checks of the promises](runs/promise-checks.md)
- [The promises of 0.3.0 against those of 0.2.0](runs/promises-compared.md)
- [The five seconds after restarts, in 0.3.0](runs/restarts-in-0.3.0.md)
- [The rules of 0.4.0, tried on real processes](runs/rules-tried-in-0.4.0.md)
- [Ten desks and the full-size fault run, on the way to 0.4.0](runs/separate-machines-in-0.4.0.md)
- [Ten desks and blackouts on 30 machines, on the way to 0.5.0](runs/separate-machines-in-0.5.0.md)
- [Questions for separate machines](runs/separate-machines.md)
- [What testers found in 0.4.0, and in its fixes](runs/testers-of-0.5.0.md)
- [The independent check, brought up to 0.4.0](runs/the-check-brought-up-to-0.4.0.md)
- [The copier and two new rules, reviewed by somebody who wrote none of them](runs/the-copier-reviewed.md)
- [Upgrading a used cluster, and first use](runs/upgrade-and-first-use.md)
- [Where a key's time goes under ten desks](runs/where-the-time-goes.md)

## Unfinished work

- [Not landed: a PATCH with no changes leaves a colleague's tag good](unfinished/a-call-off-voids-no-tag.md)
- [A Java laptop that finishes its upload before it moves](unfinished/a-java-upload-before-a-move.md)
- [Counting a home's late votes among all its votes](unfinished/late-among-all-votes.md)
- [Built and taken out: laptops that leave a slow node](unfinished/leaving-a-slow-node.md)
- [Not landed: a user rests after a costly message](unfinished/resting-after-a-costly-message.md)
- [Not built: the review in a worker, and opening from a snapshot](unfinished/reviews-and-opens-on-laptops.md)

## Bugs

- [Bugs that were found before commit dde8ae29](bugs/earlier.md)
- [A node's HTTP hung with no fault](bugs/http-hung-with-no-fault.md)

### Access

- [A browser did not store the receipt for its own words](bugs/access/a-browser-did-not-store-its-own-receipt.md)
- [A story that had changed since a restore withheld a lost grant](bugs/access/a-changed-story-withholds-a-grant.md)
- [A colleague's laptop readmitted a removed user](bugs/access/a-colleagues-laptop-readmits-a-removed-user.md)
- [A crash lost the audit's latest reads](bugs/access/a-crash-lost-the-latest-reads.md)
- [A customer's cursor named restricted stories](bugs/access/a-cursor-named-restricted-stories.md)
- [A demoted reader returned his grant](bugs/access/a-demoted-reader-returned-his-grant.md)
- [A given-up change of a list narrowed a later one](bugs/access/a-given-up-list-narrows-a-later-one.md)
- [A held-up grant undid a removal](bugs/access/a-held-up-grant-undid-a-removal.md)
- [A held-up request with no tag could undo a later grant or desk](bugs/access/a-held-up-request-undoes-a-later-one.md)
- [A laptop was denied before it had returned its words](bugs/access/a-laptop-was-denied-before-its-words-returned.md)
- [A link that switched users erased words that a restored cluster might lack](bugs/access/a-link-erased-words-that-a-restore-lacked.md)
- [A list and an unfinished PUT made an empty story](bugs/access/a-list-and-an-unfinished-put-make-a-story.md)
- [A story's list stopped a kill that named its item by `uri`](bugs/access/a-list-stopped-a-kill-by-uri.md)
- [A lone node showed a revoked admin its copies](bugs/access/a-lone-node-showed-a-revoked-admin-its-copies.md)
- [After a restore without keys, a lost list's reader could write](bugs/access/a-lost-lists-reader-could-write.md)
- [After a restore without keys, a removal was missed](bugs/access/a-lost-removal-was-missed.md)
- [A made-up list locked people out after a loss](bugs/access/a-made-up-list-after-a-loss.md)
- [A made-up list locked everybody out](bugs/access/a-made-up-list-locked-everybody-out.md)
- [A new member could not return a restricted story](bugs/access/a-new-member-could-not-return-a-story.md)
- [A node that lacked the new key called new tokens forged](bugs/access/a-node-without-the-new-key-gave-401.md)
- [A story that had been open for a while was not returned](bugs/access/a-once-opened-story-was-not-returned.md)
- [An editor who could only read a story could not kill its live item](bugs/access/a-reading-editor-could-not-kill.md)
- [A rebuild forgot a revocation](bugs/access/a-rebuild-forgot-a-revocation.md)
- [A removal's margin was less than a clock's slew](bugs/access/a-removals-margin-was-too-small.md)
- [A removed user could count a colleague's keys](bugs/access/a-removed-user-counted-keys.md)
- [A removed user read later words](bugs/access/a-removed-user-read-later-words.md)
- [A removed user read the successor](bugs/access/a-removed-user-read-the-successor.md)
- [A removed user returned his grant, and read new words](bugs/access/a-removed-user-returned-his-grant.md)
- [A removed user who returned first got back in](bugs/access/a-removed-user-who-returns-first.md)
- [A removal that was repeated after a restore stored nothing](bugs/access/a-repeated-removal-stored-nothing.md)
- [A reporter blocked a kill](bugs/access/a-reporter-blocked-a-kill.md)
- [A reporter made an audit unreadable](bugs/access/a-reporter-made-an-audit-unreadable.md)
- [A restore made a writer the manager](bugs/access/a-restore-made-a-writer-the-manager.md)
- [A restore undid a member's promotion](bugs/access/a-restore-undoes-a-promotion.md)
- [A reader can tell that a restricted id is taken (a limit)](bugs/access/a-restricted-id-can-be-told-to-be-taken.md)
- [After a second restore, an outsider opened a story](bugs/access/a-second-restore-let-an-outsider-in.md)
- [A silent node went on taking a dropped key](bugs/access/a-silent-node-kept-a-dropped-key.md)
- [Without receipt keys, a late laptop undid an admin's list](bugs/access/a-stand-in-undoes-an-admins-list.md)
- [An orderly stop lost the audit's latest reads](bugs/access/a-stop-lost-the-latest-reads.md)
- [A successor forgot that its story had ever had a list](bugs/access/a-successor-forgot-that-its-story-had-a-list.md)
- [An archived story waited for `confirm` for ever](bugs/access/an-archived-story-waited-for-confirm-for-ever.md)
- [An expired token still heard edits](bugs/access/an-expired-token-still-heard-edits.md)
- [An old list came back](bugs/access/an-old-list-came-back.md)
- [An old refusal stopped an erasure](bugs/access/an-old-refusal-stopped-an-erasure.md)
- [`revoke` and `archive` succeeded while two homes were unaware](bugs/access/an-order-succeeded-with-a-quorum-unaware.md)
- [`archive` gave up on nodes that were waiting on purpose](bugs/access/an-order-timed-out-while-its-node-waited.md)
- [After a loss, an outsider's kill of a made-up item marked a restricted story as killed](bugs/access/an-outsider-kills-a-made-up-item.md)
- [An outsider reopened a restored story](bugs/access/an-outsider-reopened-a-restored-story.md)
- [`confirm` showed a removal as a grant to give again](bugs/access/confirm-showed-a-removal-as-a-grant.md)
- [The names in refused JSON bodies ended a node](bugs/access/json-names-ended-a-node.md)
- [Lists of sign-offs were not audited](bugs/access/lists-of-sign-offs-were-not-audited.md)
- [One reader emptied the audit](bugs/access/one-reader-emptied-the-audit.md)
- [One request ended a node](bugs/access/one-request-ended-a-node.md)
- [`cluster recover` left a damaged restricted story open](bugs/access/recover-opened-a-damaged-story.md)
- [Saving the same list did not stop a grant that was on its way](bugs/access/saving-the-same-list-kept-its-tag.md)
- [Signing out on an error page erased nothing](bugs/access/sign-out-on-an-error-page.md)
- [Stopped clocks kept a list's lease alive](bugs/access/stopped-clocks-kept-a-lease.md)
- [The audit fell minutes behind, and a lost disk lost it](bugs/access/the-audit-fell-minutes-behind.md)
- [The audit lacked comments](bugs/access/the-audit-lacked-comments.md)
- [After a switch of users, the next one became the last](bugs/access/the-next-user-became-the-last.md)
- [A cut-off node answered a revoked token on three routes](bugs/access/three-routes-answered-without-news.md)
- [Two reads of sign-offs were missing from the audit](bugs/access/two-reads-of-sign-offs-were-not-audited.md)
- [Two ways in which words came back without their lost list](bugs/access/two-ways-past-a-lost-list.md)
- [Without receipt keys, a new member returned nothing](bugs/access/without-keys-an-outsider-returns-nothing.md)
- [After trusted old copies, words came back before their list](bugs/access/words-came-back-before-their-list.md)

### Clients

- [A browser's catch-up started over each time its line broke](bugs/clients/a-browsers-catch-up-started-over.md)
- [Inserting a Buffer stopped all saving](bugs/clients/a-buffer-stopped-all-saving.md)
- [A catch-up started over each time its line broke](bugs/clients/a-catch-up-started-over.md)
- [A copy was erased as its user got access again](bugs/clients/a-copy-was-erased-as-access-returned.md)
- [A colleague's false copy made a laptop delete other words](bugs/clients/a-false-copy-deleted-other-words.md)
- [A colleague's false note moved words that were made again](bugs/clients/a-false-note-moved-words.md)
- [A story that had been fetched was not on the laptop](bugs/clients/a-fetched-story-was-not-stored.md)
- [After a restore, a delete's full stamp hid a clash](bugs/clients/a-full-stamp-hid-a-clash.md)
- [Anybody could prove a delete of lost words that they had never seen](bugs/clients/a-guess-proved-a-delete.md)
- [After a restore, a hand-in that had been taken back stood again](bugs/clients/a-hand-in-came-back.md)
- [A Java laptop did not remember that a cluster had been given its desk's id](bugs/clients/a-java-laptop-kept-a-clusters-first-desk.md)
- [A Java laptop stood still after a merge ran out of memory](bugs/clients/a-laptop-stood-still-after-a-merge-ran-out-of-memory.md)
- [A mending took a comment's passage away](bugs/clients/a-mending-took-a-comments-passage.md)
- [A mending tore a corrected word apart](bugs/clients/a-mending-tore-words-apart.md)
- [A move to a nearer node began a large upload again](bugs/clients/a-move-began-an-upload-again.md)
- [A reporter's note could destroy a colleague's lost words](bugs/clients/a-note-destroyed-lost-words.md)
- [A page waited for its merge worker, and said "Saved"](bugs/clients/a-page-waited-for-its-merge-worker.md)
- [A program's state was saved, and did nothing](bugs/clients/a-programs-state-did-nothing.md)
- [A refused transaction turns 10⁶ into 106](bugs/clients/a-refused-transaction-lost-formatting.md)
- [After a restore, a lost value came back over a colleague's correction](bugs/clients/a-remade-field-undid-a-correction.md)
- [A reopened story counted and sent all its saved edits again](bugs/clients/a-reopened-story-sent-its-saved-edits-again.md)
- [After a restore, a reply was shown to nobody](bugs/clients/a-reply-was-lost-with-its-comment.md)
- [A reporter's shorter embargo was called saved](bugs/clients/a-reporters-shorter-embargo-was-called-saved.md)
- [A restored clone saved its words twice](bugs/clients/a-restored-clone-saves-its-words-twice.md)
- [A restored node without `desk.id` named a new desk](bugs/clients/a-restored-node-named-a-new-desk.md)
- [A return stopped before a correction](bugs/clients/a-return-stopped-before-a-correction.md)
- [An edit of many pieces was slow, because each described its author's own neighbours](bugs/clients/a-stamp-described-its-authors-own-pieces.md)
- [A tab that stopped in the middle of a write kept the others from storing (partly open)](bugs/clients/a-stopped-tab-kept-others-from-storing.md)
- [A `transact` that threw saved half of its edit](bugs/clients/a-transact-that-threw-saved-half.md)
- [A browser's transaction was none if it began with a field or an annotation](bugs/clients/a-transaction-that-began-with-a-field-was-split.md)
- [A watcher heard nothing once it was put back on a list](bugs/clients/a-watcher-heard-nothing-after-its-return.md)
- [An edit waited for the disk behind a long request](bugs/clients/an-edit-waited-behind-a-long-request.md)
- [An erased copy kept its slug, headline and opening words](bugs/clients/an-erased-copy-kept-its-summary.md)
- [An open story list kept a denied story](bugs/clients/an-open-list-kept-a-denied-story.md)
- [An unfinished word held back a backlog anywhere in the story](bugs/clients/an-unfinished-word-held-back-a-backlog.md)
- [An unrelated desk at the same address was sent every story](bugs/clients/another-desk-was-sent-every-story.md)
- [An unrelated desk was sent a story that was open, or had unsaved edits](bugs/clients/another-desk-was-sent-open-stories.md)
- [After one failed read, another desk's copy kept a browser from storing a story](bugs/clients/another-desks-copy-stopped-a-browsers-storage.md)
- [Another tab's recovery stranded the keys of whoever was typing (partly open)](bugs/clients/another-tabs-recovery-stranded-keys.md)
- [Archiving a story after a restore erased the last copy of lost words](bugs/clients/archiving-erased-lost-words.md)
- [A Java clone's next key landed in its twin's words](bugs/clients/clones-caret-moved.md)
- [A clone with two tabs was told "saved" of words that never were](bugs/clients/clones-other-tab-said-saved.md)
- [A browser clone's large paste was made again as two transactions](bugs/clients/clones-paste-was-split.md)
- [A browser's compaction dropped part of a download](bugs/clients/compaction-dropped-a-download.md)
- [One user's two laptops doubled her words, or brought a deleted one back](bugs/clients/crossing-recoveries-doubled-words.md)
- [Two recoveries at the same moment swapped colleagues' words](bugs/clients/crossing-recoveries-swapped-words.md)
- [Deleting a doubled word by hand lost the word](bugs/clients/deleting-a-double-lost-the-word.md)
- [A tab did not notice that its storage was emptied](bugs/clients/emptied-storage-went-unnoticed.md)
- [Every laptop read all notes of recoveries whenever one arrived](bugs/clients/every-note-was-read-for-each-new-one.md)
- [Firefox committed a write without the part that had failed](bugs/clients/firefox-committed-half-a-write.md)
- [Firefox took up to 15 s to return after a silent outage](bugs/clients/firefox-was-slow-to-return-after-a-silent-outage.md)
- [The TypeScript check for forks was quadratic](bugs/clients/fork-check-was-quadratic.md)
- [The Java client called a lost list "edits by (access)"](bugs/clients/java-called-a-lost-list-edits.md)
- [Three futures of the Java library never completed](bugs/clients/java-futures-never-completed.md)
- [A Java laptop brought lost words back only in stories that were opened again](bugs/clients/java-laptop-recovered-only-open-stories.md)
- [A Java open hung after another opener's close](bugs/clients/java-open-hung-after-a-close.md)
- [The Java client showed a story's state as it is stored](bugs/clients/java-showed-a-stored-state.md)
- [In a second tab, the npm client took edits that were neither stored nor sent](bugs/clients/npm-client-took-edits-into-a-dead-copy.md)
- [The npm client took an edit that no node would](bugs/clients/npm-client-took-too-large-an-edit.md)
- [Tabs that stored at the same moment raised an alarm](bugs/clients/racing-tabs-raised-a-storage-alarm.md)
- [Refused stories kept others from being sent](bugs/clients/refused-stories-held-up-others.md)
- [Sentences that a laptop made again after a restore were not marked](bugs/clients/remade-sentences-were-not-marked.md)
- [In TypeScript, closing and reopening a story ended a run](bugs/clients/reopening-a-story-ended-a-run.md)
- [After a restore, laptops said "Saved" of lost words, and could never save again](bugs/clients/restore-stranded-laptops.md)
- [The npm client's `saved` rejected an edit that was then saved](bugs/clients/saved-rejected-after-renew.md)
- [Opening a story again removed its watcher](bugs/clients/second-open-removed-the-watcher.md)
- [A second restore doubled the words of a user who has two laptops](bugs/clients/second-restore-doubled-words.md)
- [Spare writes were missed offline, or dropped](bugs/clients/spare-writes-were-missed-or-dropped.md)
- [`tail` ended with a stack trace](bugs/clients/tail-ended-with-a-stack-trace.md)
- [`tail` went silent when its folder failed](bugs/clients/tail-went-silent.md)
- [The editor keeps taking keys while its storage lags (open)](bugs/clients/the-editor-takes-keys-while-storage-lags.md)
- [The example page was blank after an install from git](bugs/clients/the-example-failed-after-an-install-from-git.md)
- [The npm client kept a denied story](bugs/clients/the-npm-client-kept-a-denied-story.md)
- [The storage alarm never ended](bugs/clients/the-storage-alarm-never-ended.md)
- [Unreadable bytes were reported to nobody](bugs/clients/unreadable-bytes-were-reported-to-nobody.md)
- [`upToDate` gave old text](bugs/clients/up-to-date-in-a-story-that-was-open.md)
- [The npm client called a story up to date that lacked saved edits](bugs/clients/up-to-date-with-old-text.md)
- [A tab sent most of an upload again while it dialled the node that had it](bugs/clients/upload-was-sent-again-while-redialling.md)
- [One exception in a Java watcher hung its laptop](bugs/clients/watcher-exception-hung-the-laptop.md)

### Disks

- [A bad sector stopped its node again and again](bugs/disks/a-bad-sector-stopped-its-node.md)
- [A blackout during a move needed an operator](bugs/disks/a-blackout-during-a-move-needs-an-operator.md)
- [One flipped bit in the log gave old text](bugs/disks/a-damaged-log-gave-old-text.md)
- [A start that ran out of files made an intact folder a copy](bugs/disks/a-failed-start-broke-the-seal.md)
- [A gap in the commit journal stopped every start](bugs/disks/a-gap-in-the-journal-stopped-every-start.md)
- [A machine that was reverted with its memory went unnoticed](bugs/disks/a-machine-reverted-with-its-memory.md)
- [A new mount went unseen on some systems](bugs/disks/a-new-mount-went-unseen.md)
- [A passing read error emptied two homes](bugs/disks/a-passing-read-error-emptied-two-homes.md)
- [A power cut just after a node had returned stopped half the shards](bugs/disks/a-power-cut-after-a-node-returned.md)
- [A purge on fullish disks stopped every node, at each start](bugs/disks/a-purge-filled-the-disks.md)
- [After a reboot, late news of an old rollback voided a good mark](bugs/disks/a-reboot-let-old-news-void-a-mark.md)
- [A reboot while another home is down waits, unless both witnesses answer (open)](bugs/disks/a-reboot-without-witnesses-waits.md)
- [A refill went past a damaged story, and its shard waited for ever](bugs/disks/a-refill-went-past-damage.md)
- [A restart while a home caught up left a story that it could never load](bugs/disks/a-restart-while-catching-up-left-a-story-unloadable.md)
- [A restored snapshot gave old text](bugs/disks/a-restored-snapshot-gave-old-text.md)
- [A returning node rejoined before it had handed over, and a power cut stopped the shard](bugs/disks/a-returning-node-rejoined-too-soon.md)
- [A revert and a reboot fooled the witnesses](bugs/disks/a-revert-and-a-reboot-fooled-the-witnesses.md)
- [A reverted machine that wrote for long enough fooled its witnesses](bugs/disks/a-revert-outran-the-trail.md)
- [One slow fsync stopped a node that was catching up](bugs/disks/a-slow-fsync-stopped-a-node-that-was-catching-up.md)
- [Two old disks gave old text, though the third home knew that one was old](bugs/disks/a-snapshot-relied-on-an-old-disk.md)
- [A store with a hole stopped its node at every start](bugs/disks/a-store-with-a-hole-stopped-its-node.md)
- [A wrong `cluster.key` looked like ruined disks](bugs/disks/a-wrong-secret-looked-like-ruined-disks.md)
- [An older build opened a newer data folder, and left it looking damaged](bugs/disks/an-older-build-opened-a-newer-folder.md)
- [A story that no node could load kept its shard from being refilled](bugs/disks/an-unloadable-story-stops-a-refill.md)
- [A story that did not load stopped its node at every start](bugs/disks/an-unreadable-story-stopped-its-node.md)
- [An upgrade without a reboot could look like a revert](bugs/disks/an-upgrade-looked-like-a-revert.md)
- [Damage that still decoded was served](bugs/disks/damage-that-decodes-was-served.md)
- [`inspect` called every story damaged between a restore and the node's first start](bugs/disks/inspect-called-a-restored-story-damaged.md)
- [Lists and `archive` took damage that still decoded](bugs/disks/lists-and-archive-skipped-the-digest.md)
- [Machines took themselves for reverted, or for copies, when they were not](bugs/disks/machines-took-themselves-for-reverted.md)
- [One flipped bit in the stamp kept a node down](bugs/disks/one-flipped-bit-kept-a-node-down.md)
- [One loss took both a home and its witness](bugs/disks/one-loss-took-a-home-and-its-witness.md)
- [A disk whose reads hung went unnoticed](bugs/disks/reads-that-hang-went-unnoticed.md)
- [The check's suspensions missed the nodes' new clock](bugs/disks/the-checks-suspensions-missed-the-new-clock.md)
- [The launcher missed most limits on a container's memory](bugs/disks/the-launcher-missed-a-containers-limit.md)
- [Three damaged stores made an empty desk that called itself whole](bugs/disks/three-damaged-stores-made-an-empty-desk.md)
- [Three nodes waited for an operator after a wipe and a reboot](bugs/disks/three-nodes-waited-after-a-wipe-and-a-reboot.md)
- [Three readers of a disk skipped the story's digest](bugs/disks/three-readers-skipped-the-digest.md)
- [Two restored homes lost saved edits in silence](bugs/disks/two-restored-homes-lost-edits-in-silence.md)
- [Two snapshots that no peer can detect give old text](bugs/disks/two-snapshots-give-old-text.md)

### Documents

- [The independent check's list was called frozen](bugs/documents/a-frozen-list.md)
- [The promises gave every client a disk](bugs/documents/a-laptops-disk.md)
- [Pages disagreed on a refused sign-off](bugs/documents/a-refused-sign-off.md)
- [Pages disagreed on delayed items](bugs/documents/delayed-items.md)
- [Pages disagreed on killed words](bugs/documents/killed-words.md)
- [The README said that a read is never old](bugs/documents/old-reads.md)
- [Promise 14 restarted a node on any data folder](bugs/documents/restarts.md)
- [Pages disagreed on whether a kill always has room](bugs/documents/room-for-a-kill.md)
- [Pages overstated what a script keeps](bugs/documents/scripts.md)
- [The table of the five seconds showed only a run that met them](bugs/documents/the-five-seconds.md)
- [Pages disagreed on undo](bugs/documents/undo.md)
- [The manual upgraded rack by rack where all nodes had to restart](bugs/documents/upgrading.md)

### Editor

- [A bad filter was called an outage](bugs/editor/a-bad-filter-was-called-an-outage.md)
- [A bulk merge blamed the wrong colleague for a wipe](bugs/editor/a-bulk-merge-blamed-the-wrong-wiper.md)
- [A card differed between screens](bugs/editor/a-card-differed-between-screens.md)
- [A card missed the far end of a long sentence](bugs/editor/a-card-missed-the-far-end-of-a-long-sentence.md)
- [A card named a suggestion's accepter as its writer](bugs/editor/a-card-named-the-accepter.md)
- [A card offered a figure that its writer had corrected](bugs/editor/a-card-offered-a-superseded-figure.md)
- [A caret went to a row that was added above it](bugs/editor/a-caret-went-to-a-row-added-above.md)
- [A cell that was cut with its tab could not be pasted back](bugs/editor/a-cell-cut-with-its-tab-was-refused.md)
- [A cell can join a row that is added at the same time](bugs/editor/a-cell-joins-a-row-that-is-added-at-once.md)
- [A check covered another wording](bugs/editor/a-check-covered-another-wording.md)
- [A chosen subject was dropped](bugs/editor/a-chosen-subject-was-dropped.md)
- [An edit that had missed seventeen people's changes marked only sixteen](bugs/editor/a-claim-named-only-16-authors.md)
- [A click accepted a suggestion that had only just come](bugs/editor/a-click-accepted-a-suggestion-that-had-just-come.md)
- [A click during a bulk merge replaced another figure](bugs/editor/a-click-in-a-bulk-merge-replaced-another-figure.md)
- [A comment lost its moved sentence once an end had been replaced](bugs/editor/a-comment-lost-its-moved-sentence.md)
- [A comment on one's own suggested words was lost](bugs/editor/a-comment-on-suggested-words-was-lost.md)
- [A copy and a delete lost a correction](bugs/editor/a-copy-and-a-delete-lost-a-correction.md)
- [A copy from History took the struck-out words too](bugs/editor/a-copy-from-history-took-struck-out-words.md)
- [A copy that was pasted after its original was deleted lost a correction](bugs/editor/a-copy-pasted-after-its-original-was-deleted.md)
- [A correction left out a row that had been moved](bugs/editor/a-correction-left-out-a-moved-row.md)
- [A take's correction sent sentences that had never gone out](bugs/editor/a-correction-sent-unsent-sentences.md)
- [A correction took the story's new headline, and takes went out as flashes](bugs/editor/a-correction-took-the-storys-new-headline.md)
- [A crash during a sign-out left the user's stories in the browser](bugs/editor/a-crash-left-a-signed-out-users-stories.md)
- [A crash of the browser undid a sign-out, or a sign-in](bugs/editor/a-crash-undid-a-sign-out.md)
- [A crossed reply mixed two figures](bugs/editor/a-crossed-reply-mixed-two-figures.md)
- [A crossed table escaped its refusal](bugs/editor/a-crossed-table-escaped-its-refusal.md)
- [How far a review read depended on how deletes had arrived](bugs/editor/a-crowded-reading-depended-on-arrival.md)
- [A cut or a paste beside a colleague lost its styles](bugs/editor/a-cut-beside-a-colleague-lost-its-styles.md)
- [A cut sentence lost its suggested word](bugs/editor/a-cut-sentence-lost-its-suggested-word.md)
- [A deleted figure takes its comment along](bugs/editor/a-deleted-figure-takes-its-comment-along.md)
- [A denied story said "You can write in it"](bugs/editor/a-denied-story-invited-writing.md)
- [A double click on commented words selected another word](bugs/editor/a-double-click-on-a-comment-chose-another-word.md)
- [A double click took part of a figure](bugs/editor/a-double-click-took-part-of-a-figure.md)
- [A drag copied struck-out words](bugs/editor/a-drag-copied-struck-out-words.md)
- [A selection that was given up kept suggested words](bugs/editor/a-dropped-selection-kept-suggested-words.md)
- [A failed redraw could leave the old text on screen](bugs/editor/a-failed-redraw-left-the-old-text.md)
- [A figure wrapped in its cell](bugs/editor/a-figure-wrapped-in-its-cell.md)
- [A flash hid unsent changes](bugs/editor/a-flash-hid-unsent-changes.md)
- [A flash missed its buyers in silence](bugs/editor/a-flash-missed-its-buyers-in-silence.md)
- [A flood held up others' cards](bugs/editor/a-flood-held-up-others-cards.md)
- [A flood waited as one job of the review for each letter](bugs/editor/a-flood-was-a-job-for-each-letter.md)
- [A held item could not be corrected](bugs/editor/a-held-item-could-not-be-corrected.md)
- [A held lock kept keys off the disk](bugs/editor/a-held-lock-kept-keys-off-the-disk.md)
- [A cloned Java laptop's merged sentence was not marked](bugs/editor/a-java-clones-sentence-was-not-marked.md)
- [A key whose row had been moved away had no card](bugs/editor/a-key-after-a-move-had-no-card.md)
- [A key went into the next row after its own was deleted](bugs/editor/a-key-followed-a-deleted-row.md)
- [One more key, and a click went to a colleague's paragraph](bugs/editor/a-key-forgot-what-had-just-moved.md)
- [A kill that was left in doubt for five minutes could not be sent from its dialog](bugs/editor/a-kill-in-doubt-was-refused-for-ever.md)
- [A passage that was retyped long after its cut lost a correction without a mark](bugs/editor/a-late-retyping-had-no-mark.md)
- [One of a link's two addresses was dropped with no card](bugs/editor/a-links-second-address-had-no-card.md)
- [The card of a long sentence did not show the change](bugs/editor/a-long-sentences-card-hid-its-change.md)
- [A lost list was called "words by (access)"](bugs/editor/a-lost-list-was-called-words.md)
- [A misspelt own name locked everybody out](bugs/editor/a-misspelt-own-name-locked-a-story.md)
- [A row that was added during a change of columns had no card](bugs/editor/a-new-row-missed-a-new-column.md)
- [After a change of time zone, passing through the embargo's field moved the embargo](bugs/editor/a-new-time-zone-moved-the-embargo.md)
- [A paste joined a shifted figure, or an icon's name](bugs/editor/a-paste-joined-a-shifted-figure.md)
- [A paste kept words that the page hid, and symbols as letters](bugs/editor/a-paste-kept-words-that-the-page-hid.md)
- [A paste with a link joined two lines' figures](bugs/editor/a-paste-with-a-link-joined-figures.md)
- [A pasted picture vanished, and its caption became body text](bugs/editor/a-pasted-caption-became-body-text.md)
- [A pasted cell could run into a figure](bugs/editor/a-pasted-cell-runs-into-a-figure.md)
- [A pasted cell split its row](bugs/editor/a-pasted-cell-split-its-row.md)
- [A paragraph that was pasted above a table joined its first cell](bugs/editor/a-pasted-paragraph-joined-a-first-cell.md)
- [A picture in a pasted table shifted its row](bugs/editor/a-pasted-picture-shifted-a-row.md)
- [A pasted quotation lost its marks](bugs/editor/a-pasted-quotation-loses-its-marks.md)
- [A paste as plain text took a comment off its words](bugs/editor/a-plain-paste-left-a-comment-behind.md)
- [A private story's hand-in reached nobody](bugs/editor/a-private-hand-in-reached-nobody.md)
- [A PUT among many typists hid a clash](bugs/editor/a-put-in-a-crowd-hid-a-clash.md)
- [A quick drag moved one digit of a figure](bugs/editor/a-quick-drag-moved-one-digit.md)
- [A rebase showed a comment twice](bugs/editor/a-rebase-showed-a-comment-twice.md)
- [A redo could split a colleague's row](bugs/editor/a-redo-splits-a-colleagues-row.md)
- [A rejection vanished under an acceptance](bugs/editor/a-rejection-vanished-under-an-acceptance.md)
- [A reply split a suggested figure](bugs/editor/a-reply-split-a-suggested-figure.md)
- [A restore kept later formatting](bugs/editor/a-restore-kept-later-formatting.md)
- [A restore merged two rows, or put a figure under another heading](bugs/editor/a-restore-merged-two-rows.md)
- [A restore took back a colleague's fresh formatting](bugs/editor/a-restore-took-back-fresh-formatting.md)
- [A restore brought back a wrong table, which counted as checked](bugs/editor/a-restore-undid-a-checked-mend.md)
- [A restored 15 came back as 150](bugs/editor/a-restored-figure-kept-a-later-digit.md)
- [Restoring a paragraph deleted the first word of the next](bugs/editor/a-restored-paragraph-took-the-next-ones-word.md)
- [A restored sentence took the next one's new first word](bugs/editor/a-restored-sentence-took-a-replaced-word.md)
- [A restored version shifted a colleague's row](bugs/editor/a-restored-version-shifted-a-colleagues-row.md)
- [A suggested exponent was only half raised](bugs/editor/a-retyped-exponent-was-half-raised.md)
- [After 256 contested cuts, a retyped sentence lost its mark when it was moved](bugs/editor/a-retyped-sentence-lost-its-mark-in-a-move.md)
- [A PUT that reworded several sentences had the wrong one marked](bugs/editor/a-reworded-put-marked-the-wrong-sentence.md)
- [A row that was pasted at a row's start joined two figures](bugs/editor/a-row-pasted-at-a-rows-start-joined-figures.md)
- [A row's end still joined figures](bugs/editor/a-rows-end-still-joined-figures.md)
- [A script's replacement of a fresh headline was refused, or replaced the wrong words](bugs/editor/a-scripts-fill-was-refused.md)
- [A search hid its spiked matches](bugs/editor/a-search-hid-its-spiked-matches.md)
- [A second Backspace joined two rows](bugs/editor/a-second-backspace-joined-two-rows.md)
- [A second suggestion stopped no sign-off](bugs/editor/a-second-suggestion-stopped-no-sign-off.md)
- [A selection cannot end in two suggestions](bugs/editor/a-selection-cannot-end-in-two-suggestions.md)
- [Sentences that were typed over a word or two lost a correction without a mark](bugs/editor/a-short-cut-hid-a-lost-correction.md)
- [A sign-off hid its desk and language](bugs/editor/a-sign-off-hid-its-desk-and-language.md)
- [A sign-off did not list a comment that came meanwhile](bugs/editor/a-sign-off-missed-a-late-comment.md)
- [A sign-out drops an unposted comment](bugs/editor/a-sign-out-drops-an-unposted-comment.md)
- [A silent connection hid a correction from a sign-off](bugs/editor/a-silent-connection-hid-a-correction-from-a-sign-off.md)
- [A spreadsheet's single cell is refused beside other words](bugs/editor/a-single-cell-is-refused-beside-words.md)
- [A spare write lacked a colleague's batch](bugs/editor/a-spare-write-lacked-a-colleagues-batch.md)
- [A style, or a deleted column, split a table](bugs/editor/a-style-or-a-deleted-column-split-a-table.md)
- [A suggested item lost its bullet](bugs/editor/a-suggested-item-lost-its-bullet.md)
- [A suggested row kept its old columns](bugs/editor/a-suggested-row-kept-its-old-columns.md)
- [A suggested row was refused for a figure above it](bugs/editor/a-suggested-row-was-refused-for-a-figure-above.md)
- [A suggestion left the text in silence](bugs/editor/a-suggestion-left-the-text-in-silence.md)
- [A suggestion lost its thread at each key](bugs/editor/a-suggestion-lost-its-thread.md)
- [A suggestion that was typed away stayed drawn](bugs/editor/a-suggestion-that-was-typed-away-stayed-drawn.md)
- [A suggestion that was being typed undid a correction](bugs/editor/a-suggestion-undid-a-correction.md)
- [A suggestion's first second was not saved](bugs/editor/a-suggestions-first-second-was-not-saved.md)
- [A sweep missed suggested words](bugs/editor/a-sweep-missed-suggested-words.md)
- [A tab that came as text emptied two cells](bugs/editor/a-tab-as-text-emptied-two-cells.md)
- [A tab with unsent edits stayed signed in for good](bugs/editor/a-tab-outlived-a-sign-out.md)
- [A take lost an empty first cell](bugs/editor/a-take-lost-an-empty-first-cell.md)
- [An update went out under the title that its editor had replaced](bugs/editor/a-typed-title-was-dropped.md)
- [A wipe went unreported if the page was moving to another node](bugs/editor/a-wipe-went-unreported-during-a-failover.md)
- [A woken copy was called fresh](bugs/editor/a-woken-copy-was-called-fresh.md)
- [A word that was put back, or typed, where a colleague had cut others had no mark](bugs/editor/a-word-among-cut-words-had-no-mark.md)
- [A word processor's comment stripped pasted styles](bugs/editor/a-word-comment-stripped-pasted-styles.md)
- [A writer was not told of an answer that overtook her](bugs/editor/a-writer-was-not-told-of-an-answer.md)
- [A table that had merged wrongly reached the wire](bugs/editor/a-wrongly-merged-table-reached-the-wire.md)
- [A claimed acceptance could be a letter off](bugs/editor/an-acceptance-could-be-a-letter-off.md)
- [An accepted suggestion broke paragraphs' styles](bugs/editor/an-accepted-suggestion-broke-paragraph-styles.md)
- [An accepted suggestion met a change and opened no card](bugs/editor/an-accepted-suggestion-opened-no-card.md)
- [A suggestion that was accepted under a selection was drawn twice](bugs/editor/an-accepted-suggestion-was-drawn-twice.md)
- [An answer changed what Delete took](bugs/editor/an-answer-changed-what-delete-took.md)
- [An archived story's copy stayed in an online browser](bugs/editor/an-archived-storys-copy-stayed.md)
- [A key just after opening the big story waited three seconds](bugs/editor/an-early-key-waited-for-every-stamp.md)
- [An erased copy left an empty row](bugs/editor/an-erased-copy-left-an-empty-row.md)
- [An import kept words under a black bar](bugs/editor/an-import-kept-words-under-a-bar.md)
- [An input method's suggestion left the old text on screen](bugs/editor/an-input-methods-suggestion-stayed.md)
- [A reporter's offline embargo was dropped in silence](bugs/editor/an-offline-embargo-was-dropped-in-silence.md)
- [A suggestion of release 0.2 opened no card](bugs/editor/an-old-suggestion-opened-no-card.md)
- [After an upgrade, a tab of 0.3.0 or earlier cannot store keys (open)](bugs/editor/an-old-tab-stores-nothing-after-an-upgrade.md)
- [An ordinal's stop hid a clash](bugs/editor/an-ordinal-hid-a-clash.md)
- [An undo after a rebase flattened a raised figure](bugs/editor/an-undo-after-a-rebase-flattened-a-figure.md)
- [An undo cleared an embargo that a colleague had set again](bugs/editor/an-undo-cleared-a-colleagues-embargo.md)
- [An undo joined a colleague's figure to another](bugs/editor/an-undo-joined-a-colleagues-cell.md)
- [An undo made a subhead plain](bugs/editor/an-undo-made-a-subhead-plain.md)
- [An embargo that was not entered was called saved](bugs/editor/an-unentered-embargo-was-called-saved.md)
- [An update ignored a cleared embargo](bugs/editor/an-update-ignored-a-cleared-embargo.md)
- [On Android, Backspace or a letter took the words that had been selected before](bugs/editor/android-deleted-at-the-earlier-selection.md)
- [On Android, Enter gave two line breaks after a stall](bugs/editor/android-enter-gave-two-lines.md)
- [Android's keyboard wrote over a colleague's words](bugs/editor/android-keyboard-overwrote-words.md)
- [On Android, Backspace or Enter was lost when a colleague typed at that moment](bugs/editor/android-lost-keys-beside-a-colleague.md)
- [Backspace joined two cells, and Enter split a row](bugs/editor/backspace-joined-two-cells.md)
- [Backspace took the neighbour of a letter that a colleague had just deleted](bugs/editor/backspace-took-a-neighbour.md)
- [One Backspace took two spaces at the start of a line](bugs/editor/backspace-took-two-spaces.md)
- [Bold spread over a colleague's words](bugs/editor/bold-spread-over-a-colleagues-words.md)
- [The browser benchmark could wait for ever, and say nothing](bugs/editor/browser-benchmark-could-wait-for-ever.md)
- [A change that came in a catch-up left a merged sentence unmarked](bugs/editor/catch-up-left-a-clash-unmarked.md)
- [Cells that were cut across two rows could not be pasted back](bugs/editor/cells-cut-across-rows-are-refused.md)
- ["Checked" cleared a mark that nobody had read](bugs/editor/check-cleared-an-unread-mark.md)
- [A cloned browser hung for good at Sign off](bugs/editor/clone-hung-at-sign-off.md)
- [A cloned browser's edits lost their marks](bugs/editor/clone-lost-its-marks.md)
- [Four commands acted elsewhere, or said the wrong thing](bugs/editor/commands-missed-their-field.md)
- [Comments do not follow two kinds of cut](bugs/editor/comments-do-not-follow-two-cuts.md)
- [Comments left their words](bugs/editor/comments-left-their-words.md)
- [A word that was being composed got doubled letters](bugs/editor/composition-guard-missed-an-edit.md)
- [Copies and drags flattened a raised figure](bugs/editor/copies-flattened-a-raised-figure.md)
- [Cut cells could not be pasted back](bugs/editor/cut-cells-could-not-be-pasted-back.md)
- [A cut copied the words that it kept, so a paste doubled them](bugs/editor/cut-copied-the-words-that-it-kept.md)
- [A cut or Backspace took a neighbour when a colleague had just deleted the same words](bugs/editor/cut-took-a-whole-paragraph.md)
- [Delete at the story's end took a suggested row's style](bugs/editor/delete-at-the-end-unstyled-a-suggested-row.md)
- [Dragging a passage deleted what a colleague typed in it](bugs/editor/drag-dropped-a-colleagues-words.md)
- [The editor refused changes to a user's own letters](bugs/editor/editor-refused-a-users-own-letters.md)
- [Figures landed under other labels, and their tables went out unchecked](bugs/editor/figures-landed-under-other-labels.md)
- [Finishing a sentence that a colleague had just changed opened no card](bugs/editor/finishing-a-changed-sentence-opened-no-card.md)
- [In Firefox, a character beyond U+FFFF could not be typed by key](bugs/editor/firefox-could-not-type-an-emoji.md)
- [Firefox pasted a struck-out price as a plain one, and nothing said so](bugs/editor/firefox-pasted-a-struck-price-as-plain.md)
- [A Firefox test clicked a button as it moved](bugs/editor/firefox-test-missed-a-moving-button.md)
- [A first visit during a rolling upgrade gave a blank page](bugs/editor/first-visit-in-an-upgrade-was-blank.md)
- [Going back from a story lost the list's place](bugs/editor/going-back-lost-the-lists-place.md)
- [Half a comment kept a story on the screen](bugs/editor/half-a-comment-kept-a-story-on-screen.md)
- [Half of a move could be accepted](bugs/editor/half-a-move-could-be-accepted.md)
- [Home and End stopped at a number in Arabic](bugs/editor/home-and-end-stopped-at-a-number.md)
- [Home and End passed a suggested line break](bugs/editor/home-passed-a-suggested-break.md)
- [Choosing among emoji in an input method saved a wrong one too](bugs/editor/input-method-saved-two-emoji.md)
- [A Java laptop that went on with its own run hid a clash](bugs/editor/java-run-hid-a-clash.md)
- [Keep turned 10⁶ into 106](bugs/editor/keep-flattened-a-raised-figure.md)
- [Keep put a row's cells under other headings](bugs/editor/keep-put-cells-under-other-headings.md)
- [With Suggest on, Keep struck out one more letter at each press](bugs/editor/keep-struck-out-letters-under-suggest.md)
- [A paste, Tab or arrow crossed a row that had just gone](bugs/editor/keys-crossed-a-row-that-had-just-gone.md)
- [Keys missed an empty cell](bugs/editor/keys-missed-an-empty-cell.md)
- [Keys on suggested words changed the story](bugs/editor/keys-on-suggested-words-changed-the-story.md)
- [Keys went into another cell than the one that was pointed at](bugs/editor/keys-went-into-another-cell.md)
- [Killed and moved takes went out again](bugs/editor/killed-and-moved-takes-went-out-again.md)
- [Short and earlier sentences of a killed item went out unasked](bugs/editor/killed-sentences-went-out-unasked.md)
- [Killed words went out again, with no warning](bugs/editor/killed-words-went-out-in-a-whole-story.md)
- [Words typed after the accepted wording were lost](bugs/editor/later-words-of-an-accepted-suggestion-were-lost.md)
- [This laptop's rows ignored the filters](bugs/editor/local-rows-ignored-the-filters.md)
- [A merged sentence had no mark if one of the two edits lay just outside it](bugs/editor/merged-sentences-without-a-mark.md)
- [More keys missed suggested words](bugs/editor/more-keys-missed-suggested-words.md)
- [A move that left the headline empty lost a colleague's correction, with no mark](bugs/editor/move-that-emptied-a-text-had-no-mark.md)
- [A sentence that was moved to the headline lost a colleague's correction, with no mark](bugs/editor/move-to-the-headline-had-no-mark.md)
- [Moving an embargo dropped a correction](bugs/editor/moving-an-embargo-dropped-a-correction.md)
- [New take said that nothing was new](bugs/editor/new-take-missed-new-words.md)
- [The dialog said "Nothing was sent" of a sign-off that went out](bugs/editor/nothing-was-sent-after-a-second-try.md)
- [Notices said that edits were on the laptop when its storage had failed](bugs/editor/notices-said-edits-were-on-the-laptop.md)
- [One undo took back two suggestions](bugs/editor/one-undo-took-two-suggestions.md)
- [Overlapping cuts cost the review more than their number (open)](bugs/editor/overlapping-cuts-cost-the-review-too-much.md)
- [The page loaded itself again every second, for ever](bugs/editor/page-loaded-itself-for-ever.md)
- [Pasted cells landed in the wrong rows](bugs/editor/pasted-cells-landed-in-the-wrong-rows.md)
- [Pasted cells shifted the columns](bugs/editor/pasted-cells-shifted-the-columns.md)
- [Pasted cents joined their dollars](bugs/editor/pasted-cents-joined-their-dollars.md)
- [The test of two rival contents expected a winner](bugs/editor/race-test-expected-a-winner.md)
- [Pasted figures were raised or joined by what held them](bugs/editor/raised-figures-were-judged-by-one-element.md)
- [A clone's merged sentence, and those of a large edit, were not marked](bugs/editor/remade-edits-lost-their-marks.md)
- [Removing invisible characters from a headline could block the sign-off](bugs/editor/removing-invisible-characters-blocked-a-sign-off.md)
- [Removing invisible characters joined two lines' figures](bugs/editor/removing-invisibles-joined-lines.md)
- [Replace all changed characters that nobody had asked for](bugs/editor/replace-all-changed-other-characters.md)
- [Replace all lost a second word's capital](bugs/editor/replace-all-lost-a-second-capital.md)
- [Replace all revived struck-out words](bugs/editor/replace-all-revived-struck-out-words.md)
- [With Suggest on, Replace all did nothing](bugs/editor/replace-all-suggested-nothing.md)
- [Replace all took 10⁶ for 106](bugs/editor/replace-all-took-a-raised-figure.md)
- [Replace dropped a link on part of a match](bugs/editor/replace-dropped-a-link.md)
- [Replace raised a figure](bugs/editor/replace-raised-a-figure.md)
- [Replace raised a figure's thousands](bugs/editor/replace-raised-a-figures-thousands.md)
- [A restore brought back what was deleted after History was opened](bugs/editor/restore-brought-back-a-later-delete.md)
- [A restore deleted what was written after History was opened](bugs/editor/restore-deleted-unseen-words.md)
- [A correction in the middle of a retyped passage marked the wrong sentence](bugs/editor/retyped-passage-is-marked-at-its-end.md)
- [Retyping a selected figure kept one of its digits](bugs/editor/retyping-a-fresh-figure-kept-a-digit.md)
- [Select all took words that arrived just before it](bugs/editor/select-all-takes-fresh-words.md)
- [A colleague's selection was drawn twice](bugs/editor/selection-drawn-twice.md)
- [Typing over a selection deleted a colleague's words](bugs/editor/selection-took-a-colleagues-words.md)
- [Selections missed the user's suggested words](bugs/editor/selections-missed-suggested-words.md)
- [Shift+click lost its anchor in suggested words](bugs/editor/shift-click-lost-its-anchor.md)
- [Shift+Home took suggested paragraphs](bugs/editor/shift-home-took-suggested-paragraphs.md)
- [Shift+Right selected a struck-out letter](bugs/editor/shift-right-selected-a-struck-letter.md)
- [A sign-off was refused under "Saved", as its laptop moved to another node](bugs/editor/sign-off-refused-during-a-move.md)
- [Six lists held up a kill](bugs/editor/six-lists-held-up-a-kill.md)
- [Small faults of input, and of closed stories in the npm client](bugs/editor/small-faults-of-input-and-closed-stories.md)
- [A denied story was "Catching up", and two things did not fit a phone](bugs/editor/small-faults-of-phones-and-denials.md)
- [Spare writes miss two cases](bugs/editor/spare-writes-miss-two-cases.md)
- [With Suggest on, some actions changed the story](bugs/editor/suggest-let-some-actions-through.md)
- [Suggested digits were drawn twice](bugs/editor/suggested-digits-were-drawn-twice.md)
- [Suggested keys hid later mentions](bugs/editor/suggested-keys-hid-later-mentions.md)
- [Suggested keys joined two cells](bugs/editor/suggested-keys-joined-two-cells.md)
- [Suggested keys stay raised](bugs/editor/suggested-keys-stay-raised.md)
- [Suggested keys use up a writer's share (open)](bugs/editor/suggested-keys-use-up-a-share.md)
- [Suggestions lost their formatting](bugs/editor/suggestions-lost-their-formatting.md)
- [Sentences that were added to a Japanese or a Thai take were missed](bugs/editor/takes-in-scripts-without-spaces.md)
- [The caret could not enter suggested words](bugs/editor/the-caret-missed-suggested-words.md)
- [The cluster's page knew only its own node](bugs/editor/the-cluster-page-knew-only-its-own-node.md)
- [The fixes for stops, signs and hidden words had holes of their own](bugs/editor/the-fixes-for-stops-signs-and-hidden-words-had-holes.md)
- [The fixes for tables had holes of their own](bugs/editor/the-fixes-for-tables-had-holes-of-their-own.md)
- [The npm client took any headline](bugs/editor/the-npm-client-took-any-headline.md)
- [The offline list applies few filters](bugs/editor/the-offline-list-applies-few-filters.md)
- [Offline, the list showed other desks' stories](bugs/editor/the-offline-list-ignored-the-desk.md)
- [The rest of a suggestion waited for its writer](bugs/editor/the-rest-of-a-suggestion-waited-for-its-writer.md)
- [An edit above the screen garbled it, and keys then changed other characters](bugs/editor/the-screen-differed-from-the-story.md)
- [The rule for tables applied to a sign-off's clean-up](bugs/editor/the-tables-rule-met-a-sign-offs-clean-up.md)
- [Three faults of the first page](bugs/editor/three-faults-of-the-first-page.md)
- [Home, End and Shift+Up differ with Suggest on](bugs/editor/three-keys-differ-under-suggest.md)
- [Three things that clients read otherwise than the dialog showed](bugs/editor/three-things-that-the-dialog-did-not-show.md)
- [The top bar's buttons moved under the pointer](bugs/editor/top-bar-buttons-moved.md)
- [Two desks opened no card](bugs/editor/two-desks-opened-no-card.md)
- [Two editors sent one story twice](bugs/editor/two-editors-sent-one-story-twice.md)
- [Two notices about embargoes wiped each other](bugs/editor/two-embargo-notices-wiped-each-other.md)
- [Two Keeps at once doubled a figure, or left none](bugs/editor/two-keeps-doubled-a-figure.md)
- [Words that came and went left a wording that nobody had seen, without a mark](bugs/editor/two-passing-words-hid-a-wording.md)
- [Two restores doubled a paragraph](bugs/editor/two-restores-doubled-a-paragraph.md)
- [Two suggested figures read as one](bugs/editor/two-suggested-figures-read-as-one.md)
- [Two undos flattened a figure](bugs/editor/two-undos-flattened-a-figure.md)
- [Two wordings of a suggestion were joined](bugs/editor/two-wordings-of-a-suggestion-were-joined.md)
- [Typing over a selection that had been replaced said nothing](bugs/editor/typing-over-a-replaced-selection-said-nothing.md)
- [Typing over a whole row joins the next](bugs/editor/typing-over-a-row-joins-the-next.md)
- [Undo joined old words to a colleague's](bugs/editor/undo-joined-old-words-to-a-colleagues.md)
- [Other ways of moving a sentence still let an undo bring back its old wording](bugs/editor/undo-of-a-copy-brought-back-old-wording.md)
- [Undoing a move took back a colleague's correction](bugs/editor/undo-of-a-move-reverted-a-correction.md)
- [A move that was redone, or had another paste in it, is not known for a move](bugs/editor/undo-of-a-redone-move-brought-back-old-wording.md)
- [Undo took off a colleague's own bold](bugs/editor/undo-took-a-colleagues-bold.md)
- [Undo took half a word, and its refusal quoted the next row](bugs/editor/undo-took-half-a-word-and-quoted-the-next-row.md)
- [Undo withdrew a suggestion that had a reply](bugs/editor/undo-withdrew-an-answered-suggestion.md)
- [Undone bold stayed on what a colleague had typed at its end](bugs/editor/undone-bold-stayed-on-later-words.md)
- [A rolling upgrade left a browser with a blank page](bugs/editor/upgrade-left-a-blank-page.md)
- [Whole words matched a part of a figure](bugs/editor/whole-words-matched-part-of-a-figure.md)
- [Words that arrived just before a selection was begun were deleted with it](bugs/editor/words-just-before-a-selection-were-deleted.md)

### Embargoes

- [A key that was taken back cleared a colleague's embargo](bugs/embargoes/a-cancelled-key-cleared-an-embargo.md)
- [A clearing with `If-Match` beat an extension](bugs/embargoes/a-clearing-beat-an-extension.md)
- [A date that a reporter only passed through became the embargo](bugs/embargoes/a-date-on-the-way-became-the-embargo.md)
- [One node's fast clock let a reporter clear an embargo](bugs/embargoes/a-fast-clock-let-a-reporter-clear-an-embargo.md)
- [A given-up PATCH undid a later embargo](bugs/embargoes/a-given-up-patch-undid-a-later-embargo.md)
- [A held-up PATCH cleared a later embargo](bugs/embargoes/a-held-up-patch-cleared-a-later-embargo.md)
- [A node asked its own rack for the time](bugs/embargoes/a-node-asked-its-own-rack-for-the-time.md)
- [A reporter lifted an embargo that an editor had begun to retype](bugs/embargoes/a-reporter-lifted-a-half-typed-embargo.md)
- [A reporter lifted her own embargo by a note](bugs/embargoes/a-reporter-lifted-her-embargo-by-a-note.md)
- [An abandoned clearing landed after its sender had kept the embargo](bugs/embargoes/an-abandoned-clearing-landed-late.md)
- [An erased half of a date blocked every sign-off](bugs/embargoes/an-erased-half-date-blocked-sign-offs.md)
- [An undo saved a mistyped embargo](bugs/embargoes/an-undo-saved-the-mistake.md)
- [A PATCH of fields could be called off only under an embargo](bugs/embargoes/calling-off-needed-an-embargo-in-force.md)
- [After two crossed PATCHes, a reporter lifted an embargo](bugs/embargoes/crossed-patches-let-a-reporter-lift-an-embargo.md)
- [In Firefox, Enter after one digit did not set the embargo](bugs/embargoes/enter-set-nothing-in-firefox.md)
- [Half of a date no longer blocked a colleague's sign-off](bugs/embargoes/half-a-date-blocked-only-its-writer.md)
- [Nodes and pages read an embargo differently](bugs/embargoes/nodes-and-pages-read-an-embargo-differently.md)
- [On slow disks, every PATCH of fields was refused](bugs/embargoes/slow-disks-refused-every-patch-of-fields.md)
- [Two people in the embargo field got a date that neither had typed](bugs/embargoes/two-dates-were-mixed.md)

### Five seconds

- [A browser took minutes over a crowd's backlogs](bugs/five-seconds/a-browser-took-minutes-over-a-crowds-backlogs.md)
- [A crowd's carets fed a storm of reopenings](bugs/five-seconds/a-crowds-carets-fed-a-storm.md)
- [In a crowded story, a reader whose own line fails sees keys late (open)](bugs/five-seconds/a-crowds-reader-waits-for-her-own-line.md)
- [Twenty backlogs held up a colleague's key for over 400 ms](bugs/five-seconds/a-crowds-windows-added-up.md)
- [A fifteenth big story was never saved, and nobody was told](bugs/five-seconds/a-fifteenth-big-story-was-never-saved.md)
- [A kill waited for the dead homes of the feed's log](bugs/five-seconds/a-filed-kill-waited-for-dead-homes.md)
- [A flood of reads kept editors from saving in big stories](bugs/five-seconds/a-flood-of-reads-kept-editors-out-of-big-stories.md)
- [One user's flood of reads got colleagues' reads of big stories 503](bugs/five-seconds/a-flood-of-reads-kept-others-from-reading.md)
- [A flood of pastes takes over five seconds to save (open)](bugs/five-seconds/a-flood-takes-over-five-seconds.md)
- [A Java laptop that knew its server by name needed 10 s after a heal](bugs/five-seconds/a-java-laptop-waited-for-dns-after-a-heal.md)
- [A key waited for a minute behind big stories in which nobody typed](bugs/five-seconds/a-key-waited-behind-idle-big-stories.md)
- [On full processors a kill misses its second (partly open)](bugs/five-seconds/a-kill-misses-its-second.md)
- [A long past kept a short story from being read](bugs/five-seconds/a-long-past-kept-a-short-story-from-being-read.md)
- [A rack that loses packets sometimes delayed a key](bugs/five-seconds/a-lossy-rack-delays-keys.md)
- [A lost question for news was repeated only to empty nodes](bugs/five-seconds/a-lost-question-was-repeated-only-to-empty-nodes.md)
- [A node asked only its two empty fellows for news](bugs/five-seconds/a-node-asked-only-empty-fellows-for-news.md)
- [A node that fell behind kept its laptops](bugs/five-seconds/a-node-that-fell-behind-kept-its-laptops.md)
- [A node that lost its shards as it started took no edits](bugs/five-seconds/a-node-without-shards-never-got-news.md)
- [A page on a slow line never caught up](bugs/five-seconds/a-page-on-a-slow-line-never-caught-up.md)
- [A paste on a slow line was sent five to eight times](bugs/five-seconds/a-paste-on-a-slow-line-was-sent-many-times.md)
- [A read was forgotten when its node joined or left the shard](bugs/five-seconds/a-read-was-forgotten-when-its-shard-moved.md)
- [One reader kept editors from saving in big stories](bugs/five-seconds/a-reader-kept-editors-out-of-big-stories.md)
- [A new reader stayed on a node that is behind](bugs/five-seconds/a-reader-who-dials-a-node-that-is-behind.md)
- [Refilling big stories overflowed a small heap](bugs/five-seconds/a-refill-overflowed-a-small-heap.md)
- [A disk that came back after a rebuild closed the wire, kills included](bugs/five-seconds/a-returned-disk-closed-the-wire.md)
- [A node that had restarted alone stood in for nobody](bugs/five-seconds/a-returned-node-held-its-watches.md)
- [A returning laptop got one message into each slow turn](bugs/five-seconds/a-returning-laptop-got-one-message-a-turn.md)
- [On a saturated core, a key waits 5 s with no refusal (open)](bugs/five-seconds/a-saturated-core-keeps-a-key-waiting.md)
- [A script that timed out on a loaded machine gave no reason](bugs/five-seconds/a-script-gave-no-reason-on-a-loaded-machine.md)
- [A standby that fell silent first slows a failover](bugs/five-seconds/a-silent-standby-slows-a-failover.md)
- [A silent standby was kept for up to seven seconds](bugs/five-seconds/a-silent-standby-was-kept-for-seven-seconds.md)
- [A standby asked for every author's pledges](bugs/five-seconds/a-standby-asked-for-every-pledge.md)
- [A standby kept a key that only it had](bugs/five-seconds/a-standby-kept-a-key-that-only-it-had.md)
- [A well node sent its laptops to slow ones](bugs/five-seconds/a-well-node-sent-its-laptops-to-slow-ones.md)
- [An aged hot story was late after a blackout](bugs/five-seconds/an-aged-story-was-late-after-a-blackout.md)
- [An idle robot used up its own rate limit](bugs/five-seconds/an-idle-robot-used-up-its-rate-limit.md)
- [One overwhelmed story slowed the others' saves (open)](bugs/five-seconds/an-overwhelmed-story-slowed-the-others.md)
- [On slow nodes, backlogs kept a crowd's keys waiting for seconds](bugs/five-seconds/backlogs-shut-out-keys-on-slow-nodes.md)
- [Backlogs take over five seconds on busy processors (open)](bugs/five-seconds/backlogs-take-over-five-seconds-on-busy-processors.md)
- [Returning reporters' backlogs were relayed again and again](bugs/five-seconds/backlogs-were-relayed-again-and-again.md)
- [Big stories slowed the refilling of a disk](bugs/five-seconds/big-stories-slowed-a-refill.md)
- [Browsers took up to a minute to reconnect](bugs/five-seconds/browsers-took-a-minute-to-reconnect.md)
- [In calm, readers asked their standbys for a second stream](bugs/five-seconds/calm-readers-asked-for-a-second-stream.md)
- [On full processors, catching up takes over five seconds with no lost disk (open)](bugs/five-seconds/catching-up-on-full-processors.md)
- [Repeated cuts made a laptop wait up to 17 s for a dead node](bugs/five-seconds/cuts-made-a-laptop-wait-17-s-for-a-dead-node.md)
- [After a cut, dead connections stopped their laptops' downloads](bugs/five-seconds/dead-connections-stopped-downloads.md)
- [After a blackout, copies took up to eleven seconds to match](bugs/five-seconds/every-node-downloaded-every-long-story.md)
- [Hundreds of large pastes, sent at once, upload at a fraction of the user's rate (open)](bugs/five-seconds/hundreds-of-large-pastes-crawl.md)
- [Hundreds of laptops on one machine take over five seconds to open the big story (open)](bugs/five-seconds/hundreds-of-opens-miss-the-five-seconds.md)
- [Kills waited when a triple died while shards were moving](bugs/five-seconds/kills-waited-when-a-triple-died-in-a-move.md)
- [Longer stories caught up four at a time](bugs/five-seconds/longer-stories-caught-up-four-at-a-time.md)
- [Many unsent stories at once made saving collapse](bugs/five-seconds/many-unsent-stories-locked-every-node.md)
- [A node accepted one caller in each turn](bugs/five-seconds/one-caller-in-each-turn.md)
- [Refilling a disk took over five seconds for a few hundred stories](bugs/five-seconds/refilling-a-disk-takes-over-five-seconds.md)
- [A large upload used up its own rate limit, and might never be saved](bugs/five-seconds/repeated-offers-used-up-the-rate.md)
- [Saves slowed down during the fault run at full size (open)](bugs/five-seconds/saves-slowed-in-the-full-size-run.md)
- [Saving resumes late after a power cut (partly open)](bugs/five-seconds/saving-resumes-late-after-a-power-cut.md)
- [An empty disk fetched its small shards only 36 at a time](bugs/five-seconds/small-shards-were-refilled-a-few-at-a-time.md)
- [The audit made a catch-up twice as slow](bugs/five-seconds/the-audit-slowed-a-catch-up.md)
- [After a start, the first request with a query held up the others](bugs/five-seconds/the-first-query-held-up-every-request.md)
- [The fault run's flood filled no node](bugs/five-seconds/the-flood-filled-no-node.md)
- [The fault run has never passed at its full size (open)](bugs/five-seconds/the-full-size-fault-run-has-never-passed.md)
- [A program that started without DNS needed 10 s to connect after a heal](bugs/five-seconds/the-library-remembered-a-failed-name.md)
- [A Java laptop with thousands of open stories sees changes late (open)](bugs/five-seconds/thousands-of-open-stories-lag.md)
- [Users were told "the desk is busy" with no fault](bugs/five-seconds/users-were-told-the-desk-is-busy-with-no-fault.md)

### Membership

- [A restarted node waited for a dead host only after it had caught up](bugs/membership/a-dead-host-was-waited-for-twice.md)
- [A node whose disk failed could stop without leaving Helix](bugs/membership/a-failed-node-stayed-in-helix.md)
- [A first start waited for every founder, and did not say why](bugs/membership/a-first-start-waited-without-a-word.md)
- [`archive` carried on only the start of a story that was nearly full](bugs/membership/a-full-story-was-carried-on-in-part.md)
- [A founder that started late was replaced at its first stall](bugs/membership/a-late-founder-got-no-wait.md)
- [`init` and `up` overwrote the keys of a cluster that had lost its `cluster.json`](bugs/membership/a-new-cluster-overwrote-old-keys.md)
- [A power cut emptied a member of ZooKeeper](bugs/membership/a-power-cut-emptied-a-member.md)
- [After a restore, a repeated `archive` misplaced the corrections that laptops brought back](bugs/membership/a-repeated-archiving-misplaced-corrections.md)
- [A first set-up that was stopped left a folder that `up` refused](bugs/membership/a-stopped-set-up-spoiled-its-folder.md)
- [An empty member of ZooKeeper kept a dead node from being replaced](bugs/membership/an-empty-member-kept-a-dead-node.md)
- [A retirement's reservation was granted although it could not be saved](bugs/membership/an-unsaved-reservation-was-granted.md)
- [`cluster add` overwrote a key outside the new node's folder](bugs/membership/cluster-add-overwrote-a-key.md)
- [`archive` and `revoke` hid a node's reason for refusing](bugs/membership/commands-hid-a-refusal.md)
- [A damaged snapshot of ZooKeeper went unnoticed](bugs/membership/damaged-zookeeper-snapshot-unnoticed.md)
- [One flipped bit in a roster spread to every node](bugs/membership/flipped-bit-in-the-roster-spread.md)
- [Nodes could start after `restore` was killed while it opened their disks](bugs/membership/nodes-could-start-while-restore-opened-their-disks.md)
- [Nothing paged while eight of twelve stories could not save](bugs/membership/nothing-paged-while-stories-could-not-save.md)
- [With the agency's own certificates, no node could be added](bugs/membership/own-certificates-stopped-cluster-add.md)
- [`cluster recover` kept an archiving and lost its successor](bugs/membership/recover-lost-a-successor.md)
- [Founders that were installed again within the week made a second cluster](bugs/membership/reinstalled-founders-made-a-second-cluster.md)
- [Restarts of a ZooKeeper host put off a dead node's replacement for ever](bugs/membership/restarts-put-off-a-replacement.md)
- [`retire` returned before ZooKeeper was whole](bugs/membership/retire-returned-before-zookeeper-was-whole.md)
- [`cluster retire` took ZooKeeper down](bugs/membership/retire-took-zookeeper-down.md)
- [Retired founders made a second cluster](bugs/membership/retired-founders-made-a-second-cluster.md)
- [A new node at a retired node's address could not be reached](bugs/membership/reused-address-could-not-be-reached.md)
- [`status` could not read the nodes of 0.2.0](bugs/membership/status-could-not-read-older-nodes.md)
- [`status` counted a home that had just woken](bugs/membership/status-counted-a-home-that-had-just-woken.md)
- [`status` passed while no dead node could be replaced](bugs/membership/status-passed-without-zookeeper.md)
- [The shipped balancer refused nodes that are named by address](bugs/membership/the-balancer-refused-addresses.md)
- [Adding nodes at once left one out of `cluster.json`](bugs/membership/two-additions-lost-a-node.md)
- [Two `archive` commands at once wrote both of their texts](bugs/membership/two-archivings-wrote-both-texts.md)
- [Two retirements across a cut took a rack's last node](bugs/membership/two-retirements-across-a-cut.md)
- [Two retirements at once left ZooKeeper with two members](bugs/membership/two-retirements-left-zookeeper-two-members.md)
- [A wiped member of ZooKeeper was slow to rejoin](bugs/membership/wiped-zookeeper-member-slow-to-rejoin.md)
- [With host names, ZooKeeper never formed](bugs/membership/zookeeper-never-formed-with-host-names.md)
- [A taken ZooKeeper port leaked files and threads](bugs/membership/zookeeper-retries-leaked-files.md)
- [No node is replaced with one member of ZooKeeper dead, one empty and one behind (open)](bugs/membership/zookeeper-waits-with-one-dead-and-one-empty.md)

### Quotas

- [A busy robot was refused for good after 3.5 hours](bugs/quotas/a-busy-robot-was-refused-for-good.md)
- [A bystander's key waited beside huge pastes](bugs/quotas/a-bystander-waits-beside-huge-pastes.md)
- [A cold node refused a user's first edit (unchanged)](bugs/quotas/a-cold-node-refused-a-first-edit.md)
- [A story within its limit could not be downloaded](bugs/quotas/a-full-story-could-not-be-downloaded.md)
- [A story within its limit could not be read](bugs/quotas/a-full-story-could-not-be-read.md)
- [With a heap below the minimum, a huge edit waits or leaves its story too large (open)](bugs/quotas/a-huge-edit-waits-on-a-small-heap.md)
- [Reads of a huge headline ended a node](bugs/quotas/a-huge-headline-ended-a-node.md)
- [A paused node repeated a revocation, and voided the new token](bugs/quotas/a-late-revocation-voided-a-new-token.md)
- [A paste on thin links stalled other stories' keys, and was sent again and again](bugs/quotas/a-paste-stalled-bystanders-on-thin-links.md)
- [A waiting read kept a story's fields in memory, uncounted](bugs/quotas/a-read-kept-uncounted-fields.md)
- [A big story that loaded slowly answered 503 to every retry](bugs/quotas/a-slow-load-was-dropped-before-each-retry.md)
- [A slow reader kept everybody else from long texts](bugs/quotas/a-slow-reader-kept-others-from-long-texts.md)
- [A robot's tally had its whole story marked](bugs/quotas/a-tally-marked-the-whole-story.md)
- [Abandoned PUTs killed a node](bugs/quotas/abandoned-puts-kill-a-node.md)
- [One reporter's abandoned writes stopped every node](bugs/quotas/abandoned-writes-stopped-every-node.md)
- [Accept got 413 in a robot's story](bugs/quotas/accept-got-413-in-a-robots-story.md)
- [Access lists passed the daily limit](bugs/quotas/access-lists-passed-the-daily-limit.md)
- [An attack has others told that the desk is busy](bugs/quotas/an-attack-has-others-told-that-the-desk-is-busy.md)
- [An evicted story was read twice in vain for each watcher](bugs/quotas/an-evicted-story-was-read-twice-for-each-watcher.md)
- [The export of a long note ended each node that was asked](bugs/quotas/an-export-of-a-long-note-ended-nodes.md)
- [A stranger's body became the start of another user's request](bugs/quotas/body-taken-for-a-request.md)
- [Receipts that had been checked went on filling a node](bugs/quotas/checked-receipts-filled-a-node.md)
- [Closed connections used up a quota for good](bugs/quotas/closed-connections-leak-a-quota.md)
- [PUTs that found no room were cut off, and not told "not now"](bugs/quotas/crowded-puts-got-no-answer.md)
- [A reporter's changes of the embargo filled a story](bugs/quotas/embargo-notes-filled-a-story.md)
- [A forged vote made a user's PUTs to a story loop](bugs/quotas/forged-turn-stops-puts.md)
- [Forty readers ended a node with a small heap](bugs/quotas/forty-readers-ended-a-small-node.md)
- [A guest refused an editor's stories on an idle desk](bugs/quotas/guest-refused-stories-on-an-idle-desk.md)
- [A reader filled the homes' memory through guests](bugs/quotas/guests-fill-the-homes.md)
- [A flood through the balancer closed honest new connections](bugs/quotas/honest-new-connection-closed.md)
- [Keys that went ahead were not counted among the day's writes](bugs/quotas/keys-that-went-ahead-were-not-counted.md)
- [Large edits starved each other](bugs/quotas/large-edits-starved-each-other.md)
- [Reads with `?copy=local` kept uncounted copies of a story](bugs/quotas/local-copies-were-not-counted.md)
- [Long HTML ended a node, or was cut off](bugs/quotas/long-html-ended-a-node-or-was-cut-off.md)
- [Some memory was uncounted, or never refused](bugs/quotas/memory-that-was-uncounted-or-never-refused.md)
- [A PATCH that moved many linked lines ended a node](bugs/quotas/moving-linked-lines-ended-a-node.md)
- [The ninjs of millions of control characters ended a node](bugs/quotas/ninjs-of-control-characters-ended-a-node.md)
- [One reader's requests for HTML got editors' flashes refused](bugs/quotas/one-readers-html-got-flashes-refused.md)
- [One reporter's imports held up every kill on a node](bugs/quotas/one-reporters-imports-held-up-kills.md)
- [One small style sheet ended a node, and one selector held a thread for minutes](bugs/quotas/one-selector-ended-a-node.md)
- [One import of 184 kB ended each node that it was sent to](bugs/quotas/one-small-import-ended-nodes.md)
- [Pipelined requests of tiny headers killed a node](bugs/quotas/pipelined-headers-kill-a-node.md)
- [A story's sealed pages were not counted until its next edit](bugs/quotas/sealed-pages-were-not-counted.md)
- [Bodies sent a byte at a time used up a node's direct memory](bugs/quotas/slow-bodies-keep-their-buffers.md)
- [A slow client was cut off before it could read its 503](bugs/quotas/slow-put-missed-its-refusal.md)
- [Large edits on slow lines starved](bugs/quotas/slow-uploads-starved.md)
- [Some bounds give their user no refusal (open)](bugs/quotas/some-bounds-give-no-refusal.md)
- [A reporter made a story that browsers did not open](bugs/quotas/story-that-browsers-do-not-open.md)
- [A stranger kept everybody from the editor and from signing in](bugs/quotas/strangers-block-page-and-sign-in.md)
- [A PUT that came a line at a time was cut off](bugs/quotas/streamed-put-was-cut-off.md)
- [Opening one's own story many times killed a node](bugs/quotas/subscriptions-keep-uncounted-authors.md)
- [Three bounds disconnected a laptop without naming themselves](bugs/quotas/three-bounds-disconnected-without-a-word.md)
- [Two offers of unfinished edits stopped a node's core for minutes](bugs/quotas/unfinished-edits-stop-the-core.md)
- [Unfinished uploads kept others out](bugs/quotas/unfinished-uploads-keep-others-out.md)
- [An address that nobody had verified could sign in](bugs/quotas/unverified-address-signed-in.md)
- [Waiting reads of huge stories ended a node](bugs/quotas/waiting-reads-of-huge-stories-ended-a-node.md)

### Replication

- [A backup that was taken during the repair of the wire let killed words out](bugs/replication/a-backup-missed-the-repair.md)
- [A clone took its twin's words for its own](bugs/replication/a-clone-took-its-twins-words-for-its-own.md)
- [A closing link for ranges ended its node](bugs/replication/a-closing-range-link-ended-a-node.md)
- [A disk that is lost during a move can need an operator](bugs/replication/a-disk-lost-during-a-move.md)
- [A former home kept its copy after three nodes died together](bugs/replication/a-former-home-keeps-its-copy.md)
- [A disk that was given up brought back a kill that customers never got](bugs/replication/a-given-up-disk-brings-half-a-kill.md)
- [After `cluster recover`, a guest went on serving lost edits as saved](bugs/replication/a-guest-outlived-a-recovery.md)
- [A command that had been given up was carried out later](bugs/replication/a-late-recovery-gave-up-disks.md)
- [A late word on an earlier start stopped a refill](bugs/replication/a-late-word-on-an-earlier-start.md)
- [A power cut that cost one disk needed an operator, if shards were moving](bugs/replication/a-power-cut-amid-moves-needed-an-operator.md)
- [A rack that is cut off just after a witness died can stop a shard](bugs/replication/a-rack-cut-off-just-after-a-witness-died.md)
- [A rebuild dropped an archived story's last keys](bugs/replication/a-rebuild-dropped-an-archived-storys-last-keys.md)
- [A home waited for a dead former home, and `--without` could not end that](bugs/replication/a-rebuilt-shard-waited-for-a-dead-former-home.md)
- [After `cluster recover`, words that were killed under embargo went out](bugs/replication/a-recovery-undid-a-kill.md)
- [A report that was not believed let a late write in](bugs/replication/a-report-that-was-not-believed-counted.md)
- [A returning home ended the other two, and one missed key copied a whole story](bugs/replication/a-returning-home-ended-the-other-two.md)
- [A snapshot took a rival from a former home, and saved steps were dropped](bugs/replication/a-snapshot-took-a-rival-from-a-former-home.md)
- [A confirmed write was cancelled, on a vote that a snapshot took back](bugs/replication/a-snapshot-took-back-a-vote-for-a-cancellation.md)
- [A sound story was called damaged](bugs/replication/a-sound-story-was-called-damaged.md)
- [An edit that crossed an archiving in a blackout was saved in the old story alone](bugs/replication/an-edit-crossed-an-archiving-in-a-blackout.md)
- [An empty home took a late edit from its one source](bugs/replication/an-empty-home-took-a-late-edit.md)
- [After a blackout, an old disk made the good ones drop saved steps](bugs/replication/an-old-disk-made-good-ones-drop-saved-steps.md)
- [An old disk with a pledge in dispute went without a longer one](bugs/replication/an-old-disk-went-without-a-longer-pledge.md)
- [Open: a cloned laptop in dispute saves nothing while a home is down](bugs/replication/clone-waits-for-the-third-home.md)
- [A home dropped steps for a held edit, and left its subscriptions open](bugs/replication/dropped-steps-left-subscriptions-open.md)
- [A large paste left a gap in a snapshot](bugs/replication/gap-in-a-snapshot.md)
- [A story whose log needed over 5/8 of the heap did not load](bugs/replication/large-log-never-loaded.md)
- [A large story might never load again](bugs/replication/large-story-never-loaded.md)
- [After `cluster recover`, an item that went out could be called withdrawn](bugs/replication/lost-votes-withdraw-what-went-out.md)
- [After `cluster recover`, an item's words answered 503 for ever](bugs/replication/lost-words-stopped-customers.md)
- [A newcomer that restarted was complete without its sources' pledges](bugs/replication/newcomer-missed-a-pledge.md)
- [A refilled home counted what a source said before it knew of the new disk](bugs/replication/proof-before-the-news.md)
- [A newcomer inherited a quarantine before the saved steps, and went without them](bugs/replication/quarantine-before-the-steps.md)
- [`cluster recover` forgot the home before last](bugs/replication/recover-forgot-the-home-before-last.md)
- [`cluster recover` ignored the former home, and saved a second content](bugs/replication/recover-ignored-the-former-home.md)
- [`cluster recover` went on without a former home that was switched off](bugs/replication/recover-went-on-without-a-former-home.md)
- [A node that rejoined with a quarantine needed an operator after one lost disk](bugs/replication/rejoining-with-a-quarantine-stalls.md)
- [A home that took its slot back dropped saved steps](bugs/replication/returning-home-dropped-saved-steps.md)
- [Small overdue pledges kept a large one from being passed on](bugs/replication/small-pledges-starved-a-large-one.md)
- [An old pledge came back, and a clone's words were saved twice](bugs/replication/stale-pledge-doubled-words.md)
- [After `cluster recover`, new sign-offs never reached customers](bugs/replication/the-feed-split-after-a-recovery.md)
- [Two complete copies needed an operator when a newcomer and a home were lost](bugs/replication/two-copies-need-an-operator.md)
- [Two pastes left a story in an order that nobody could download](bugs/replication/two-pastes-ruined-a-story.md)

### Search

- [A list's count was one below its rows](bugs/search/a-count-is-below-its-rows.md)
- [A figure was missed in a language with no stemmer](bugs/search/a-figure-was-missed-in-polish.md)
- [A member's list lacked a story, or counted it twice](bugs/search/a-members-list-lacked-a-story.md)
- [A minus sign before a hashtag required it](bugs/search/a-minus-before-a-hashtag-required-it.md)
- [A name straight after an initial was not found](bugs/search/a-name-after-an-initial-was-not-found.md)
- [A page of the list waited for every new story](bugs/search/a-page-waited-for-every-new-story.md)
- [A slow clock still hid a story that was saved just after a blackout](bugs/search/a-slow-clock-hid-a-story-after-a-blackout.md)
- [A slow clock hid the newest story from the desk's list](bugs/search/a-slow-clock-hid-the-newest-story.md)
- [A slow clock kept a reply from being the last word](bugs/search/a-slow-clock-lost-the-last-word.md)
- [A story that was copied back stayed out of one home's lists](bugs/search/a-story-that-was-copied-back-stayed-unlisted.md)
- [A word straight after a colon or a full stop was not found](bugs/search/a-word-after-a-colon-was-not-found.md)
- [An import took a story's summary, and split its formulas](bugs/search/an-import-took-the-summary.md)
- [Archived stories used up the limit of a list](bugs/search/archived-stories-used-up-the-limit.md)
- [Lists are partial for a minute when 1,200 editors arrive at once (open)](bugs/search/arriving-editors-make-lists-partial.md)
- [A whole answer could have a big story in its old state](bugs/search/big-story-listed-in-its-old-state.md)
- [A busy desk's answers were partial without need](bugs/search/busy-search-was-partial-without-need.md)
- [A clock that was set back froze a search](bugs/search/clock-set-back-froze-search.md)
- [A flipped bit in the search index hid a story](bugs/search/flipped-bit-hid-a-story.md)
- ["For me" kept an answered mention](bugs/search/for-me-kept-an-answered-mention.md)
- ["For me" listed stories that had been sent](bugs/search/for-me-listed-sent-stories.md)
- ["For me" misread mentions](bugs/search/for-me-misread-mentions.md)
- [`grep` missed a name that crossing edits formed](bugs/search/grep-missed-a-name-that-crossing-edits-formed.md)
- [`grep` missed a name that search found](bugs/search/grep-missed-what-search-found.md)
- [A story of different words killed all its homes](bugs/search/indexer-ran-out-of-memory.md)
- [The desk's list showed old headlines, and said that it was whole](bugs/search/list-showed-old-headlines.md)
- [One comment ended every list and search](bugs/search/one-comment-ended-all-lists.md)
- [One searcher emptied the others' searches](bugs/search/one-searcher-emptied-others-searches.md)
- [One user's refusal was given to others](bugs/search/one-users-refusal-was-shared.md)
- [Paging dropped stories across a refill or a move](bugs/search/paging-across-a-refill.md)
- [A story that was sent back reached only one of its reporters](bugs/search/returned-copy-reached-one-reporter.md)
- [Rui answered for Rui Costa](bugs/search/rui-answered-for-rui-costa.md)
- [Rui was told of Rui Costa's mentions](bugs/search/rui-was-told-of-rui-costas-mentions.md)
- [Search cut a large story short, and said that it was whole](bugs/search/search-cut-large-stories-short.md)
- [Search said `partial` for 20 s after a blackout](bugs/search/search-is-partial-after-a-blackout.md)
- [Search lagged by over 3 s, and said that it was whole](bugs/search/search-lagged-and-said-whole.md)
- [Search missed "UN's" and "AT&T's", and called its answer whole](bugs/search/search-missed-a-name-with-a-possessive.md)
- [Search missed Greek, Cyrillic and combining accents](bugs/search/search-missed-accents.md)
- [Search missed words after 450,000 different ones, and said that it was whole](bugs/search/search-missed-late-words.md)
- [Search missed words beside invisible marks, and called its answer whole](bugs/search/search-missed-words-beside-invisible-marks.md)
- [Search showed words that were not saved](bugs/search/search-showed-unsaved-words.md)
- [The desk called a list whole on a home that had missed a story](bugs/search/search-whole-on-a-home-that-missed-edits.md)
- [Searches missed words, and found the wrong ones](bugs/search/searches-missed-and-found-the-wrong-words.md)
- [Answers were partial whenever the indexer was behind](bugs/search/stalled-indexer-made-answers-partial.md)
- [After a restore with more shards, the desk forgot that a story was on the wire](bugs/search/successor-lost-its-wire-state.md)
- [A search for "US" found "used"](bugs/search/us-found-used.md)

### Tests

- [A test's browser would not close](bugs/tests/a-browser-would-not-close.md)
- [A test never asserted that its forged text landed](bugs/tests/a-forgery-was-not-asserted.md)
- [A story list erased a copy before its test looked](bugs/tests/a-list-erased-a-copy-before-its-test-looked.md)
- [A missing favicon could fail five browser tests](bugs/tests/a-missing-favicon-failed-five-tests.md)
- [A move began a test's upload anew](bugs/tests/a-move-began-a-tests-upload-anew.md)
- [Property tests drew a new seed in every run](bugs/tests/a-new-seed-in-every-run.md)
- [A test reloaded before its paste was stored](bugs/tests/a-reload-came-before-the-paste-was-stored.md)
- [`bench capacity --servers hocuspocus` printed no report](bugs/tests/a-rival-alone-had-no-report.md)
- [A sleep stood for two nodes hanging up](bugs/tests/a-sleep-stood-for-hanging-up.md)
- [A slow disk's queue was counted a tick late](bugs/tests/a-slow-disks-queue-was-counted-a-tick-late.md)
- [A stall split a test's undo step](bugs/tests/a-stall-split-a-tests-undo-step.md)
- [A test's stub signalled an edit that it already had](bugs/tests/a-stub-signalled-a-repeated-edit.md)
- [A test closed its tab before the receipt had come](bugs/tests/a-tab-closed-before-its-receipt-came.md)
- [A test demanded two pushes that the feed could reorder](bugs/tests/a-test-demanded-an-order-that-the-feed-lacks.md)
- [A test typed before the caret was back](bugs/tests/a-test-typed-before-the-caret-was-back.md)
- [A test undid for ever](bugs/tests/a-test-undid-for-ever.md)
- [The test of backlogs was made easier](bugs/tests/backlogs-got-an-easier-test.md)
- [The test of twenty backlogs timed a guest that had no readers](bugs/tests/backlogs-timed-a-guest-with-no-readers.md)
- [Some checks could not fail](bugs/tests/checks-that-showed-nothing.md)
- [Some expected failures were not among the known issues](bugs/tests/expected-failures-were-not-listed.md)
- [The tests of a failover were loosened](bugs/tests/failover-tests-were-loosened.md)
- [Firefox sometimes dialled before its penalty was counted](bugs/tests/firefox-dialled-before-its-penalty.md)
- [Tests demanded five seconds beside the rest of the suite](bugs/tests/five-seconds-by-the-clock.md)
- [Issuing tokens used up the wait for a cluster](bugs/tests/issuing-tokens-used-up-a-wait.md)
- [Long web tests ran out of time on full processors](bugs/tests/long-web-tests-ran-out-of-time.md)
- [One seed judged a lossy rack](bugs/tests/one-seed-judged-a-lossy-rack.md)
- [Eight other checks were loosened](bugs/tests/other-checks-were-loosened.md)
- [A backup's progress was taken for a second error](bugs/tests/progress-was-taken-for-an-error.md)
- [A test needed readers to be waiting by luck](bugs/tests/readers-had-to-be-waiting-by-luck.md)
- [Fault scenes ran without the access lease](bugs/tests/scenes-ran-without-the-lease.md)
- [Slow storage stopped a test's typing](bugs/tests/slow-storage-stopped-a-tests-typing.md)
- [A test counted ZooKeeper's sockets after a sleep](bugs/tests/sockets-were-counted-after-a-sleep.md)
- [Tests could lose their ports](bugs/tests/tests-could-lose-their-ports.md)
- [The cards' oracle used the product's own statuses](bugs/tests/the-cards-oracle-used-the-products-status.md)
- [The simulator's oracle missed a clone's step](bugs/tests/the-oracle-missed-a-clones-step.md)
- [The wire's judges were loosened](bugs/tests/the-wires-judges-were-loosened.md)
- [Two tests of the editor failed on a quicker machine](bugs/tests/two-browser-tests-on-a-quicker-machine.md)
- [`UpTest` deleted a folder that was in use](bugs/tests/up-test-deleted-a-folder-in-use.md)
- [The witnesses came with looser tests](bugs/tests/witnesses-loosened-tests.md)

### Wire scripts and backups

- [A 410 told a customer of a kill that it had not bought](bugs/wire-scripts-and-backups/a-410-told-of-an-unbought-kill.md)
- [Words that always got 504 kept their hold back](bugs/wire-scripts-and-backups/a-504-kept-a-hold-back.md)
- [A backlog froze a customer's saved place](bugs/wire-scripts-and-backups/a-backlog-froze-a-checkpoint.md)
- [A backup counted its internal stories](bugs/wire-scripts-and-backups/a-backup-counted-internal-stories.md)
- [Every backup to some shares failed at its last step](bugs/wire-scripts-and-backups/a-backup-failed-on-a-share.md)
- [A backup had a successor, and not its archiving (partly open)](bugs/wire-scripts-and-backups/a-backup-spanned-an-archiving.md)
- [A request got 200 for a sign-off with another revision](bugs/wire-scripts-and-backups/a-body-got-another-revisions-answer.md)
- [After a change of key, a restore barred sound laptops](bugs/wire-scripts-and-backups/a-change-of-key-barred-laptops-after-a-restore.md)
- [A clean backup brought back a purged name](bugs/wire-scripts-and-backups/a-clean-backup-brought-back-a-purged-name.md)
- [A clock that was set back shut admins out of a node](bugs/wire-scripts-and-backups/a-clock-set-back-shut-admins-out.md)
- [A confirmed write was not in the successor](bugs/wire-scripts-and-backups/a-confirmed-write-was-not-in-the-successor.md)
- [`restore` and `up` in a copied cluster folder changed the original](bugs/wire-scripts-and-backups/a-copied-folder-changed-the-original.md)
- [A correction before `confirm` stopped nothing](bugs/wire-scripts-and-backups/a-correction-before-confirm-stopped-nothing.md)
- [A correction gave way to an update that was never pushed](bugs/wire-scripts-and-backups/a-correction-gave-way-to-nothing.md)
- [One dead home stopped a story's scripts, once a write had crossed its cancellation](bugs/wire-scripts-and-backups/a-crossed-cancellation-stops-scripts.md)
- [A customer got the correction of an item that it never could have had](bugs/wire-scripts-and-backups/a-customer-got-an-item-it-never-could-have-had.md)
- [A customer had everything unnoted, and then missed its kills](bugs/wire-scripts-and-backups/a-customer-had-everything-unnoted.md)
- [A node that was cut off searched for revoked users](bugs/wire-scripts-and-backups/a-cut-off-node-searched-for-revoked-users.md)
- [A cut-off node went by an old purchase](bugs/wire-scripts-and-backups/a-cut-off-node-went-by-an-old-purchase.md)
- [A dead follower was forgotten](bugs/wire-scripts-and-backups/a-dead-follower-was-forgotten.md)
- [With a triple down, a deliverer that took over pushed nothing](bugs/wire-scripts-and-backups/a-deliverer-could-not-take-over-without-a-triple.md)
- [A deliverer discarded the last copy of a customer's place](bugs/wire-scripts-and-backups/a-deliverer-discarded-the-last-copy-of-a-place.md)
- [A deliverer that got its turn back kept its old place](bugs/wire-scripts-and-backups/a-deliverer-kept-its-old-place.md)
- [A customer fetched items as its desk was dropped, and never got their kills](bugs/wire-scripts-and-backups/a-dropped-desk-lost-its-kills.md)
- [A node's death left a dropped desk open for good](bugs/wire-scripts-and-backups/a-dropped-desk-never-ended.md)
- [A node that started with a fast clock broke an embargo](bugs/wire-scripts-and-backups/a-fast-clock-broke-an-embargo.md)
- [A sign-off that was only filed went out after an archiving](bugs/wire-scripts-and-backups/a-filed-sign-off-went-out-after-an-archiving.md)
- [A story's first PUT showed as an empty story](bugs/wire-scripts-and-backups/a-first-put-showed-as-an-empty-story.md)
- [The twin of a first PUT spoiled its tag](bugs/wire-scripts-and-backups/a-first-puts-twin-spoiled-its-tag.md)
- [After an upgrade from 0.1.0, a customer's first record hid a kill](bugs/wire-scripts-and-backups/a-first-record-after-an-upgrade-hid-a-kill.md)
- [A followed folder had neither a purged story nor its successor](bugs/wire-scripts-and-backups/a-follower-purged-before-it-had-the-successor.md)
- [A forgotten option sold more, or stopped the kills](bugs/wire-scripts-and-backups/a-forgotten-option-changed-a-sale.md)
- [After a restart, a former buyer never got a correction](bugs/wire-scripts-and-backups/a-former-buyer-lost-a-correction.md)
- [A dead former home made `revoke` and `archive` fail](bugs/wire-scripts-and-backups/a-former-home-failed-every-order.md)
- [With many delayed items, the feed withheld kills from healthy shards](bugs/wire-scripts-and-backups/a-full-cursor-withheld-kills.md)
- [A story with too many sign-offs refused kills](bugs/wire-scripts-and-backups/a-full-story-refused-kills.md)
- [A gap in a followed folder marked finished successors as unfinished](bugs/wire-scripts-and-backups/a-gap-unfinished-successors.md)
- [A PUT with a good tag got 412 after 100 that changed nothing](bugs/wire-scripts-and-backups/a-good-tag-gets-412-after-many-repeats.md)
- [A held-up request brought back an old purchase](bugs/wire-scripts-and-backups/a-held-up-request-brought-back-a-purchase.md)
- [A held-up write landed after a later one of the other kind](bugs/wire-scripts-and-backups/a-held-up-write-landed-in-a-quiet-text.md)
- [A hold waited behind words that could not be permitted](bugs/wire-scripts-and-backups/a-hold-waited-behind-delayed-words.md)
- [A hold waited behind delayed words if a correction followed it](bugs/wire-scripts-and-backups/a-hold-waited-behind-its-correction.md)
- [A former buyer got a hold, and never its lifting](bugs/wire-scripts-and-backups/a-hold-was-never-lifted-for-a-former-buyer.md)
- [After a loss, every customer got the headlines of killed items](bugs/wire-scripts-and-backups/a-kill-after-a-loss-had-unbought-words.md)
- [After a restore, a kill missed a customer who had the item](bugs/wire-scripts-and-backups/a-kill-after-a-restore-missed-a-buyer.md)
- [It took a request to find that homes had stalled](bugs/wire-scripts-and-backups/a-kill-found-out-about-a-stall.md)
- [A hold or a kill that 0.1.0 listed got 404 after the upgrade](bugs/wire-scripts-and-backups/a-kill-from-0.1.0-gets-404.md)
- [A kill in a heavy story waited behind its readers, and got 503](bugs/wire-scripts-and-backups/a-kill-waited-behind-readers.md)
- [A kill waited for `confirm`, behind words that filled the cursor](bugs/wire-scripts-and-backups/a-kill-waited-behind-words-for-confirm.md)
- [A story in "English" went to no buyer of en](bugs/wire-scripts-and-backups/a-language-that-was-no-tag.md)
- [A laptop took a trial restore for its own cluster](bugs/wire-scripts-and-backups/a-laptop-took-a-trial-restore-for-its-cluster.md)
- [A backlog of over 2,000 revised items was slow](bugs/wire-scripts-and-backups/a-large-backlog-was-slow.md)
- [A late buyer got old words, and not their correction](bugs/wire-scripts-and-backups/a-late-buyer-got-words-without-their-correction.md)
- [An editor was not told that her kill was too late](bugs/wire-scripts-and-backups/a-late-kill-was-not-reported.md)
- [A kill that was filed late was never pushed](bugs/wire-scripts-and-backups/a-late-kill-was-passed-over.md)
- [A late copy of a PUT with no tag spoiled the next tag](bugs/wire-scripts-and-backups/a-late-twin-spoils-a-tag.md)
- [A script's unanswered write could land beside later keys](bugs/wire-scripts-and-backups/a-late-write-lands-beside-later-keys.md)
- [A customer's leaked secret could not be replaced](bugs/wire-scripts-and-backups/a-leaked-secret-could-not-be-replaced.md)
- [After a restore, an item was "held" while customers used it](bugs/wire-scripts-and-backups/a-live-item-was-called-held.md)
- [A long audit stopped a purge](bugs/wire-scripts-and-backups/a-long-audit-stopped-a-purge.md)
- [A long headline was cut when it was read](bugs/wire-scripts-and-backups/a-long-headline-was-cut-when-read.md)
- [The tag of a customer's lost record came back](bugs/wire-scripts-and-backups/a-lost-customers-tag-came-back.md)
- [An item that was released after the backup could not be killed](bugs/wire-scripts-and-backups/a-lost-item-could-not-be-killed.md)
- [A push customer whose record was lost missed a kill](bugs/wire-scripts-and-backups/a-lost-push-customer-misses-a-kill.md)
- [A lost record cancelled what its customer was owed](bugs/wire-scripts-and-backups/a-lost-record-cancelled-what-was-owed.md)
- [A customer whose record was lost misses a correction (open)](bugs/wire-scripts-and-backups/a-lost-record-drops-a-correction.md)
- [A customer that had an item only by a lost update missed its correction](bugs/wire-scripts-and-backups/a-lost-update-hides-a-correction.md)
- [A customer whose URL was lost, but not its record, missed a kill](bugs/wire-scripts-and-backups/a-lost-url-cost-a-kill.md)
- [A formatted table whose rows keep moving gains marks, until its PUTs get 413](bugs/wire-scripts-and-backups/a-moving-table-gains-marks.md)
- [A script's new line became a bullet](bugs/wire-scripts-and-backups/a-new-line-became-a-bullet.md)
- [Setting only a customer's URL gave it every item](bugs/wire-scripts-and-backups/a-new-url-sold-everything.md)
- [A PUT put a note in the wrong row, though rows had names](bugs/wire-scripts-and-backups/a-note-in-the-wrong-named-row.md)
- [A second of trouble cost a customer a correction](bugs/wire-scripts-and-backups/a-passing-refusal-cost-a-correction.md)
- [A PATCH inserted `false` as a word](bugs/wire-scripts-and-backups/a-patch-inserts-false-as-a-word.md)
- [A paused `archive` hung (open)](bugs/wire-scripts-and-backups/a-paused-archive-hung.md)
- [A paused node took an expired token's edits](bugs/wire-scripts-and-backups/a-paused-node-took-an-expired-tokens-edits.md)
- [A customer whose URL and place were both lost could miss a kill](bugs/wire-scripts-and-backups/a-place-that-nobody-remembers.md)
- [A plain `put` undid a correction](bugs/wire-scripts-and-backups/a-plain-put-undid-a-correction.md)
- [A purge left the words in the operator's own folder](bugs/wire-scripts-and-backups/a-purge-left-the-restored-stores.md)
- [A purge passed over an idle store that had only the feed's log](bugs/wire-scripts-and-backups/a-purge-passed-over-an-idle-store.md)
- [A purge took an update for a correction](bugs/wire-scripts-and-backups/a-purge-took-an-update-for-a-correction.md)
- [A push dropped its URL's password](bugs/wire-scripts-and-backups/a-push-ignored-parts-of-http.md)
- [A push ignored `Retry-After`](bugs/wire-scripts-and-backups/a-push-ignored-retry-after.md)
- [A push permit outlived a suspension](bugs/wire-scripts-and-backups/a-push-permit-outlived-a-suspension.md)
- [A push tried only its host's first address](bugs/wire-scripts-and-backups/a-push-tried-one-address.md)
- [A PUT dissolved a table and a ranking](bugs/wire-scripts-and-backups/a-put-dissolved-a-table.md)
- [A PUT of new figures moved a colleague's note to another row (partly open)](bugs/wire-scripts-and-backups/a-put-moved-a-note-to-another-row.md)
- [A PUT moved bold from a name onto a figure](bugs/wire-scripts-and-backups/a-put-moved-bold-onto-a-figure.md)
- [A PUT gets 413 in a very long story (open)](bugs/wire-scripts-and-backups/a-put-of-a-very-long-story-gets-413.md)
- [A PUT of a few words could end a node (fixed)](bugs/wire-scripts-and-backups/a-put-took-memory-unasked.md)
- [A quiet text forgot that a correction was taken in](bugs/wire-scripts-and-backups/a-quiet-text-forgot-a-taken-in-correction.md)
- [A rebuild took a refused update from an offer that had lost its race](bugs/wire-scripts-and-backups/a-rebuild-adopted-a-beaten-offer.md)
- [A rebuild ended a resumed customer's pushes, and resumed a revoked one's](bugs/wire-scripts-and-backups/a-rebuild-got-pushes-wrong.md)
- [A rebuild undid a purge](bugs/wire-scripts-and-backups/a-rebuild-undid-a-purge.md)
- [A kill that got 422 went out through an archived story's successor (open during an upgrade)](bugs/wire-scripts-and-backups/a-refused-kill-went-out-through-a-successor.md)
- [A retry was refused for lack of room, although its first attempt went out](bugs/wire-scripts-and-backups/a-refused-retry-went-out.md)
- [A user whose PUT got 412 was listed as a writer](bugs/wire-scripts-and-backups/a-refused-user-was-listed-as-a-writer.md)
- [A repeated PATCH of fields got a rival's tag](bugs/wire-scripts-and-backups/a-repeated-patch-got-a-rivals-tag.md)
- [A repeated PUT got a tag that no text had had](bugs/wire-scripts-and-backups/a-repeated-put-got-a-made-up-tag.md)
- [A repeated PUT was made twice](bugs/wire-scripts-and-backups/a-repeated-put-was-made-twice.md)
- [A robot that repeated its file was locked out](bugs/wire-scripts-and-backups/a-repeating-robot-was-locked-out.md)
- [A restarted deliverer pushed old revisions after newer ones](bugs/wire-scripts-and-backups/a-restarted-deliverer-pushed-old-revisions.md)
- [A restarted node served no customer while the records' homes were down](bugs/wire-scripts-and-backups/a-restarted-node-had-no-customers.md)
- [A restore or a rebuild cancelled a write that had been saved](bugs/wire-scripts-and-backups/a-restore-cancelled-a-saved-write.md)
- [A restore ignored the old folder's receipt keys](bugs/wire-scripts-and-backups/a-restore-ignored-the-folders-receipt-keys.md)
- [A restore took no notice that the old cluster still ran](bugs/wire-scripts-and-backups/a-restore-ignored-the-running-cluster.md)
- [A restore listed a refused update, and renumbered a hold](bugs/wire-scripts-and-backups/a-restore-listed-a-refused-update.md)
- [A restore lost the audit of a story that was purged since the backup](bugs/wire-scripts-and-backups/a-restore-lost-a-purged-storys-audit.md)
- [After a restore, a refused sign-off went out, and one that had gone out was called withdrawn](bugs/wire-scripts-and-backups/a-restore-lost-the-votes.md)
- [A restore without the old folder reopened an archived story](bugs/wire-scripts-and-backups/a-restore-reopened-an-archived-story.md)
- [A restore without the old folder reopened archived stories, and only said so](bugs/wire-scripts-and-backups/a-restore-reopened-archived-stories.md)
- [A restore brought back a revoked customer's token](bugs/wire-scripts-and-backups/a-restore-undid-a-pollers-revocation.md)
- [A restore undid `customer set`](bugs/wire-scripts-and-backups/a-restore-undid-customer-set.md)
- [A hold or a kill that was taken during a backup could lose its slug](bugs/wire-scripts-and-backups/a-restored-kill-lost-its-slug.md)
- [A restored story showed a list that was not enforced](bugs/wire-scripts-and-backups/a-restored-list-was-not-enforced.md)
- [After an outage, a kill that was sent again got 503 for good](bugs/wire-scripts-and-backups/a-retried-kill-got-503-for-good.md)
- [A disk that returned undid a later `customer set`](bugs/wire-scripts-and-backups/a-returned-disk-undid-customer-set.md)
- [`restore` missed an archiving when a folder's name was used again](bugs/wire-scripts-and-backups/a-reused-folder-name-hid-an-archiving.md)
- [A revoked customer was still pushed the wire](bugs/wire-scripts-and-backups/a-revoked-customer-was-still-pushed.md)
- [A robot slowed with each write, and was refused within a night](bugs/wire-scripts-and-backups/a-robot-slowed-with-each-write.md)
- [A running deliverer erased a lost customer's place](bugs/wire-scripts-and-backups/a-running-deliverer-erased-a-place.md)
- [A script stripped a replaced figure](bugs/wire-scripts-and-backups/a-script-stripped-a-figure.md)
- [A second restore forgot the first one's questions](bugs/wire-scripts-and-backups/a-second-restore-forgot-the-first-ones-questions.md)
- [A second restore of one backup undid `customer set`](bugs/wire-scripts-and-backups/a-second-restore-undid-customer-set.md)
- [A private story that was shared could not be imported](bugs/wire-scripts-and-backups/a-shared-private-story-could-not-be-imported.md)
- [One poll at a node with a slow clock made the feed miss an item for good](bugs/wire-scripts-and-backups/a-slow-clock-lost-a-delayed-item.md)
- [A slow handshake made an old PUT look new](bugs/wire-scripts-and-backups/a-slow-handshake-made-an-old-put-new.md)
- [A node that was only slow refused honest edits](bugs/wire-scripts-and-backups/a-slow-node-refused-honest-edits.md)
- [`cluster recover` from a stale disk gave a customer every item](bugs/wire-scripts-and-backups/a-stale-disk-gave-unbought-words.md)
- [A successor lost an import's source and status](bugs/wire-scripts-and-backups/a-successor-lost-an-imports-status.md)
- [A story that was archived twice lost its wire items](bugs/wire-scripts-and-backups/a-successor-lost-its-wire-items.md)
- [A successor of a story with a lost list admitted nobody](bugs/wire-scripts-and-backups/a-successor-of-stand-ins-admitted-nobody.md)
- [A tab in a slug made NewsML-G2 invalid](bugs/wire-scripts-and-backups/a-tab-made-newsml-invalid.md)
- [A push that got a 2xx was repeated for ever](bugs/wire-scripts-and-backups/a-taken-push-was-repeated.md)
- [A takeover cost a slow customer a correction](bugs/wire-scripts-and-backups/a-takeover-cost-a-customer-a-correction.md)
- [After a takeover, a revision that had been left out was pushed](bugs/wire-scripts-and-backups/a-takeover-pushed-a-revision-that-was-left-out.md)
- [A deliverer that woke from a pause pushed old revisions](bugs/wire-scripts-and-backups/a-woken-deliverer-pushed-old-revisions.md)
- [A machine that woke from a suspension trusted old proofs](bugs/wire-scripts-and-backups/a-woken-machine-trusted-old-proofs.md)
- [A node that woke from a suspension ended embargoes late](bugs/wire-scripts-and-backups/a-woken-node-ended-embargoes-late.md)
- [A write that changed nothing gave an imported story today's date](bugs/wire-scripts-and-backups/a-write-of-nothing-changed-an-imports-date.md)
- [After a wrong `--trust-copy`, a kill came back to its story and never reached customers](bugs/wire-scripts-and-backups/a-wrong-trust-hid-a-kill.md)
- [An abandoned PUT replaced a later text](bugs/wire-scripts-and-backups/abandoned-put-replaced-a-later-text.md)
- [An abandoned PUT overtook a later one](bugs/wire-scripts-and-backups/an-abandoned-put-overtook-a-later-one.md)
- [An abandoned sale undid a later `customer set`](bugs/wire-scripts-and-backups/an-abandoned-sale-undid-a-later-one.md)
- [`archive` chose an archived story as the successor](bugs/wire-scripts-and-backups/an-archived-story-became-a-successor.md)
- [An item whose embargo ended during a move was never pushed](bugs/wire-scripts-and-backups/an-embargo-ended-during-a-move.md)
- [An embargo ended late on full processors](bugs/wire-scripts-and-backups/an-embargo-ended-late.md)
- [`backup` and `archive` could take an emptied disk for a copy, and leave out saved words](bugs/wire-scripts-and-backups/an-emptied-disk-was-read-as-a-copy.md)
- [An empty disk vouched for a revoked admin](bugs/wire-scripts-and-backups/an-empty-disk-vouched-for-a-revoked-admin.md)
- [An export kept an earlier one's files of stories that had since been restricted](bugs/wire-scripts-and-backups/an-export-kept-the-files-of-an-earlier-one.md)
- [An export was refused or changed by an import](bugs/wire-scripts-and-backups/an-export-was-refused-or-changed-by-import.md)
- [An exported table of results was too large to import](bugs/wire-scripts-and-backups/an-exported-table-was-too-large-to-import.md)
- [One hour's embargoes could grow until they stopped the feed](bugs/wire-scripts-and-backups/an-hours-embargoes-had-no-bound.md)
- [An id that had only an access list had fields](bugs/wire-scripts-and-backups/an-id-with-only-a-list-has-fields.md)
- [An import misread variables, selectors and hidden words](bugs/wire-scripts-and-backups/an-import-misread-variables-selectors-and-hidden-words.md)
- [An import put Word's comments into the story](bugs/wire-scripts-and-backups/an-import-put-words-comments-into-the-story.md)
- [An imported footnote changed a figure](bugs/wire-scripts-and-backups/an-imported-footnote-changed-a-figure.md)
- [An imported table had figures in the wrong column](bugs/wire-scripts-and-backups/an-imported-table-had-figures-in-the-wrong-column.md)
- [An import's uri outlived a purge](bugs/wire-scripts-and-backups/an-imports-uri-outlived-a-purge.md)
- [An interrupted `archive --again` sent people to a story that did not exist](bugs/wire-scripts-and-backups/an-interrupted-archive-named-a-missing-story.md)
- [An old follower cut off a folder's newer parts](bugs/wire-scripts-and-backups/an-old-follower-cut-off-newer-parts.md)
- [A kill from an earlier build made the whole feed answer 500](bugs/wire-scripts-and-backups/an-old-kill-broke-the-feed.md)
- [A kill from an earlier build withdrew a release that customers had](bugs/wire-scripts-and-backups/an-old-kill-withdrew-what-had-gone-out.md)
- [A PUT left an old link on new words](bugs/wire-scripts-and-backups/an-old-link-on-new-words.md)
- [An older backup replaced a newer one](bugs/wire-scripts-and-backups/an-older-backup-replaced-a-newer.md)
- [A private story that was opened came back private](bugs/wire-scripts-and-backups/an-opened-private-story-was-imported-as-private.md)
- [An overdue retry sent stale words after a newer correction or a kill](bugs/wire-scripts-and-backups/an-overdue-retry-sent-stale-words.md)
- [A PUT that overlapped its own repeat got 500](bugs/wire-scripts-and-backups/an-overlapping-put-got-500.md)
- [An `archive` that its repeat overtook ended with a stack trace](bugs/wire-scripts-and-backups/an-overtaken-archive-printed-a-stack-trace.md)
- [A restore brought back a customer's replaced record](bugs/wire-scripts-and-backups/an-overtaken-customer-set-left-its-note.md)
- [A PUT that a key had overtaken landed after a restart](bugs/wire-scripts-and-backups/an-overtaken-put-landed-after-a-restart.md)
- [An unanswered PATCH landed a minute later](bugs/wire-scripts-and-backups/an-unanswered-patch-landed-a-minute-later.md)
- [After the upgrade, a release was pushed again after its hold](bugs/wire-scripts-and-backups/an-upgrade-pushed-held-words-again.md)
- [An import of XHTML lost the rest of the story](bugs/wire-scripts-and-backups/an-xhtml-import-lost-the-rest-of-the-story.md)
- [`archive` abandoned a successor in which people had saved words](bugs/wire-scripts-and-backups/archive-abandoned-saved-words.md)
- [`archive --again` dropped an embargo](bugs/wire-scripts-and-backups/archive-again-dropped-an-embargo.md)
- [`archive` dropped a half-typed embargo's block](bugs/wire-scripts-and-backups/archive-dropped-a-half-typed-embargo.md)
- [`archive` gave up on homes that were running, and did not say why](bugs/wire-scripts-and-backups/archive-gave-up-on-busy-homes.md)
- [`archive` ran out at 1,000 stories](bugs/wire-scripts-and-backups/archive-ran-out.md)
- [`archive` saved one mark at a time](bugs/wire-scripts-and-backups/archive-saved-one-mark-at-a-time.md)
- [Archiving can open a restricted story](bugs/wire-scripts-and-backups/archiving-opens-a-restricted-story.md)
- [A backup exited with 0 and lacked every archiving](bugs/wire-scripts-and-backups/backup-lacked-every-archiving.md)
- [A backup could leave a gap in the feed](bugs/wire-scripts-and-backups/backup-left-a-gap-in-the-feed.md)
- [A backup during a fault could take unsaved edits for saved](bugs/wire-scripts-and-backups/backup-took-unsaved-edits.md)
- [Valid ninjs was refused because its roles named formats](bugs/wire-scripts-and-backups/bodies-with-roles-for-formats-were-refused.md)
- [`cat` waited for ever if its node stopped in the middle of the answer](bugs/wire-scripts-and-backups/cat-hung-in-an-answer.md)
- [Commands gave up on long answers, and went on downloading them](bugs/wire-scripts-and-backups/commands-gave-up-on-long-answers.md)
- [Commands knew only the nodes that they started with](bugs/wire-scripts-and-backups/commands-knew-only-their-first-nodes.md)
- [`customer set` stored names that matched nothing](bugs/wire-scripts-and-backups/customer-set-misread-its-words.md)
- [A node with a damaged `orders.json` forgot every revocation, and still vouched](bugs/wire-scripts-and-backups/damaged-orders-were-forgotten.md)
- [With many sets of homes down, one set's delayed items waited for another](bugs/wire-scripts-and-backups/delayed-items-wait-for-other-homes.md)
- [After a takeover, each revision of a backlog waited 2.5 s](bugs/wire-scripts-and-backups/each-revision-of-a-backlog-waited.md)
- [A followed folder could not be restored after an archiving](bugs/wire-scripts-and-backups/followed-folder-with-two-copies.md)
- [The shipped balancer and units had gaps](bugs/wire-scripts-and-backups/gaps-in-the-shipped-configuration.md)
- [A few stories full of heavy sign-offs could take a node's whole heap](bugs/wire-scripts-and-backups/heavy-sign-offs-ended-a-node.md)
- [Held words were never pushed after a split (unchanged)](bugs/wire-scripts-and-backups/held-words-were-not-pushed-after-a-split.md)
- [An item that went out was called "withdrawn before it went out"](bugs/wire-scripts-and-backups/item-that-went-out-called-withdrawn.md)
- [Junk in a story's history stops every PUT to it (partly open)](bugs/wire-scripts-and-backups/junk-stopped-every-put.md)
- [A kill was refused because it followed withdrawn words](bugs/wire-scripts-and-backups/kill-of-withdrawn-words-refused.md)
- [An item that was killed under embargo went out](bugs/wire-scripts-and-backups/killed-item-went-out.md)
- [Killed words could be a customer's last post](bugs/wire-scripts-and-backups/killed-words-were-the-last-post.md)
- [Kills that were lost with a customer's URL](bugs/wire-scripts-and-backups/kills-lost-with-a-url.md)
- [One story that was too large to load failed every backup](bugs/wire-scripts-and-backups/large-story-failed-every-backup.md)
- [A hold that was sent twice let withdrawn words out](bugs/wire-scripts-and-backups/late-attempt-undid-a-withdrawal.md)
- [An item that was killed as its embargo ended reached only some customers](bugs/wire-scripts-and-backups/late-kill-reaches-only-some.md)
- [A late PUT replaced a later one that had changed nothing](bugs/wire-scripts-and-backups/late-put-replaced-an-unchanged-text.md)
- [A PUT that was held up before its node replaces a later text (partly open)](bugs/wire-scripts-and-backups/late-put-still-replaces.md)
- [Customers whose records were lost got every item](bugs/wire-scripts-and-backups/lost-customers-got-everything.md)
- [A lost purchase or mark hid kills](bugs/wire-scripts-and-backups/lost-purchases-hid-kills.md)
- [Once customers' records were lost, no words were pushed](bugs/wire-scripts-and-backups/lost-records-stopped-all-pushes.md)
- [After a loss, a kill had a lower version than the words that it killed](bugs/wire-scripts-and-backups/lost-revisions-were-used-again.md)
- [A customer's made-up cursors slowed every key](bugs/wire-scripts-and-backups/made-up-cursors-slowed-every-key.md)
- [Many heavy sign-offs of one story stopped the whole feed](bugs/wire-scripts-and-backups/many-sign-offs-stopped-the-feed.md)
- [A story in ninjs 2 was imported with its tags as words](bugs/wire-scripts-and-backups/ninjs-2-was-imported-as-markup.md)
- [One bad story cost the whole backup](bugs/wire-scripts-and-backups/one-bad-story-cost-the-whole-backup.md)
- [One bold word stopped the PATCHes of a long story](bugs/wire-scripts-and-backups/one-bold-word-stopped-patches.md)
- [One editor could fill a story's sign-offs, and keep colleagues from correcting it](bugs/wire-scripts-and-backups/one-editor-filled-a-storys-sign-offs.md)
- [One flipped bit voided a whole backup](bugs/wire-scripts-and-backups/one-flipped-bit-voided-a-backup.md)
- [One item that a customer could not take held back all its kills](bugs/wire-scripts-and-backups/one-item-held-back-all-kills.md)
- [One item in NewsML-G2 ended node after node](bugs/wire-scripts-and-backups/one-newsml-item-ended-nodes.md)
- [One sign-off stopped the feed for good](bugs/wire-scripts-and-backups/one-sign-off-stopped-the-feed.md)
- [After a rebuild, one story that did not load kept the whole wire closed](bugs/wire-scripts-and-backups/one-story-kept-the-wire-closed.md)
- [A few stories that got 503 stopped a whole export](bugs/wire-scripts-and-backups/one-story-stopped-an-export.md)
- [Three things that the operations guide said were not so](bugs/wire-scripts-and-backups/operations-guide-was-untrue.md)
- [Pushes never followed a customer to its new address](bugs/wire-scripts-and-backups/pushes-stayed-with-an-old-address.md)
- [`put` replaced a later figure after a lost answer](bugs/wire-scripts-and-backups/put-took-a-new-tag-after-a-lost-answer.md)
- [Racing kills could make a story's sign-offs too large to load](bugs/wire-scripts-and-backups/racing-kills-outgrow-a-storys-sign-offs.md)
- [A new customer got words, and never their hold](bugs/wire-scripts-and-backups/recent-words-came-without-their-hold.md)
- [`cluster recover` missed damage that nobody had asked for](bugs/wire-scripts-and-backups/recover-missed-unasked-damage.md)
- [Nine refused items freeze a customer's place (open)](bugs/wire-scripts-and-backups/refused-items-freeze-a-place.md)
- [A kill that a customer did not take stopped all its words](bugs/wire-scripts-and-backups/refused-kills-starved-all-words.md)
- [A PUT of the headline, or one that got 412, changed the text](bugs/wire-scripts-and-backups/refused-put-changed-the-text.md)
- [The release after a late hold had a lower revision than older words](bugs/wire-scripts-and-backups/release-after-late-hold-ignored.md)
- [`restore` repeated an archiving from a rehearsal](bugs/wire-scripts-and-backups/restore-guessed-at-earlier-clusters.md)
- [`restore` mishandled damaged sign-offs and customers](bugs/wire-scripts-and-backups/restore-mishandled-damaged-wire-records.md)
- [`restore` took the folder of a cluster that had run](bugs/wire-scripts-and-backups/restore-took-a-used-folder.md)
- [A restricted story's successor began open](bugs/wire-scripts-and-backups/restricted-successor-began-open.md)
- [Sending a sign-off again broke a new embargo](bugs/wire-scripts-and-backups/retry-broke-a-new-embargo.md)
- [A revoked admin read and archived stories through a node that was down](bugs/wire-scripts-and-backups/revoked-admin-gave-orders.md)
- [A node that was alone showed a revoked admin its own copies](bugs/wire-scripts-and-backups/revoked-admin-reads-local-copies.md)
- [A revoked user's edits are saved through a node that has not heard](bugs/wire-scripts-and-backups/revoked-users-edits-saved.md)
- [Scripts' writes starve on overloaded processors (open)](bugs/wire-scripts-and-backups/scripts-writes-starve.md)
- [A second archiving opened a line's sign-offs](bugs/wire-scripts-and-backups/second-archiving-opened-sign-offs.md)
- [Sign-offs, even refused ones, could fill the disks past every quota](bugs/wire-scripts-and-backups/sign-offs-passed-the-daily-limit.md)
- [Spare lanes made a cursor too long to send](bugs/wire-scripts-and-backups/spare-lanes-made-a-cursor-too-long.md)
- [A PUT with `If-Match` deleted words that its script had not seen](bugs/wire-scripts-and-backups/tagged-put-deleted-other-words.md)
- [Take numbers repeated after a restore](bugs/wire-scripts-and-backups/take-numbers-repeated-after-a-restore.md)
- [The copy from before a rebuild was not durable](bugs/wire-scripts-and-backups/the-copy-from-before-a-rebuild-was-not-durable.md)
- [The feed lists a killed item's headline](bugs/wire-scripts-and-backups/the-feed-lists-a-killed-headline.md)
- [A cluster's first customer record did not bind nodes beyond a cut](bugs/wire-scripts-and-backups/the-first-record-did-not-cross-a-cut.md)
- [The first import that applied style sheets misread tables and drawn words](bugs/wire-scripts-and-backups/the-first-style-sheets-were-misapplied.md)
- [The first text of an imported flash was refused](bugs/wire-scripts-and-backups/the-first-text-of-an-imported-flash-was-refused.md)
- [The follower fell behind while shards moved](bugs/wire-scripts-and-backups/the-follower-fell-behind-in-a-move.md)
- [The follower stopped behind one large story](bugs/wire-scripts-and-backups/the-follower-stopped-behind-one-story.md)
- [The push lag fell to zero when the deliverer died](bugs/wire-scripts-and-backups/the-push-lag-fell-to-zero.md)
- [On full processors, the repair after `cluster recover` began again for ever](bugs/wire-scripts-and-backups/the-repair-began-again-for-ever.md)
- [The repair after `cluster recover` kept the wire closed for eight minutes](bugs/wire-scripts-and-backups/the-repair-kept-the-wire-closed-for-minutes.md)
- [The turn was neither exclusive nor tied to delivering](bugs/wire-scripts-and-backups/the-turn-was-not-tied-to-delivering.md)
- [`token` did not give an old folder its id](bugs/wire-scripts-and-backups/token-did-not-write-an-old-folders-id.md)
- [Two more kinds of abandoned write landed late](bugs/wire-scripts-and-backups/two-more-abandoned-writes-landed.md)
- [Two refused corrections held up the next ones](bugs/wire-scripts-and-backups/two-refused-corrections-held-up-the-next.md)
- [Copies of votes could outgrow the bound on a story's sign-offs](bugs/wire-scripts-and-backups/votes-outgrew-a-storys-sign-offs.md)
- [The words before a large paste seemed to have no receipt (no bug)](bugs/wire-scripts-and-backups/words-before-a-paste-had-no-receipt.md)
- [After sign-offs had crossed, the desk showed the wrong state](bugs/wire-scripts-and-backups/wrong-state-after-crossed-sign-offs.md)
- [A buyer of zh-Hant got no zh-Hant-TW](bugs/wire-scripts-and-backups/zh-hant-left-out-zh-hant-tw.md)
