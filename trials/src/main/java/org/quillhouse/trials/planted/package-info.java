/// Mutation testing: bugs that are put into the product on purpose, to show that the tests can
/// fail. Each is a `.bug` file in `trials/planted`, which names the tests that must catch it.
///
/// Read [PlantedBug] first. `PlantedBugsTest` compiles each bug and runs those tests, and
/// `trials/planted/run-faults` gives the bugs to the fault run.
package org.quillhouse.trials.planted;
