/// Checks the record of a fault run against each promise in `docs/promises.md`.
///
/// Start at [Checker]. It knows nothing of the CRDT, and can follow every character because the
/// load never types the same code point twice into one story. `CheckerTest` and
/// `NonTypingWorkloadCheckerTest` give it hand-written records that break promises.
package org.quillhouse.trials.faults.check;
