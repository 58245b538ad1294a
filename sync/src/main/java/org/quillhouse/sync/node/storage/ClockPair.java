package org.quillhouse.sync.node.storage;

import org.quillhouse.sync.protocol.ClockReading;

/// A peer's clocks showed `theirs` when this machine's own clock showed `ownMillis` or more.
public record ClockPair(long ownMillis, ClockReading theirs) {}
