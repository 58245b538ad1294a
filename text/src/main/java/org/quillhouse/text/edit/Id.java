package org.quillhouse.text.edit;

import static org.quillhouse.text.edit.Preconditions.checkArgument;

/// One step of one author. A character's permanent identity is the step that inserted it.
public record Id(Author author, int number) implements Comparable<Id> {
  /// No author takes more steps than this, so a step number fits in 28 bits.
  public static final int MAX_STEPS = 1 << 28;

  public Id {
    checkArgument(0 <= number && number < MAX_STEPS, "a step number is out of range");
  }

  @Override
  public int compareTo(Id other) {
    int byAuthor = author.compareTo(other.author);
    return byAuthor != 0 ? byAuthor : Integer.compare(number, other.number);
  }

  @Override
  public String toString() {
    return author + ":" + number;
  }
}
