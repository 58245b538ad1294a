package org.quillhouse.sync.laptop;

import java.util.random.RandomGenerator;
import org.quillhouse.sync.Clock;

/// What all the copies on one laptop share.
record Premises(
    Settings settings,
    Clock clock,
    RandomGenerator random,
    Storage storage,
    Shelf shelf,
    LaptopListener listener) {}
