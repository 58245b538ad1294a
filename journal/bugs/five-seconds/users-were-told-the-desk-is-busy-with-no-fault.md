# Users were told "the desk is busy" with no fault

**How it showed.** On a full machine, the calm round of the [fault run](../../runs/fault-runs.md) drew thousands
of refusals, which broke OWN_SHARE.

**Causes.** We found two by reading, and staged each on a test's clock.

- Once a node had said `Busy`, even with a gap of 1 ms, a laptop reported any answer that was 500 ms
  late by its own clock. A starved laptop runs its timers before it reads the answer that is waiting.
- `LoadShedder` grew the gap for as long as messages waited over 25 ms. On a crowded machine they wait
  that long however few they are. So the gap rose to 1.5 s, and every key was held back and reported.

**Fix.** Both clients subtract their own stalls, which `StallMeter` takes from the lateness of a timer.
A node with under 250 offers a second holds keys back only while its wait is over 250 ms.

**Tests.** `CrowdedMachineTest`, `LaptopMergesKeysTest.aLaptopThatStandsStillDoesNotCallTheDeskBusy`,
and "a key that waits because the tab stands still" in `standby.test.ts`.

**Cost.** A node that cannot carry 250 offers a second lets them wait up to 250 ms before it sheds. A
laptop with unsaved keys runs a timer ten times a second. Neither was measured.

**That did not cure it.** We then ran the full size's load for each core on ten cores
([the command](../../../docs/maintain/testing.md#the-fault-run)), where calm rounds drew 1,593 and 2,213 refusals.

- **Nodes were not shedding load that they could carry.** The cores were 85 to 96% busy, and the gap was
  mostly 0 or 1 ms, which holds no key back. With shedding turned off there were 3,106 and 296.
- **No node had refused anything.** The Java laptop made the event up, for any key that a busy node
  had kept for 500 ms. A `refused` event means that edits must be sent again, and these need not be.

**The second fix.** A delay is reported as one, by `LaptopListener.onDelayed`. The editor already said
"Saving is delayed". This makes no save quicker. So that OWN_SHARE still sees an attack that only
slows people, it now also fails on any honest save over 10 s. On those ten cores `attack` then had no
refusal in 210,617 edits, and its slowest save took 2.4 s.

**Its test.** `CrowdedMachineTest.usersWhoAreSlowedHearOfADelayAndOfNoRefusal`.

**Its cost.** `bench saturation` met "saved or refused within 2 s" by these events, and will now miss it.

**A second reading.** The new name is true, but it cures nothing that a user sees. On full processors
keys still wait, and the editor still says that the desk is busy, which is so. And the fault run had
stopped seeing those waits. So `quillhouse laptops` now prints `delayed`, and the run counts them for
each round. OWN_SHARE fails if `attack` has more for each edit than `none`, and so on any at all where
`none` has none (`CheckerTest.anAttackMayNotHaveOthersTold…`). On the ten cores, `none` had 3,548 in
12,970 edits and `attack` 1,372 in 169,300. `none` comes first, on cold JVMs, so on a full machine that
bar is low.

**Are saves slower than at dde8ae29?** Two crowded runs had suggested so. These ran in turn on the ten
cores, two calm rounds each, while other work filled the rest of the machine.

| Code | First round: p50, ms | p99, ms | Second round: p50, ms | p99, ms |
| --- | --: | --: | --: | --: |
| After | 1,213 | 3,663 | 715 | 2,044 |
| dde8ae29 | 517 | 1,908 | 182 | 673 |
| After | 506 | 1,799 | 152 | 861 |
| dde8ae29 | 503 | 2,035 | 189 | 1,733 |
| After | 393 | 2,000 | 112 | 638 |
| dde8ae29 | 424 | 2,107 | 135 | 763 |

Only the first pair differs clearly, and the later code differs from itself by as much. So no cost is
shown, and a small one is not ruled out. [A quiet machine](../../runs/cost-of-the-fixes.md) showed none either.
