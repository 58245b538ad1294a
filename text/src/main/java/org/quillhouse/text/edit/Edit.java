package org.quillhouse.text.edit;

import static org.quillhouse.text.edit.Preconditions.checkArgument;

import org.jspecify.annotations.Nullable;

/// Consecutive steps of one author. Each inserted or deleted character is one step, and so is a
/// field change, a sign-off or an annotation, so edits can be cut and joined without changing what
/// they mean.
///
/// Constructors throw `IllegalArgumentException` for an edit that could never be valid.
/// [Prerequisites] checks the rest, which depends on what the edit refers to.
public sealed interface Edit {
  /// What any edit weighs before its text and its stamp are counted.
  int BASE_WEIGHT = 12;

  /// What a delete weighs beyond that, however long it is, since it is kept and sent as a range.
  int DELETE_WEIGHT = 1;

  Author author();

  /// The number of the first step.
  int number();

  /// How many steps this takes.
  int length();

  /// The number of the author's next step.
  default int end() {
    return number() + length();
  }

  /// Belongs to the first step.
  @Nullable CausalStamp stamp();

  /// The size of the transaction that the first step begins, or 0 if it begins none.
  default int transactionSteps() {
    CausalStamp stamp = stamp();
    return stamp == null ? 0 : stamp.transactionSteps();
  }

  /// Whether this begins a transaction that continues in the author's next edits, its *sequel*.
  default boolean needsSequel() {
    int steps = transactionSteps();
    return steps > 0 && steps > length();
  }

  /// The steps numbered from `fromNumber` up to `toNumber`, which must lie within this edit.
  Edit slice(int fromNumber, int toNumber);

  /// About the bytes that this costs to keep or send. Limits on batches are stated in it.
  int weight();

  /// Puts `text`'s first character on one `side` of `parent`, or else right of the `root` of a
  /// section. Each later character is the right child of the one before.
  record Insert(
      Author author,
      int number,
      @Nullable CausalStamp stamp,
      @Nullable Id parent,
      @Nullable Section root,
      Side side,
      String text)
      implements Edit {
    public Insert {
      checkArgument((parent == null) != (root == null), "an insert needs a parent or a root");
      checkArgument(!text.isEmpty(), "the text is empty");
      checkArgument(Unicode.isWellFormed(text), "the text has a lone surrogate");
      checkSteps(author, number, text.codePointCount(0, text.length()), stamp);
      if (parent == null) {
        checkArgument(side == Side.RIGHT, "the root has no left side");
      } else {
        checkArgument(
            parent.number() < number || !parent.author().equals(author),
            "an insert refers to itself or to a later step");
      }
    }

    /// With no `parent`, an insert at the root of the body.
    public Insert(
        Author author,
        int number,
        @Nullable CausalStamp stamp,
        @Nullable Id parent,
        Side side,
        String text) {
      this(author, number, stamp, parent, parent == null ? Section.BODY : null, side, text);
    }

    @Override
    public int length() {
      return text.codePointCount(0, text.length());
    }

    /// Whether the first character is the right child of the author's step before it.
    public boolean continuesRun() {
      return side == Side.RIGHT
          && parent != null
          && parent.number() == number - 1
          && parent.author().equals(author);
    }

    @Override
    public Insert slice(int fromNumber, int toNumber) {
      if (isWhole(this, fromNumber, toNumber)) {
        return this;
      }
      int start = text.offsetByCodePoints(0, fromNumber - number);
      String part = text.substring(start, text.offsetByCodePoints(start, toNumber - fromNumber));
      return fromNumber == number
          ? new Insert(author, number, stamp, parent, root, side, part)
          : new Insert(author, fromNumber, null, new Id(author, fromNumber - 1), Side.RIGHT, part);
    }

    @Override
    public int weight() {
      return weigh(stamp, text.length());
    }
  }

