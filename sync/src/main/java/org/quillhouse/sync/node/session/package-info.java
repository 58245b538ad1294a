/// The connections that a node has accepted, from laptops and from other nodes: who is calling,
/// what they may do (R9), and how much of the node they may use (R7). Start at [InboundSession],
/// and then [LaptopSession].
///
/// Tested by `HostileInputTest`, `UserLimitsTest`, `GreedyUserTest` and `RevocationTest`.
package org.quillhouse.sync.node.session;
