/// The operation log: every edit of one story, packed by author, with its causal order (R3).
///
/// Start at [History], which keeps an [AuthorLog] for each author. [Version] is the version vector.
/// Nothing here knows where a character stands in the text, so this is all that a node has to keep.
///
/// Tests: `HistoryTest`, `CausalIndexTest`, `PageLoaderTest`, `CharacterSlotsTest`, `VersionTest`.
package org.quillhouse.text.history;
