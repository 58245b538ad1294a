/// Sign-offs and the wire feed, as `docs/wire.md` describes them. All of it is built on two calls
/// to the core, a read and a write of a story, and none of it runs on the core's thread.
///
/// Start at [SignOffRoutes]. Only saved text can be signed off (R5, R10). Tests: `SignOffTest`,
/// `SignOffFaultsTest`, `AfterRecoverTest`, `VersionedTextTest` and `SignOffListingTest`.
package org.quillhouse.node.signoff;
