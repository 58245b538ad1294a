package org.quillhouse.text;

import static org.quillhouse.text.Checks.checkArgument;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Small numbers for the authors on one stream of batches, in the order of their first mention.
///
/// The writer and each reader keep a table, and they stay equal as long as every batch is read in
/// order. A table grows by what its batches spell out: its owner bounds it by watching `size`. For
/// one thread.
public final class AuthorTable {
  private final List<Author> authors = new ArrayList<>();
  private final Map<Author, Integer> numbers = new HashMap<>();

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
    Integer number = numbers.get(author);
    return number == null ? authors.size() : number;
  }

  Author get(int number) {
    return authors.get(number);
  }

  void add(Author author) {
    checkArgument(numbers.putIfAbsent(author, authors.size()) == null, "an author is listed twice");
    authors.add(author);
  }

  void truncate(int size) {
    while (authors.size() > size) {
      numbers.remove(authors.removeLast());
    }
  }
}
