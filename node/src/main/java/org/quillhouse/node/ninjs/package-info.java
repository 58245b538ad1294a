/// A whole story as one ninjs document, for imports and exports. Nothing here touches a cluster.
///
/// Start at [WholeStory]. [NinjsReader] and [NinjsWriter] convert it, and [HtmlReader] turns a body
/// into text and formatting: [StyleSheets] styles the parsed page, [ShownPage] finds what a browser
/// shows of it, and [HtmlWalk] writes that. Tests: `StoryImportTest`, `NinjsReaderTest`,
/// `HtmlReaderTest` and `HtmlCasesTest`.
package org.quillhouse.node.ninjs;
