/// One node's Lucene index, which follows its disk. Start at [Indexer].
package org.quillhouse.node.search.index;
