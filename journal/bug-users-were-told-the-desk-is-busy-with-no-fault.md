# Users were told "the desk is busy" with no fault

**How it showed.** On a full machine, the calm round of the [fault run](fault-runs.md) drew thousands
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

**Not shown.** The fix was made without a run at full size. A busy node that really keeps a key for
500 ms is still reported, so a machine that is full enough will still break OWN_SHARE.

**Small fault runs afterwards.** With 6 nodes and 200 laptops, `saturation`, `flood` and `desk-cut`
broke no promise. `attack` breaks OWN_SHARE on a crowded machine, before this fix (dde8ae29) and after.
The 32 cores were shared with other work, and the last two pairs ran side by side.

| Load average | Refusals before | Refusals after | Save p99 before, s | Save p99 after, s |
| --: | --: | --: | --: | --: |
| 57 to 67 | 0 | 0 | 0.2 | 0.2 |
| 100 | not run | 50 | not run | 0.5 |
| 100 | 2,450 | 2,962 | 2.2 | 2.9 |
| 185 | 2,351 | 2,215 | 2.1 | 5.9 |

So the fix shows no gain there. Saves were slower in both pairs, which is too few to tell cost from noise.
In the last, 42 of 3,661 reads got no text, against 3 of 3,926 before.
