package org.quillhouse.trials.bench.light;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.Caret;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Side;

/// Makes one author's keystrokes with the ids, sides and stamps that a real replica would give
/// them, but with no text. It knows some runs of characters, and not whether they are deleted.
final class LightCaret {
  /// As many as a real stamp names in a crowd.
  private static final int STAMPED_AUTHORS = 4;

  private static final int RUNS_KEPT = 8;
  private static final long BURST_SECONDS = 10;

  private final Author author;
  private final List<IdRange> storedRuns;

  /// Others' latest edits, the newest first.
  private final ArrayDeque<Edit> latest = new ArrayDeque<>(RUNS_KEPT);

  /// The characters just left of the caret.
  private @Nullable IdRange run;

  private boolean hasJumped;
  private boolean isErasing;
  private int arrivedSinceStamp;
  private long stampedAtSeconds;

  LightCaret(Author author, List<IdRange> storedRuns) {
    this.author = author;
    this.storedRuns = storedRuns;
  }

  void onArrival(Edit edit) {
    if (latest.size() == RUNS_KEPT) {
      latest.removeLast();
    }
    latest.addFirst(edit);
    arrivedSinceStamp++;
  }

  /// @param where from 0 to 1. At 1 it follows the latest words, as on a tally line.
  void moveTo(double where) {
    List<IdRange> runs =
        where < 1 && !storedRuns.isEmpty()
            ? storedRuns
            : latest.reversed().stream()
                .filter(Edit.Insert.class::isInstance)
                .map(edit -> new IdRange(edit.author(), edit.number(), edit.end()))
                .toList();
    if (!runs.isEmpty()) {
      run = runs.get(Math.min(runs.size() - 1, (int) (where * runs.size())));
    }
    hasJumped = true;
  }

  Caret place() {
    return new Caret(run == null ? null : new Id(run.author(), run.to() - 1));
  }

  /// A backspace, or `letter` if nothing is known to be left of the caret.
  Edit press(int number, char letter, boolean backspace, long epochSeconds) {
    IdRange left = run;
    CausalStamp stamp = stampIfNewBurst(backspace && left != null, epochSeconds);
    if (backspace && left != null) {
      run = left.length() == 1 ? null : new IdRange(left.author(), left.from(), left.to() - 1);
      return new Edit.Delete(
          author, number, stamp, new IdRange(left.author(), left.to() - 1, left.to()), false);
    }
    boolean continues = left != null && left.author().equals(author) && left.to() == number;
    run = new IdRange(author, left != null && continues ? left.from() : number, number + 1);
    Id parent = left == null ? null : new Id(left.author(), left.to() - 1);
    return new Edit.Insert(author, number, stamp, parent, Side.RIGHT, String.valueOf(letter));
  }

  private @Nullable CausalStamp stampIfNewBurst(boolean erases, long epochSeconds) {
    if (!hasJumped && erases == isErasing && epochSeconds < stampedAtSeconds + BURST_SECONDS) {
      return null;
    }
    var saw = new LinkedHashMap<Author, Id>();
    latest.stream()
        .limit(arrivedSinceStamp)
        .forEach(edit -> saw.putIfAbsent(edit.author(), new Id(edit.author(), edit.end() - 1)));
    hasJumped = false;
    isErasing = erases;
    arrivedSinceStamp = 0;
    stampedAtSeconds = epochSeconds;
    return new CausalStamp(epochSeconds, saw.values().stream().limit(STAMPED_AUTHORS).toList());
  }
}
