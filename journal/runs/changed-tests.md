# Tests that were changed after a failure

When a fault test fails we fix the system, and a test is changed only if it is itself wrong, and
then for one as strict. Somebody who did not write the change judges it, and these reviews found
several changes that were looser than they should have been.

Each table is one review, in order, so a later verdict replaces an earlier one. [The independent
check](../decisions/independent-check.md#other-changed-tests-read-again) has a fourth. Every allowance for a
forger that is named here has since been [removed](../decisions/forged-ids.md).

## The first review, at a75ed88

| Change | Verdict |
| --- | --- |
| `RevocationTest` waits for the file before the kill (9904fe8) | Sound. Nothing promises that this node has written yet, and one that never writes still fails. |
| `SearchTest` asks a moved shard's new home directly | As strict: the first answer that claims every shard must have every story. |
| The browser client's two tests that count dials (8e6b7dd) | **A little looser.** A needless dial before the first save is no longer seen. What their names claim is still checked exactly. |
| The browser's typist is kept on the doomed node (bcab64d); a pause is waited for (1068d0d) | As strict. Both make sure that the fault happens. |
| Three heartbeats are 1,200 ms (c110903) | As strict: still exact to the millisecond. |
| Deferred messages in the simulator (1953f18) | Stricter. They wait up to 250 ms, not 20, and die with their process. |
| A reopened story's unsaved edits (58cf103) | Sound. They must now be saved within the same five seconds, not at the instant of going live. |
| Process tests on C1 alone (d687049) | The same assertions and limits. Timing differs from production; the runs above use the shipped options. |
| The simulator's stalled forger and failed disk (95e9170), and its dead paused node (13c4ad0) | Sound: these were faults of the model. |
| A disk lost after a home was replaced before it was complete (95e9170); a third rival placement (13c4ad0) | **Looser.** The system was not fixed: each case was put outside the promises. Both end in a retryable refusal until an operator acts. |
| A forged id outvoted by a newcomer (4b2465d) | **Looser, narrowly.** Only a forger's steps, in a case that was already outside the promises. |
| `SimulationTest` went from 1,000–5,000 seeds to 600–4,000 (95e9170) | **Looser**, and the commit does not say so. Nothing bounds how many seeds may end excused. |

## The second review

A second reader went through these again, and through the simulator's later changes. They agree, and
add:

| Change | Verdict |
| --- | --- |
| The two tests that count dials | Replaced: before the first save a tab may dial once, and once more for each 150 ms that it took. On a quick start that is the old limit; on a slow one it is looser. |
| The number of seeds (3ddcef7) | Restored, with a higher floor. Excused seeds are now capped at one in 500. |
| A third rival placement | Strict again: the system was fixed, and the simulator makes them. |
| A home replaced before it was complete | Narrower, **still looser** than before 95e9170: excused if that home had been given up as lost. |
| Stale reads after a rollback | Stricter: excused step by step, and not for the whole run. |
| Nothing is sent after a reset (0e0757f) | Sound: TCP never delivers a stream with a gap. |
| A stranded laptop is given a node (`MembersOracle`) | Sound. It goes by the messages that reached the laptop, and counts against the cap. |
| Forged steps after a lost vote (`LostVotes`) | Stricter in what it tries, since disks are now lost during disputes. **Looser** for forgers' steps: after any lost disk in the run they may be missing, though never different, and that is not counted against the cap. |
| A refusal for words "in doubt" | **Too wide**: it passed in any run with a forger. Allowed only after a lost vote, as designed, seed 322 showed an honest laptop refused for good with no disk lost. The refusal and the allowance have since been removed ([forged-ids.md](../decisions/forged-ids.md)). |

## The third review

A third reader took the changes since 6c7cd52:

| Change | Verdict |
| --- | --- |
| `TlsTest` and `CommandsTest` wait for "three copies" (f312acc) | It was stricter in what counts as a copy, and **looser** in when: up to 90 s. They now also require at once, as before, that every home is complete. |
| `ShardMoveFaults.awaitHomes` does not ask the victim (d7f3476) | Stricter. It always took the first answer, and a victim that had been away could have passed it with the placement from before. |
| ZooKeeper's flood (a70986e) | Stricter. One socket had to be closed in 8 s; now 44 of 300 must be in 5 s, and not all. The old test assumed an order of accepting that nothing promises. |
| The two tests that count dials (053b644) | As strict after the first save. Before it, **looser** on a start of over 150 ms, where the old limit was a claim about the machine. `failover.test.ts` now requires exactly one dial on a clock that it holds. |
| A revocation that got no answer (8a24bf8) | The old check was wrong: such a request may take effect later. The new one was **too wide**, since it excused that user for ever. Now each such request excuses one token, and another is tried. |
| `ConvergenceTest` no longer compares the order of sign-offs (a0383f6) | Sound. Nothing reads that order any more. It compares their set, and the order of field changes. |
| A repeated `put` says "Saved", not "Unchanged" (198ea3b); a start also reads the address book (feb8fa4); quarantines count in a digest (e4cfaf6) | As strict: still exact, about behaviour that changed on purpose. |
| More process tests on C1 alone (0d9e8e7) | The same assertions and limits. |

## The review of the standby

Another reader took the changes since e950528, above all those that came with the
[standby](../decisions/failover.md) (30f3e70). Each old limit that is called restored failed until the laptop was
changed.

| Change | Verdict |
| --- | --- |
| `EquivocationAndLostDiskTest` waits until a node has started, not until it listens (6cceb09) | As strict. The forged offer must reach a node that takes laptops, and every assertion is the same. |
| `InterruptedMovesTest` waits 1.1 s before the heal (6cceb09) | As strict, as a pair. The old timing is still run, and must keep the words. Only which rival wins, which nothing promises, is checked after the wait. |
| `InterruptedMovesTest` takes "never voted" off a newcomer's disk, and stops a rival's newcomer | As strict. A restarted newcomer can now give way, so both keep the scene that the assertions are about. |
| A node that does not hear an `Open` got four heartbeats, not three | It was **looser**. Restored, but for the fixture's few ms of handshake: a ping goes with the `Open` again. |
| A node that sits on a large paste got 4 s, not 1 s | It was **looser**. A large edit is not offered to the standby, so the laptop waited 3 s, where it had waited 150 ms. The test's 1 s is restored, and the wait is 750 ms. |
| In the browser, a stray heartbeat after a cut got 1,210 ms, not 1,000 | It was **looser**. Restored: a ping may go unanswered for 2,750 ms at most. |
| An overdue edit, a backlog that stops, and going offline after a move | They were **looser**: no unit test had a typist move, or be acknowledged afterwards. All three do again. |
| Tests that counted dials now count moves or opens | Sound, since every laptop dials a standby. Two browser-client tests of a tab's own pause no longer saw a suspicion that ends without a move, which was **a little looser**. `standby.test.ts` now looks for one. |
| The simulator mostly draws 16 to 256 shards, of the default 1,024 | The oracles are the same. Every seed is now another run, so a seed from before de5d605 needs its own commit. |
| `PlacementTest` lost two tests; `cost.test.ts` collects each delete's changes apart | As strict. `TriplesTest` checks both properties, and the count is still exact. |

Reading the standby's code for this found three more faults, each now with a test:

- A standby whose answers took over 400 ms was pinged again before its answer was looked at. Unless
  it got ahead, the laptop never left a dead node for it.
- One node with a wrong clock, or another protocol version, signed out every laptop that chose it as
  a standby.
- A user's wait behind their own other connection counted as the node's queueing delay, which sets
  everybody's [gap](../decisions/saturation.md).

## The review of three late changes

| Change | Verdict |
| --- | --- |
| `StaleReportsTest` restarts the newcomer before the two rivals are given out (cedabc51) | As strict. The assertions are the same, and without the restart the newcomer gave way, so that the scene no longer caught its planted bug. |
| `sign-off.test.ts` waits for the answers that it is reading (06c2edaf) | Stricter. It counts them again afterwards, so a late needless fetch now fails. |
| `GreedyUserTest` gives the other user a client of its own (d33c0336) | As strict: ten answers of 200, with the same timeout. The cause is likely but **not shown**: see below. |

In `GreedyUserTest` the request had failed within 4 s, so it was a closed connection and no timeout.
The attacker has 300 connections and the node room for 256, so the node closed 36,338 in 45 s, the
oldest of whoever has most. A request that borrows one of the attacker's can be closed before it is
read, which is no fault of the node. But a *new* connection counts under its address until its first
request is read, and here the attacker's new ones have the same address, as they would behind a
balancer. So an honest connection can be closed too. That is within the limits of promise 17, and
clients try again. In 99 requests each over shared, kept and new connections, none failed. This has
since been [reproduced and fixed](../bugs/quotas/honest-new-connection-closed.md).

## States, versions and the hot story

Somebody who made none of these changes read them.

| Change | Verdict |
| --- | --- |
| `access.test.ts` presses Shift+Tab 40 times, not 30 | As strict. It must still reach every control, and no number of presses gets out of a trap. |
| `SearchTest`'s hand-written request between nodes gained a state and an urgency | As strict. But it showed that this request could change with no test of a format failing. `PartialResultTest` now holds the request and its answer. |
| The golden `Hello` and `Welcome` carry [versions](../decisions/formats.md) | Stricter. The range is 1 to 2, so a swap of its ends shows, and `Incompatible` is new. Java and TypeScript still share the files. |
| The fault run replaces its hot story before the code points run out | Stricter in that every round has typing in it, and the oracles are the same. But it was **looser** in size: it kept ten minutes of typing in reserve, so the story was replaced at 707,000 characters, where it had reached 1.1 million. It now keeps what the next round needs, and one offline backlog. Most rounds type for under 200 s, which lets it pass 930,000. `keeper-cuts` typed for nine minutes, so it and four other long rounds get 700 s. |

The replacement has run with 16 laptops and a story of a million characters, and not yet at full size.

## The review of disputes

| Change | Verdict |
| --- | --- |
| `ProtocolModelTest` expects lost steps, not a stale read, from a forger and an undetected snapshot (1a649dac) | The test is as strict, and still exact. But **the system is weaker** in that case, which is outside the promises: one objection makes both good disks drop the steps. [disputes.md](../decisions/disputes.md#what-is-left) now says so. |
| The simulator runs `cluster recover`, where it ended the run (2d9bffc1) | Stricter: the condition is the same, and every check now follows. The five seconds start again for all shards, not only the stopped one. None of 17,000 seeds took this path, so the suite does not try it. |
| `FanOutDelayTest` expects 30 ms after saves of 20 (565bf57e) | As strict: still exact, about [a rule that changed on purpose](../decisions/sending-together.md). |
| `FanOutTimerTest` (565bf57e) | **Too weak**: it passed with every flush ignored, since a lull after its warm-up put the nodes in step. The lull is gone, the limits are the same, and it now fails without flushes. Which home leads is decided by the test's own stand-in, so it does not check that. |
| The golden `Report` and `Votes` (d9fe50b9), and a shard's marks (59634689) | Sound. They match the codecs and [protocol.md](../../docs/integrate/protocol.md). |

## The review of two lost disks

| Change | Verdict |
| --- | --- |
| The simulator calls the operator when a slot went to a lost disk (28693909, 162dc592) | The diagnosis is right, and no check of the text is waived. But it is **looser** about recovery: see below. |
| `LaptopComparesNodesTest` gives a silent standby 9.6 s to be replaced, not 3.2 (e212a992, 47922ef4) | **Looser**, because the laptop is slower on purpose: it waits up to 6 s for [its turn](../decisions/failover-costs.md). A second failure in that time finds no standby. It is stricter about which node is dialled. |
| `LaptopMergesKeysTest`'s busy node answers pings (e212a992) | Sound. The limits are the same. A busy node that ignores pings is now left on purpose, and both clients test that. |
| `WriteQuorumTest`'s digests include a quarantined author (0c401867) | As strict: still exact. |
| `transactions.test.ts` has its own `endsInsideTransaction` (c9ab1a57) | Stricter. It is the client's old function, and `hasWholeTransactions` must now agree with it. |
| The saturation round waits for a gap of over 1 ms (52f95e3d) | Stricter. A node that was only batching used to count as shedding load. |
| The hot story keeps 200 s of typing in reserve, or 700 s for five long rounds (be6c578d) | The oracles are the same, and typing should now last through those rounds. But it is **looser** in size. By arithmetic, they replace a story of over about 650,000 characters, so they never start on a larger one. |

Both seeds were replayed at 8ac2f818, and each does lose two of one placement's three homes.

| Seed | The newcomer | The other home | Complete copies left |
| --- | --- | --- | --- |
| 6011934, shard 7 | n3a dies at 0.38 s, and gets its slot at 0.43 s. | n1b died at 0.28 s. | n2c, and n0a, which was replaced |
| 7056892, shard 9 | n0a's disk is corrupt from 0.60 s. It gets its slot at 1.07 s, and is wiped at 1.48 s. | n4b dies at 1.41 s. | n5c, and n3a, which was replaced |

The new condition needs two different homes with lost disks, so a run that loses one disk cannot meet
it. A home that only restarts stays complete, and does not count. These things are looser:

- **The system was not changed.** In both seeds only one of the lost disks held the shard. Two complete
  copies were alive, and it still needed an operator. [Promise 2](../../docs/promises.md) allows that.
- The injector still goes past its own limit, and the run is excused afterwards. It would have been as
  strict to count a request to join against the shard, and to stage this case in a scripted test.
- A shard stayed on the operator's list even if it recovered by itself, which could have hidden a later
  stall with another cause. It now leaves the list.
- The five seconds start again for every shard.

Such runs count against the cap of one seed in 500. No scripted test stages either case.

## Withdrawing across branches

| Change | Verdict |
| --- | --- |
| WHOLE_FEED does not require an embargoed sign-off if a hold, a kill, a correction or a higher revision of its item was asked for under that embargo. It used to require [the bug](../bugs/wire-scripts-and-backups/killed-item-went-out.md). | Second reader: right, but looser than it had to be. Any rival excused the item, even if its story said that it stood. Now a poll must have whatever a later listing shows as standing, and no customer may get what is called withdrawn (`NonTypingWorkloadCheckerTest`). |
| `SignOffListingTest` gives a record its `takenAt` in place of `withdraws`. | Second reader: as strict. Only the fixture follows the new format. |
| `PutAttemptTest` fails on the new steps `Wait` and `Overtaken`. `ArchiveTest` and `BackupTest` only gain assertions. | Second reader: as strict. |

## Old disks

| Change | Verdict |
| --- | --- |
| In `power-cut`, the two racks must first answer 503, and the run then gives `--trust-copy`. [A node now waits after a new mount](../bugs/disks/a-restored-snapshot-gave-old-text.md). They must still show all that was saved, without the third. | Looser in one way, and mended: `--trust-copy` would have hidden a power cut that broke the seals, so the round now checks them first. The audit is as strict as it was. The second reader wrote that check. |
| The simulator restores a snapshot with a reboot at any time, in half of the cases that were copied folders. | As strict: the oracle is unchanged, and copied folders are still tried. A node may stop for `readsHang`, which only one scripted test sets. |

## Selections that no longer grow

| Change | Verdict |
| --- | --- |
| In the browser's `clash-marks.test.ts`, two people select "12", and one types "15" after the other's "14" has arrived. It required "15", which deletes a figure that nobody selected and breaks promise 8. It now requires "1415", with the same mark, reason and one-click choice. See [the bug](../bugs/editor/selection-took-a-colleagues-words.md). | A second reader found it as strict: it still requires one exact text, the mark on both screens and the choice. The old text broke promise 8. |

## A proof that comes before the news of a start

| Change | Verdict |
| --- | --- |
| `ShardTest.anEmptyDiskWaitsUntilItsSourcesKnowOfThisIncarnation` required that a summary made before the source knew of the start should count afterwards, which is [the bug](../bugs/replication/proof-before-the-news.md). It now requires that it does not, and that the next summary does. | Stricter. The earlier assertions stand, and the home must still end in sync. |
| With that extra round, `DisputeTest.aHomeThatIsRefilledInheritsAQuarantineFromAStoryWithNoSteps` no longer caught `digest-omits-quarantines`: the open story inherits the quarantine first. It is unchanged, and a new test beside it has the story closed. | As strict. No line of the old test changed, and the new one requires the quarantine on the refilled disk. |
| The simulator no longer caught `keep-catch-up-after-disconnect` within 2,000 seeds, but only at 4453. `LOSS_DURING_MOVE` now prefers a story that nobody has open, and mostly resets the lost home's connections. Two of the first 2,000 seeds catch it, as before, so it still rests on chance. | As strict, but with two seeds one change in seven would have hidden the bug again. See the next row. |
| `LOSS_DURING_MOVE` now mostly takes short steps, and moves a story that no laptop ever opens if none is closed. A quarter of its scenes keep the long steps, and a third the open story. It also reads the newcomer at once. Eleven of the first 2,000 seeds catch the bug. `StaleReportsTest` caught it throughout. | **Looser in one way, since mended.** `FinalChecks` went through the laptops' stories only. So the unopened story got no five-second match, no last read, and no check that its former home has dropped it. The shorter steps and the extra read excuse nothing. `FinalChecks` now goes through all of the oracle's stories. The 925 of the first 5,000 seeds that have this fault pass, and seed 4 still catches the planted bug. **A second reader found the mend strict**, by reading: the oracle's stories are the laptops' and the unopened one, all three checks now cover them, and no limit changed. |
| The simulator ignored a node that told a laptop of lost steps (`Lacks`). That is now a violation, since it restores no backup. | Stricter. Made by the second reader. |

## A silent standby

| Change | Verdict |
| --- | --- |
| `LaptopComparesNodesTest` and `standby.test.ts` again give a silent standby 3.2 s to be replaced, not 9.6. [The laptops were changed](../bugs/five-seconds/a-silent-standby-was-kept-for-seven-seconds.md) to meet it. | Stricter: only the time changed. The edits to `PortLimitsTest` and `cluster.test.ts` only add tests. |

## The laptop's fixture

| Change | Verdict |
| --- | --- |
| `LaptopFixture` starts a new table of authors at each `Open`, as a node does. | As strict: it only decodes offers, and no assertion changed. |

## ZooKeeper, membership and search

| Change | Verdict |
| --- | --- |
| `ClusterStatusTest` and `HostileInputTest` fill new fields, `OpenApiTest` calls a new route, `TestConfigs` tries five ports and not two, and `ArchiveTest` also checks the successor's shard among the most shards. | A second reader agrees: each is as strict or stricter. |

## The public port's limits

| Change | Verdict |
| --- | --- |
| `LaptopOnSlowLineTest` wraps one look-up in `requireNonNull`, and `HostileCallersTest` waits until a connection is registered before it touches it. | A second reader: both are as strict. No assertion, limit or workload changed. |

## A last reading of all changes since dde8ae29

The reader wrote none of them, and read every test and oracle that lost a line. Nothing was run.

| Change | Verdict |
| --- | --- |
| `power-cut` checks the seals before it gives `--trust-copy`. | As strict. It only reads, before any start, and covers every node that is then trusted. The round no longer shows that two racks answer unaided, which is the [recorded cost](../bugs/disks/a-restored-snapshot-gave-old-text.md) of that fix. |
| `IndexerTest` interrupts the indexer until it ends, where it did so once. | As strict. That comes after the assertions, under the same time limit, and a node never interrupts its indexer. |
| The independent judge of promise 19 lets a rival branch withdraw a sign-off. | Stricter in that the rival *must* withdraw it. Looser in that it *may*, but only if the story then calls it withdrawn. The frozen promise already says that an item which is superseded under embargo is never listed. |
| That judge lets a sign-off in `tooLate` go to nobody. This came [after two runs had failed](promise-checks.md#the-rounds-for-known-bugs). | **A looser judge, but the same promise.** It used to require whatever the story did not call withdrawn. The same sign-offs may go unlisted as before: those stopped by a request that was sent before the embargo ended, within 250 ms. If one customer got it, all must. What is lost is that the story's list no longer always says whether it went out: the editor reads "clients may have this version". |
| WHOLE_FEED, as its second reader tightened it. | **Looser in one way, since mended.** It never required a sign-off in `tooLate` that a rival branch stopped, even if another customer got it. The independent judge does. It is stricter in that nobody may get what is called withdrawn. Once one customer has a sign-off, every poll that begins later must now have it too (`NonTypingWorkloadCheckerTest.anItemThatWasStoppedTooLateGoesToEveryCustomerOrToNone`). The product [can break that](../bugs/wire-scripts-and-backups/late-kill-reaches-only-some.md). **A second reader found the mend strict**, by reading: every poll that had to have a sign-off still must, and more must. That race could now fail `FaultRunTest`, but is very unlikely to. An embargoed follow-up needs a rival that is taken before the embargo ends, and saved only between one poll's second read and its mark. Another poll must pass in that same gap. The load aims nothing at an embargo's end, and its customers poll about every 0.5 s and 10 s. The rate was not measured. |
| The model has a move back, a rebase and the new rules for a home that is copying. | Stricter. It has one more invariant, and `ProtocolModelTest` only gains cases. Its one new assumption, that C notices a closed connection, applies only to the move back. |
| Three planted bugs are quoted again. | As strict. `trust-copied-folder` now also ignores a reboot, so it does not show that each half is caught alone. |
| `ClusterFixture`, `GoldenMessagesTest`, `MessageTap`, `history.test.ts`, `cloned-laptop.test.ts`, `storage.test.ts`, `archive.test.ts`, `large-edit.test.ts` and `tab.ts` | As strict: imports, new arguments, a shared setup and new cases. `RestoredFolderTest` changed a comment, and `protocol-1.txt` follows the new messages. |
| `RecoveryTest.aStoryThatNobodyOpensAgainGetsItsWordsBack` learns of the new cluster from `Welcome`, and looks for a `.cluster` file. `BackupFileTest`'s bytes end with the desk's id. The known bug of a new desk in `restored-cluster.test.ts` is a test, which waits for another story's check. `RestoreAtNewAddressTest` called a method that is gone, and is now an ordinary case in `RecoveryTest`, with a whole laptop. | A second reader found them as strict or stricter. `RecoveryTest` now checks the marker's cluster too, and the new address by the saved text. The new desk's test checks an absence, so a late send could escape it, but it also requires the story's header to be unchanged. The fixtures only gain arguments. `protocol-1.txt` has only the longer `Welcome` and `replies.hex` only the shorter, so the editor's reading of the ids is tested only against real nodes. |
| `firefox.test.ts` waits for the colleague's face before it clicks History ([why](../bugs/editor/firefox-test-missed-a-moving-button.md)). | A second reader found it as strict. It no longer clicks, by accident, while the buttons shift. They still do. |
| `RetirementsAcrossACutTest` called a method that is gone, and now tests the reservation. `TwoRetirementsTest` has its cut, with real nodes. `PassingReadErrorTest` and `DataFolderTest` say whether other homes can refill the store. | A second reader found them as strict together. `PassingReadErrorTest` alone now assumes its answer, which `UnreadableStoresTest` gets from real nodes. The old known bug is only partly gone, so `RetirementsAcrossACutTest` has one again. |
| `StoryIndexTest.oneStoryCanPutOnlySoManyDifferentWordsIntoMemory` required words to be dropped. `ManyWordsTest` now bounds each document's words, and requires all to be found. `StaleHeadlineTest` called a method that is gone, and is now `StalledIndexerTest`, which checks the rows. | A second reader found them stricter. The bound is now checked on the index's own files, and the rows by their words. |
| `UserShareLimitsTest.oneUserMakesAtMostAMillionPiecesWhichABrowserCanOpen` required a limit that [is removed](../bugs/quotas/a-busy-robot-was-refused-for-good.md). The same edits must now all be saved. | A second reader agrees. The limit was not among the frozen promises, and the colleague's edit is still required. |

## PUTs and the late kill

| Change | Verdict |
| --- | --- |
| `AbandonedPutTest.aPutWithTheRightTagWaits…ThenReplacesItsWords` required [the bug](../bugs/wire-scripts-and-backups/tagged-put-deleted-other-words.md) that `TaggedPutTest` forbids. It is now two tests: a proposed plan is cancelled and the text is as before, and a chosen one is finished and left alone. | A second reader found it stricter. Both keep the wait and the unchanged text. The old ending contradicted promise 21, and the new one also requires a later PUT to succeed. |
| `CrossedSignOffsTest` requires every customer to get a sign-off in `tooLate`. It calls `isWithdrawn`, since `isKeptBack` now means the same and is gone. | A second reader found it stricter. |
| The planted bug `put-ignores-earlier-plan` is quoted again. | A second reader found it to be the same bug, by reading: a put that has proposed nothing ignores a chosen plan. |

## The simulator's allowances

| Change | Verdict |
| --- | --- |
| The simulator has more faults, reboots and an `Operator` with named causes, so every seed is a different run ([the list](../decisions/simulator-allowances.md)). Runs with a long paste have nine nodes on fast lines. Calls of the operator are counted by cause, and no longer fall under the cap of one seed in 500, since a reboot with a lost disk is now an ordinary draw. | Looser in one way: no call of the operator was bounded. `SimulationTest` now holds the old causes to the old cap, open bugs to one seed in 100, and all calls to one in six. Otherwise stricter. A third of the runs still take a power cut for a restart. |
| In `restored-cluster.test.ts`, "a new desk at the old address" looks at the other desk's story with a token of that desk, since a token now chooses the copy. The known bug there is a test with more checks. | A second reader found it as strict. It requires the same stored text and header, and the former known bug now requires the exact saved text. |

## A second to read

| Change | Verdict |
| --- | --- |
| `exact-deletes.test.ts` (its setup), `headline.test.ts` (four places), `history.test.ts` and `clash-marks.test.ts` let 1.1 s pass before a user selects a colleague's words to delete them. Deleting them sooner [was a bug](../bugs/editor/words-just-before-a-selection-were-deleted.md). No assertion changed. | Looser in `headline` and `history`: those select the whole text, and their waits hid [a new bug](../bugs/editor/retyping-a-fresh-figure-kept-a-digit.md). Both files are as they were. As strict in the other two. |
| `firefox.test.ts` no longer waits for a colleague's face, since [the buttons stay still](../bugs/editor/top-bar-buttons-moved.md). | Stricter. |
| `access.test.ts` notes each control as it gets the focus, where it asked after each key. It missed the page's last control once on a busy machine. We infer that the focus came back from the browser between the question and the next key. | As strict: only the keys move the focus there. |
| The new oracle of `exact-deletes-model.test.ts` expects nothing of a deleted letter that lay among unread ones. | Sound: in the cases that we looked at without that exception, the oracle had guessed the letter's side. It was too loose about letters that were kept, and is now [stricter](../bugs/editor/retyping-a-fresh-figure-kept-a-digit.md). |
| The model in `clash-marks-model.test.ts` no longer demands a mark in the one case of [an open bug](../bugs/editor/java-run-hid-a-clash.md), which its random seed met now and then. That is looser, and the case is now an expected failure. | Looser, and undone with the bug's fix: the oracle is as it was. |
| The tests' stand-in for a Java laptop (`Reviewer`, with a reach of 0) stamps again when unnamed words have come, as [the Java laptop now does](../bugs/editor/java-run-hid-a-clash.md). No assertion changed. | Second reader: the oracle is as strict as at 497a4536, and the stand-in follows a rule that changed on purpose. But it shows less: it searches the whole text before every edit, where Java searches 400 characters, and a run of keys once a second. No test takes a real Java laptop's stamps through this scene. |
| `ShardTest.aCopiedFolderNeverTakesSilenceForAnAnswer` requires that the folder claims nothing while a home is silent, and `RESTORED` once that has connected. | Stricter, says a second reader. |
| In `CopyingHomeTest.anOldDiskThatIsStillWriting…`, the two rebooted homes meet before they are cut apart. [They are no sources until then](../bugs/disks/a-snapshot-relied-on-an-old-disk.md), so the scene could not be staged. It still fails without the fix that it was written for. | As strict, says a second reader. Only the setup differs. |
| `EquivocationAndLostDiskTest` gave a lone node the first content, which [it no longer takes](../bugs/wire-scripts-and-backups/revoked-users-edits-saved.md). A fourth node, which is no home of the story, runs beside it for that step, and the offer is repeated. The assertions are the same. | A second reader found it as strict: the dissenter is still shown to hold the other word, and all four nodes must agree in the end. |
| The simulator's random runs and `UncheckedCluster` now have [the rule for lone nodes](../bugs/wire-scripts-and-backups/revoked-users-edits-saved.md), as real nodes do. No seed, limit or check changed. | As strict, says a second reader, and nearer to a real node. A lone node's disk now gets rival contents only in its first 2 s, as a real one's does. Scripted scenes still run without the rule. |

## Newcomers, reverts and refills

| Change | Verdict |
| --- | --- |
| `InterruptedMovesTest.giveUpANewcomerAndLoseAHome` staged a stall with a newcomer that had never voted, which [no longer stalls](../bugs/replication/two-copies-need-an-operator.md). The newcomer now registers first. The three tests' assertions are the same. | As strict, says a second reader. `StalledShardTest` has the newcomer that never voted. |
| `RecoverDuringMoveTest` staged its stall in the same way. One old home now has on record that the newcomer may have voted. | As strict, says a second reader. It still requires the stall first. |
| `OldDisksTest.aFormerHomeThatRebooted…` relied on the stall after a blackout. One home now stays down until the newcomer is in sync. | As strict, says a second reader. The old scene must now heal by itself. |
| `OldDisksTest.aMachineRevertedWithItsMemory…` now takes the machine's clock back too. Its old scene is `aRevertThatEvenTheMachinesOwnClockHides…`, which is still expected to fail. | As strict, says a second reader. The old scene is kept, and the README lists it. |
| The planted bugs `copy-from-one-home` and `refill-from-predecessor` are quoted again. `keep-catch-up-after-disconnect` also takes out the wait for a registration, which hid it. | As strict, says a second reader. Each is the same fault, and the last shows that two rules now guard against it. |
| The first half of `ShardTest.aMarkOutlives…` could not fail, since a disk with no past notices no earlier loss. It now has a past, and must notice. `DataFolderTest` reads the new form of `store/volume`. | Stricter, says a second reader: no assertion went, and one was added. `DataFolderTest` is as strict, since only its setup reads that file. |
| In `CopyingHomeTest.anOldDiskWhosePledgeIsInDispute…`, the old disk heard the objection before the second home was back. [It now heeds none until then](../bugs/replication/a-snapshot-took-a-rival-from-a-former-home.md), so the scene requires the quarantine after that. The assertions are the same, and it catches its bug, which is now planted as `old-disk-skips-pledges`. | As strict, says a second reader. The quarantine still comes before the second home dies again, and a scene that no seed can stage fails. |

## The independent check's judge

| Change | Verdict |
| --- | --- |
| Promise 7 needs a match that was answered within 5 s, where 7 s passed if no later poll differed. A sign-off in `tooLate` must reach every customer. | Second reader: stricter. Every record that failed before still fails, and the closer polls near the limit move no limit. |
| Embargoes are compared with what nodes' clocks read, since [three rounds](promise-checks.md#browsers-sign-ins-clocks-disks-and-upgrades) set them wrong. | Second reader: with right clocks each of the seven comparisons reduces to the old one, with the same 50 ms. While any clock is past an embargo, a withdrawal is not required to work. That is only in the new rounds, and is promise 19's limit. |
| The check kills a browser without waiting for its token to reach the disk. `clash-marks.test.ts` removes the token where it cleared local storage, which [no longer signs out](../bugs/editor/a-crash-undid-a-sign-out.md). `offline.test.ts` has its kill in a fixture. | Second reader: the first is stricter, since the kill can come sooner. The second still leaves a browser with no user and the same unsent edits, and the third is the same code. No assertion changed. |
| `recovery.test.ts` gives `Recovery` a user in place of an author and a time. Its four known bugs are tests with the same assertions, as are those of `remade-edits.test.ts` and `RebaseMarksTest`, which has moved to `sync`. | A second reader found the assertions as strict. "Two laptops of one user" now has two identical recoveries, so `mending.test.ts` adds two that differ. The random tests are new, so narrowing their order check loosened no older test. Each case that it leaves out [now has a test](../bugs/clients/crossing-recoveries-swapped-words.md) that is expected to fail. |
| Two expected failures of `mending.test.ts`, the false copy and the double in a busy story, are now ordinary tests. | Second reader: the first is as strict, and the second stricter, since it needs the word exactly once. What is left of each bug has a new expected failure. |

## The fault run under load

| Change | Verdict |
| --- | --- |
| `flood` must be saved, and its homes must match, 5 s after its node listens and the typing stops. It had two minutes. | Stricter, by a second reading. See [its times](../bugs/five-seconds/a-flood-takes-over-five-seconds.md). |
| `flood` also accepts the refusal of a node that has no news from another rack. Such a node stops taking edits after 2 s, so the round waited for ever for a full one. | Looser, and **undone** by the second reader: the node must say that it is full. One node of another rack, which is no home of the flood, now runs until then. So the round needs six nodes. A third reader found it as strict as at 497a4536 with six nodes or more: the bystander cannot save these stories, and is frozen too before the heal. It is **looser** with fewer, where the round used to run and is now reported as skipped. |
| The hot story is replaced only when it is full, and that round is then played again. A laptop's share of its process's heap is 18 MB, not 14. | Stricter, by a second reading: the story reaches 1.11 million characters again. The round in which it fills is checked too, and has full typing only on the new, small story. At that size 112 replicas had filled the old heap. |
| `LaptopMergesKeysTest` expects a delay where it expected a refusal. OWN_SHARE therefore no longer sees "the desk is busy", and gains a limit of 10 s for a save. | The test is as exact. OWN_SHARE was looser, and the second reader [made it see delays again](../bugs/five-seconds/users-were-told-the-desk-is-busy-with-no-fault.md). It now excuses only as many for each edit as the round with no fault has. A third reader found that as strict as at 497a4536 if that round has no delays, and **still looser** if it has some, since one used to fail the run. |
| `HostileInputTest.twoContentsOfferedToTwoNodesAtOnceEndAsOne` allows both contents to be dropped if both senders are told so, and checks the text against the acknowledgements ([why](../bugs/editor/race-test-expected-a-winner.md)). | Second reader: the old test was wrong, since R5 already let two homes drop both contents. Only that outcome is newly allowed. The rest is stricter: the text must be the one that was called saved, and two more rounds pause a home. |

## A race in the editor

| Change | Verdict |
| --- | --- |
| One case each in `headline.test.ts` and `history.test.ts` replaces the headline with Ctrl+A and keys, where it used `fill` ([why](../bugs/editor/a-scripts-fill-was-refused.md)). | Looser, says a second reader. The assertions are the same, but no test now meets that open bug. `fill` should return once it is fixed. |
| That bug is fixed, and both cases use `fill` again. | Exactly as they were before that change. |
| `send()` in `sign-off.test.ts` waited for the dialog's buttons to go, where it had waited for the dialog. | Slightly looser, says a second reader. It now waits for both, which a third reader finds as strict as at first. |
| `review-cost.test.ts` hides 420,000 letters where its expected failure hid 20,000, and still allows half to be read ([why](../bugs/quotas/story-that-browsers-do-not-open.md)). | Looser, says a second reader: one step could read 210,000 pieces, where the limit was 10,000. The old test is back, with its old numbers, and is still expected to fail. The new one went when its fix was undone. A third reader finds the old test as strict as it was, and the fix wholly undone. |
| `SignOffLimitTest.theRoomThatIsKeptForColleagues…` demands that the second editor is refused in the end, where it demanded that of a third ([why](../bugs/wire-scripts-and-backups/one-editor-filled-a-storys-sign-offs.md)). | The old demand was the bug, says its author. `anyNumberOfEditorsLeaveItSmallEnoughToLoad` now checks the bound. A second reader agrees: somebody is still refused, and both bounds on the size stand. |
| `OvertakenSignOffTest` sends its attempts through `SignOffAttempts`, as a node does, and stalls at each of four writes. Two cases of `FeedTest` call `checkRoom`, which `publish` used to call ([why](../bugs/wire-scripts-and-backups/a-refused-retry-went-out.md)). | `OvertakenSignOffTest` is stricter, says a second reader: it also demands each status. The two `FeedTest` cases demand the same, but now call the check themselves, so no test showed that a node calls it. `FullEmbargoHourTest` now does, and fails without that call. |
| `OvertakenSignOffTest` passes `admit` the time ([why](../bugs/wire-scripts-and-backups/a-retried-kill-got-503-for-good.md)). | No assertion changed. As strict, says a second reader: the time equals `signedAt`, so that check passes, and each 422 still comes from the full hour. |
| `headline.test.ts`, "a hostile headline…", now sends a `signedAt`. It had none, and a node [now checks that first](../bugs/wire-scripts-and-backups/a-retried-kill-got-503-for-good.md). | As strict, says a second reader: no assertion changed. |
| `LateKillTest` has two more cases, and `RevocationTest.aNodeThatIsAlone…` also demands an answer for an admin who is not revoked. | Stricter, says a second reader. Nothing was taken out, and the new demand cannot be mistaken for the expected failure. |

## Deletes of doubles

| Change | Verdict |
| --- | --- |
| `CrossingRecoveriesTest.whoeverDeletesADoubleByHandLosesNoLetter` no longer takes a new author for each such delete, and also runs in a crowd ([why](../bugs/clients/deleting-a-double-lost-the-word.md)). | Stricter, by a second reading: the same seeds and the same check, in a harder case and in one more. With 9,000 seeds, seed 3240 in a crowd keeps a deleted letter, as its journal says can happen. |
| "a comment keeps its passage", in `mending.test.ts`, is an ordinary test, and its story has annotations. | Stricter, by a second reading: the same demand, and a second case. |

## The cluster's open bugs

| Change | Verdict |
| --- | --- |
| `RecoverDuringMoveTest.aFormerHomeThatIsDeadDoesNotHoldUpTheRebuilding` is now `…HoldsUpTheRebuildingOnlyUntilItIsGivenUp`. It demanded [the bug](../bugs/replication/recover-went-on-without-a-former-home.md). It now demands a wait, and then the same rebuilding once the operator gives the node up. | As strict, says a second reader: the same rebuilding within the same five seconds, and one more demand. |
| `plain-fugue.bug` finds its place in `TextSnapshot.text` by that method's new first line. | The same planted bug, says a second reader, and it is still caught. |
| `FeedTest.aCursorThatCanCarryNoMoreDelayedItemsWaits…` is now `…StaysSmallAndMissesNone`. | Only the name has changed, says a second reader. |

## A slewed clock

| Change | Verdict |
| --- | --- |
| `FalseRevertsTest.aClockIsSlewed…` slews only the time of day, since the machine's clock is [no longer one that chrony slews](../bugs/disks/machines-took-themselves-for-reverted.md). The old code passes it in this form, so `MachineClockTest` is the test of the fix. | Looser, says a second reader, though it is what a node now sees. With `MachineClockTest` it covered all but one line. `MachineClockTest.itIsTheOneThatTheCoreReads` now fails if `CoreLoop` goes back to `System.nanoTime`. |
| `UpgradeTest`, its two patches and `RocksDiskTest.aLaterFormatIsLeftAlone` name data folder formats that are one higher ([why](../bugs/disks/an-older-build-opened-a-newer-folder.md)). | As strict, says a second reader: each still demands the exact message, with a format just above the newest. The golden file of format 2 became that of 3 unchanged. |
| The check of the promises took a 404 and a 200 with no text for the same answer, in reads of a script's story. Only the 404 now passes before the first PUT ([why](../bugs/wire-scripts-and-backups/a-first-put-showed-as-an-empty-story.md)). It demands all that it did. | Stricter, says a second reader. A 404 after a saved PUT is still caught, by the next check. The three tests of the index only say that their stories exist. A run of five rounds passed with 35 such 404s, and the doctor's new case was caught in its record. |

## Marks

| Change | Verdict |
| --- | --- |
| `clash-marks-model.test.ts`, "…only if one at least borders on it", now allows a mark if the writer of a sentence's first or last character and a colleague both deleted a character near it. It forbade [the mark on a line that both retyped](../bugs/editor/merged-sentences-without-a-mark.md). What must be marked is unchanged, and `clash-marks-wording.test.ts` adds a bound on needless marks. | Second reader: the old test was wrong, since it forbade a mark that promise 27 demands. But the exception was too wide: it excused a sentence though words of the draft, or its writer's own, stood between it and the cut. It no longer does. A third reader found that it now excuses only the deleted words next to a retyped end. |
| The same test now also allows a mark on what somebody typed where they had cut twelve characters or more, unaware of a colleague's key there, with no letter of the draft in between. It forbade [the marks in the middle of a retyped passage](../bugs/editor/retyped-passage-is-marked-at-its-end.md). What must be marked is unchanged. `retyped-passages.test.ts` has nine cases that must not be marked. | Second reader: accepted. The old test forbade marks that promise 27 demands. On paper the exception could be narrower, since the colleague's key may lie anywhere in the place. But one that wants it within the cut or just in front excused the same 33 sentences in 10,400 scripts that were rich in deletes, and 20 of those had a mark. In 14,600 of the test's own scripts the exception excused nothing. So it hides next to nothing, but the model hardly tests retyped passages either. |
| The same model test now also allows such a mark after a cut of under twelve characters, but only up to the nearest letter of the draft that the typist still had at every cut. It forbade [the marks on sentences typed over a word or two](../bugs/editor/a-short-cut-hid-a-lost-correction.md). What must be marked is unchanged. | Second reader: it **is looser** about needless marks, and cfe3defd loosened it again. It is as strict about missed ones. Accepted, since the old test forbade marks that promise 27 demands. In 166,603 of its scripts the old test forbade a mark on 345,133 sentences. The new one excuses 1,593 of those, and 440 had a mark, so the old test would fail in most runs. 58 are excused only since cfe3defd, and 3 of those had a mark. The allowance is wider than the code: it has no bound on keys, and covers cuts of signs. It still catches a short cut that is given a long cut's place (5 of 19,599 scripts), but not a mark after a mended slip, for which `retyped-passages.test.ts` has a case. It did not fail in 1.38 million scripts, nor did screens disagree in 158,000. Another property of that file [fails now and then](../bugs/editor/two-passing-words-hid-a-wording.md), as it did before. |
| The same model test now also allows a mark where two deletes were made unaware of each other, and no key left its author with the sentence as it stands. It forbade [a mark that "a wording that was on nobody's screen" demands](../bugs/editor/two-passing-words-hid-a-wording.md). That property, and what must be marked, are unchanged. "Two words have come and gone" is no longer expected to fail. | Second reader: accepted. The old test was wrong: in a scene like "two words have come and gone", played through the model, it forbade a mark on "He is guilty.", which was on nobody's screen. The new one is as strict about missed marks. On paper it is a little looser about needless ones than it must be: it takes any part of what borders on the sentence, and discounts a key that its author typed straight on from. But it excused none of 34,023 sentences in 18,000 scripts, half of them rich in deletes. Three faults planted in the fix put 681 needless marks on those, and both tests reject every one. Neither noticed a fourth, the removal of `cameAfter`. The expected failure that became a test has the same scene and assertion. Its author counted what it newly allows: none of the 1,291,278 sentences on which the old test forbade a mark in 625,500 scripts, and one of 205,095 in scripts with more deletes. |
| In `retyped-passages.test.ts`, "if they had 11", "over an hour after the cut", "first wrote much elsewhere" and "moved after 260 were" are no longer expected to fail, and `editAfterCutting` takes its edits as an argument. | Second reader: stricter. Their scenes and assertions are the same. |
| `RewordedPutTest.aChangeLandsInTheSentenceThatMeansTheSame` is no longer expected to fail. | Second reader: stricter, with the same texts and assertion. `TextDiffTest` and the browser's `clash-marks.test.ts` only gained tests. |
| Two tests in `SearchTest` and one in `WholeSearchTest` demand 503, and not a partial list, of [a node with no news from another rack](../bugs/wire-scripts-and-backups/a-cut-off-node-searched-for-revoked-users.md). `partial` is now demanded with two racks in reach, and the home that missed a story must cover no shard. | As strict about wrong answers, says a second reader: 503 never passes for whole, `partial` is still demanded, and one rack gone must still be whole. They no longer demand any answer of such a node. Promise 25 as first listed names only "whole" and `partial`, so that is a loss of availability, which promise 22 requires. Nothing now checks that a partial answer lacks stories. |

## Reading a full story

| Change | Verdict |
| --- | --- |
| `LongPastTest.oneThatIsAllVisibleCanBeRead` was expected to fail on an estimate that [no longer exists](../bugs/quotas/a-full-story-could-not-be-read.md). It now reads the same story from real nodes with the same heap. `TextSnapshotTest` holds a read to what it really asks for, with the same bounds. The planted bug `plain-fugue` follows the code. | As strict, says a second reader. The first now demands the very text. `bytesToRead` allows four more bytes a span, but no loan depends on it any more, and what is borrowed is held to the same bounds. `plain-fugue` is still caught. |
| `TextAnswersTest.slowReadersKeep…` is now `aSlowReaderKeeps…`, and names its user, since [a second user is served](../bugs/quotas/a-slow-reader-kept-others-from-long-texts.md). Its assertions are unchanged, and a new test bounds the users. | As strict for one user, says a second reader. A node may now hold two such stories, where it held one; both are counted. |

## The wire after a rebuild, and an earlier build's kill

| Change | Verdict |
| --- | --- |
| `FeedTest`'s test of long words passes `SignedTextStore.get` a draft that has nothing, since that now [takes one](../bugs/replication/lost-words-stopped-customers.md). | As strict, says a second reader: half-written words still throw, and whole ones are still equal. |
| The kill in `FeedTest.aKillUnderEmbargoFromAnEarlierBuildStillWithdraws` has its first time again. In `…LeavesOutWhatCameOutOfAnEarlierEmbargo` it is signed as the first embargo ends, and not 59 minutes later ([why](../bugs/wire-scripts-and-backups/an-old-kill-withdrew-what-had-gone-out.md)). | As strict, says a second reader. The first is the test as it was written, and the second now also fails if the kill is dated early. |

## Retirements across a cut

| Change | Verdict |
| --- | --- |
| The expected failure `RetirementsAcrossACutTest.aCommandThatWasPaused…` demanded that a roster refuses a merge, which it must never do, since nodes pass rosters on by merging. [The fix](../bugs/membership/two-retirements-across-a-cut.md) keeps the late change from being merged. `PausedCommandTest` and two cases of `LateCommandsTest` demand that, of real nodes. | As strict, says a second reader. The old test could pass only if a merge was refused, since its neighbour demands the second reservation. With the command's look at its clock, the node's, and the count of reservations all taken out, the three new tests failed. None runs two whole commands across a pause, and none held a reservation to its minute, which `anAbandonedReservation…` now does. |

## Two gaps in the simulator's operator

| Change | Verdict |
| --- | --- |
| Founders without marks must settle with no operator if there has been no fault. Since the simulator gained an operator, their missing marks had counted as lost disks, so nodes that could never found a cluster passed. | The gap was a loosening, found by a reader who had not written it. The change only adds a demand. A second reader found the mend (2f593ccc) stricter, by reading: the limit and the test of settling are the same, and no operator can help or extend it. |
| A run that ends as beyond repair still fails for any story of another shard. Those verdicts were dropped, in 4 of 2,000 seeds, where they hid no failure. | The same. Stricter, says a second reader: it only throws failures that were dropped. A shard that awaits `cluster recover` in the same call is still excused, even if it could be repaired, and the run's later checks are still skipped. |

## The oracles, read again at 64dff860

The reader wrote none of these, and went through each file of the simulator, the model and the fault run that has changed since dde8ae29.

| Change | Verdict |
| --- | --- |
| `FinalChecks` names no former homes when it recovers two wiped disks (a3af378d). | As strict. The shards have settled by then, so only homes store them, and the command would name none either. `Operator` does name them. But it leaves out the silent ones, and ends the run if only a former home has an edit of two lost disks. So only scripted tests show that those are waited for. |
| The model has `rebase_on_two` and `refuse_pledges` (e7a20f5f). | As strict: without them no step changes. The tests lack the controls, so they were run by hand. `forger rebase` and `forger wipe rebase` hold. |
| The model has `records` (4dc16482). | As strict. The promises and the test of healing are unchanged, and the original disk loses only fields that a restart had cleared. But **no test runs a sound scenario with `records`**, which is the rule that ships. `move records wipe` keeps the promises in 963,761 states, and fails the check for healing. By reading, that dead end is the model's own: D can register only before it has caught up with anybody. |
| `Operator` counts a founder's missing mark as a lost disk (ee398e19 and after). | **Looser, with no good reason.** It also comes before any fault, where founders used to have to settle unaided. With a planted bug by which they never do, 100 seeds passed, and six of them called the operator for it. It has since been [mended](#two-gaps-in-the-simulators-operator), and that bug fails seed 17. |
| A run ends if two lost disks may have taken saved edits (ee398e19). | Sound for that shard, since promise 2 excepts it. **Too wide** for the others: `allCopiesMatch` ends the run before it throws their failures. That dropped verdicts in 4 of the first 2,000 seeds, and none of those was a failure. It has been mended too, and 5,000 seeds pass. |
| The operator's calls have new caps. | **Looser**, as recorded above. Also, only `SimulationTest` has them, so `./quillhouse simulate` passes with any number. Of the first 2,000 seeds, 213 had a call for a reboot with a lost disk, 49 for two lost disks, and one for an open bug. |
| `allCopiesMatch` goes story by story, and has the clones' wait from `Simulation`. | Otherwise stricter. Only a shard that the operator helped gets five more seconds, and each home's disk is compared step by step. In the one run of eight with `twoRacksAnswer`, two racks have had five seconds more, and some reads. |
| `DiskLosses` loses two disks at once, and counts no shard that was handed over. `Oracle` lets two lost disks stand for both copies. | Stricter in what it tries. The allowance is only for the shards of `loseTwo`, and ends when they recover. |
| `RunShape` gives pastes of over 200,000 characters nine nodes and fast lines. `HostileClient` resets one more kind of forger at the heal. | The first is **a little narrower**: such pastes no longer meet three nodes, or lines of over 1 ms. It makes a race likelier, and excuses nothing. The second is sound, since a stalled offer is a keystroke. |
| `LongMerge`, `BulkLaptops`, `Workload`, `Journalist`, `InterleavingRace`, `TrackedStory` and `FaultsCommand` | As strict. The five seconds' check has only moved. A round that fills the hot story is judged both times. |
| `OverloadFault`, and `flood` under six nodes | Stricter with six nodes or more. With fewer it is **not tested**, and the run says so. `FaultRunTest` never had that round. The reason is sound: with three nodes, every node of another rack is a home, and would save the flood. |
| OWN_SHARE | **Still looser** than at dde8ae29, on a machine that delays edits with no attack. That is no proof, but a delay is no refusal, and promise 17 has always allowed slower saves. A node's refusal still fails it, and the 10 s are new. |
| `FeedCheck`, `TwoRackOutage`, `MessageTap` and the simulator's other actors | As the earlier readers found. |

## An admin's reads, and the dates in the desk's list

| Change | Verdict |
| --- | --- |
| The last test of `WholeSearchTest` asks for a node's part of a search with a token for one request, as nodes do, and demands the same answer. With an admin's own token it now [demands 503](../bugs/wire-scripts-and-backups/an-empty-disk-vouched-for-a-revoked-admin.md). | Stricter, says a second reader. The part must still cover no shard, when asked as nodes ask, and the 503 is a new demand. |
| `ListOrderTest` and one test of `StalledIndexerTest` take both ends of a change's span from the node, which [now stores them](../bugs/search/a-slow-clock-hid-the-newest-story.md). They used to read the clock for the later end. Their assertions are unchanged. | As strict together, says a second reader. `ListOrderTest` now judges the span that is really stored. The indexer's test is handed both ends, and `aHomesWrongClockIsOutvoted` shows where the later one comes from. |
| `UpgradeTest`, its two patches and two tests of `RocksDiskTest` name data folder formats that are one higher, for the same fix. | As strict, says a second reader: only numbers changed. No test starts from a folder that a format 3 build wrote. By hand, three nodes of 64dff860 were upgraded one by one, and kept their texts and orders. |
| `GossipTest.anOrderThatHasChangedOnDisk…` damages both files, since there are [now two](../bugs/wire-scripts-and-backups/damaged-orders-were-forgotten.md). A new test damages one. | Stricter, says a second reader. Both assertions stay, and the loss must now be noticed. With one good file it is right to obey that one, and the new test demands its very bytes. |
| `HeavyStoryPutTest` was expected to fail on the estimate for a laptop's copy, which such a PUT [no longer makes](../bugs/wire-scripts-and-backups/junk-stopped-every-put.md). It now takes every step of a PUT, with the same story and heap, and demands the text. | Stricter, says a second reader: it used to ask only for the loan. But it takes the steps itself, so only `HttpPutTest.norDoesALongPast` shows that a node chooses this way, and no test has a colleague typing meanwhile. By hand, that lost no letter on real nodes that were killed and paused. |
| `RareMovesTest.twoPlacementsWithOneNumberAndALostDisk…` now tells each node which rival it takes. It left that to the order of messages, which the two new ones changed. In some orders a newcomer gives way (R13), and the story is rightly read with no operator: so it was at 64dff860 with the seed 4. The seed and the assertions are unchanged. | As strict, and it hides no bug, says a second reader. The old scene read the story with 1 of 12 seeds, and the oracle accepted that answer. With giving way taken out it did so with none, so R13 is the cause, and the old demand was wrong for that order. The new scene, with an empty disk, needed the operator with all 12. It is narrower: no test now has the order in which this story is read unaided. |

## The wire after a disk's return, and cancelled attempts

| Change | Verdict |
| --- | --- |
| `FeedTest.whateverPartOfTheWireIsLost…` gives its repair a clock, which [it now takes](../bugs/replication/lost-votes-withdraw-what-went-out.md). No assertion changed. | As strict, says a second reader. The clock stands at the time of the test's polls, and only decides which sign-offs are flagged. The killed release must still be withdrawn, so a flag that came too early would fail it. |
| `BackupRunTest`'s scripted cluster gives the number of its latest rebuild with each listing ([why](../bugs/replication/a-backup-missed-the-repair.md)). No assertion changed. | As strict, says a second reader. The number stays 0 in the old tests, as in a cluster with no rebuild, and a new test demands failure and no file when it changes. |
| `FeedTest.whateverPartOfTheWireIsLost…` also tells its repair that no disk was trusted ([why](../bugs/wire-scripts-and-backups/a-wrong-trust-hid-a-kill.md)). No assertion changed. | As strict, says a second reader. `Instant.MAX` is what a node passes when no trust is in doubt, and it takes the cursor back least, so it cannot help the test to pass. |
| In `OvertakenSignOffTest`, a retry that overtakes an attempt before its second write got 503, and that attempt 200. It now [cancels it](../bugs/wire-scripts-and-backups/a-retried-kill-got-503-for-good.md), so they get 422 and 503. The test still asserts that nothing is both refused and published. It and `InterruptedSignOffTest` pass `SignOffAttempts` a feed. | As strict, says a second reader. The row still demands two exact answers, and now that nothing is in the story. The old pair was one of two outcomes that promise 18 allows. The first attempt's 503 is not final, but its retry gets 422. The cancelled entry is now in the feed log, which this test does not poll. `RacedAttemptsTest` does. |

## Orders that come late

| Change | Verdict |
| --- | --- |
| `HoldingProxy` passed a command's requests on with an admin's own token. A copied folder [now answers those with 503](../bugs/wire-scripts-and-backups/an-empty-disk-vouched-for-a-revoked-admin.md), so one test of `LateCommandsTest` held no request, and failed. It now signs a token for each request, as the command does. No assertion changed. | As strict, and it hides no bug, says a second reader. `AdminClient` signs in the same way, so the real command never met that 503. The token is made on delivery, so a late request must still be refused for its lateness, with exactly 409. |
| `ArchiveTest.anEmptiedHome…` asked with an admin's own token too, and so got its 503 for that earlier reason. It now signs a token for the request, as a backup does, and demands the same answer. | As strict, and it hides no bug, says a second reader: `backup` signs each request in the same way, so the test meets the check that a backup meets and still demands 503 with "not in sync", while an admin's own token is refused sooner and gets no copy either. |

## Six files of the oracles, and the check's judge, read at 1a964505

The reader wrote none of these, and read every line of the six that was removed or changed since dde8ae29. Nothing was run for these six verdicts.

| File | Verdict |
| --- | --- |
| `ModelState.java` | As strict. Its placements have two bits where they had one, and `homesAt` gives the same homes for 0 and 1. No state that was told apart is now merged, except as in the next row. `packRest` can now fill all 64 bits and `packNodes` 63, and `BitPacker` does not notice an overflow, so one more field would merge states silently. |
| `ModelNode.java` | As strict. `complete` and `copied` share one number, which loses only `copied` without `complete`, and no step of dde8ae29 made that. The original disk no longer packs the three fields of a running node, which `restart` had always cleared. |
| `SimulateCommand.java` | As strict. The exit status has the same two conditions, and `--with` picks the same seeds for each old name. With the new `--disputes` it is ignored without a word. The command still has no cap on the operator's calls, which is **looser** than having no operator, as recorded above. That is not in this file's lines. |
| `SimCluster.java` | As strict. `unsettledReason` has the same three conditions, and now names the shard. The token check and the heap are the same. Two additions feed loosenings that are recorded above: `lacksFirstMark` lets the operator help founders after a fault, and a lone node takes edits for only 2 s. Every node now has its `RevertDetector` on, even in runs that stand for `restoresSnapshots` at `never`. It hides nothing, since only `OldDisksTest` and `FalseRevertsTest` stop a machine's clock, but no node of `SimCluster` runs with it off. |
| `FaultInjector.java` | No check was removed, but `LOSS_DURING_MOVE` is **narrower in what it used to try**. It moves the story that people are typing in only if none is closed, and then one time in three. A quarter of its scenes have the long steps, and a quarter leave the lost home's connections open. So at most one in 48 is the scene of dde8ae29, and that has one more read. The change was made to catch a planted bug more often, and not to pass a failure. `LONE_WITNESS` has the same times as before. The three new faults add cases, but `TWO_DISKS_LOST` can end a run before its last checks, as recorded above. |
| `Fault.java` | **Looser with under six nodes**: `flood` is then skipped, where it used to run, and the run says so. No test or script ran it with so few, and with six or more nothing is skipped. Removing `longestSeconds` is stricter: the hot story is no longer replaced before it is full. |

The same reader went through what has changed in `trials/promises` since 64dff860.

| Change | Verdict |
| --- | --- |
| Promise 21: `mayReplace`, and reads that go back | Stricter. Whatever it excuses, the old rule excused too. It counts the 250 ms from the sending, and the documents from when the node had the request, so it also blames a node for a slow handshake. [Seed 2505](promise-checks.md#seeds-2502-to-2505) met that, and a newer text was really undone. |
| Promises 22 and 26: nodes that did not confirm | Stricter, and right: each old condition implies the new one. An order that is acknowledged between two rounds is excused for one round more than the README says. |
| Promises 12, 24 and 28: `checkShown` | Only new demands, and sound. It knows that a laptop was shown a delete only if its previous view had the key. |
| Promises 14 and 17: `checkOutage` | Stricter for 14, and the same keys for 17. The driver's wait only lengthens an outage, and a key that it waits for in vain fails. Keys that are typed during that wait are not timed. |
| Promises 19 and 25 in the calm round | Only new demands. They miss a search that got no answer, and `delayed` on a page that is not a poll's last. |
| Stolen time | It is only printed, and no verdict reads it. *Busy* is computed as before. |

## Tests of the operator's commands

| Change | Verdict |
| --- | --- |
| The expected failure `RevocationTest.norDoesItOnceItsCopyIsTrusted` demanded that `--trust-copy` succeeds, and that the revoked user then gets 401. No running node knew of the revocation, so no fix could pass. It now demands that [the command is refused](../bugs/wire-scripts-and-backups/damaged-orders-were-forgotten.md), also after a restart, that neither node serves the user on three routes, and 401 once the third node is back. | Without the fix it fails, with 404, 200 and 200. A second reader finds it as strict in what matters, and wider. A node could have answered 401 at once only by refusing honest users too. The old test waited for a first answer other than 503, and the new one asks each route once, so it could miss a node that serves a moment later. But it also demands the refusal, without which the node is never trusted, and it still ends with 401. |
| `HoldingProxy` can let requests through, and `OpenApiTest` calls the new `/api/cluster/stop-recovery`. | No assertion changed. The second reader agrees: the proxy holds requests as before until it is opened, and `OpenApiTest` only gains a call. |
| `RepeatedArchiveTest.successorAfterARestore` is split into steps that a new test shares, and `StoppedRecoveryTest` demands one more phrase. | A second reader finds `RepeatedArchiveTest` as strict: both of its callers take the same steps in the same order, with the same waits and assertions. `StoppedRecoveryTest` is stricter, since it still demands "Stopped." too. |

## Keys that another tab's recovery stranded

| Change | Verdict |
| --- | --- |
| In `storage.test.ts`, the stand-in for a rebase now returns what it withdrew, which is nothing, since [the header records that](../bugs/clients/another-tabs-recovery-stranded-keys.md). The test that was expected to fail also demands the text after a reload. | Stricter, says a second reader. "The first key after a pause…" keeps its assertion and adds one. "A tab does not replace the log while somebody is typing in another" is as strict: it has the same assertions, and still one rebase. |
| `pause` has moved from `cloned-laptop.test.ts` to `support/machine.ts`. | As strict, says the same reader. Its body is unchanged. |
| In `offline.test.ts`, "nor does one that stops without warning" is no longer expected to fail. | Stricter, says the same reader, who saw it fail without spare writes. Its body is unchanged. "On this laptop" now counts spare writes too, and the next test there checks by a crash that this is true. |

## A paste with a link

| Change | Verdict |
| --- | --- |
| In `everyday-editing.test.ts`, "pasted copy has no stray…" demanded that a paste with a link lose the space at the end of its plain text. It now demands that space, since [the plain text is kept exactly](../bugs/editor/a-paste-with-a-link-joined-figures.md). | It still demands one exact text. Without the space, "12 " pasted before "5" would read 125. As strict, says a second reader, who also found that the fixes to undo, restore, copies from History, invisible line breaks, the byline, empty input, closed stories and offline spare writes changed no existing assertion. |

## Tests of the wire and of long answers

Read by somebody who did not write the changes.

| Change | Verdict |
| --- | --- |
| `PollBehindReadersTest.aPollDoesNotWaitForThoseWhoReadAFullStory` is no longer expected to fail, and its store has a second full story, which it does not read. | Stricter. Its assertions are the same, and must now hold. |
| `PortLimitsTest.aLongAnswerGivesItsRoomBackOnceWhetherItIsReadOrNot` now has room for one long answer, and not for any number. | As strict. Its assertions are the same, and room that is kept or given back twice still fails them. |
| `FeedTest`, `TextSnapshotTest` and `UserLimitsTest` each have one more test. | No existing test changed. |

The same reader added four bytes to the backup that `LostVotesTest` writes by hand, since format 3 now ends with a second list of archived stories.
Without them `restore` refused the file. No assertion changed.

## A PUT of a long table

| Change | Verdict |
| --- | --- |
| In `TextDiffTest.whatWouldTakeBillionsOfComparisonsIsReplacedWhole`, every ninth line was in both texts once. Such texts are now [cut at those lines](../bugs/wire-scripts-and-backups/a-put-moved-a-note-to-another-row.md), so each of them is now there twice. | The size and both assertions are the same. The old texts give 40,000 changes in under a second. As strict, says a second reader: 5,000 lines are still in both texts, so only giving up yields one change. |
| `AbandonedPutTest` gives its `PutLog` a `PutMemory`. | As strict, says the same reader. It never refuses, and no assertion changed. |
| `LostVotesTest` writes four more bytes in its backup, as described above. | As strict, says the same reader. They are the empty list that `BackupFile.read` demands. |

## Backups with times, set-aside stores, and a connection's first PUT

The reader wrote none of these changes.

| Test | Verdict |
| --- | --- |
| `BackupFileTest`, the test of the file's bytes | As strict. It demands every byte of format 3, and a new test reads the bytes of format 2 that it used to demand. |
| `EmptiedHomeTest` | As strict. Its stand-in names the format that it always sent. |
| `UpgradeTest` and `distant.patch` | As strict. The same two refusals, with 3 for 2. |
| `ListOrderTest.norDoesARestoredOne` | Stricter. It is no longer expected to fail, reads as `backup` does, and also checks the time. |
| `DataFolderTest`, in what counts as `EMPTY` | Stricter. With nothing set aside the store must still have no entry. Otherwise it must have exactly one, the lost disk. |
| `RocksDiskTest.aStoreWithAFileMissingIsSetAsideAndNotDeleted` | As strict. It still demands the exact keys, which now include the lost disk. |
| `NeedlessPartialTest.aLongStoryIsListedThoughTheIndexerIsBehind` | As strict. Its body moved to a method, with the same story and the same demand. |
| `UncheckedCluster` | As strict. A test may change the heap, which starts as before. |

`BackupRunTest`, `CopiedFolderTest`, `BigStoriesTest`, `SlowProcessorsTest` and `HttpPutTest` only gained tests.

## Tests of undoing a copy

A second reader found that 1fb16eba only added tests to `exact-deletes.test.ts` and `editor.test.ts`. Every earlier test in them is as strict as before.
Their helper `undoAfterChange` now also hands Ben's tab to the move, and checks what it did before.

## The ledger

- The simulator's `SIGN_OFF` fault now also starts three racing appends to a ledger, which `LedgerOracle` judges. No check was
  removed, but the seeds with that fault take other paths. ("Agree on a list of entries, on top of saved statements")
- "Have a script's write name its text, and take the story's turn":
  - `PutAttemptTest`, `RepeatedPutTest`, `AbandonedPutTest`, `TaggedPutTest`, `LatePutTest` and `PutMemoryTest` tested stored plans, votes and times of arrival,
    which are gone. `TurnTakerTest` replaces them, with two users and any call failing or landing late, and `TurnModelTest` and `ScriptFaultsTest` are new.
    One thing is no longer promised or tested: a PUT that changes nothing does not stop an earlier, unanswered one against the same text.
  - The planted bug `put-ignores-earlier-plan` became `slow-write-is-not-cancelled` and `patch-counts-in-the-present-text`.
  - `HttpPutTest`: PUTs over a text now send its tag. Three tests of a request that was held up in different places became one, since no answer depends on that.
  - `PutScript` (the fault run) sends the new form of tag. Its workload and `PutCheck` are as they were.
  - `trials/promises`: the script that sent no tag now sends PATCH, and all scripts of `abandoned-puts` send tags. The judge has lost its allowance of 250 ms
    for a late PUT. D2 checks that a tag begins with the text's hash, and that a PUT's equals a read's of the same text.
  - The eight expected failures of `TableDiffTest`, `RewordedPutTest` and `CrowdedPutStampTest` became the recorded stories of `MisplacedWordsTest`, and `PatchTest`'s check of stamps.


## Return the original edits after a restore

- `trials/promises/lib/lost-edits.js` expected a script's lost PUT to stay lost. It now expects it back, and exactly twice if the script
  ran again first. The script now only appends, so that the doubled text does not depend on the diff.
- The simulator's `MessageTap` also calls `Fetch` and `Returned` violations, since it restores nothing.
- The tests of remaking and mending went with that code: `RecoveryTest`, `CrossingRecoveriesTest`, `RemakesTest`, `recovery*.test.ts`,
  `mending.test.ts` and `restored-cluster.test.ts`. Their tests of other desks stay, in `LaptopKnowsItsDeskTest` and
  `another-desk.test.ts`. `RestoreIsAMergeTest` and `restore.test.ts` replace the rest, on real nodes in place of stand-ins.
## The wire on a ledger

All of these are in "Decide all that goes on the wire in one ledger for each story".

- `FeedCheck` called every 422 and 410 a failure. It now allows a 422 for words that another sign-off or a later embargo had
  overtaken, if no client ever sees them, and a 410 for words whose kill had been sent. A hold or a kill may follow a later
  sign-off of its item, or be answered with the item's kill. Versions and excerpts are compared as their hashes.
  It is stricter in one way: `ItemCheck` requires each item to be one line of revisions that ends at its kill.
- `BallotTest`, `VoteWriterTest`, `RacedVotesTest`, `RacedAttemptsTest`, `InterruptedSignOffTest`, `OvertakenSignOffTest`,
  `LateKillTest` and `LostVotesTest` tested deleted code, each with a fake store of its own. Their scenes are in `SigningTest`,
  `WireAfterLossTest` and a new `CrossedSignOffsTest`, on one `FakeWire`. One answer changed: a retry of words after five minutes gets 422
  unless an attempt was taken. It used to go out if an attempt had passed its checks.
- `MixedBuildAttemptsTest` is gone, since builds with different protocols share no quorum. `HeavySignOffsTest` and
  `PollBehindReadersTest` tested waiting rooms that are gone. `FeedTest.aKillDoesNotWaitForAPollOfAnotherHeavyStory` is the open case of the second.
- `FeedTest`'s cases of crossed branches are in `EarlierSignOffsTest`, since only stored sign-offs can have those. Those about
  two crossed holds were dropped.
- `SignOffLimitTest` has a heap of 4 MB, not 2. An entry weighs more than a record did, and one release exceeded the third editor's share of so small a heap.
- `AfterRecoverTest`'s case of lost votes now loses a kill and an embargo's end. Its returned disk also meets an update.
- Five cases went without a successor, and a second reader found them. Four are back in `SigningTest` and `SignOffLimitTest`. The fifth, of one editor's
  kills that race in a full story, is in the known issues. The retry of an hour's last embargo is in `FeedTest.oneEditorCannotMake…`.
- In the round `two-disks-lost`, `FeedCheck` allows a 410 for words, and lets embargoed or unacknowledged words go to no customer, since a rebuild keeps
  those in. If one customer gets them, all still must. ("Let the fault run expect what a rebuild keeps in")
- `ArchiveTest`'s refused kill now names a sign-off that does not exist yet, since a wrong `revision` is no longer refused.
- `SignOffTest` expects the new answers: 422 for the second of two texts, and silence about an item that never went out.

## The split of a story, and the heap budget

- Six planted bugs quote the same code under its new names. ("Split a story into serving, saving, following, copying and memory")
- The two expected failures of `MemoryInTransitTest` pass with their bodies unchanged. Those of `LongReadsTest` pass with the same
  sizes, but their stand-in for a loaded story now also tells the budget which history it is. The second used to demand that 384 units
  be refused after the eviction, and now that 220 are. ("Count all of the heap in one budget")
- `WaitingReadsTest` went with `WaitingReads`. Its demands that each story is counted once and that too many are refused are now in
  `LongReadsTest`. Its demand that a lone read goes uncounted was the bug. (The same commit)

## Let a tab only add records to the browser's storage

- `offline.test.ts` had a foreign script hold the storage's lock for good, and expected keys to outlive a crash in spare writes. It now
  expects typing to stop, and the keys to outlive a crash once the lock is free. **That is weaker:** the product's own tabs can no
  longer hold the lock, but if anything does, up to 900 ms of keys are only in memory.
- `spare-writes.test.ts` went with its code. `logs.test.ts` stops tabs between any two transactions, and imports old spare writes.
- `storage.test.ts`'s random tabs also rebase, and no letter may be there twice. Its test that a rebase waits for a typist went,
  since no tab is set aside by one now. Its two expected failures pass.
- Three tests of `replacement-merge.test.ts` expected a merge to give up. They now expect the right text.

## Cards in place of marks

All in "Open a card on every change that met an unaware change". [The decision](../decisions/cards.md) has the reasons.

- `clash-marks-model.test.ts` and `clash-marks-wording.test.ts` went with the rule that they modelled. `cards-oracle.test.ts` replaces them.
  It keeps their demands that a wording which nobody had is flagged, that turns are not, and that a follower agrees with a late opener.
  It drops the demands that some unaware pairs get no mark. Its random stories have one check at a random moment and one at the end, where theirs had checks throughout.
- `cards.test.ts` (was `clash-marks.test.ts`) now wants a card for the same cut made twice, a slip taken back, two additions at one spot,
  and words at the edge of a cut. Its cases of over 256 contested cuts are now one, in `retyped-passages.test.ts`.
- `retyped-passages.test.ts` keeps the scenes of its six expected failures, which pass. The one that was moved and then retyped demands a card
  with the correction, but no underline on the new words. The cases about the old rule's limits of time and keys went with those limits.
- In `exact-deletes.test.ts`, each undo that had to be refused must now put a card on the old wording. Select all must open a card, not spare the word.
- The browser's tests of "Remove this copy" and of bringing a change to a moved copy went with those buttons.
- `review-cost.test.ts`: **weaker in one case.** 1,200 overlapping cuts had to cost under four times what 300 do. They cost 6.4 times as much, since each
  piece is judged for each of its first eight deletes. The test now bounds the cost for each deleted character. The test of a step among 20,000
  hidden pieces samples 40 of the steps, and the cost of all of them is a new expected failure.

## Name a successor after its text, and keep archivings across a restore

- `ArchivedTwiceMeanwhileTest` is deleted. `ArchivingOracleTest` runs `--again` during backups, and refuses any story that is tied to no line.
- `BackupRunTest` expects an archiving that is told late to be in the file. The backup used to fail then.
- `RepeatedArchiveTest` has no expected failures left. Of two commands at once, one must now succeed. Ids come from the command.
  After `cluster recover`, its hand-made order needs `--again`, since that id is not the text's. The case that raised the limit is gone.
## Witnesses and covered refills

The commit is "Let witnesses verify a rebooted home, and cover refills". Two homes that suddenly reach no other node no longer save (R18), and many scenes began so.

| Change | Why |
| --- | --- |
| `OldDisksTest` cuts off the third rack for 8 s before it isolates two homes, and takes its snapshots then. | They have given up their witnesses by then, so the scenes and every assertion are as before. `WitnessesTest` has the scenes with witnesses. |
| Five scenes of `InterruptedMovesTest` and one of `NewcomerRecordTest` run without witnesses. Scenes that try several seeds now run both with and without. | They need isolated homes to save or to take a placement. No assertion changed. Those six are not run with witnesses. |
| Six scripted classes, among them `StaleReportsTest` and `NewcomerRecordTest`, run both with and without witnesses. | With witnesses alone, two planted bugs went unnoticed: an isolated home waited for its witness before the planted bug could show. `RestoredFolderTest`, `StalledShardTest`, `ReadDuringMoveTest` and four scenes of `InterruptedMovesTest` run only with them. |
| `CrashTest.storiesOpenAndSave…WithZooKeeperDown` runs unchanged with `restoresSnapshots: never`. With the default it starts one witness before its last save, which leaves ZooKeeper without a quorum. **This replaced a test that failed.** | It kills both witnesses at once and then a home, which is the price in promise 14. So the default no longer saves with four of six nodes dead. |
| Two scenes of `StaleReportsTest` leave a witness on the side that saves. | The same. No assertion changed. |
| `InterruptedMovesTest.aNewcomerMayCrashBetween…` has the disk stick after one more write. | A placement now advances a disk's progress, which the newcomer stores first. The scene must still end both ways. |
| `SlowProcessorsTest.twentyBacklogs…` demands its 3.5 to 4.5 s of the mean of nine seeds, and not of seed 1. After the second reading it also demands that of eight of them, and under 5 s of all. **This replaced a test that failed**, with 4.6 s. | The time depends on the order of the first packets, before any pledge. Seeds 1 to 10 took 4.39, 4.99, 4.02, 4.62, 4.02, 4.60, 4.62, 4.02, 4.80 and 4.60 s without witnesses, and 4.60, 4.02, 4.02, 4.02, 4.20, 4.02, 4.02, 4.02, 4.02 and 4.40 s with them. |
| `NewcomerRecordTest.aBlackoutWhileANodeRejoins…` is no longer expected to fail. | It passes. The same scene with the witnesses down is a new expected failure. |
| The simulator's operator no longer comes if two complete homes have lost nothing and have witnesses. A third of the runs with witnesses end with a power cut that costs a machine. | Stricter. |
| The operator has one new cause: both witnesses of a node have died for good, and so has a home or former home of its shard. It starts one on an empty disk, in under 1% of the seeds. | **Looser.** Six of about 3,500 seeds stalled so. It is the price in promise 14. |
| The simulator has two more faults and one more theme, so each seed is another run. `LONE_WITNESS` usually leaves a witness with the two homes, and for a home with witnesses is three times in four a brisker scene that ends in a snapshot. Runs that stand for `never` now have that setting. | Without a witness, that fault would save nothing on six nodes. |
| `ProtocolModel` has snapshots, witnesses and covers, all off in the old scenarios. | See [witnesses](../decisions/witnesses.md). |
| The independent check gains `one-stays-down`, and its power cuts gain that and `dead-node`. The fault run's `power-cut` is unchanged. | There a whole rack stays down, which must still give 503. |

## Scripts under faults

- "Show as an open bug that a dead node's write can land beside later keys": during a pause, `ScriptFaultsTest` waits for six more writes by anybody, where it waited for one by a fourth
  user. One passing run had taken 166 s, probably because that user kept losing the race. Its checks are the same.

## Reads that wait, and returns

- "Count waiting reads through their stories' evictions": `QueuedReadsTest.aHugeStoryWaitsBehindAnother…` demanded 503 for a read of a
  story that is in memory, when there was no room to count it a second time. The one budget counts a history once, so that test was wrong.
  The new one queues reads of 14 stories that together pass the heap. Those that wait must fit three quarters of it and be counted,
  the last must be refused, and all that waited must be answered.
- "Let any laptop return a nearly full story, and without long pauses": `UncheckedCluster` can be given limits and roles. Its defaults are the same.

## The second reading of release 0.2.0's changes

Somebody who wrote no product code read the diffs behind the sections from "The ledger" on. For deleted files, they compared the names of the
old and new cases, and read those that had no successor. They did not run these tests.

| Change | Verdict |
| --- | --- |
| `LedgerOracle`, and `MessageTap`'s two new violations | Stricter. Checks were only added. |
| Planted bugs that quote renamed code (b1591257, 089f3254) | As strict. Each makes the same change. The second commit's five were not listed. |
| The tests of PUT, and `PutScript` | Stricter: they have two users, and a tag now counts the writes. **Looser** in the one case that is listed, since the promise changed. |
| `trials/promises` for the new PUT | Stricter, since no late PUT is excused. But no PUT without a tag was sent over a text any more. Two users now send those throughout, and must get 428. |
| `UserLimitsTest`'s daily limit (8ee436b0, not listed) | **A little looser.** The large PUT had to be refused itself. Now it is taken, and the next one is refused. |
| `lost-edits.js` | As strict: one exact text. It expects doubled words after a script has run again, which is an accepted price. Its lost edit no longer deleted anything, which was **looser**, so a lost correction has been added. |
| The tests of remaking and mending | Sound. Their code is gone, and `RestoreIsAMergeTest` demands the very same edits. |
| `FeedCheck` and `ItemCheck` | As strict for the new rules: each 422 and 410 needs a cause. It never demands the 410 after a kill, and it takes a later embargo from the refusal's own text. `trials/promises` checks both. |
| `FeedCheck` in `two-disks-lost` | **Looser**, as far as the new rule for a rebuild needs, and only for words that were sent before that round had settled. |
| The wire's deleted unit tests | They were **looser**: six cases had no successor, and were not listed. Five are back. That of one editor's racing kills in a full story is now a known issue, so **the system is weaker** there. |
| `SignOffLimitTest`'s heap of 4 MB | **A little looser** in size. Its bound is the same share of the heap. |
| `AfterRecoverTest`, `SignOffTest` and `ArchiveTest` | As strict: still exact, about answers that changed on purpose. The first is stricter about a returned disk. |
| `MemoryInTransitTest`, `LongReadsTest` and `WaitingReadsTest` | Stricter. |
| `offline.test.ts` | **Looser**, as its author says, because the system is weaker there. |
| `storage.test.ts` | Stricter about rebases. "While storage lags" passes with another body: the test now stops typing when it is told to. `offline.test.ts` shows that the page does. |
| `cards-oracle.test.ts` | Stricter about wordings. It was **looser** about checks, which came only at the end, and now has one in mid-story. It is **looser** in size: 452 stories, where each old property had 1,000. |
| `exact-deletes.test.ts` | As strict for the new rule. The system gives less: an undo that was refused now happens, with a card. |
| `review-cost.test.ts` | **Looser** in the two cases that are listed, and stricter in three. |
| `BackupRunTest`, `RepeatedArchiveTest` and `ArchivingOracleTest` | Stricter. But an archiving during a backup is now tried only in memory, and not on real processes. |
| `OldDisksTest` and `StaleReportsTest` | As strict. The scenes still happen, and no assertion changed. |
| Six scenes that run only without witnesses | The same assertions. **Looser** in reach, since six nodes have witnesses by default. |
| `SlowProcessorsTest.twentyBacklogs…` | **Looser.** The old test passed by the luck of its seed, so it was right to replace it. But a mean bounds no single run. It now bounds each of nine, which is stricter overall, though the run that failed with 4.6 s still passes. |
| `CrashTest` with ZooKeeper down | As strict without witnesses. With the default, **the system is weaker**, by promise 14's price, and the test is **looser** to match. |
| Six scripted classes, with and without witnesses | Stricter. |
| `ScriptFaultsTest` during a pause | **Looser.** Its wait for progress had a time limit of its own, and now has none. Nor need any one user succeed. Its checks of the text are the same. |
| `QueuedReadsTest` | As strict about memory. **A little looser** about the refusal, whose reason is no longer checked. |
| The simulator's operator | Stricter about reboots. **Looser** by its new cause, which takes three dead nodes and is capped at one seed in 100. |

That reader also rewrote the wire's judge in `trials/promises`. It no longer demands that both of two crossing texts
go out, or that a listed item is served after its kill. An embargo now ends by the median clock, and not by that of the node that is asked.
It gained three allowances after runs that failed, each a documented limit: [the record of the runs](promise-checks.md#the-check-of-the-ledger-and-the-witnesses) has them.

Somebody who wrote none of it has since read `judge-wire.js`, `judge-rest.js`, `wire.js`, `scripts.js` and `doctor.js` against a18607f3.

- **Stricter:** one line for each item, 410 for killed words, logins, two users' races, and no allowance for a late PUT.
- **Looser, as the new rules require:** a refusal passes if it has a cause, and a PUT's tag is compared with a GET's, not with a hash.
- **Looser, for no good reason:** `looksNew` excuses a refused request that is taken after a rebuild. That is a bug in the product.
- One spoiling lists an item that was withdrawn 3.5 s before its embargo, where it was 0.5 s. Two others still use 0.5 s.

## A late write's test now waits for its time to be up

`ScriptFaultsTest.norBesideKeysThatWereSavedMeanwhile` was expected to fail, and demanded that a write never land beside a key saved after it was sent.
Its successor demands that only once the write's 30 s are over, so it is **looser**. An answered write merges with such keys too. It is judged below.

## The search for costly edits no longer waits for the review

**This is weaker.** `CostSearchTest` bounds the memory that the editor keeps for hostile edits, and ran the review to its end on the way. With
cards one such story had not finished after seven minutes, which is the known issue of floods. The review now gets 2 s of each story. So
`quillhouse fuzz` shows that a review is slow, but not how slow. The bound on memory is unchanged. A second reader agrees that it is
**looser**, and adds that it is so about memory too: what a review would keep after its first 2 s is no longer measured.

## The fault run has light watchers

Beyond 150, the hot story's watchers are light laptops ([why](fault-runs.md#making-it-fit)). Runs of up to 525 laptops, such as the suite's, have none.
Each process's heap now follows from its replicas of the hot story. It is judged below.

## The model, two fixtures and the last two fixes to witnesses

A reader who wrote none of them compared these with a18607f3. This was a reading, and no search of the model was repeated for it.

| Change | Verdict |
| --- | --- |
| `ModelNode` | As strict: a flag for R19, and new names. |
| `ProtocolModel`'s steps | As strict for the old scenarios. Each new guard belongs to a scenario with witnesses or covers. |
| Its check that what was shown is on some disk | As strict, but for the new scenarios that lose two disks at once. Those demand it only while two homes are in sync, which is the promise: such a loss may stall, and may not be silent. |
| Its test of having healed | As strict. Two homes are enough only where the third is dead for good, which no old scenario had. |
| `SimServer` | As strict: new names, and two accessors. |
| `UncheckedCluster` | As strict. Its seed, roles and limits default to what they were. It now has a cluster's identity, so more code runs. |
| A cleared home renews its completion record (77bd3d1b) | Sound. Such a home can lack only plain votes, and its one source has what those saved. A peer's late memory no longer exposes a home that went back together with its witness, which is outside the promises. |
| The model drops a newcomer's proof when its source stops being unverified (77bd3d1b) | Right about the code, which keeps the claim with the proof. **A little looser** in reach: the code can still count that proof as one of all three, and the model now takes it again first. |
| A cleared home tries the other sources for only a second (f57906f9) | Sound. It could already go on when they were silent, and no safety can rest on the difference between silent and slow. **Neither fix came with a test of its own.** |

`ArchivingOracleTest` now lets a freeze run out between any two steps, and types then. Its checks are unchanged
("Find the cluster between two restores, and end a freeze by itself").

## The wire's fake nodes must hear of lanes, and the judge knows a stop without its reason

In "Close the wire's known wrong answers". **Stricter:** `FakeWire`'s nodes used to share one set of open lanes. Each now hears of a lane only by
reading from its homes, which made six passing cases of `FeedLanesTest` fail until the rule was corrected. **Looser:** `judge-wire.js` found
each listed item by its reason. After a restore or a rebuild it now also accepts an acknowledged hold or kill with an empty reason, by its id.

## Quiet stories in the simulator, and the refill's tests

In "Copy quiet stories in ranges":

- Six runs in ten now begin with up to six stories on the founders' disks, which the oracle checks like any other. Without them few runs would
  send a range. No check was removed.
- `RefillTimeTest.aDiskIsRefilledWithinFiveSecondsThoughItsProcessorIsSlow` is no longer expected to fail. It charged 10 ms for each story that was
  copied singly, and ranges would have escaped that. So it now also charges 1 ms for each story in a range, which is about the measured ratio on a real node.
- Its two tests of a restart waited 30 s first, so their stories would now come in ranges. They no longer wait, and so still test stories that are in use.
  They end when all shards are in sync, and not at a count of repairs. The one with a slow processor is still expected to fail.
- `BigStoriesTest.aStoryThatNoNodeCanLoad…` began to pass, because its text repeats and so packs into one range. That case is now an ordinary test,
  and the expected failure has random letters.
- `ListOrderTest` also reads the stored time of a story that came in a range, as the indexer does.

## Sealed pages

With "Move backlogs as sealed pages, and merge them in bulk":

- `SimProcess` runs background work up to 2 ms late, and in any order. `MessageTap` refuses `SavedPage` to a laptop.
- `ClonedLaptopTest.aCloneDoesNotTakeUpAnUpload…` cuts the twin's line by the offers that have arrived, since parts now wait on the node
  after they arrive, and the twin's whole paste was being saved. Its checks are unchanged.
- `SlowProcessorsTest.aCrowdsKeysGetInBetween…` scales a page down as it scales an edit's cost up. A page of full size would cost 120 ms there.
  Its limits are unchanged. It failed at 1,450 ms even so, and `UnsavedPages` is the fix.
- `LaptopKeepsEditsTest.aWatchedDownload…` expects none of a long chunk before the merge, where it expected a slice. `OfflineEditThrottleTest` went with its class.

## A standby stands in, and heartbeats come every 2 s

In "Have a standby stand in, and leave only a dead node". The rules changed, and these tests with them.

- **Deleted** with the counts that they tested: `WithheldCountsTest`, and the cases of `LaptopComparesNodesTest` (now `LaptopStandbyTest`) and
  `standby.test.ts` that moved on a count or demanded that a standby acknowledge nothing. `StandInTest` and new cases in both replace them.
- **Looser:** a silent node is left after 2.8 s, not 1.2, in `LaptopFailsOverTest`, `LaptopOnSlowLineTest`, `LaptopMergesKeysTest`, `failover.test.ts` and
  `slow-line.test.ts`. After a stray heartbeat they allow 2.2 s, not 1.2 or 1. A dead standby is replaced within 15 s, not 3. No promise's limit changed.
- **Looser:** a node that stops saving a backlog, with no suspicion, is left within 1.3 s, not 140 ms. Two cases of `cluster.test.ts` wait for the move, which now comes after the save.
- **Stricter:** `MessageTap` checks a watch's edits and acknowledgements like any others, and `SimulationTest` demands that both occur.
  `SlowProcessorsTest.soItIsByNodesWithAQuarterOfAProcessor` is no longer a known bug.

## Votes kept with each author

Not yet read: the planted bugs `save-on-two-votes` and `acknowledge-one-copy` quote code that moved to `Ballot`, and make the same changes
("Keep each author's votes with its steps, and out of hash tables"). `PassiveHomeTest`'s new case of keys in flight got slower disks, without which it could not fail.

## The slow long merge runs on eight seeds

"Run the slow long merge on eight seeds". After changes to timing, `SlowProcessorsTest.soItIsByNodesWithAQuarterOfAProcessor` passed on its one seed, as if
its bug were fixed. Four of seeds 1 to 8 still took 7.7 s. It now demands the same 5 s of all eight, which is stricter, and stays a known bug.

## Backlogs and pastes that now pass

In "Upload eight large pastes at a time":

- `BulkUploadTest.hundredsOfLargePastes…` is no longer expected to fail, and is otherwise unchanged.
- Nor is `SlowProcessorsTest.fiftyAreSavedWithinFiveSeconds`. **Its cost for an edit fell from 5 µs to 1**, which is what a real home
  [now takes](../decisions/sealed-pages.md). Its limit is unchanged.
- Nor is `twentyBacklogsDoNotHoldUp…`, at its old cost and limit. Both scale a page down by as much as an edit stands for.

## Removals also run with standbys

"Test removals with standbys, and list the gaps in access rules". Standbys now stream edits without a read quorum, and `RemovedUserTest` tied each of the
removed user's laptops to one node. Its 150 seeds run as before, and then again with laptops that may use any node. It is judged below.
- `differential.test.ts` and `quillhouse twin` also compare HTML after every move, and run a second script with marks, since formatting must agree in both languages. Nothing was loosened. "Add formatting, as marks beside the plain text".
The wire's judge now knows a repeated stop that has no reason by its story's list ([seed 3101](promise-checks.md#seed-3101-at-52b8e570)). It is judged below.

`ZooKeeperSecurityTest` failed once on a full machine, when a connection ended before its reason came. It now asks until it hears the reason, and every try must be refused. It is judged below.

## The reading of the changes from 53bbe53e to 3b465e6e

Somebody who wrote none of them read the diffs, so this is the second reading of every section from "A late write's test" on. They ran no test.
No seed was replaced. The model and the fault run's checker are unchanged, so the model has nothing of ranges, sealed pages or standbys that stand in.

### Looser

| Change | Verdict |
| --- | --- |
| `SlowProcessorsTest.fiftyAreSavedWithinFiveSeconds` | **Looser: it passes because its workload fell**, from 10 s of work to 2. The cost is the test's own input, so it had to follow the product. But 1 µs comes from one profile, and real nodes on a quiet machine [take 4.3 to 5.0 s](../decisions/sealed-pages.md#at-full-size). The cost should match that, and the known issue should not have been closed. |
| `bareStop` in `judge-wire.js` | **Looser than the rule needs.** In a rebuild's round or a restored cluster, any hold or kill may lack its reason, even that of an item that was surely out. It was widened after seed 3101 failed, with no check that those two kills were right. It should demand the doubt, and have a spoiling. |
| `ScriptFaultsTest.norBesideKeys…` | **Looser: its timing changed.** It types only once the write is cancelled. That is a real fix, and the last check is now of the whole text. But no test is left here for a key within the 30 s, which was the known bug's scene. |
| The failover tests of both clients | **Looser, because the system is weaker there**: 2.8 s to leave a silent node, not 1.2, and 15 s to replace a standby, not 3. Nearly free idle laptops were asked for. `StandInTest` bounds a key's wait instead, and has the lone reader's 2.8 s as a known bug. |
| The same, not listed | A node that hangs up may be left after 1 s, where it was at once. `anEditThatBothNodesAcknowledge…` lost its check that an acknowledgement on a closed subscription is not believed (R8), and we found no successor. |
| The fault run's light watchers | As strict about what each is sent, and about the five seconds: it needs the same steps and checksum as a replica whose text matches the homes'. **Looser in reach and load**, as was asked. 1,050 laptops do not merge pages. They resume from the last probe's copy, not from their own last write. Faults that kill one process, or harm its disks, skip them. |
| `bench capacity` holds a size that misses once (not listed) | **Looser.** The next two tries must pass, and all servers get that rule. But a size that passes half its tries is now held five times in eight, and a lucky first try is never repeated. That favours whoever has the most uneven tail. Do not compare its figures with earlier ones. Two of three tries for every size would be even. |
| `OfflineEditThrottleTest`, deleted | Its class is gone, and `SlowProcessorsTest` still bounds the keys' wait. **A little looser:** we found no successor to its cases of a budget that is full, or that is given back. |
| `BusyBatchingTest`, now `BatchDelayTest` (not listed) | **A little looser**, for the new rule: a short burst may leave a delay of 4 ms, where it left none. |
| The browser's fixture (not listed) | **Looser in reach.** It turns off fetching ahead, which is on for users. So the tests of crashes, cuts and storage do not run the default. |
| `paste.test.ts` (not listed) | **A little looser.** Links' addresses and lists' numbers have moved into marks, which these cases do not read. `formatting.test.ts` reads them for fewer inputs. |
| `access.test.ts` and `comments.test.ts` (not listed) | **A little looser**, as the new page needs: 60 presses of Tab, not 40, with hidden controls left out, and a comment is sought only in the words to send. |
| `ZooKeeperSecurityTest` | **A little looser** about the reason, for which it now retries. As strict about access, since every try must be refused. |

### As strict, or stricter

| Change | Verdict |
| --- | --- |
| Smaller pages in three cases of `SlowProcessorsTest` | The workload changed, but soundly: a page shrinks by as much as an edit stands for. The limits are the same. |
| `soItIsByNodesWithAQuarterOfAProcessor`, `BulkUploadTest` and `SecondRestoreTest` | Stricter. They must now pass with the old loads and limits, the first on eight seeds. |
| `RefillTimeTest` | As strict. The refill's scene is the same, and a range's tenth of the cost agrees with the measured 16 s against 196. The restarts' scene got harder. No case refills stories in use on a slow processor. |
| `BigStoriesTest`, `ClonedLaptopTest` and `ListOrderTest` | As strict. Their scenes changed so that they still happen, and no assertion did. |
| `WithheldCountsTest`, deleted | Sound. Its messages are gone, and `StandInTest` demands silence of a standby. |
| The simulator: quiet stories, late background work, `MessageTap` and `SimulationTest` | Stricter. Each seed is another run. The disk's new journal lies below the simulated disk, so the simulator never crashes it. `JournalTest` does. |
| The planted bugs | As strict: three quote moved code and make the same change, and six are new. `acknowledge-uncompared` had gone stale, and was mended after this reading. Each quote of all 69 is now in the code once. |
| `ArchivingOracleTest`, `FakeWire`, `WireAfterLossTest`, `FeedLanesTest`, `RemovedUserTest` and `differential.test.ts` | Stricter. The first still asks the product whether a story is frozen. |
| `cluster.test.ts` and the browser's `failover.test.ts` | As strict about saving and reading. Only their waits for a move or a watch changed. |
| The other tests on real processes | Stricter, or changed only for new names and formats. |
| `bench failover` (not listed) | Stricter targets. Its default load is now light laptops on six nodes, so its figures do not compare with earlier ones. |

### The limits that were added to the promises

| Promise | Was it asked for? |
| --- | --- |
| 18: a refused body that is sent again after a loss | Its rewording was. The limit is narrower than before, and its proof holds. |
| 19: a stop of an item that was never out may be listed after a loss | **Not by name**, though the promise could be reworded for the ledger. It trades the secrecy of that story's id for a kill that customers may need, which is the right way round. |
| 21: a late write merges with what is typed for 30 s | **Doubtful.** A write was to land late "only on the very text that it named". This was a known wrong answer, and is now a limit with no proof. |
| 22: a machine whose clocks stood still | **No.** It went back to the known issues after this reading. |
| 31: counts, lists, an outsider's edit and a guessed id. 34: a suggestion that is only marked as accepted | **No.** They too are now known issues. |
| 31: copies on laptops, admins, backups and `cluster.key` | Yes. Backups were never encrypted, as promise 24 says. |
| 33: formatting opens no card. 34: an offline change after an acceptance | They follow from the designs that were asked for. But two addresses given to one link are an exemption from the rule for cards, which was to have none. |

The test that drags words to the headline now scrolls to it first. The new toolbar had pushed it under the top bar.

Two tests failed by timing at 54ef046c. `UserLimitsTest` now repeats its set-up with a new user if a cold node refuses that, and demands a rise in the refusals.
`sign-out.test.ts` no longer demands exactly one 401, which is **looser**. Both are judged below.

Three browser tests had races ("Take three races out of the browser's tests"). In `offline.test.ts` and `upgrade.test.ts`, the wait for stored edits also matched "0 edits on this laptop", and now demands the exact count.
`access.test.ts` went round the page through the browser's own controls. It now goes back to the first control and forward to the last.

`FeedCheck` now accepts a 410 for another load's words if that item's kill exists, without knowing when it was sent ("Judge another load's kills by the feed"). A run with one load is judged as before.
"Decide access first, and by a fresh list" changed two fault tests. `SearchTest.withShardsOutOfReach…` demanded the rows of a lone home, which may have missed a restriction.
It now demands exactly the stories that have two homes up. `RemovedUserTest.anEmbargoThatAReporterClears…` became `aReportersClearing…`, which restarts the node and checks every millisecond.
- `EquivocationAndLostDiskTest`, `ForkedRunTest`, `InheritedQuarantineTest` and `CopyingHomeTest.aNewcomerThatInheritsAQuarantine…` had a node take an offer several seconds after it was cut off
  from the homes, which R20 now forbids. Their laptops or guest now connect before the cut, and type just after it. No assertion changed.
  ("Take a laptop's edits only with recent word of the access list")

"Keep a merge back for slower laptops, and load a guest's pages as bytes". `SlowProcessorsTest.fiftyAreSavedWithinFiveSeconds` charges 2 µs an edit and not 1, which is stricter:
a real home took 1.4. Its first 5 µs are 10 s of work, which nothing can do in five. A simulated host can now be given slower background work, and none is by default.

`EquivocationAndLostDiskTest` now pauses the other home before the forger's offer, and kills it afterwards ("Stage the lone content with a pause"). Killing it first was a race, which the test lost every time on a busy machine. Its assertions are the same.

`PledgeTest` had stopped catching its planted bug, since a home that was cut off for 2 s no longer took the forged text. The forger now sends it as the cut begins, and the bug is caught again.

## The reading of the changes since 3b465e6e

Somebody who wrote none of them read the diffs. They did not run these tests.

| Change | Verdict |
| --- | --- |
| `UserLimitsTest`'s core time | Stricter. The refusals must now rise after the first offer is saved, where one during the set-up used to do. Only the set-up is tried again, for one named refusal. That a cold node refuses an honest first edit is the product's weakness. |
| `sign-out.test.ts` | **A little looser.** It takes any number of 401s, also none, so it no longer shows that a node refused the made-up token. It should demand at least one. The erased storage and the sign-in page are checked as before. |
| `exact-deletes.test.ts` scrolls first | As strict. No assertion changed. |
| `ZooKeeperSecurityTest` | As strict about access: every try must fail, in one of two named ways. **A little looser** about the reason, which only one try has to hear. |
| `OverduePledgesTest` | Stricter. A known bug must now pass. |
| `MessageTap` | Stricter. A standby's edits and acknowledgements go to the oracle, and three more replies are violations. |
| `WithheldCountsTest`, deleted | Sound. It counted a message that is gone, and checked no promise. |
| `bareStop` in `judge-wire.js` | It was **looser**, as the last reader said. This reader has tightened it: no words of that item may be known to be out, and it may have no slug. Two spoilings cover that. |
| `PROMISES.md` against a18607f3 | It promises more in 14, 18, 19, 21 and 24. It has **new limits** in 12 and 14, which are the accepted price of witnesses, and in 18 and 24, after a loss. It lacks the limits that docs/promises.md has added to 19 and 21. The judge allows 19's, so there it is looser than its list. |
| The fault run's compressed record | As strict. The entries are the same, and a cut file is an error, not a shorter history. |
| The fault run's light watchers | As strict about the nodes: each watcher must itself be sent every step, with the right checksum, within the five seconds. The checker is unchanged. **Looser about the Java client**, which runs on 300 of that story's 1,350 laptops. After a restart a light one resumes from its process's replica, so it can be credited with edits that only a neighbour was sent. |
| `offline.test.ts` and `upgrade.test.ts` | Stricter: exact counts. |
| `access.test.ts` | **A little looser.** A control must be reached in either direction, where Shift+Tab alone had to reach all. |
| `FeedCheck`'s 410 for another load's words | As strict with one load. **Looser** with several: a 410 that comes before the kill was sent passes, except at the load that sent it. |
| `SearchTest.withShardsOutOfReach…` | As strict: still an exact set. **The system gives less**, since a lone home lists nothing, and the answer says `partial`. |
| `RemovedUserTest.aReportersClearing…` | Stricter: every millisecond, with twelve moments of death. It reads the embargo by the product's own rule, so it would not see a caller that reads the bare field. |
| Promise 31's limit that a guessed id can be told to be taken | The proof holds for writers. For readers it follows from the public interface, as it says. |

That reader changed the independent check too, and **nobody else has read those changes**. They add workloads, rounds and judges, and tighten `bareStop`. No limit was raised.
Editors now also set a desk and a language, and `--doctor` takes several records.
"Keep a standby on a busy node, and leave no node that only stalls" changed five scripted tests of a laptop that a standby cannot serve: three in `LaptopStandbyTest` and two in `standby.test.ts`.
They demanded a move within 40 ms, which is what moved laptops on full processors. They now demand it within 241 ms (245 in the browser), and a new test in each demands none after stalls of 200 ms.
`LaptopFailsOverTest.afterGoingOffline…` waits as long. `StandInTest.aReaderWhoAlone…` lost its `@KnownBug`. The browser's "a standby that answers no ping…" failed by chance,
and now waits 16.4 s, the sum of the product's longest timers, where it waited 14.8.

## The reading of the changes from cee4bd1f to fef4f8b1

| Change | Verdict |
| --- | --- |
| `EquivocationAndLostDiskTest`, `InheritedQuarantineTest` and `CopyingHomeTest.aNewcomerThatInherits…` | As strict. Each demands that its scene happened, and no assertion changed. The first repeats only its set-up. |
| `PledgeTest` | As strict again. But it still does not assert that the cut-off home has the forged text. |
| `ForkedRunTest` | The same assertions, but **doubtful**: it is among the scenes below. |
| `SlowProcessorsTest.fifty…` and `StandInTest` | Stricter. |
| `LaptopStandbyTest`, `LaptopFailsOverTest` and `standby.test.ts` | **Looser, because the system is weaker there**: a laptop that its standby cannot serve moves within 241 ms, not 40. A silent standby gets 16.4 s, not 14.8. |
| `story-state.test.ts`, and the planted bug `range-goes-unchecked` | As strict. |

**Scenes that R20 may have emptied.** A node that has been cut off for 1.9 s no longer takes an offer. In a copy of 95881df3 we printed each time that an offer
waited for that reason, and ran 30 scripted classes that cut the network. All passed. In these 18 cases offers waited for over a second in all. We have not checked whether each still does what its name says.

| Class | Cases |
| --- | --- |
| `StalePledgeTest` | All five |
| `CopyingHomeTest` | `aNewcomerThatRestartsWhileItCopies…`, both of `aNewcomerThatWasGivenUpIsNoEvidence…`, and `anOldDiskQuarantinesNobodyOnRequest` |
| `InterruptedMovesTest` | `aLiveRivalGivesWay…`, `aNewcomerMayCrashBetween…` and `aNewcomerThatHasBeenInSyncForJustOneStory…` |
| `DisputeTest` | `aRestoredFolderIsNoEvidence…` and `anOldQuarantineDoesNotOverrule…` |
| `StalledShardTest` | `aNodeThatRejoinsWithAQuarantine…` and `norDoesOneThatTakesAPart…` |
| `ClonedLaptopTest` | `whenEachHomeHasOtherWords…` |
| `ForkedRunTest` | Its one case |

In the independent check, `forgery` offers at most 1.5 s after its cut, so the last third of those offers is near that limit. `node-cut` and `rack-cut` now give a lone node edits to withhold only in their first 1.9 s.

Scripted scenes that isolate nodes now run without the access lease, as they did before it existed ("Test the other rules without the access lease"). That covers the 18 cases above, and all pass.
They no longer run with it; the random simulation does. `CopiedFolderTest` also puts back a file that a compaction had removed, where it threw. Both are judged below.

## The last second readings

The reader wrote none of these changes, and no product code.

| Change | Verdict |
| --- | --- |
| `trials/promises` since 53bbe53e: the old rounds, judges and spoilings | As strict. No limit moved, and all the old spoilings remain. `bareStop` excuses only what promise 19's limit names. A share's earlier stories have shorter histories than typed ones, and are not compared after each round, which is **a little looser** than one whole run. The load is heavier. |
| Its judges of promises 31, 33 and 34, and of F1 and F2 | True to the documents. F1 does not count the time of attempts that the editor abandons, as its README says. |
| Its judge of promise 32 | It was **too kind in three ways**, now mended. It judged nothing in a run that was cut short. It let a buyer be served killed words, and buyers alone ask for those as HTML and NewsML. It let a buyer get 404 for an item that had been listed to it. |
| `PROMISES.md` | It lagged docs/promises.md in 22, 31, 34 and 35, and now promises as much. It still lacks the limits that were added to 19 and 21, since it may not gain any. |
| Scripted scenes without the access lease | Right, since the lease had emptied them, but **looser**: twelve classes no longer ran as real nodes do. They now run both ways, and pass. The few scenes that need two isolated homes to save still run only without witnesses or the lease. |
| `CopiedFolderTest` puts back a missing file | As strict. That is what `rsync` does, and no assertion changed. |
| `QueuedReadsTest` | It took any error for the refusal. We demanded "short of memory" again, and that **failed**: the read is refused earlier, by the node's core, as "cannot be sure". It now demands the 503. So this test does not reach the renderer's own refusal. |
| `access.test.ts` | As strict again: Shift+Tab must reach the first control, and Tab alone must then reach all. |
| `FeedCheck`'s 410 for another load's words | As the last reader found. A run on one machine has one load, and is judged as before. |
| The standby tests' 241 ms | **Still looser, and nobody asked for it.** The tests are exact about the product, which was made slower on purpose, so that laptops do not move on full processors. The known issues have the miss of the target for a failure. |
| The fault run's light watchers and compressed record | Two readers have judged them above, and `trials.faults` has not changed since, but for `FeedCheck`. |
| `sign-out.test.ts`, `wire-feed.test.ts`, `BackupFileTest` and the planted bug `unclean-newcomer-votes` (not listed) | The first is strict again, since it waits for a 401. The others are as strict. |

This reader's own changes only add demands, but for one spoiling's pattern ([why](promise-checks.md#promise-35-and-a-stricter-judge-of-delivery)). Nobody else has read them.
"Replace a dead host of ZooKeeper though another member is empty" changes a rule, and with it one expectation of `RejoinPolicyTest`: a copied member beside an intact one is now let in if a fourth node has seen no more than they hold.
Seven new cases demand the wait. `EmptyMemberTest` is no longer expected to fail, and waits for the replacement where it slept 15 s.

The same reader then read every test that has lost a line since 38992134.

| Change | Verdict |
| --- | --- |
| `RejoinPolicyTest` | **Looser in one expectation, because the system is weaker there.** ZooKeeper can now forget a write after an emptied member too, if no node that answers remembers it. That loses no text by itself, and buys the replacement of a dead host. |
| `EmptyMemberTest` | Stricter in that it must pass. It no longer bounds the replacement by 15 s. |
| `SignOffLimitTest`, `EmbargoClockTest`, `ClusterTimeTest`, `RestrictedStoryTest`, `SealedPagesTest`, `ScatterGatherTest` and `ZooKeeperFolderTest` | As strict: new arguments and new cases. |

"Let a fetch fail on Firefox's cut line" changes `firefox.test.ts`, which failed by chance when the page asked another node for sign-offs while the test had cut its line. Firefox reports that as an error of the page,
and Chromium does not. Only a request that got no answer is passed over, and one that CORS refuses still fails the test.
The new `SignOffLimitTest.aFullStoryLoadsThough…` showed its bug only if enough threads happened to race. They now all wait for each other before they claim.
A second reader finds the first **a little looser**, and sound: it passes over that one message even when no line is cut, but a rejection that the page leaves unhandled still fails. The second is as strict.

"Have the check's forger obey Reopen" came after [a run that it ended](promise-checks.md#seeds-6101-to-6103-at-3edabaf1). The forger now subscribes again when a node tells it to, as the protocol demands. Its 10 s, its offers and the judge are unchanged.

"Leave another load's killed words to that load" changes `FeedCheck`. It demanded to know the kill behind a 410, though it keeps no sign-off of another load's stories, so every such 410 failed.
It now passes over those, as it does everything else about such stories. Their own load still judges the same words. A run with one load is judged as before ([more](separate-machines.md#faults-at-full-size-at-f7fde6cb)).

A second reader found "Have the check's forger obey Reopen" as strict. It has the same ten seconds and the same judge, and counts each story once.

A second reader found "Leave another load's killed words to that load" as strict with one load, which its new test shows. With several it is **looser**: a wrong 410 is seen only if the story's own load gets one too. The old rule failed every right one there.

## The embargo's rule, and protocol 3

A second reader judged two of the browser tests **weaker**, since a half-typed first embargo no longer stops a colleague, and "no value of a field…" narrower.
`DesksTest` is stricter. The others are judged below.

- Three browser tests demanded that half of a date blocks a colleague's sign-off. The page no longer saves one, so they demand that it blocks its writer's.
- `SignOffTest.anEmbargoThatIsNoTime…` now demands the client's refusal. The node's 422 for the same values moved to `SigningTest`.
- `DesksTest.onlyAnEditorShortensAnEmbargo` sends the tag. `GossipTest` and `UpgradeTest` have the new protocol's number.
## Causes of failing by chance

No assertion or limit changes. These causes come from reading, but for the slow storage, which a tester staged.

| Change | Why |
| --- | --- |
| The web's property tests use seed 1 | With a new seed in each run, an old bug could refuse an unrelated change. The suite now sees fewer cases over time, so `web/run search` draws new seeds. |
| Profiles in `offline.test.ts` and `sign-out.test.ts` are in memory, if 1 GB is free there | A write of 900 ms stops the typing. These tests kill the browser and not the machine, so they never depended on the disk. |
| `sign-in.test.ts` claims its provider's port | It freed a port in the kernel's own range, which any connection could take before the provider had started. |
| Tests that call `SignOffFixture.poll` are `timed` | They demand five seconds by the clock, and ran beside everything else. The suite takes longer for it. |
| So are `BadDisksTest.aNodeWhoseDiskFails…` and `ZooKeeperSecurityTest` | A node tries to leave for only 3 s, and the flood is counted after 5 s. Both still depend on the clock. |

## The wire

- `AfterRecoverTest.aKillThatComesBack…` and `WireAfterLossTest.wordsThatADiskBringsBack…` expected revision 3. Revisions now jump after a loss, so they expect exactly one above the highest.
  In the second, the two branches no longer tie, so new words follow the update, and get 422 after the correction.
- `SigningTest.aKillThatComesAfterTheEmbargo…` demanded an empty `tooLate` for a kill that was signed under embargo, which was the bug. It demands the words there.
## A node that is alone

`RevocationTest.aNodeThatIsAloneShowsARevokedAdminNothing` was expected to fail, and demanded a 401 that no lone node can know to give. It now demands 503.
Its honest reader, and `ClusterDirectory.localText` in every test, use a token for one request, so they still read a cut-off node's copy.
- The independent check demanded `held` of every item with embargoed words after a restore, which was untrue if earlier words were out. It now demands `keptIn`, and the one true state.
- `DeliveryTest.aRecordIsReplacedOnly…` expected 400 for a desk with a comma or a no-break space. The command now refuses the first, and the second matches (`EntitlementTest`).
- `DeliverySimulationTest` also demands every revision that is not killed or refused three times.
- `SigningTest.anEntryKeepsItsBytes` has the sign-off's new format number. `PushPermitsTest` reads the old one.
| `RevocationTest.aRevokedUserIsShutOutEverywhere…` expects `revoke` to exit with 1 | Two homes of half its shards never start. It still demands that the order works on all the others. |

## A full node's uploads

`PartialUploadsTest.aFullNodeTakesRoomFromWhoeverHasMost` demanded the rule that [starved a crowd](../bugs/quotas/large-edits-starved-each-other.md).
It has the same uploads and assertions, but the two that never end have now been silent for 5 s. That is **looser** by those 5 s.
`NewcomerRecordTest` and `StaleReportsTest` staged saves by two homes that were each other's witnesses, which [was the bug](../bugs/disks/one-loss-took-a-home-and-its-witness.md).
Those scenes now leave one witness in reach, and one waits a second after a cut. Their assertions are unchanged.
`OldDisksTest.aFormerHomeThatRebooted…` now kills a witness too, since its scene no longer needed the operator.
[Two of the simulator's checks changed](../decisions/simulator.md#seven-seeds-explained). The test that pinned seed 70018035 is gone, since that seed is now another run.
## An outsider's list is audited

`RestrictedStoryTest.anOutsiderGets404…` demanded that the outsider have no line in the audit, though she is given the items that are out. It now demands exactly that one read.
`HttpPutTest.aPatchThatDoesNotFit…` demanded that an empty PATCH leave no trace, which was a bug. It still demands that of the refused ones, and that the empty one voids its version.
`misplaced-words.jsonl` was recorded again, since three of its notes now stay in their rows.
| `SecondRestoreTest` no longer expects an unnamed cluster's archivings to be repeated | That was the bug. It demands that `restore` stops and names them. |
| `BackupRunTest`'s stories are real edits | A backup now reads what it copies. |

## More causes of failing by chance, and checks made strict again

The author of these changes had written none of the product that they check. They are judged below.

| Change | Why |
| --- | --- |
| `SignOffTest.signedWordsDoNotWait…` is now `SignedWordsFirstTest` | Over 10 of 150 readers had to be still waiting by luck. The node's thread for long stories is now held still, so none can be served before the signed words. It fails if they share a queue. |
| `WholeSearchTest` waits until the other nodes have closed their connections to the paused one | It slept for 5 s, which is as long as a node itself waits. |
| `ZooKeeperSecurityTest` waits for the excess to be closed, and then demands that most of the oldest 44 sockets are open | It counted after 5 s, and one open socket was enough. The order now tells the cap from the handshake's timeout. It fails with the caps doubled, and a stall of 10 s can still fail it. |
| `TestConfigs` claims its ports with a UDP socket | Two processes could find the same ports free. |
| `BadDisksTest.aNodeWhoseDiskFails…` | The test was right, and [the node is fixed](../bugs/membership/a-failed-node-stayed-in-helix.md). |
| `SlowProcessorsTest.twentyBacklogs…` demands 3.5 to 4.5 s of every seed again | Forty seeds now take 4.02 to 4.22 s. |
| `StandInTest.soItIsWhicheverPacketsItLoses`, expected to fail | Of 30 seeds, 27 took 45 to 85 ms, and the others 197, 243 and 254, against 200. So the gap is real. The test of seed 1 is unchanged, and a change of timing can still fail it. |
| `Rules.NO_WITNESSES` | The scenes that need two isolated homes to save never ran with the access lease. Now every scripted scene does, and passes. They also run without it, since its wait can hide the lack of another rule. |
| An acknowledgement on a closed subscription, in `LaptopFailsOverTest` and `standby.test.ts` | That check had gone. The Java test catches the new planted bug `believe-closed-subscription`, and the browser's failed with the same bug. |
| `PledgeTest` | It now asserts that the cut-off home has the forged text. |
| `ScriptFaultsTest` | Progress during a pause has its time limit again. |
| `cards-oracle.test.ts` | It has 1,002 stories, where it had 452. |

**Still looser than they once were:**

- the laptop's times for a failover, which are exact about a product that was made slower on purpose;
- the 2 µs an edit in `SlowProcessorsTest.fifty…`, and the review's 2 s in `CostSearchTest`;
- `review-cost.test.ts`, the daily limit in `UserLimitsTest`, and the miss that `bench capacity` forgives;
- the browser's fixture, which turns off fetching ahead;
- `looksNew` in `judge-wire.js`, and `FeedCheck` with several loads.

## The reading of the Java tests from 42f9f8a8 to b594d31b, of da0f10fe and of cfaa84b1

| Change | Verdict |
| --- | --- |
| `AddresseesTest` | It was **looser**, since it took any names that began with "ben,". It demands an exact list again. |
| `QueuedReadsTest` (8733bebc, not listed) | It was **looser**: once more it took any refusal. It demands the 503 again. The test of a read's one question to the core is gone, and checked no promise. |
| `PartialUploadsTest` | **Looser, because [the system is weaker](../bugs/quotas/unfinished-uploads-keep-others-out.md)**, and by more than 5 s: an upload that keeps sending never gives way. The old scene is back as `HoardedUploadsTest`, and is expected to fail. |
| `RestrictedStoryTest` | As strict, about a rule that changed on purpose. An outsider's list has exactly what is out, and her other sign-offs still get 404. The new walk of all routes took 403 or 404, and now takes 403 only on the admins' routes. |
| `ReplacementTest` and `HttpPutTest` | As strict, about a rule that changed on purpose. The 428 moved to a user who has not written. That a PUT which changes nothing stores nothing was the bug, and `aRobotThatRepeatsItsFile…` bounds what it stores. `HttpPutTest` now also demands that the tag changes. |
| The planted bugs `accept-page-after-gap` and `apply-part-of-download` | As strict. The first also removes a new internal check, so its tests must find the gap themselves. |
| `DesksTest`, `SignOffTest`, `GossipTest`, `UpgradeTest`, `HostileCallersTest` and `ClusterTimeTest` | As strict, or stricter. |
| `CrowdGatheringTest`, deleted | Sound. Its code is gone. |
| The tags `timed` and `alone` | The same assertions and limits. **Narrower in reach**: those tests no longer meet a loaded machine. |
| Seed 1 for the web's properties | As strict in one run, and **narrower** over many, unless somebody runs `web/run search`. |
| Profiles in memory, and the provider's claimed port | As strict. |
## The editor

- `own-suggestions.test.ts` expected no suggestion to be left after an early form was accepted, which was the bug. It now demands exactly the rest.
- `chosen-places.test.ts` had Replace all change 10⁶ for 106, which was a bug too. That case now uses Replace, and Replace all has its own for links and bold.

## A full node's uploads, again

The rule was mended, and `PartialUploadsTest.aFullNodeTakesRoomFromWhoeverHasMost` is as it was in 0.2.0. `HoardedUploadsTest`, its copy, is gone.

## A second reading of the core's changed tests

An independent tester read these changes, and had written none of them.

| Change | Verdict | Since then |
| --- | --- | --- |
| The check of two racks in `FinalChecks` started dead witnesses | **Looser**: a new allowance. It never asked how long a witness had been dead, so it would excuse one that is never replaced. | The check is as it was before, and [the stall](../bugs/replication/a-rack-cut-off-just-after-a-witness-died.md) has a test that is expected to fail. |
| `PartialUploadsTest` | **Looser** by 5 s. It no longer protected a smaller upload from two large ones that keep sending. | It is [as it was](#a-full-nodes-uploads-again). |
| `SimulationTest` lost seed 70018035 | **Looser.** | The seed is pinned again, and must pass. It is now another run than the one that failed. |
| `MessageTap` fills a clone's gaps from the tested node's own copy | **A little looser**, but reasonable. | Unchanged. |
| `RevocationTest` and `localText` use tokens for one request | **Looser.** It follows a rule that changed on purpose, but the callers of `localText` now bypass the new guard. | Unchanged. |
| `NewcomerRecordTest` and `StaleReportsTest` | **Looser** in their scenes, which save with one more witness in reach. The assertions are the same. | Unchanged. |
| `OldDisksTest`, `HttpPutTest`, `LateWriteTest`, the tests of search, the expected rows of `misplaced-words.jsonl` and the model's invariants | As strict. | |
| The simulator's check of a power cut | Stricter. | |

## `UpTest`'s clean-up

It killed `up`, and deleted the folder while the nodes were still stopping. A node now writes its audit's place as it stops, and the deleting failed once.
The clean-up ends the nodes first. No assertion changes. It is judged below.

## `CommandsTest.assertFails`

`UpgradeTest.aReleaseWithNoFormatInCommon…` failed once, because its backup ran long enough to print a line of progress before its error.
The check now leaves out that line, which goes by the clock, and still demands one line of error. It is judged below.

## Checks that were judged looser, restored

- `EmptyMemberTest` again demands the replacement within 15 s, and so is `timed`.
- `ArchivingOracleTest` runs every seed from a followed folder too. A new case backs up at each step of `archive`, restores, and demands that laptops can return their words to the successor.
- `ArchiveTest.anUnfinishedSuccessor…` asks as an editor who is not on the list again. She gets the item that is out, and nothing of an embargoed one.
- `CommandsTest.assertFails` leaves out a restore's line of progress, as it does a backup's.
- Every test that waits five seconds in `SignOffFixture.poll` is `timed`.
## Replication, in 0.3.0

- `SimulationTest.aFormerHomeDeletesItsCopy…` pinned a seed as an expected failure. `WitnessesTest.aHomeThatLeftTwoMovesAgo…` stages the same stall, and both must now pass.
- `IndexerTest`, `StalledIndexerTest` and `NeedlessPartialTest` wrote a counter as each story's digest. They write the true one, since the index now checks it. Their assertions are the same.

`OutboxTest.wordsThatAlwaysGet504…` is no longer expected to fail. It gives a 504 as `TIMED_OUT`, as `Webhooks` now does.

`RestoredRestrictionTest.aSuccessorsSignOffsStayClosed…` now restores both with and without receipt keys. Only the latter demands a stand-in's line in the audit, and with keys the list itself now comes back, with no stand-in.
## `PartialUploadsTest.aPlaceInTheQueue…` and `LaptopPoolTest.aDraftTakesBack…`

Both are stricter. The first waits 3 s, where it waited two minutes. The second no longer allows a state's stored value. Both are judged below.

## The browser's loosened checks

- `offline.test.ts` again crashes a browser while a foreign script holds the lock, and demands the keys. It no longer expects the page to call them "on this laptop" first.
- `logs.test.ts` demanded that the database of spare writes be deleted. Live tabs use it again, so the test demands that it be empty.
- `true-messages.test.ts` expected a hint where a writer's name had other capitals. It now demands the story.
- `review-cost.test.ts` has its demand back that 1,200 cuts cost under four times what 300 do. The review does not meet it, so it is expected to fail. Counting that cost
  took 112 s of the runner's 120 on full processors, and may now take 600. The steps among 20,000 hidden pieces are still sampled, since all of them would take minutes.
## A second reading of the tests that had none, at 72d018b4

The reader wrote neither these changes nor the product. They read each file's difference from 42f9f8a8, and ran none of these tests.

| Change | Verdict |
| --- | --- |
| `old-stores.test.ts` | Stricter: a third release, a followed folder, embargoes and the audit. One story is rightly left out of the followed folder. An embargoed story with no recorded sign-off is passed over silently, so a store that lacked them would pass. |
| `ScriptedCluster` and `InterruptedMovesTest` | Stricter. Every old combination still runs, and so do those with the lease. But `inEachThatCanBeStaged` needs only one staged scene among all four sets of rules, so it **does not show** that a scene ran with the lease. `InterruptedMovesTest` counts with and without it apart. |
| `PerformancePageTest` (not listed) | Rewritten for another page, with more cases. A miss must still show though no row asks for it. **Looser** in two ways: a loss to Hocuspocus need no longer show unasked, and nothing demands that the page names the machine and TLS. |
| `SignOffTest` | As strict, with `SigningTest`, which has the same three values. That 422 is no longer asked of a real node. `SignedWordsFirstTest` is stricter than the test that it replaces. |
| `ZooKeeperSecurityTest` | Stricter about which sockets stay open. **A little looser** about time, since the excess need no longer be closed within 5 s. The handshake's timeout cannot pass it. |
| `FinalChecks` | Stricter. The power cut is now tried wherever each rack has two nodes, which the old condition implied. |
| `own-suggestions.test.ts` | As strict, about a rule that changed on purpose: it demands exactly the rest, and a new property has a model of its own. **One scene is narrower**: the case at the story's end finished its suggestion first, and now leaves it a draft. Only the property accepts an early form of a finished one. |
| `UpTest` | As strict. Only the clean-up changed. |
| `CommandsTest.assertFails` | **A little looser**, and sound. Any number of lines of progress pass, from any command. There must still be one line of error, no output, and status 1. |
| `EmptyMemberTest` | Stricter, since it must now pass. The last `status` has to begin within the same 15 s. |
| `ArchivingOracleTest` | Stricter on the whole: followed folders, a list and an embargo, and a pause or a kill at each step. **The random scenes are looser** in that they ask the product whether a successor is unfinished, and then neither type nor return words. Two new cases demand that it finishes. `tryToArchive` swallows every refusal, so the paused command's case would pass if neither command archived anything. |
| `ArchiveTest` | Stricter. No old assertion changed. The outsider's 404 has a control, in the listed editor's 200. |
| `DeliveryTest` | Stricter than in 0.2.0, since it only gains cases. **Narrower** than its first form: a desk with a comma is refused by the command, and nothing says what the API does with one. `aDroppedDeskEnds…` races with no gate, so it can pass without meeting its bug. |
| `AfterRecoverTest` and `WireAfterLossTest` | As strict, about a rule that changed on purpose. The scene in which two branches tie is gone with the tie. |
| `IndexerTest`, `StalledIndexerTest`, `NeedlessPartialTest`, `TestConfigs` and `WholeSearchTest` | As strict. The last now waits for the very thing that it slept for. |
| `chosen-places.test.ts` | Sound. Replace and Replace all each have an exact expectation for a raised figure. |
| `SlowProcessorsTest`, `PledgeTest`, `ScriptFaultsTest`, `cards-oracle.test.ts`, `LaptopFailsOverTest` and `standby.test.ts` | Stricter. |
| `StandInTest` | As strict. Its expected failure needs one bad seed in 199, so it would not notice the gap growing. |

They then read the entries up to f3820a8a in the same way.

| Change | Verdict |
| --- | --- |
| `SimulationTest.aFormerHomeDeletesItsCopy…` | Its staged successor is stricter, since it must pass. But seed 93005661 was dropped, where it could have been kept and made to pass. That is **a little looser**. |
| `PartialUploadsTest`, `LaptopPoolTest` and `OutboxTest` | Stricter. The last no longer says what becomes of words that always get 503. |
| `RestoredRestrictionTest` | The assertions are the same, but **the scene changed**. It no longer asks whether a successor's sign-offs stay closed after a restore with receipt keys, which is the default. |
| `offline.test.ts` | Stricter, since the crash is back. It waits for the spare writes that have begun, so it shows that they begin within 250 ms, and **not** that they end by then. |
| `logs.test.ts` and `true-messages.test.ts` | As strict, about rules that changed on purpose. |
| `review-cost.test.ts` | Stricter. Its 600 s guard no promise, since the cost is counted. |

### The independent check's excuses

| Excuse | Verdict |
| --- | --- |
| An old revision that is pushed again; unconfirmed nodes in two racks; words saved while `archive` ran unconfirmed | The first two **hid bugs**. All three are gone. |
| `looksNew` | Its [proof](../decisions/ledger.md#a-refused-body-that-is-sent-again-after-a-loss) holds, but the rule was **wider than the promise**. It took any body dated after the disks died, though one dated before the rebuild must get 410. It also excused words that went out before anybody had sent them again. Both are closed. It is still looser than the first rule, under which no refused body ever went out. |
| `bareStop` | Sound. It applies only after a loss, and only to what N49 allows. It did not look for a headline, and now does. |

The same reader changed one rule after [a run](promise-checks.md#seeds-9101-and-9102-with-the-manuals-promises) had failed it, and **that has had no second reader**.
`tooLate` [now goes by `signedAt` too](../bugs/wire-scripts-and-backups/a-late-kill-was-not-reported.md), and the check's editors date some requests in the past.
So the judge takes words in `tooLate` if the next sign-off is dated under their embargo, or under that of the words which it names. That is **looser**.
It now also demands the first kind there, which it never did.

`ArchivingOracleTest.aCommandThatWasPaused…` now also demands that the story is archived.
- The fixture no longer turns off fetching ahead. So "a copy gets its date only once it is stored" watches the date of its own story, where it took the first of any.
- The fixture no longer turns off fetching ahead. So "a copy gets its date only once it is stored" and its twin in `keep-offline.test.ts` watch the date of their own story, where they took the first of any.
- `paste.test.ts` pasted several lines at a row's end, and expected the first to join its last cell. It now demands that they start a line of their own.
- `sign-out.test.ts` filled only the main database, so a spare write saved the edits that were to be only in memory. Its full storage now refuses both.

`RestoredRestrictionTest.anOutsiderCannotReturn…` now waits for the outsider's words to be back, and not for his denial. His laptop then erases its copy, so opening that could fail.
## `SlowProcessorsTest`'s fifty

`fiftyAreSavedWithinFiveSeconds` had gone from 5 µs an edit to 2. At 5 µs the fifty are ten seconds of work, so no node could pass.
A real core thread [took 1.4 µs](crowds-and-a-laptop-of-its-own.md#fifty-backlogs), so that test stays. `onSlowerProcessorsFifty…` puts the 5 µs back, with ten colleagues typing.
It allows 12 s, and 1 s for a key. It took 10.2 s and 660 ms. It has had no second reader.

`sign-out.test.ts`, "half a comment keeps no story on the screen", now answers the sign-out's new question. It demands the same afterwards.
## The last second reading for 0.3.0

The reader wrote neither these tests nor the product. Every test that they changed was run, and passed. Their own changes have had no second reader.
Only one of them excuses anything: [the judge of promise 32](promises-compared.md#words-that-give-way-to-their-hold).

| Change | Verdict | Now |
| --- | --- | --- |
| `PartialUploadsTest` and `LaptopPoolTest` | Stricter. Since 0.2.0 they have only gained cases, and all forty uploads must end where seven had to. | Unchanged |
| `SlowProcessorsTest` | Stricter than in 0.2.0. Ten seconds of work cannot fit in five, so `onSlowerProcessorsFifty…` rightly bounds what is added to the work, by a fifth. Neither test shows that real nodes meet five seconds. | Unchanged |
| `BrowserBench`'s others type for 12 spare seconds, not 2 (not listed) | As strict. That check only guards that the browser is measured while others type, and it still does. An open over 1 s is still a miss. The benchmark also takes the count of marks and claims from a colleague's copy, but still demands exactly the typed keys. | Unchanged |
| `RestoredRestrictionTest` | Stricter. The outsider's words now show that his laptop has returned all that it had. With receipt keys, a needless stand-in would have passed. | It forbids that, and a list that comes back without keys. |
| `PushPermitsTest` took any `LeftOut`, once that could name a successor (not listed) | **Looser.** A hold that was never put in the outbox would have passed. | All four cases demand the exact successor. |
| `tooLate` in `judge-wire.js` | Right to follow `signedAt`, but **looser** than it had to be. It took a hold there, or another story's id. It allowed words there for a stop that named older ones, and did not demand them. | All three are closed, so that what `signedAt` excuses it also demands, within 50 ms. |
| `judge-rest.js` | Stricter. Three excuses are gone, and two rules are new. | Unchanged |
| `PROMISES.md` | [Compared with the old promises](promises-compared.md) | |

These had been judged looser or weak.

| Test | Now |
| --- | --- |
| `PerformancePageTest` | Each load that Hocuspocus ran needs a target that a loss to it would miss. The page must speak of the machine and of TLS, and a row must say so if it ran on several machines. Most results do not record TLS, so that sentence is **not** checked against them. |
| `ZooKeeperSecurityTest` | The excess must be closed within 5 s again. It is `timed`. |
| `review-cost.test.ts` | The 120 s are back, as a processor's time, which load hardly changes. It took 16 s. |
| `ScriptedCluster` | A scene must be staged under each of the four sets of rules. That showed that two tests of `CopyingHomeTest` never reach their assertion with witnesses, since they leave none in reach. They now say so, and must be staged with the lease and without. |
| `own-suggestions.test.ts` | The finished suggestion at the story's end is back. Nothing of it can be accepted until its writer has heard, and then only the rest. |
| `DeliveryTest` | The API must keep a desk with a comma. `aDroppedDeskEnds…` still has no gate, but also demands that a change leaves its purchase's end undated, which needs no race. |
| `CommandsTest.assertFails` | As in 0.2.0. One backup and one restore may print progress, and only before their error. |
| `RevocationTest.aNodeThatIsAlone…` | A node that always answered 503 would have passed. Once the others are back, the revoked admin must get 401, and an honest one the copy, with her own token. |
| `MessageTap` | As strict, and unchanged. A clone's first content always comes from some node. The steps that fill a gap go through `onPublished`, so they must be on two disks at that moment, and bind every later answer. A copy that cannot fill the gap is a violation. |

### The times of a failover

These **stay looser** than they once were. They were not raised to pass a failure: they follow [a design that hides a delay without a move](../decisions/standing-in.md).

| A laptop gives up | Once, ms | Now, ms | Why the old limit is not back |
| --- | --: | --: | --- |
| A silent node | 1,200 | 2,800 | Release 0.2.0 promises 2.8 s, and the test is exact. |
| A node, when its standby cannot serve it | 40 | 241 | Another test forbids a move after stalls of 200 ms, so no product could pass both. |
| A node that stops saving a backlog | 140 | 1,300 | The old scene needs a message that the protocol no longer has. A wait of 3 s is promised. |
| A silent standby | 3,200 | 14,800 | Nothing promises it. The browser's test allows 16,400. |

Only the last could cost a promise, if the laptop's own node failed meanwhile, and no test of the laptop staged that.
`LaptopStandbyTest.aSilentNodeIsLeftWithinFiveSeconds…` now does, at 51 moments. Eight that we timed took 3.0 to 4.6 s. The browser [can take 6.1 s](../bugs/five-seconds/a-silent-standby-slows-a-failover.md), so its twin is expected to fail.

### Checks that showed nothing

| Check | Now |
| --- | --- |
| A planted false vote [passed 16 seeds](../decisions/a-key-between-homes.md) | **The gap was real.** We planted `one-home-votes-early`, and stopped the simulator after 18 minutes of CPU with no failure. `VoteTap` checks votes against disks, and `TrueVotesTest` catches that bug with 20 seeds. The product passed it in 1,500 seeds. Our first rule covered pledges too, and failed on seed 0, because a pledge of saved steps rightly needs no write. |
| The search of an outsider's socket | It had already been replaced by a test with a control, in `restricted-story.test.ts`. |
| `--doctor` on seed 4101 | We do not have that record. On those of 9101 and 9102, 150 of 198 spoilings were caught, none was missed, and 48 had no case. One was missed at first, since it chose a race that was broken already. |
| The model has no ranges, sealed pages or standbys. The simulator has no commit journal, restore or second clock rate. | **Still so**, and docs/testing.md now says it. We found no test of the access lease with clocks whose rates differ. |

### Marks and skips

Two expected failures in `StandInTest` were in no list, and are now known issues. Every other one is listed there, or in docs/limits.md. No test is disabled.
A fresh clone has no reference data, so the suite always skips the editing traces and IPTC's schemas. We ran both tests with that data, and they passed.

## The fault run's `flood`

It [could no longer fill a node](../bugs/five-seconds/the-flood-filled-no-node.md). It has the same ten feeds, pastes, refusal and five seconds, in 2,880 stories where it had 320.
The node that runs until the first is full is now a home, so two homes have the pastes before the heal. That is less work afterwards, and nine times the stories is more.
An independent tester read it: the bytes and the assertions are the same, but no story has a deep queue any more. `SlowProcessorsTest` still has those.
## A browser that would not close

In one run with a load average of 200, "a provider that cannot end it" in `providers.test.ts` passed, and closing its browser then hung for 60 s.
That test ended in the middle of a navigation, which we take for the cause, unproven. It now also demands the provider's form.
## A second reading of the rule for words that give way to a hold

The reader did not write [the change](promises-compared.md#words-that-give-way-to-their-hold) to `judge-delivery.js`, and judged it by reading alone. **It is at least as strict as promises 32 and N55, and stays as it is.**

- N55 says that overtaken words are left out, and sets no condition. A correction is words too, and 32 had the same limit in 0.2.0, whose judge took any later push as the excuse.
- The rule excuses only some of those cases: a later hold of that item must be the customer's next push, after 5 s and a fault.
- It never excuses a hold or a kill. The words must still be in the customer's feed, and still may not be pushed after the hold.

It differs from delivery.md in two ways, and neither touches those promises. It counts the 5 s from the words, where the page counts the hold's wait. It takes any cut for the fault, since the record does not name the records' homes.

## The form of the nodes' search messages

`PartialResultTest` has two more fields, `withOpen` and `access`, for [a member's list](../bugs/search/a-members-list-lacked-a-story.md). It compares as strictly as before. Protocol 3 is unreleased.

`paste.test.ts`, "raised cents", first took digits of the same size that are aligned by `top` for raised. Those are level, so that case now has a smaller font, and a new one demands 1250.
Its two cases with a length were given a smaller font too, which was weaker. A tester saw that, and they are back as they were.

## The last second readings

Independent testers read these, and did not run them.

| Test | Verdict |
| --- | --- |
| `PartialResultTest`, `ScatterGatherTest`, `EmptiedHomeTest`, `RemovedUserTest`, `EmbargoesTest` | As strict |
| `page/comments.test.ts`, "cut, replaced and then pasted" | It has the same assertions, but now supplies the paste's note. |
| `paste.test.ts`, "raised cents" | Two inputs had been weakened, and were then restored. |
| `judge-delivery.js` | One reader found it as strict as the promises. Another called it **looser**, since any cut counts as the fault that lets words give way to their hold. |

## The end of `laptops`' input

`LaptopsCommandTest` ended its input at once, and an `open` then has 3 s, as the manual says. On a starved machine, reading four million emoji off the disk took longer.
The input now ends once the story is open. The assertions are the same, and the last request is still read only at the end.

## Races in the web tests

A developer who wrote none of these changes read them.

| Change | Verdict |
| --- | --- |
| Waits for presence, a caret, "Saved" or an item; a frozen date during one undo step; a favicon's 404 | As strict |
| `differential.test.ts` in five parts | The same cases, so five times the runner's time for them all |
| Unit tests' polls wait 20 s, and not 1 s | Longer, but they wait only for storage. The limits that they test are on a fake clock. |
| `forgive` lasts until a test's pages close | Slightly looser |
| "an upload that breaks off" gets no advice to move | Narrower. What a move does to an upload is now a known issue. |
| Longer limits for two slow tests, and allowing a 503 that the page gets over | Looser, so not taken. One stalled node can still fail a browser test. |
| `LaptopsCommandTest`, `StalledIndexerTest`, `HeavyStoryPutTest` | As strict |

## The review for 0.4.0

An independent tester, who wrote none of the product or these changes, read the diffs themselves. That was every hunk of 1b8ae8ff that takes a line from a test, and the checks that were loosened between 0.2.0 and 0.3.0.

### Loosened for 0.3.0

| Change | Verdict |
| --- | --- |
| `tooLate` in `judge-wire.js`, and its later narrowing | As strict as the manual. What `signedAt` excuses it also demands, but for 50 ms of slack on the clock. A stop or another item's id there is a breach. |
| `FeedCheck`'s 410 for another load's words | Sound. A load has no record of another's kills, so the old rule failed right answers. Each story is still judged by its own load, and a run on one machine has one. |
| `MessageTap` fills a clone's gaps from the tested node's copy | Sound. It applies only to an author that may equivocate, where any first content comes from some node. The filled steps pass the same checks, and bind every later answer. |
| `firefox.test.ts` passes over a fetch that got no answer | Sound. Chromium's fixture has always passed over `net::ERR_`, and this is Firefox's word for it. |
| `CommandsTest.assertFails` | Strict again. Only two callers allow lines of progress, and only before the error. |
| `RejoinPolicyTest` lets a copied member in beside an intact one | **Looser, with a good reason.** ZooKeeper may forget only a write that no answering node has seen, and the nodes write its data back. Seven other cases demand the wait. |
| `NewcomerRecordTest` and `StaleReportsTest` leave one more witness in reach | As strict. The old scenes saved in a way that is now rightly refused. The first is unchanged under the rules without witnesses, and no assertion changed. |
| `localText` uses a token for one request | Sound. Its callers compare copies, and do not test the guard. `RevocationTest.aNodeThatIsAlone…` does, with 503, 401 and an honest admin's answer. |
| The web's property tests use only seed 1 | **Looser over time**, since no run finds a new case. One run is as strict. It stays, because a suite that fails by chance teaches people to rerun it, and `web/run search` draws new seeds. |

### Changed in 1b8ae8ff

| Change | Verdict |
| --- | --- |
| `forgive` lasts until a test's pages close | As strict in effect. Of its callers in tests, all but one are the last statement or an `afterEach`. That one names a message that only its own scene causes. |
| "an upload that breaks off" gets no advice to move | Sound. Promise 28 has an upload resume only at the same node, and the test keeps it there. The move's cost is a known issue, **which has no test**. |
| `judge-delivery.js` lets words give way to their hold after any cut | **Looser than it had to be, and now narrowed.** A cut of laptops or one dead rack was enough, and the 5 s ran from the words. A running node must now have lacked nodes of two racks, and the 5 s run from the hold, as in delivery.md. |
| Unit tests' polls wait 20 s | As strict. They wait for storage, and no limit that they test is on the real clock. |
| `asOneUndoStep` freezes the date | As strict about what undo does. Those four tests no longer show that keys some milliseconds apart are one step, which was never their subject. |
| `differential.test.ts` in five parts | The same 150 cases, since each part's `path` skips those before it. |
| `laptop/failover.test.ts` | Stricter. It passes 5 s once, where it passed a second for each poll. |
| `PushPermitsTest`, `ZooKeeperSecurityTest`, `RevocationTest`, `RestoredRestrictionTest`, `ScriptedCluster`, `EmbargoesTest`, `DeliveryTest`, `review-cost.test.ts`, `true-messages.test.ts` | Stricter |
| `OverloadFault` | The same 86 MB, refusal and five seconds |
| All others | As strict: moved helpers, new arguments, waits for a condition, and expected failures that now must pass |

### Changed for 0.4.0

The same tester read each hunk that took a line from a test as it landed, and did not run those tests. `TurnModelTest`, `TurnTakerTest` and the new harness of `own-suggestions.test.ts` were not read.

| Change | Verdict |
| --- | --- |
| `RemovedUserTest`'s scenes of a restore became `AccessAfterLossTest` and an oracle | Stricter. The scenes that demanded a stand-in or a returned grant now demand a closed story, and six expected failures must pass. |
| `RestoredRestrictionTest` no longer has "a repeated removal is recorded, once" | Sound. That was how an operator shut out a lost grant, which now never counts. |
| Tests that rebuild every shard pass `--keep-tokens` | As strict about their subjects. They no longer run the default, which has its own test, and [held on real nodes](rules-tried-in-0.4.0.md). |
| `ReplacementTest`, `HttpPutTest`, `RestrictedStoryTest` and others send tags, or demand 428 | As strict, about a rule that changed on purpose. `HeavyStoryPutTest`'s four expected failures now must pass in `ReplacementTest`. |
| `aRobotThatRepeatsItsFile…` and its twin in `PatchTest` let repeats add to the story | **Looser, with a good reason.** Storing nothing was what let a held-up write land. The counts are still exact. |
| `GivenUpListTest` is gone | Sound. It wrote below the code that now orders lists. `LinearizableListsTest` strands the same change. |
| `EntitlementTest`'s two expected failures demand a hold, and not the correction | Sound. The correction would be unbought words for anybody who did not have the item. The hold's revision and its lack of words are demanded. |
| `WireAfterLossTest`: 410 for 422, 404 for 410, and a stop under a new id | As strict. Each is still exact, and the loser is still in no list. |
| `CustomersAfterRestoreTest` lets an outsider's made-up kill be taken | **Narrower than the expected failure**, which demanded 404. Refusing could block a real kill. It demands that the story gets no state. |
| `UnawareNodeTest` | Stricter. The cut-off node takes nothing at once, where it had 2 s. |
| A quarter of the simulator's seeds let a lone node take edits | Sound. It keeps scenes that the new wait makes rare, and the oracles are the same. |
| `ClonedLaptop` allows a permanent refusal if the laptop has a backup | **Looser, with a good reason.** Stopping is the rule's answer there, and its words are still accounted for. |
| `WatchersTest` no longer demands that a denial deletes `.unreadable-N` | Sound. That file is now made only with unsaved edits, which a denial never erases. It demands that the copy goes. |
| The table's and undo's tests in the browser | As strict. Those that demanded garbled words with a card now demand unchanged words with a notice. |
| Comments follow only a real cut and paste | As strict. The cases that guessed by words went with that guess. |
| `undo-rule.test.ts` went from 150 stories to 100 and 50 | It was **looser**, to save time. Both are back at 150. |
| `LiveHeapTest` adds all that was lent during a histogram to its bound | It was **looser**, since many small loans excused their sum. Each check now ends with a sample that had no loan, which is exact. |
| `ArchiveTest.aStoryThatNoNodeCanLoad…` waits until all three homes have written | **Looser.** The scene that it met by chance is a real stall. That is now listed, with `UnloadableAfterRestartTest` as its expected failure. |
| "a tab that stands still" runs on a scripted clock | As strict about the rule. No real event loop stands still in it. |
| `EmptyMemberTest`, `GreedySearcherTest`, and sleeps that became waits for a frame | As strict. The limits are the same. |
| `LateWriteTest` lets its lone node take edits | As strict. It keeps the scene that the new wait makes rare, so the open bug still shows. |
| `sign-off.test.ts` demands that a crossing release is refused, and `paste.test.ts` that unlike digits stay apart | Stricter. Both had demanded only a warning. |
| `formatted-undo.test.ts` undoes while anything can be undone, and not until the depth is 0 | As strict. It now also demands the first text and formatting at the end. |
| `SimulationTest` runs 5,000 seeds on any machine | Stricter on small machines |

The tester's own changes to trials/promises are [listed with their run](rules-tried-in-0.4.0.md#the-independent-check). Three of them excuse something, and they have had no second reader.

### Changes after the last reading

These were made to get the merged work through its first whole run. **They have had no second reader.**

| Change | Why |
| --- | --- |
| `DecodingDamageTest` waits until its stories have no logs before it damages them | It needs a list to be the first to meet the damage. It had raced the 8 s after which a node loads stories with logs, and the index now loads them at once. Its assertions are the same. |
| Three browser tests wait for the sign-off's dialog before they read it | The dialog now opens only once the story has caught up. |
| "a colleague's embargo does not mix" sends the tag | A half-typed embargo counts as written. |
| `RepeatedArchiveTest` rebuilds with `--keep-tokens` | A rebuild of every shard now voids staff's tokens. |
| The test of the keyboard leaves out a menu's items | They are outside the order of Tab by design. **No test now reaches them by keyboard.** |
| `PlantedBugsTest` searches 5,000 seeds for a planted bug, and not 2,000 | **Looser.** The wait for news redrew the seeds, and `pledge-without-witness` is now first caught at seed 2296. The suite runs 5,000, so it would still catch that bug, and `WitnessesTest` does too. |

### The check of two racks, and the key's path

The first two were read by an engineer who had not written them.

| Change | Verdict |
| --- | --- |
| `FinalChecks.twoRacksAnswer` cuts the rack off 6 s later if a home would lose both witnesses of a pair, and skips a home whose pair is dead for good | **Looser**, and rightly so with two nodes a rack, where the proof that no protocol can answer holds. With more it hides a listed stall, which `DeadWitnessTest` stages. The wait also gives that seed's other stories 6 s more. `SimulationTest` counts such seeds, and allows under one in 100. No check of an answer's content changed. |
| `SlowProcessorsTest` keeps a reader on each node for its twenty backlogs | As strict. The limits and seeds are the same, and every node does the full work while it is timed. |
| `UnawareNodeTest.whatWaitedGoes…` offers 2,000 letters and not four | No second reader. A connection's first kilobyte of waiting offers is no longer counted, and the assertions are the same. |
| `GuestRelayCostTest` tells a page from rows by its bytes | No second reader. Both now travel as `Forward`, and the limits are the same. |

### Overload, crowds and failover

The first four were read, and not run, by an engineer who had not written them.

| Change | Verdict |
| --- | --- |
| `bench saturation` counts a laptop's "busy" notice as an answer | **Looser, and right**, since the target is "saved or told". The times until saved and the count of refusals are unchanged. Light laptops give no such notice, so their keys count as before. Figures from before and after are not comparable. |
| `PublicPortTest` runs with no I/O thread and with two | As strict. With none, a request must now wait for the core, which is the new design. The test of order gains deferred messages. |
| `HostileCallersTest` and `PortLimitsTest` give the port no I/O thread, where they gave it one loop | As strict, with the same limits. Neither tests those limits with sockets on other threads. |
| `FanOutDelayTest` passes a new argument | As strict. |
| `LaptopStandbyTest` expects one `More` for each of twelve slow keys, where it allowed four to seven | **Looser**, with no second reader. The budget that it tested [is gone](../decisions/failover-states.md). |
| `LaptopFailsOverTest` expects eight racing dials after 12 s, and not four after 8 s | No second reader. The limit was raised for Chromium, and the rest of the test is the same. |
| `HostileInputTest` sends a header of 33,000 bytes, and not 20,000 | No second reader. The limit rose from 8 KB to 32 KB. |

## Three tests after the export, the laptop's format and a late flush

An independent reader judged these by reading alone.

| Test | Change | Verdict |
| --- | --- | --- |
| `RestrictedStoryTest` | It expects an export to be audited as "story". | As strict. |
| `UpgradeTest` | It names the laptop folder's new format. | As strict. |
| `StandInTest` | Fifteen seeds were to replace one. | **Refused as looser.** The one seed stays, and [the product's change was undone](../bugs/tests/one-seed-judged-a-lossy-rack.md). |

## Fifteen tests of 0.4.0 that had no second reader

An independent tester read each one's changes since f886e63a, and did not run them.

| Test | Change | Verdict |
| --- | --- | --- |
| `NicenessTest` | It checks which threads give way. It no longer checks that the compiler is held back only where it can be resumed. | **Wrongly looser.** A node still holds the compiler back for its first 20 s, and no test now takes that path. One that stayed there would pass. |
| `exact-suggestions.test.ts` | Its helpers moved, unchanged, and it gained a test. | As strict |
| `own-suggestions.test.ts` | It has a new harness, with a copy for each person. | Stricter. Every old scene and the 1,000 runs stay. The new property's model takes the product's word for the wanted text in one case: after an acceptance of words that their writer had taken out. |
| `backlog.test.ts` | The expected failure became a test. | Stricter. It has the same 30 updates, and no longer has 120 s. |
| `TestClassRunner` | It moved, and exits with 1 unless some test passed and none failed. | Stricter. A class that does not link still catches no planted bug. |
| `LateWriteTest` | The expected failure became four passing scenes. Only a PATCH must now merge with typing, since a key cancels a PUT. | As strict, about a rule that changed on purpose. The remaining expected failure no longer shows that its scene reaches a dispute. |
| `FeedCheck` | It leaves out an excerpt's field `take`. | **Looser, and rightly so**, since the field is new. It never checks the number. `TakesTest` and the independent check do. |
| `RangeCopyTest` | Two damaged stories may be refused two to four times, and not exactly twice. | **Looser, and rightly so**, since each source may send its bad copy once. It now also demands all other stories within 10 s. The scenes with a log and a large story are stricter. |
| `LaptopStandbyTest` | It demands exactly twelve `More`, and not four to seven. | **Looser, and rightly so.** The budget was removed after measurements showed that it never ran out. The count is exact, and a laptop that is short of CPU must now send none. |
| `LoadShedderTest` | A standing queue has 1.2 s to open a gap of 500 ms, and not 1 s. Every scene has 3,000 offers a second. | **Looser, and rightly so**, since a new test demands that a pause's queue holds no key back. No scene has a queue with under 250 offers a second, where the threshold is another. |
| `UnawareNodeTest` | A revoked user's waiting offer has 2,000 letters, and is seen in the quota. | As strict about that offer. Four letters are no longer tried with a revocation, but new scenes show that a cut-off node does not take them. |
| `GuestRelayCostTest` | It tells a page by its bytes. | As strict, with the same limits |
| `TurnTakerTest` | Its helpers moved, and it gained a test. | As strict, with the same oracle and times |
| `LaptopFailsOverTest` | It expects eight dials after 12 s. | As strict, about a limit that was raised on purpose. The count is exact. |
| `HostileInputTest` | Its long header has 33,000 bytes. | As strict. That is nearer to the new limit than 20,000 was to the old. |

## Tests, oracles and benchmarks that changed after c6f06538

The same tester read each hunk that took a line from one, up to c9c94c71, and did not run them.

| Test | Change | Verdict |
| --- | --- | --- |
| `StandInTest` | The expected failure became a test, of 45 seeds in all and not 200. Its 15 seeds must now all be under 200 ms, and not 11. | Stricter for those 15. It was **wrongly looser** for the rest, since each cause shows in a few seeds of a hundred. All 200 are now back. |
| `NicenessTest` | It holds the compiler back and resumes it again. | That mends the last reading's find. It is skipped where a process may not raise a priority. |
| `ManyArchivingsTest`, `LiveHeapTest` | They have 30,000 and 150,000 archivings, and the expected failure is gone. | Stricter. The heap's bound is the same. |
| `ArchivingOracleTest`, `ClusterInMemory`, `AccessPolicyTest` | Their stand-ins follow the new store. | As strict. No assertion changed. |
| `bulk-merge.test.ts` | It lost its checks of the preview. | Rightly, since the preview is gone. `sweep.test.ts` holds its successor to judging every edit by itself. |
| `DroppedStoriesTest` | Another array is outgrown, since spans now lie in chunks. | As strict. Its range is as narrow as before. |
| `SealedPagesTest`, `JournalTest` | They gained a size and a kind of change. | Stricter |
| The model, and the simulator's `DiskLosses` | They check that a whole shard could lose another disk. A noted digest ends with news of a restart. | Stricter. The changed rule was not compared with the code. |
| `bench catch-up` | "Caught up" goes by the node's own time for each story, with a limit of 1.5 s. | **Another measure.** The old one is now "and has answered 50 reads", with the same 5 s. Compare earlier figures with that. Every text is still checked. |
| `bench open`, `bench reconnect` | The laptops' heap is about twice as large from the start. | The checks and limits are the same. A comparison with an earlier build includes that gain, unless it uses `--nodes-from`. |
| `bench election` | It also reports partial lists, and their times. | Stricter |
| `plain-fugue.bug`, two transcripts, `IndexerTest`, `StalledIndexerTest`, and five renamed tests | They follow the code. | As strict |
| `unfinished-review.test.ts`, which is new | Its large backlog has longer than 20 s to be saved and to arrive, and the test has 400 s, not 180. | **Looser in time, and rightly so.** Those waits only set its scene, and what it demands of the sign-off is the same. |
| `anti-entropy-only-at-start.bug` | It quotes the changed lines. | The same bug |

## A last reading, at 36e7307f

Another independent reader ran nothing, and judged these.

| Change | Verdict |
| --- | --- |
| `sweep.test.ts` compares reviews that are made in parts only in short stories | **Looser than it needs to be**, and not yet mended. Four of its five shapes could still demand that every step with a clash is in some card. |
| `long-sentence-cards.test.ts` took any difference for its known bug | Too loose. It now demands that both screens have the card. |
| `review-cost.test.ts` | Stricter |
| `bulk-merge.test.ts` | It drops only the checks of the preview, which is deleted. |
| `judge-wire.js` leaves two fields to `judge-takes.js` | Looser, and rightly so |

The same reader found no way to break promises 22, 26 or 31 through keys that go ahead or the filed archivings, and found [one uncounted write](../bugs/quotas/keys-that-went-ahead-were-not-counted.md).

## The changes from 50b17c63 to 92fe37a0, and three earlier ones

An independent reader judged these by reading. Of the tests named, it ran only the review's.

| Change | Verdict |
| --- | --- |
| `suggestion-oracle.test.ts` reads the screen for a second before it clicks | As strict. The oracle is the same, and never knew of the rule for a press on new words. `aimed-press.test.ts` checks such presses, on suggestions too. |
| `refill.txt`, as 8a59657f recorded it | As strict, since it is still compared line for line. One `Compare` is gone, and another comes before the copy. Each source's digests are still compared with the copy once it has been made. |
| The progress check in `cluster.test.ts` | It has not changed since a4432a86. The node was changed to meet it. |
| `sweep.test.ts` | Stricter: all five shapes now have followers. Its generator moved to `turns.ts`, and draws the same. |
| `long-sentence-cards.test.ts` | Stricter: its known bug is a test, with the same assertions. |
| `every-edit.ts` applies the rule for checks of parts | As strict. It calls the product's function, so only `separate-checks.test.ts` checks that rule itself. |
| `BenchmarksTest`, `LightLaptopsTest`, `failover-cases.txt` and both failover scenes | As strict. They gained arguments or cases. |
| `CrowdedMachineTest`, `protocol-4.txt` | Changed, and changed back. |
| `judge-wire.js` takes a second item as a cause of a 422 | As strict for every request that was sent before. Only the new ones with `onlyItem` have that cause, and a spoiler checks it. |
| `confirm.js` looks through every page of a search | As strict after a confirmation, and stricter before one. |
| `delivery.js` turns no push down three times | A slightly easier load, since the manual lets such a push give way. The judge is the same. |
| `browser.js` lets a click be refused | It was an error of the harness. The click must now follow a change, and have a notice. |
| `judge-delivery.js` allows 410 for killed words that were not bought | **Looser, and not restored.** The manual gained this exception to match the node, which could answer 503 there. No words are given away, only that an item is killed, and only near an outage. |

The same reader read that span's changes to the nodes and laptops, and found no way to lose an edit in them. [The review's changes](../decisions/where-a-place-ends.md#an-independent-testers-attempt) had wrong answers.

## Changes between 0.4.0 and 33206b44 that had had no reader

The lead engineer wrote none of these, and judged them by reading.

| Change | Verdict |
| --- | --- |
| `judge-delivery.js` | Stricter. It again demands 404 for killed words that were not bought. |
| `takes.test.ts`, `sign-off.test.ts` | As strict. Their helpers moved to `wire-dialog.ts`, and two scenes tick the new box for repeated words. |
| `old-stores.test.ts` | Stricter, by one more release. |
| `exact-deletes.test.ts` | It follows the new rule that Select all spares fresh words, and is as exact. The scene in which a seen word goes now lets a second pass first, as that rule requires. |
| `line-ends.test.ts` | As strict for a table that a script made. The page's own tables no longer have that merge, so the scene pastes plain lines. |
| `every-edit.ts`, `screen-oracle.ts` | Stricter. The statuses come from an oracle of their own, and there is one more rule. |
| `table-rule.test.ts` | Stricter for pastes: every block must fill exactly its rectangle. Backspace may now take an empty cell out of a row that is too long, and the test names the only results that it allows. |
| `next.patch` | The same, with each number one higher. |
| The two transcripts | As strict, since they are compared line for line. The key's has the same messages in another order. The refill's gains `HeadStart`, and copies from the other source. |
| `LateWriteTest` | As strict. Its scripts use the nodes' own role, since laptops may not set `put`, and openings carry a real date. |
| `MemoryTurnsTest` excuses a watcher that is refused for its quota | Rightly so. The refusal must be that one, and from the last three seconds, and no typist is excused. |
