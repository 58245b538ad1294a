package org.quillhouse.text.codec;

import static org.quillhouse.text.edit.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.edit.Author;

/// Small numbers for the authors on one stream of batches, in the order of their first mention.
///
/// The writer and each reader keep a table, and they stay equal as long as every batch is read in
/// order. A table grows by what its batches spell out: its owner bounds it by watching `size`. For
/// one thread.
public final class AuthorTable {
  /// Up to this many authors are searched in order. Most tables are those of one small batch.
  private static final int FEW = 8;

  private final List<Author> authors = new ArrayList<>(2);

  /// The numbers of the authors after the first few, once there are any.
  private @Nullable Map<Author, Integer> numbers;

  public AuthorTable() {}

  /// A table for a reader who joins a stream late.
  public AuthorTable(List<Author> authors) {
    authors.forEach(this::add);
  }

  public List<Author> authors() {
    return List.copyOf(authors);
  }

  public int size() {
    return authors.size();
  }

  /// The author's number, or `size()` for a newcomer.
  int numberOf(Author author) {
    // Most authors are the very same objects, and the others may then stay in cold memory.
    for (int number = 0; number < Math.min(FEW, size()); number++) {
      if (authors.get(number) == author) {
        return number;
      }
    }
    for (int number = 0; number < Math.min(FEW, size()); number++) {
      if (authors.get(number).equals(author)) {
        return number;
      }
    }
    Integer number = numbers == null ? null : numbers.get(author);
    return number == null ? size() : number;
  }

  public Author get(int number) {
    return authors.get(number);
  }

  void add(Author author) {
    checkArgument(numberOf(author) == size(), "an author is listed twice");
    if (size() >= FEW) {
      numbers = numbers == null ? new HashMap<>() : numbers;
      numbers.put(author, size());
    }
    authors.add(author);
  }

  void truncate(int size) {
    while (authors.size() > size) {
      Author last = authors.removeLast();
      if (numbers != null) {
        numbers.remove(last);
      }
    }
  }
}
