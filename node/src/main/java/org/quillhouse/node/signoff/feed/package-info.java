/// Sign-offs as they are stored, and the feed that lists them for wire systems. Start at [Feed].
///
/// It is all kept in internal stories, and relies on a read seeing every earlier save (R10). Tests:
/// `FeedTest`.
package org.quillhouse.node.signoff.feed;
