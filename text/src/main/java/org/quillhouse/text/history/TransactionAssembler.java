package org.quillhouse.text.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.KnownSteps;
import org.quillhouse.text.edit.Prerequisites;

/// Buffers each saved transaction until its last step has come, and only then lets it be applied.
/// So a download that breaks off leaves no part of one in the text.
///
/// An edit that builds on a buffered step is put off until that step has been released. Release
/// 0.2.0 stored some stories with such an edit between the pages of a transaction.
///
/// Several sources may feed it at once, each in an order in which its edits apply, and may repeat
/// each other. It trusts them, and so has no bound of its own: nodes save no transaction that is
/// too large. For one thread.
public final class TransactionAssembler {
  private final KnownSteps known;
  private final Map<Author, PartialTransaction> waiting = new LinkedHashMap<>();

  /// In the order in which they came.
  private final List<Edit> putOff = new ArrayList<>(0);

  private final Map<Author, Integer> putOffEnds = new HashMap<>();

  /// How far the edits that [#add] is about to return take their authors.
  private final Map<Author, Integer> releasedEnds = new HashMap<>();

  /// Whether a transaction has stopped waiting since the edits that are put off were last tried.
  private boolean mayRetry;

  /// False shows that nothing is kept back, which a node asks several times for each key.
  private boolean mayKeepAny;

  public TransactionAssembler(KnownSteps known) {
    this.known = known;
  }

  /// Returns the edits to apply now, and before the next call: usually `edit` itself, none while a
  /// transaction is unfinished, and at its end all of it, followed by what it had put off.
  public List<Edit> add(Edit edit) {
    if (isEmpty() && !edit.needsSequel()) {
      return List.of(edit);
    }
    mayKeepAny = true;
    var released = new ArrayList<Edit>();
    take(edit, released);
    while (mayRetry) {
      mayRetry = false;
      List<Edit> again = List.copyOf(putOff);
      putOff.clear();
      putOffEnds.clear();
      again.forEach(it -> take(it, released));
    }
    releasedEnds.clear();
    return released;
  }

  private void take(Edit edit, List<Edit> released) {
    Author author = edit.author();
    PartialTransaction partial = waiting.get(author);
    if (buildsOnWhatIsKeptBack(edit)) {
      if (edit.end() > putOffEnds.getOrDefault(author, 0)) {
        putOff.add(edit);
        putOffEnds.put(author, edit.end());
      }
    } else if (partial != null && partial.isContinuedBy(edit)) {
      partial.add(edit);
      if (partial.isComplete()) {
        waiting.remove(author);
        mayRetry = true;
        released.addAll(partial.parts());
        releasedEnds.put(author, partial.reached());
      }
    } else if (edit.needsSequel() && edit.number() == count(author)) {
      waiting.put(author, new PartialTransaction(edit));
    } else {
      released.add(edit);
      releasedEnds.merge(author, edit.end(), Math::max);
    }
  }

  private boolean buildsOnWhatIsKeptBack(Edit edit) {
    Author author = edit.author();
    return isKeptFrom(author, new Id(author, Math.max(0, edit.number() - 1)))
        || Prerequisites.referencesOf(edit).stream().anyMatch(step -> isKeptFrom(author, step));
  }

  /// A transaction's own parts may build on each other.
  private boolean isKeptFrom(Author writer, Id step) {
    PartialTransaction partial = waiting.get(step.author());
    boolean isKept =
        (partial != null && step.number() < partial.reached())
            ? !step.author().equals(writer)
            : step.number() < putOffEnds.getOrDefault(step.author(), 0);
    return isKept && step.number() >= count(step.author());
  }

  private int count(Author author) {
    return Math.max(known.count(author), releasedEnds.getOrDefault(author, 0));
  }

  /// Whether nothing is kept back. It forgets what the history has meanwhile got in another way.
  public boolean isEmpty() {
    if (!mayKeepAny) {
      return true;
    }
    if (!waiting.isEmpty()) {
      mayRetry |=
          waiting.values().removeIf(it -> known.count(it.first().author()) > it.first().number());
    }
    if (mayRetry) {
      putOff.removeIf(it -> known.count(it.author()) >= it.end());
    }
    mayKeepAny = !waiting.isEmpty() || !putOff.isEmpty();
    return !mayKeepAny;
  }

  /// About the memory that the edits that are kept back take.
  public long sizeBytes() {
    return isEmpty()
        ? 0
        : waiting.values().stream().mapToLong(PartialTransaction::sizeBytes).sum()
            + putOff.stream().mapToLong(PartialTransaction::bytesToKeep).sum();
  }

  /// The edits that are kept back, in an order in which another assembler takes them.
  public List<Edit> parts() {
    return isEmpty()
        ? List.of()
        : Stream.concat(
                waiting.values().stream().flatMap(partial -> partial.parts().stream()),
                putOff.stream())
            .toList();
  }

  /// How far the unfinished transactions take their authors. What is put off does not count: only
  /// [#add] can release it, so a new source must send it again.
  public Version reach() {
    var counts = new HashMap<Author, Integer>();
    if (!isEmpty()) {
      waiting.forEach((author, partial) -> counts.put(author, partial.reached()));
    }
    return Version.of(counts);
  }
}
