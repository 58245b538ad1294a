/// A story's data in memory, and who may keep which stories there (R17). Start at [LoadedStory].
/// [MemoryQueue] decides which story gets room next, and the quotas bound each user.
///
/// Tested in the simulator by `BigStoriesTest`, `ManyOpenStoriesTest` and `DroppedStoriesTest`.
package org.quillhouse.sync.node.memory;
