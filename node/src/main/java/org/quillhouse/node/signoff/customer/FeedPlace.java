package org.quillhouse.node.signoff.customer;

import java.time.Instant;

/// How far a customer has been pushed.
///
/// @param cursor of the feed
/// @param at a time before which it has had everything, for when a restore has voided the cursor
public record FeedPlace(String cursor, Instant at) {}
