/// The HTTP routes for stories, health and the editor's files. Start at [StoryRoutes].
package org.quillhouse.node.api;
