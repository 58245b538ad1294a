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
    for (int i = 0; i < parts.size(); soFar.include(i++)) {
      if (i > 0 && parts.get(i).transactionSteps() > 0) {
        return new ApplyResult.Invalid("a transaction begins inside another");
      }
      ApplyResult result = Prerequisites.check(parts.get(i), soFar);
      if (result instanceof ApplyResult.Missing || result instanceof ApplyResult.Invalid) {
        return result;
      }
    }
    return null;
  }

  /// What is known, as it would be after the first of the parts.
  private static final class WithParts implements KnownSteps {
    private final KnownSteps known;
    private final List<Edit> parts;
    private final Author author;
    private final int knownCount;

    /// For each part, where the last part up to it that inserts nothing ends.
    private final int[] afterLastHole;

    private int included;
    private int count;

    WithParts(KnownSteps known, List<Edit> parts) {
      this.known = known;
      this.parts = parts;
      author = parts.getFirst().author();
      knownCount = known.count(author);
      afterLastHole = new int[parts.size()];
      count = knownCount;
    }

    void include(int index) {
      Edit part = parts.get(index);
      int before = index == 0 ? 0 : afterLastHole[index - 1];
      afterLastHole[index] = part instanceof Edit.Insert ? before : part.end();
      included = index + 1;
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
        if (parts.get(middle).number() <= step) {
          low = middle;
        } else {
          high = middle;
        }
      }
      return low;
    }
  }
}
