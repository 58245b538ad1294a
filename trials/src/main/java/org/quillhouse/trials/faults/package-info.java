/// `quillhouse faults`: tests in the style of Jepsen, on real nodes and laptops.
///
/// Start at [FaultsCommand]. `workload` makes the load, `nemesis` injects faults, and `rig` records
/// all that clients send and get back. `check` then judges that *record* against
/// `docs/promises.md`. Each round ends in a *quiet period*, with the faults healed and the load
/// paused, in which all replicas must match within five seconds. `FaultRunTest` makes a small run.
package org.quillhouse.trials.faults;
