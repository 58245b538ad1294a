/// A node's copy of one story, and its way to and from the disk. Start at [StoryReplica].
package org.quillhouse.sync.node.replica;
