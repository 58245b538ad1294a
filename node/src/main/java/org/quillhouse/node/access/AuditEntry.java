package org.quillhouse.node.access;

import java.time.Instant;

/// One line of a story's audit. It has none of the story's words.
///
/// @param action `open`, `read`, `change`, `share`, `lost-list` or `sign-off`
/// @param detail what was read, shared or signed off
public record AuditEntry(Instant at, String user, String action, String detail) {}
