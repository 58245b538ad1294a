/// Scripts' writes: PUT, which replaces a text, and PATCH, which makes exact changes. Each names
/// the text that it was made against, and can be repeated at any node however the last try ended.
///
/// Start at [TurnTaker], which has one story's writes land one at a time. [Replacement] and [Patch]
/// hold the rules of the two kinds, and [PutRoutes] is the HTTP side. [WriteLog] counts the writes
/// for tags. Tests: `LinearizableWritesTest`, `TurnTakerTest`, `PatchTest`, `ReplacementTest` and
/// `HttpPutTest`.
package org.quillhouse.node.put;
