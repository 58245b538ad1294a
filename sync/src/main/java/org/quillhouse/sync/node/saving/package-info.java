/// Takes one story's edits from offered to saved: admitting them (R6, R7), forwarding them, and
/// voting for them (R5). Start at [StorySaver], whose comment has a diagram.
///
/// Tested by `PartialUploadsTest`, and in the simulator by `SimulationTest`, `PledgeTest`,
/// `EquivocationTest` and `ClonedLaptopTest`.
package org.quillhouse.sync.node.saving;
