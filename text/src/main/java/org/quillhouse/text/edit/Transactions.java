package org.quillhouse.text.edit;

import java.util.List;
import org.jspecify.annotations.Nullable;

/// Finds and checks whole transactions in lists of edits. An edit that needs no sequel counts as a
/// transaction by itself.
public final class Transactions {
  private Transactions() {}

  /// The index after the last of `edits` that belongs to the transaction begun at `from`. The list
  /// may not have all of it: see [#isWhole].
  public static int endIndex(List<Edit> edits, int from) {
    return endIndex(edits, from, edits.get(from).number() + edits.get(from).transactionSteps());
  }

  /// The same from any part of a transaction that ends at the step `end`.
  public static int endIndex(List<Edit> edits, int from, int end) {
    Edit last = edits.get(from);
    int index = from + 1;
    for (; index < edits.size() && end > last.number() && last.end() < end; index++) {
      Edit next = edits.get(index);
      if (next.number() != last.end() || !next.author().equals(last.author())) {
        break;
      }
      last = next;
    }
    return index;
  }

  /// Whether one author's consecutive edits reach the end of the transaction that they begin.
  public static boolean isWhole(List<Edit> parts) {
    Edit first = parts.getFirst();
    return !first.needsSequel()
        || parts.getLast().end() >= first.number() + first.transactionSteps();
  }

  /// Rule R3 for a transaction: what keeps any of it from being applied, or null if nothing does.
  /// It changes nothing, and costs O(log parts) for each part beyond what `known` does.
  public static @Nullable ApplyResult obstacle(List<Edit> parts, KnownSteps known) {
    if (!isWhole(parts)) {
      return new ApplyResult.Invalid("a transaction is unfinished");
    }
    var soFar = new WithParts(known, parts);
    for (Edit part : parts) {
      if (soFar.included > 0 && part.transactionSteps() > 0) {
        return new ApplyResult.Invalid("a transaction begins inside another");
      }
      ApplyResult result = Prerequisites.check(part, soFar);
      if (result instanceof ApplyResult.Missing || result instanceof ApplyResult.Invalid) {
        return result;
      }
      soFar.include(part);
    }
    return null;
  }

  /// Whether `edits` are one author's consecutive steps, in whole transactions of which none begins
  /// inside another.
  public static boolean areWholeAndConsecutive(List<Edit> edits) {
    Author author = edits.getFirst().author();
    int next = edits.getFirst().number();
    int transactionEnd = 0;
    for (int i = 0; i < edits.size(); i++) {
      Edit edit = edits.get(i);
      boolean begins = edit.transactionSteps() > 0;
      if (edit.number() != next
          || !edit.author().equals(author)
          || (begins && next < transactionEnd)) {
        return false;
      }
      transactionEnd = begins ? next + edit.transactionSteps() : transactionEnd;
      next = edit.end();
    }
    return next >= transactionEnd;
  }

  /// Whether `edits`, which [#areWholeAndConsecutive], are their author's next steps and all apply.
  public static boolean allApply(List<Edit> edits, KnownSteps known) {
    if (edits.size() == 1) {
      Edit key = edits.getFirst();
      return key.number() == known.count(key.author())
          && Prerequisites.check(key, known) instanceof ApplyResult.Applied;
    }
    var soFar = new WithParts(known, edits);
    for (Edit edit : edits) {
      if (edit.number() != soFar.count
          || !(Prerequisites.check(edit, soFar) instanceof ApplyResult.Applied)) {
        return false;
      }
      soFar.include(edit);
    }
    return true;
  }

  /// What is known, as it would be after the first of the parts.
  private static final class WithParts implements KnownSteps {
    private final KnownSteps known;
    private final Author author;
    private final int knownCount;

    /// Where each part starts. Searching the parts themselves took twenty times as long.
    private final int[] starts;

    /// For each part, where the last part up to it that inserts nothing ends.
    private final int[] afterLastHole;

    private int included;
    private int count;

    WithParts(KnownSteps known, List<Edit> parts) {
      this.known = known;
      author = parts.getFirst().author();
      knownCount = known.count(author);
      starts = new int[parts.size()];
      afterLastHole = new int[parts.size()];
      count = knownCount;
    }

    void include(Edit part) {
      int index = included++;
      starts[index] = part.number();
      int before = index == 0 ? 0 : afterLastHole[index - 1];
      afterLastHole[index] = part instanceof Edit.Insert ? before : part.end();
      count = Math.max(count, part.end());
    }

    @Override
    public int count(Author asked) {
      return asked.equals(author) ? count : known.count(asked);
    }

    @Override
    public boolean areCharacters(Author asked, int from, int to) {
      if (to <= knownCount || !asked.equals(author)) {
        return known.areCharacters(asked, from, to);
      }
      return to <= count
          && afterLastHole[partWith(to - 1)] <= Math.max(from, knownCount)
          && (from >= knownCount || known.areCharacters(author, from, knownCount));
    }

    private int partWith(int step) {
      int low = 0;
      for (int high = included; high - low > 1; ) {
        int middle = (low + high) >>> 1;
        if (starts[middle] <= step) {
          low = middle;
        } else {
          high = middle;
        }
      }
      return low;
    }
  }
}
