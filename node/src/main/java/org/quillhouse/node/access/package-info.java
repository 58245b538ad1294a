/// Restricted stories over HTTP, and the audit. Start at [StoryGuard], which stands before every
/// route of a story. The rules are in `sync.node.access`.
///
/// Tests, in `trials`: `RestrictedStoryTest`.
package org.quillhouse.node.access;
