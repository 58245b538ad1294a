/// What a node keeps on its disk, and the group commit by which it writes. Start at [DiskLayout].
package org.quillhouse.sync.node.storage;
