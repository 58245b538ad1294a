package org.quillhouse.text.edit;

/// The steps that an edit may build on.
public interface KnownSteps {
  /// How many of `author`'s steps are known.
  int count(Author author);

  /// Whether each of `author`'s steps from `from` up to `to` is known and inserted a character.
  boolean areCharacters(Author author, int from, int to);
}
