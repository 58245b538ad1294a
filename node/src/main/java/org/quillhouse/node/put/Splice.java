package org.quillhouse.node.put;

/// A change to a text: at a position, so many characters go and others come. All in code points.
record Splice(int at, int deleted, String inserted) {
  long end() {
    return (long) at + deleted;
  }

  int insertedLength() {
    return inserted.codePointCount(0, inserted.length());
  }
}
