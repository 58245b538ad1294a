/// A whole story as one ninjs document, for imports and exports. Nothing here touches a cluster.
///
/// Start at [WholeStory]. [NinjsReader] and [NinjsWriter] convert it, and [HtmlReader] turns a body
/// into text and formatting. Tests: `StoryImportTest`, `NinjsReaderTest` and `HtmlReaderTest`.
package org.quillhouse.node.ninjs;
