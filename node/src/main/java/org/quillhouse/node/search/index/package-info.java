/// One node's Lucene index, which follows its disk. Start at [Indexer].
///
/// The index is derived data, so any failure erases and rebuilds it. Tests: `SearchTest`.
package org.quillhouse.node.search.index;
