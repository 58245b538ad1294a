package org.quillhouse.trials.faults.history;

import java.util.ArrayList;
import java.util.List;

/// A watching laptop's text, rebuilt from its events and its own edits alone.
///
/// It is kept in blocks, so that an edit to a long story costs a walk and not a copy.
public final class WatcherText {
  private static final int BLOCK = 2048;

  private final List<List<Integer>> blocks = new ArrayList<>();
  private int length;

  public WatcherText(String text) {
    blocks.add(new ArrayList<>());
    insert(0, text);
  }

  public int length() {
    return length;
  }

  /// The code point at a position, or [RecordedEdit#EDGE] outside the text.
  public int at(int position) {
    int offset = position;
    for (int i = 0; offset >= 0 && i < blocks.size(); offset -= blocks.get(i++).size()) {
      if (offset < blocks.get(i).size()) {
        return blocks.get(i).get(offset);
      }
    }
    return RecordedEdit.EDGE;
  }

  public void insert(int position, String text) {
    int index = 0;
    int offset = position;
    while (offset > blocks.get(index).size()) {
      offset -= blocks.get(index++).size();
    }
    List<Integer> block = blocks.get(index);
    block.addAll(offset, text.codePoints().boxed().toList());
    while (block.size() > 2 * BLOCK) {
      List<Integer> tail = block.subList(block.size() - BLOCK, block.size());
      blocks.add(index + 1, new ArrayList<>(tail));
      tail.clear();
    }
    length += text.codePointCount(0, text.length());
  }

  /// Deletes `count` characters, and returns them.
  public String delete(int position, int count) {
    var deleted = new StringBuilder();
    int offset = position;
    int remaining = count;
    for (int i = 0; remaining > 0; i++) {
      List<Integer> block = blocks.get(i);
      int from = Math.min(offset, block.size());
      List<Integer> part = block.subList(from, Math.min(block.size(), from + remaining));
      part.forEach(deleted::appendCodePoint);
      offset -= from;
      remaining -= part.size();
      part.clear();
    }
    length -= count;
    return deleted.toString();
  }

  public String text() {
    var text = new StringBuilder();
    blocks.forEach(block -> block.forEach(text::appendCodePoint));
    return text.toString();
  }
}
