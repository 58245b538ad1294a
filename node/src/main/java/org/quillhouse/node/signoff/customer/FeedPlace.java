package org.quillhouse.node.signoff.customer;

import java.time.Instant;

/// How far a customer has been pushed.
///
/// @param cursor of the feed
/// @param at a time before which it has had everything
public record FeedPlace(String cursor, Instant at) {}
