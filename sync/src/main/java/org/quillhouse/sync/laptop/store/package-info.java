/// What a laptop keeps on its disk. Start at [StoredStory].
package org.quillhouse.sync.laptop.store;
