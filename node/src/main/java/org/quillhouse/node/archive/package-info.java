/// Stories that an operator has archived: kept for admins only, and carried on under a new id.
///
/// Start at [ArchivedStories]. Tests: `ArchiveTest`.
package org.quillhouse.node.archive;
