/// The story list: all stories by their latest change, and search.
///
/// ```text
/// WatchedDisk ─> PendingChanges ─> Indexer ─> StoryIndex       on each home, for its own shards
///                   └──> LocalSearch <──────┘
/// SearchRoutes ─> ScatterGather ─> the LocalSearch of one home of each shard
/// ```
///
/// Nothing here is promised to be kept: it can all be worked out again from the node's disk.
///
/// Start at [SearchRoutes]. Tests: `SearchTest` and `WholeSearchTest`.
package org.quillhouse.node.search;
