/// The HTTP routes for stories, health and the editor's files. Start at [StoryRoutes].
///
/// A story's text is read through a read quorum (R10). Tests: `HttpTest` and `OpenApiTest`.
package org.quillhouse.node.api;
