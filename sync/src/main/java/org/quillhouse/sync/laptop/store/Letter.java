package org.quillhouse.sync.laptop.store;

import org.quillhouse.text.edit.Id;

/// A character that is to be typed again.
record Letter(Id original, int codePoint) {}
