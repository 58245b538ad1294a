/// One story in a node's memory: admitting its edits (R6, R7), voting for them (R5), acknowledging
/// them (R8) and streaming them to subscribers. Start at [HostedStory], whose comment has a
/// diagram.
///
/// Tested by `PartialUploadsTest`, and in the simulator by `SimulationTest`, `PledgeTest`,
/// `RelayTest`, `EquivocationTest` and `ClonedLaptopTest`.
package org.quillhouse.sync.node.story;
