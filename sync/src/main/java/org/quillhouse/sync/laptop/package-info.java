/// The client's half of the protocol, as a single-threaded state machine (R8, R9).
///
/// Start at [LaptopMachine]. An edit goes from [OpenStory] to [LocalStory], which has the `store`
/// package fsync it, and a [Subscription] offer it to a node until it is saved.
///
/// Tests: `LaptopKeepsEditsTest`, `LargeEditTest`, `LaptopFailsOverTest`, and the simulator.
package org.quillhouse.sync.laptop;
