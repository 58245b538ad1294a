package org.quillhouse.text.edit;

import org.jspecify.annotations.Nullable;

/// Where R1 hangs a new character. With no `parent`, that is a section's root.
public record Anchor(@Nullable Id parent, Side side) {}
