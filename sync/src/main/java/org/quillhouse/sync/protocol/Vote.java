package org.quillhouse.sync.protocol;

import org.quillhouse.text.edit.Author;

/// The first `count` steps of `author`, and their checksum.
public record Vote(Author author, int count, long checksum) {}
