package org.quillhouse.sync.protocol;

import java.util.List;
import java.util.Optional;
import org.quillhouse.sync.ChangeTime;

/// All that a disk has of a *quiet* story, which is one with no log, pledge or quarantine. So all
/// its edits are saved.
///
/// @param batches its pages and then its tail, with the bytes that they have on disk
public record PackedStory(
    String story, long digest, Optional<ChangeTime> time, List<byte[]> batches) {}
