package org.quillhouse.sync.laptop.store;

import java.util.List;

/// Saved edits from a node, with the tags of their receipts (R8).
///
/// @param batch standalone
public record Delivery(byte[] batch, List<Long> tags) {}
