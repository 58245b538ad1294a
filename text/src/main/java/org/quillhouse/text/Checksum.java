package org.quillhouse.text;

import static java.util.Objects.requireNonNull;

import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.edit.Side;

/// Tells whether two replicas hold the same contents under the same ids (R5).
///
/// The checksum of some steps is the sum, modulo 2^64, of a keyed mix of each one. So it does not
/// depend on how they were cut into edits, and it can be kept up by adding and subtracting. The mix
/// is not a cryptographic one: keep the key, and the checksums, from whoever might forge edits.
public record Checksum(long key) {
  private static final int LEFT_OF = 1;
  private static final int RIGHT_OF = 2;
  private static final int AT_ROOT = 3;
  private static final int DELETE = 4;
  private static final int FIELD = 5;
  private static final int SIGN_OFF = 6;
  private static final int STAMP = 7;
  private static final int NAME = 8;
  private static final int ANNOTATION = 9;

  public long of(Edit edit) {
    long author = absorb(0, edit.author());
    long first = absorbStamp(author, edit);
    int number = edit.number();
    return switch (edit) {
      case Edit.Insert insert -> {
        String text = insert.text();
        long state = absorbPlace(first, insert);
        long sum = 0;
        for (int i = 0, step = number; i < text.length(); step++, state = author) {
          int character = text.codePointAt(i);
          sum += absorbStep(state, step, character);
          i += Character.charCount(character);
        }
        yield sum;
      }
      case Edit.Delete delete ->
          sumOfDeletes(absorb(author, absorb(DELETE, delete.target().author())), delete)
              + (edit.stamp() == null ? 0 : absorbStep(absorb(first, DELETE), number, 0));
      case Edit.Field field ->
          absorbStep(absorb(absorb(absorb(first, FIELD), field.name()), field.value()), number, 0);
      case Edit.SignOff signOff ->
          ofStatement(absorb(first, SIGN_OFF), number, signOff.statement());
      case Edit.Annotation annotation -> {
        long state = absorb(absorb(first, ANNOTATION), annotation.body());
        yield absorbStep(state, number, annotation.privileged() ? 1 : 0);
      }
    };
  }

  /// Stands for the author itself, in a sum of steps.
  public long of(Author author) {
    return absorb(NAME, author);
  }

  @Override
  public String toString() {
    return "Checksum[key withheld]";
  }

  private long ofStatement(long state, int number, String statement) {
    if (!ErasedStatement.isSealed(statement)) {
      return absorbStep(absorb(state, statement), number, 0);
    }
    String covered = statement.substring(0, statement.length() - ErasedStatement.CORRECTION_DIGITS);
    return absorbStep(absorb(state, covered), number, 1) + ErasedStatement.correctionIn(statement);
  }

  /// The sum over a delete's steps, in O(1).
  ///
  /// With `g` for the keyed mix, step `s` deleting character `t` counts as `g(s+1, t) + g(s-1, t) -
  /// g(s, t+1) - g(s, t-1)`. Along a delete, forward or backward, each of these cancels against a
  /// neighbouring step's, and only two at each end are left. Different contents still give
  /// different sums: if `s` is the last step at which they differ, nothing cancels its `g(s+1, t)`.
  private long sumOfDeletes(long state, Edit.Delete delete) {
    int first = delete.number();
    int last = delete.end() - 1;
    int direction = delete.backward() ? -1 : 1;
    return mix(state, first - 1, delete.targetOf(first))
        - mix(state, first, delete.targetOf(first) - direction)
        + mix(state, last + 1, delete.targetOf(last))
        - mix(state, last, delete.targetOf(last) + direction);
  }

  /// Either number may be -1.
  private long mix(long state, int step, int target) {
    return absorbStep(state, step + 1, target + 1);
  }

  private long absorbStamp(long state, Edit edit) {
    CausalStamp stamp = edit.stamp();
    if (stamp == null) {
      return state;
    }
    long mixed = absorbStep(absorb(state, STAMP), stamp.saw().size(), stamp.transactionSteps());
    mixed = absorb(mixed, stamp.epochSeconds());
    for (Id seen : stamp.saw()) {
      mixed = absorb(absorb(mixed, seen.author()), seen.number());
    }
    return mixed;
  }

  /// A continuation adds nothing, so that it counts the same as it would inside a longer edit.
  private long absorbPlace(long state, Edit.Insert insert) {
    Id parent = insert.parent();
    if (parent == null) {
      Section root = requireNonNull(insert.root());
      long atRoot = absorb(state, AT_ROOT);
      return root == Section.BODY ? atRoot : absorb(atRoot, root.number());
    }
    if (insert.continuesRun()) {
      return state;
    }
    long sided = absorb(state, insert.side() == Side.LEFT ? LEFT_OF : RIGHT_OF);
    return absorb(absorb(sided, parent.author()), parent.number());
  }

  private long absorbStep(long state, int number, int content) {
    return absorb(state, ((long) number << 32) | content);
  }

  private long absorb(long state, Author author) {
    return absorb(absorb(state, author.user()), author.nonce());
  }

  private long absorb(long state, String text) {
    long mixed = absorb(state, text.length());
    for (int i = 0; i < text.length(); ) {
      long word = 0;
      for (int end = Math.min(i + 4, text.length()); i < end; i++) {
        word = (word << 16) | text.charAt(i);
      }
      mixed = absorb(mixed, word);
    }
    return mixed;
  }

  /// Two rounds with the key before each, so a chosen difference does not come out as a known one.
  private long absorb(long state, long word) {
    return scramble(scramble((state ^ word) + key) ^ Long.rotateLeft(key, 32)) + state;
  }

  /// The finaliser of SplitMix64.
  private static long scramble(long value) {
    long z = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    z = (z ^ (z >>> 27)) * 0x94D049BB133111EBL;
    return z ^ (z >>> 31);
  }
}
