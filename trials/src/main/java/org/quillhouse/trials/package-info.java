/// The tools that test and measure Quillhouse. No product module depends on them.
///
/// Start at [Trials], which lists the commands. `simulator` runs the protocol deterministically,
/// `model` checks it exhaustively, `faults` breaks real processes under load, `bench` measures
/// them, `cost` searches for expensive inputs, and `planted` shows that the tests catch bugs.
/// `ModulesTest` checks the dependencies between all the project's packages.
package org.quillhouse.trials;