  /// Turns the characters of `target` into tombstones, a step each: lowest number first, or highest
  /// first if `backward`, as backspacing does. A delete of one character is never backward.
  record Delete(
      Author author, int number, @Nullable CausalStamp stamp, IdRange target, boolean backward)
      implements Edit {
    public Delete {
      checkSteps(author, number, target.length(), stamp);
      checkArgument(
          target.to() <= number || !target.author().equals(author),
          "a delete refers to itself or to a later step");
      backward = backward && target.length() > 1;
    }

    @Override
    public int length() {
      return target.length();
    }

    /// The number of the character that this edit's `step` deletes.
    public int targetOf(int step) {
      return backward ? target.to() - 1 - (step - number) : target.from() + (step - number);
    }

    @Override
    public Delete slice(int fromNumber, int toNumber) {
      if (isWhole(this, fromNumber, toNumber)) {
        return this;
      }
      int lowest = targetOf(backward ? toNumber - 1 : fromNumber);
      var part = new IdRange(target.author(), lowest, lowest + toNumber - fromNumber);
      return new Delete(author, fromNumber, fromNumber == number ? stamp : null, part, backward);
    }

    @Override
    public int weight() {
      return weigh(stamp, DELETE_WEIGHT);
    }
  }

  /// Sets one of the story's fields. The highest Lamport time wins, then the highest id.
  record Field(Author author, int number, @Nullable CausalStamp stamp, String name, String value)
      implements Edit {
    public static final int MAX_NAME_BYTES = 128;
    public static final int MAX_VALUE_BYTES = 16 * 1024;

    public Field {
      checkSteps(author, number, 1, stamp);
      checkArgument(!name.isEmpty(), "a field has no name");
      checkArgument(fits(name, MAX_NAME_BYTES), "a field's name is too long or not Unicode");
      checkArgument(fits(value, MAX_VALUE_BYTES), "a field's value is too long or not Unicode");
    }

    @Override
    public int length() {
      return 1;
    }

    @Override
    public Field slice(int fromNumber, int toNumber) {
      checkArgument(isWhole(this, fromNumber, toNumber), "a field change is one step");
      return this;
    }

    @Override
    public int weight() {
      return weigh(stamp, name.length() + value.length());
    }
  }

  /// Records that the author approved the story. This module does not read the statement.
  record SignOff(Author author, int number, @Nullable CausalStamp stamp, String statement)
      implements Edit {
    public static final int MAX_STATEMENT_BYTES = 256 * 1024;

    public SignOff {
      checkSteps(author, number, 1, stamp);
      checkArgument(isValid(statement), "a statement is too long or not Unicode");
    }

    public static boolean isValid(String statement) {
      return fits(statement, MAX_STATEMENT_BYTES);
    }

    @Override
    public int length() {
      return 1;
    }

    @Override
    public SignOff slice(int fromNumber, int toNumber) {
      checkArgument(isWhole(this, fromNumber, toNumber), "a sign-off is one step");
      return this;
    }

    @Override
    public int weight() {
      return weigh(stamp, statement.length());
    }
  }

  /// A remark about the story, such as "I have checked this sentence". This module does not read
  /// the `body`. Nodes take one that is `privileged` only from an editor or an admin (R9).
  record Annotation(
      Author author, int number, @Nullable CausalStamp stamp, boolean privileged, String body)
      implements Edit {
    public static final int MAX_BODY_BYTES = 16 * 1024;

    public Annotation {
      checkSteps(author, number, 1, stamp);
      checkArgument(fits(body, MAX_BODY_BYTES), "an annotation is too long or not Unicode");
    }

    @Override
    public int length() {
      return 1;
    }

    @Override
    public Annotation slice(int fromNumber, int toNumber) {
      checkArgument(isWhole(this, fromNumber, toNumber), "an annotation is one step");
      return this;
    }

    @Override
    public int weight() {
      return weigh(stamp, body.length());
    }
  }

  private static void checkSteps(
      Author author, int number, int length, @Nullable CausalStamp stamp) {
    checkArgument(0 <= number && number <= Id.MAX_STEPS - length, "a step number is out of range");
    if (stamp != null) {
      checkArgument(
          number <= Id.MAX_STEPS - stamp.transactionSteps(), "a transaction ends out of range");
      for (int i = 0; i < stamp.saw().size(); i++) {
        checkArgument(!stamp.saw().get(i).author().equals(author), "a stamp names its own author");
      }
    }
  }

  private static boolean isWhole(Edit edit, int from, int to) {
    int end = edit.end();
    checkArgument(edit.number() <= from && from < to && to <= end, "the slice is outside the edit");
    return from == edit.number() && to == end;
  }

  private static boolean fits(String text, int maxBytes) {
    return Unicode.isWellFormed(text) && Unicode.utf8Bytes(text) <= maxBytes;
  }

  private static int weigh(@Nullable CausalStamp stamp, int content) {
    return BASE_WEIGHT + (stamp == null ? 0 : stamp.weight()) + content;
  }
}
