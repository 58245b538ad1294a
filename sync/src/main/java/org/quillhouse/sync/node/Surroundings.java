package org.quillhouse.sync.node;

import java.util.random.RandomGenerator;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.Network;

/// Everything outside a [Node] that it can touch: real in a server, simulated in the trials.
public record Surroundings(
    Clock clock,
    RandomGenerator random,
    Disk disk,
    Network network,
    Doorman doorman,
    Register register,
    Supervisor supervisor) {}
