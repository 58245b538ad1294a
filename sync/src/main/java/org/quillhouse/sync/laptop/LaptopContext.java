package org.quillhouse.sync.laptop;

import java.util.random.RandomGenerator;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.laptop.store.FolderIndex;
import org.quillhouse.sync.laptop.store.Storage;

/// What all the [LocalStory]s on one laptop share.
record LaptopContext(
    LaptopSettings settings,
    Clock clock,
    RandomGenerator random,
    Storage storage,
    FolderIndex folderIndex,
    LaptopListener listener) {}
