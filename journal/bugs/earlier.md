# Bugs that were found before commit dde8ae29

These are in the order of finding, and a seed replays only on the code of its day.

| What went wrong | Why | Found by |
| --- | --- | --- |
| A former home kept its shard for ever. | It needs three confirmations to delete the shard, and counted them only when one arrived. If a home was briefly not answering just then, it never asked or looked again. | The simulator's first version, seed 507 |
| A former home could never rejoin a shard whose newcomer had died. | Asking to join and offering a handover shared one timer, and the handover always took the turn. | The simulator's first version, seed 720 |
| After an equivocation and a restart, honest edits in that story were never saved while one home was down. | The vote for the steps before the disputed id was cast once, when the dispute was found, and was dropped if the home was not yet in sync. Honest edits that built on those steps waited for it. | The simulator's first version, seed 122 |
| A laptop with a good token stayed off the cluster. | The rejection of its old token crossed the new one on the wire, and was taken as the answer to it. | The simulator's first version, seed 132 |
| Two nodes that came back with empty disks took themselves for new, and their shards answered without an operator's word. | A peer's dial can arrive first. The heartbeat that answered that dial made the peer forget the old disk before it had been asked what it remembered. A greeting now carries that memory too. | `ChangingClusterTest` |
| A founder that started late lost its shards for a few seconds, and then took them back. | It answered its peers, which ended the grace period for late founders, before it had joined Helix. Nobody stands in for a node that answers now. | `ChangingClusterTest` |
| ZooKeeper never came back after two of its members lost their disks. | One had taken over as a member from a retired node, and its configuration still named the first three members. The roster that said otherwise travelled only through ZooKeeper. A node that cannot find ZooKeeper now asks its neighbours. | `ChangingClusterTest` |
| One id was saved with two contents. | A newcomer took one home's unsaved content for that id, and by counting steps believed that it had also copied the other content from the home that it replaced. Now it takes that home's edits first, and what a source has saved must be saved here too. | The simulator's first version, seed 1737 |
| Homes never agreed again after a three-way equivocation. | A home that had quarantined an author named a step that had since been saved, so its objection was ignored. | The simulator's second version, seed 1437 |
| One wiped disk during a second move needed an operator. | A replaced home that had missed one placement stopped counting its copy as complete, and so was no source for the newcomer. | The simulator's second version, seed 2657 |
| A background tab showed others' typing up to a minute late. | It waited for a timer, which such a tab runs once a minute. The node's messages now wake the timers. | The browser client's cluster test, with a clock that sleeps |
| One damaged entry in a browser's storage made every later write append the whole story, and compaction could have removed unsaved edits behind it. | A read that failed forgot all that was recorded, and never moved on. Storage that never answered also kept the page blank. | Reading the code again |
| A forger could take honest, acknowledged edits off a home's disk. | A home applied and voted for an edit that built on a forger's id while it had another, unsaved content under that id, and set both aside later. Now an unsaved edit builds only on what is saved of other users, on every subscription. | The simulator's second version, seeds 4558 and 7111 |
| A node crashed when a shard moved away during a read. | A story that had been dropped from memory still sent a request that it had scheduled, and reported from a replica slot that it no longer had. | The simulator's second version, seed 9241 |
| A home kept for ever a conflicting edit that could never be saved. | It takes two homes' objections to drop an edit. The second had named a step that was since saved, so it was ignored, and the home never asked again. | The simulator's second version, seed 3238 |
| A laptop with one server stayed unsaved for half a minute after a cut. | TCP had resumed towards the laptop but not from it, and a laptop never redialled a node that it could hear. Now an unanswered ping is reason enough. | The simulator's second version, seed 8541 |
| A forged step was called saved while it was on one disk. | A home set it aside on the objection of a home that had since been replaced by one that voted for it. Objections now go with their subscription, as votes do. | The simulator's second version, seed 2752 |
| A node with the wrong certificate was kept out, but no log or metric said so. | With the handshake on another thread, its failure never reached the handler that reports errors. | `TlsTest` |
| A flood that had been hung up on went on costing a thread, 800 MB of it. | A socket is drained before it closes, so that its last message is not lost to a reset. That was bounded in time and not in bytes. | `HostileInputTest` |
| A reader that stalled could cost many times the bytes counted for it. | Each turn's few bytes waited in a buffer of their own, with a promise and a listener. | Reading the code |
| A vote could outlive the disk that it was for. | A home that lost power left its connection half open, so its vote still counted for up to two seconds, in which it could be wiped and refilled. A greeting from a new incarnation now ends that connection. | Reading the code while writing the simulator. No seed has hit it. |
| The page froze for 6 s on opening the big story. | Who had seen what was worked out for every burst at the first question, and slowly when many were concurrent. | The first run of `bench browser` |
| The text crept down the screen while others typed above it. | Lines were not whole pixels high, and scrolling is. | A screenshot |
| An equivocation could stop a shard from being refilled. | A newcomer had to take a side in each dispute before it was complete, also in one where it had quarantined the author. | The simulator's second version, seed 116367 |
| On a starved machine, a rack that had been killed and restarted still had old copies 10.8 s after it was ready, and a save took 8 s in a rolling restart. | A new JVM is slow to catch up, started Helix just then, and was hung up on in mid-handshake. The last two are fixed. That was not enough: see [restarting.md](../decisions/restarting.md). | The fault run, seed 5, `rack-loss` |
| A browser never sent unsaved edits that lay behind a damaged entry of its log, until the page was loaded again. | Once a node has filled the gap, the log is replayed from its start. A read that was already under way moved the cursor back to the end. | The first run of the whole suite, on a busy machine |
| The desk's search missed stories of a shard that had just moved, and did not say so. | A new story may go unindexed for three seconds before an answer counts as partial, and copied stories got the same grace. | `SearchTest` |
| A new story's headline could take minutes to reach the desk. | The indexer waited between two readings of a story in proportion to the time that reading it took, and the first reading loads the classes. | A browser test |
| After ZooKeeper lost its data during two moves, a shard saved nothing until an operator came. | Two rival placements had one number. The one that two old homes had taken could be renumbered only by two complete *homes*, but its newcomer had taken the rival. The replaced home now counts too. | The simulator's third version, seed 147563 |
| After a cut of 45 s, a tab took up to 4.2 s to connect again. | Chromium delays a page's WebSockets once many have been refused. The page now probes with a `fetch` first. | Timing real tabs after a long cut |
| A browser with a good token stayed off the cluster, and one with one server stayed unsaved when it could hear but not be heard. | The browser's client was written from the Java laptop before these two were fixed there. | The simulator's seeds 132 and 8541, and then a test of the browser client for each |
| A laptop was stranded with its edits once all the nodes that it had first met were replaced. | It heard of members only when it was welcomed, and the Java one forgot them at a restart. Nodes now send Members, and the list is on the laptop's disk. | The simulator, seeds 207522, 239177, 49000483 and 49000181 |
| A watcher was still behind five seconds after a cut had healed. | TCP had resumed towards it, but not from it. Its Open was stuck, and it took the wait for a slow catch-up. A ping now goes with each Open and More. | The simulator, seed 229557 |
| A `put` repeated from another machine, or run twice at once, could make its change twice. | Only its own folder knew of an unfinished try. Tries now agree in the story itself. | Reading; `PutAttemptTest` |
| A story that over 3,000 tabs had typed in could not be signed off. | Its version did not fit in a request. | Reading; `SignOffTest` |
| The editor's review missed a clash with the end of a burst that had been seen in part, and with a run of backspaces. | Only the first stamp to name a burst counted how much of it was seen, and a delete was dated by its first key. | Reasoning, and then a naive oracle |
| A story with a headline and no text said nothing of what changed while its user was away. | "Has a copy" was taken to mean "has text". | The test of clashes in fields |
| One wiped disk needed an operator, if a shard had been moved on before its newcomer had copied it. | The successor had one complete home and an incomplete predecessor to copy from. This was first put outside the promises; now such a move waits. | The simulator, and a second reader who would not take the excuse |
| A shard stopped when its three homes took three placements with one number. | Only a placement with two complete homes could take the next number. The simulator was first kept from causing this; now the homes break the tie. | The same |
| A script warned that TLS had failed when a node was only down, and then kept quiet about a real failure with that node. | Netty fails the handshake of a connection that was never made. | Running the operations guide with a rack down |
| One id was saved with two contents after a home had lost its disk or its replica slot. | Its successor voted again, for whichever content it met first. It was first made to abstain, which lost saved text; now two votes save nothing ([forged-ids.md](../decisions/forged-ids.md)). | The simulator, seeds 182086, 186470, 205999 and 225950 |
| A node that had been away took a revoked editor's sign-off, and told a revoked user which stories do not exist. | It hears of a revocation only as it reaches a story's homes, and looked at the token again only after a read that found something. | The fault run (SHUT_OUT) saw the 404; a test written for that showed the sign-off |
| With the desk open, a big story that arrived by repair or from a long spell offline was indexed again and again without a pause. | The indexer paused only for a story with a recent keystroke. | Reading, after new stories were slow to be listed beside a big one |
| In one very long paragraph the caret drifted off the screen while others typed. | CodeMirror holds only the start of the topmost paragraph still. | Timing that case again, and looking |
| For ten minutes a first open could take seven times as long. | The editor's code was loaded beside the download, so the first chunk was taken for a stored copy. It is loaded first again. | Timing another change |
| A member of ZooKeeper with an empty or rolled-back disk voted at once, and with one that lagged could forget what the third had. | ZooKeeper trusts its disks. See [who may vote](../decisions/engine.md#who-may-vote). | Reading; `BadDisksTest` |
| A node whose disk had failed stayed in Helix until its session expired. | It stopped without leaving. | Reading; `BadDisksTest` |
| A silent cut made a member of ZooKeeper throw its files away. | Its node still seemed to have a session, which was taken to mean that the others had shut it out. | The logs of the first `keeper-cuts` |
| Callers who never signed in could make a node queue handshakes and requests without bound, or use up its files through ZooKeeper's port. | The work outlived a connection that was pushed out. ZooKeeper had no limit, and its property for TLS handshakes does nothing. | Reading; `ZooKeeperSecurityTest` |
| `status` showed three copies while a restarted node was still behind. | It counted homes with a complete copy, not those that are in sync. | Reading |
| A wiped node copied 3,403 stories to get 2,000. | It asked both other homes for the same bucket at the same time. It now copies 2,000. | `quillhouse_stories_repaired_total` |
| A forger alone could get an honest laptop refused for good, "until an operator". | A node permanently refused any laptop that had more of a quarantined author than it had saved itself, though it might only have been behind. Two homes must now say that they lack those steps. | A second reader narrowed the simulator's excuse for that refusal; seed 322 at 90497f3 |
| A read was stale, when a home was rolled back unnoticed just as the only other home with the edit was replaced. | It caught up with the newcomer, which had nothing yet, and nobody waited for the home that was leaving. Both now do, unless it is silent. | The simulator, seed 6007574 at 9ce3938, one of 80,000 |
| An editor could sign off words that no screen had shown: Ben's "guilty" without the "not" that he typed it after. | A version that lacks what its own edits refer to was refused only as a side effect of rebuilding the story from it, and that went when stories were kept between reads. | Reading; `VersionedTextTest` |
| A build that was copied to a machine with an older processor could have crashed its node. | JDK 25 runs the machine code in an ahead-of-time cache without checking the processor. A node loaded 933 such pieces; it now loads none, and starts as fast (797 and 783 ms, one run each). | Reading, and others' reports of the crash; not reproduced |
| With 1,500 typists in one story, its homes stood still for 20 s, and so did the stories that shared two of them. | A node that was behind compared every author after every message, and so fell further behind: see [overload.md](../decisions/overload.md). | `bench overload` at full size |
| Four tokens that were issued just before their revocation stayed good, and many issued just after one were turned down. | The node compared its own clock with the issuer's, to the millisecond. On one machine they are the same clock. It now allows 250 ms either way. | The fault run on separate machines |
| A wire system was refused the words of an item that the feed had just listed. | The embargo had ended by one node's clock and not yet by the next's, which now waits that moment out. | The same |
| With no locale, as under cron, `token --user zoë` and `--user zoé` made tokens for one user. | The JVM read every byte beyond ASCII in its arguments as U+FFFD. The launcher now gives it UTF-8. | Trying the commands under `LC_ALL=C`; `CommandsTest` |
| A node or a host of laptops would not start with `-Xmx48m`, nor a node with another collector, and said why on stdout. | The launcher's own options contradicted the operator's. | Trying them; `CommandsTest` |
| Retyping the hour or the year of an embargo lifted it for everybody, for good if the typist then clicked elsewhere. | Each key was stored, and a browser gives half of a date as none, or as the year 2. | Reading, and then trying it; `live-editing.test.ts` |
| History did not show a figure that a script had put and then replaced within half a minute. | One user's bursts were one revision, in which it passed for a slip. A new author now begins a revision. | Using the page; `history.test.ts` |
| `replay` passed over a trace's `startContent`, and `up` ended when all its nodes were killed. | No published trace has one; and nobody had killed all three. | Trying the commands; `ReplayCommandTest`, `UpTest` |
| An emptied member of ZooKeeper could vote beside one that lagged, and the two could forget what the third had. | Three races in asking who may vote: see [engine.md](../decisions/engine.md#who-may-vote). | Reading; `RejoinPolicyTest` |
| A node took up to 50 s to be back in Helix when its member of ZooKeeper fell silent. | It waited for Helix to say goodbye to that member, twice if it ran the controller, before it tried another. | `keeper-cuts`, with Helix's log on |
| A new build deleted any that was two days old, also from under a running node. | Nothing said that one was in use. A node now holds a lock on its build. | Reading the launcher beside the guide to upgrades |
| In a folder with an accent and no locale the build failed. In one with a space, the training run for the start-up cache failed and left 10 MB outside it. | Maven could not spell the path; and JVM options are cut at spaces. | A fresh clone in `sp ace/qh é` |
| `cat` without `--ca` tried for a minute, and then blamed the time. | A certificate that it could not trust counted as a node that was down. | Following the operations guide; `TlsTest` |
| In Java, a key or a delete could land beside its position, just after a delete elsewhere had come in. All copies agreed on the wrong place, so no check that compares them could see it. | The tree remembers where it last found a position. A delete of the first piece of a leaf said that it was changing "the place before", which is in the leaf *numbered* before. If the memory was there, and that leaf came later in the text, it was kept. | Reading; `ReplicaTest` |
| An old or empty disk was never found out if its first start died before hearing a peer. It could then give a stale read, or save a second content. | That start had written an incarnation number higher than any that peers remembered: see [holes-in-the-rules.md](../decisions/holes-in-the-rules.md#r11-a-rolled-back-disk-could-be-copied-before-it-was-found-out). | The simulator, seed 60001483 at 16af2a9; `RolledBackDiskTest` |
| A home that was refilling its disk dropped forged steps that it had just helped to save. | It forgot its votes whenever it opened new subscriptions while incomplete, and not only on finding its disk old. | The simulator, seed 1719, once its allowance for a lost vote was narrowed |
| Visitors with no token could hold up the core thread for 0.77 s, which is long enough for other nodes to count it out. | Once the first I/O loop ran on the core thread, so did the joining of HTTP bodies sent in chunks of one byte. Smaller reads did not help, since Netty reads a half-closed socket to its end. With at most 256 parts a turn, the same 120 sockets cost 0.15 s. TLS records of one byte still cost it 0.2 s, and floods of whole messages up to 0.44 s, on shared cores. | Reading, and then trying it; `PublicPortTest` |
| After a cut, each laptop shook hands with three or four nodes, just when they were busiest. | All its dials got through together, and only a welcome ended the others. | Profiling `desk-cut`: see [healing.md](../decisions/healing.md) |
| On a full machine a node took seconds to serve each of its laptops once. | They had a millisecond of each turn, however long the rest took. | The record of `desk-cut`; `PublicPortTest` |
| A laptop that was used to a busy cluster could stay 3.6 s more on a connection that a cut had stalled. | Any message reset the laptop's timeout, even the only one that TCP got through. | Two stragglers in `desk-cut` at full size; `LaptopFailsOverTest` |
| An editor who had been offline sent "guilty" with no embargo, after a colleague had made it "innocent" and set one. | A request gets through before the socket is back, and a node signs off any saved version. The dialog now waits for a live copy, and refuses if catching up changed the story. | Trying it in a browser; `sign-off.test.ts` |
| "Kill all" left an item live, and said nothing. | A colleague had sent it while the dialog was open. The editor is now asked about it, after the kill has gone. | The same |
| Escape during "Sending…" neither stopped a sign-off nor let the editor learn that a kill had failed. | The dialog closed, and the request went on. It now stays open until there is an outcome. | Reading, and then trying it; `sign-off.test.ts` |
| With 1,200 watchers of a story that had 500 sign-offs, a kill took 10 s. | Every page fetched the whole list after each sign-off, and the editor's waited behind them: see [wire-apart.md](../decisions/wire-apart.md#telling-everybody). | Measuring it; `SignOffListingTest` |
| Somebody who was typing when a story was archived lost a word from the middle of a sentence. | Between two keys all was saved, so the page left for the new story, and keys fell on a page that was loading. It now waits for a pause. | Trying it in a browser; `archive.test.ts` |
| A customer who signed in was told "You are signed out", and invited to keep writing. | The page took an unknown role for a reporter's. | The same; `sign-in.test.ts` |
| An embargo typed as 02:30 on the night that the clocks skip that hour read 02:30 in its field, and was 03:30. | The field kept what was typed, and not what was stored. | The same; `sign-off.test.ts` |
| An excerpt was retyped, with a private line under it, and "Correct" offered only the private line. | What replaces a passage stands before its deleted characters, so they were on the last new line. In that case the dialog now offers no default. | The same |
| One reporter stopped the feed, all sign-offs, pastes and new stories on three nodes in 40 s. | Six stories, each well within its share, grew past half the heap. Memory was rationed only when a story was loaded, and an occasional key kept each from being evicted. Now a user who has written more of the big stories than there is memory left is made to pause in a story that has to be evicted. | An attack on real nodes; `HostileWriterTest` |
| One reporter killed a node with an unfinished transaction that counted as 25 MB. | Its stamps named 1.8 million made-up authors, whose names were not counted. An upload now keeps each author once, and counts it. | An attack on real nodes; `PartialUploadsTest` |
| Forking 500 authors at a time stopped a story's reads, saves and sign-offs, also after the attack had ended. | Each dispute renewed every subscription, which forgot the other disputes and offered all their steps again. They are now settled together, and a user who has had 100 in a story is refused. | An attack on real nodes; `HostileWriterTest` |
| A reporter with a name of 52 letters made a story impossible to sign off, with 413. | 24,000 authors fitted in her share, and their version did not fit in a request. | An attack on real nodes; `SignOffTest` |
| Reading a story that was within one reporter's share killed every node. | The walk's stack grew with the tree's width or depth, and was not counted. The walk now has none. | An attack on real nodes; `TextSnapshotTest` |
| A delete of 50 bytes stalled a node for 7 s. | Every saved edit that it claimed was built before the first was compared. | An attack on real nodes; `WriteQuorumTest` |
| A home that put off a guest's large offer sent a refusal for each edit in it. | It went on to judge the edits that followed from the refused one. | Counting messages; `HostileWriterTest` |
| A reader who kept opening a story of 24,000 authors held every key on the node for half a second. | Its requests for the homes' reports followed each other at once, and each report lists every author. They are now spaced by the authors. | An attack on real nodes; `HostileWriterTest` |
| A cloned laptop's words were saved twice. | It made them again because all three homes had quarantined its author. Two new homes did not inherit the quarantine, and saved a late copy ([more](../decisions/cloned-laptops.md)). | The simulator, seed 3,081,638; `InheritedQuarantineTest` |
| A read lacked a forger's saved words, after one lost disk. | The refilled home was asked to quarantine the author, went without the words, and objected to them ([more](../decisions/disputes.md)). | Reasoning about two stalls, seeds 3,055,631 and 3,083,476; `DisputeTest` |
| A forger's saved words were dropped, after one lost disk, in two ways. | A refilled home missed a quarantine, which digests left out. And a node that rejoined took a restored folder as evidence that its sources differed ([more](../decisions/disputes.md#two-more-wrong-answers)). | Comparing the code with the model; `DisputeTest` |
| A laptop dialled nobody for five seconds after its node hung up. | A dial for a standby was hanging at a dead node, and the next dial kept the standbys' long back-off. | The simulator, seed 3,025,814; `LaptopFailsOverTest` |
