/// What a laptop keeps on its disk: an append-only log for each story, compacted from time to time.
///
/// Start at [PersistentReplica]. [StoryFile] batches writes and fsyncs, and [FrameFile] makes them
/// survive a crash. [UnsavedEdits] decides when an edit may be reported saved (R8).
///
/// Tests: `LaptopKeepsEditsTest`, which cuts the power at random moments, and `RebaseTest`.
package org.quillhouse.sync.laptop.store;
