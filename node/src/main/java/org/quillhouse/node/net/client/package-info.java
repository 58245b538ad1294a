/// The public port, which carries laptops' WebSockets and HTTP. Start at [PublicPort].
///
/// A laptop's message goes through [ClientChannel], [LaptopSocket] and [LaptopConnection] to the
/// core. Every buffer on the way is bounded. Tests: `PublicPortTest`, `PortLimitsTest` and
/// `HostileInputTest`.
package org.quillhouse.node.net.client;
