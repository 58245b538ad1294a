/// The feed that lists sign-offs for wire systems. It is made of internal stories, and never reads
/// a draft. Start at [Publisher] for writing, and at [Feed] for reading.
///
/// Tests, in `trials`: `FeedTest`, `FeedLanesTest` and `WireWithoutATripleTest`.
package org.quillhouse.node.signoff.feed;
