package org.quillhouse.sync.node.env;

import java.util.random.RandomGenerator;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.Network;

/// Everything outside a `Node` that it can touch: real in a server, simulated in the trials.
public record NodePorts(
    Clock clock,
    RandomGenerator random,
    Disk disk,
    Network network,
    Authenticator authenticator,
    PlacementStore placementStore,
    NodeListener nodeListener) {}
