package org.quillhouse.text.edit;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Makes edits share one object for each author, and counts what those take. Each decoded batch has
/// its own copy of every name, which can be many times the size of the edit that names it.
public final class AuthorInterner {
  /// An author, its name's objects and its entry here.
  private static final int OVERHEAD_BYTES = 112;

  private final Map<Author, Author> authors = new HashMap<>();
  private long sizeBytes;

  public long sizeBytes() {
    return sizeBytes;
  }

  /// An equal edit.
  public Edit intern(Edit edit) {
    Author author = intern(edit.author());
    int number = edit.number();
    CausalStamp stamp = intern(edit.stamp());
    return switch (edit) {
      case Edit.Insert(_, _, _, Id parent, Section root, Side side, String text) ->
          new Edit.Insert(
              author, number, stamp, parent == null ? null : intern(parent), root, side, text);
      case Edit.Delete(_, _, _, IdRange(Author of, int from, int to), boolean backward) ->
          new Edit.Delete(author, number, stamp, new IdRange(intern(of), from, to), backward);
      case Edit.Field(_, _, _, String name, String value) ->
          new Edit.Field(author, number, stamp, name, value);
      case Edit.SignOff(_, _, _, String statement) ->
          new Edit.SignOff(author, number, stamp, statement);
      case Edit.Annotation(_, _, _, boolean privileged, String body) ->
          new Edit.Annotation(author, number, stamp, privileged, body);
    };
  }

  private @Nullable CausalStamp intern(@Nullable CausalStamp stamp) {
    return stamp == null
        ? null
        : new CausalStamp(
            stamp.epochSeconds(),
            stamp.saw().stream().map(this::intern).toList(),
            stamp.transactionSteps());
  }

  private Id intern(Id id) {
    return new Id(intern(id.author()), id.number());
  }

  private Author intern(Author author) {
    Author known = authors.putIfAbsent(author, author);
    if (known != null) {
      return known;
    }
    sizeBytes += OVERHEAD_BYTES + 2L * author.user().length();
    return author;
  }
}
