package org.quillhouse.text.history;

import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.codec.AuthorTable;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.EditHeader;
import org.quillhouse.text.codec.EditReader;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.history.AuthorLog.Kind;

/// Applies one standalone batch to a [History], for a caller who has no use for its edits.
///
/// Nearly all of a typed story's edits are plain: a known author's next ASCII text or delete, at
/// characters that are here. Those go from the bytes into the logs with no object made, which
/// halves the cost of opening a story. This fast path never refuses an edit. Any other edit is
/// built and goes to `Prerequisites`, which alone decides what is missing or invalid.
final class PageLoader implements Batch.Taker {
  private final History history;
  private final TransactionAssembler assembler;

  /// By place in the batch's table, for those authors who have been looked up and found.
  private @Nullable AuthorLog[] logs = {};

  /// By place in the table too, how far the edits so far take each author.
  private int[] ends = {};

  private AuthorTable table = new AuthorTable();
  private final int[] saw = new int[2 * CausalStamp.MAX_SAW];

  PageLoader(History history, TransactionAssembler assembler) {
    this.assembler = assembler;
    this.history = history;
  }

  @Override
  public int take(EditReader in) {
    int weight = takeIfPlain(in);
    if (weight > 0) {
      noteEnd(in, in.number() + in.size());
      return weight;
    }
    Edit edit = in.edit();
    noteEnd(in, edit.end());
    assembler.add(edit).forEach(history::load);
    return edit.weight();
  }

  SortedMap<Author, Integer> ends() {
    var byAuthor = new TreeMap<Author, Integer>();
    for (int place = 0; place < ends.length; place++) {
      if (ends[place] > 0) {
        byAuthor.put(table.get(place), ends[place]);
      }
    }
    return byAuthor;
  }

  private void noteEnd(EditReader in, int end) {
    int place = in.author();
    if (place >= ends.length) {
      table = in.table();
      ends = Arrays.copyOf(ends, 2 * place + 2);
    }
    ends[place] = Math.max(ends[place], end);
  }

  /// Returns the edit's weight, or 0 having changed nothing.
  private int takeIfPlain(EditReader in) {
    if (in.kind() == EditHeader.AT_ROOT
        || in.kind() == EditHeader.FIELD
        || in.kind() == EditHeader.SIGN_OFF) {
      return 0;
    }
    boolean deletes =
        in.kind() == EditHeader.DELETE_FORWARD || in.kind() == EditHeader.DELETE_BACKWARD;
    AuthorLog log = logOf(in, in.author());
    AuthorLog owner = logOf(in, in.targetAuthor());
    if (log == null
        || owner == null
        || in.number() != log.count()
        || in.size() == 0
        || in.size() > Id.MAX_STEPS - in.number()
        || !owner.isCharacter(in.targetStep())
        || (in.stamped() && !hasPlainStamp(in))
        || !(deletes ? deletesCharacters(in, owner) : in.hasAsciiText())) {
      return 0;
    }
    int burst =
        in.stamped()
            ? history.causalIndex.open(
                log, in.epochSeconds(), saw, in.sawCount(), in.transactionSteps(in.size()))
            : log.lastBurst();
    ByteReader text = in.plainText();
    if (deletes) {
      int to = in.targetStep() + 1;
      boolean backward = in.kind() == EditHeader.DELETE_BACKWARD && in.size() > 1;
      history.appendDelete(log, burst, owner, to - in.size(), to, backward);
    } else {
      Kind kind = in.kind() == EditHeader.LEFT_OF ? Kind.INSERT_LEFT : Kind.INSERT_RIGHT;
      if (in.stamped()
          || kind == Kind.INSERT_LEFT
          || owner != log
          || in.targetStep() != in.number() - 1) {
        history.open(log, kind, owner.index, in.targetStep(), burst);
      }
      log.extendWithAscii(text, in.size());
    }
    int weight = (in.stamped() ? CausalStamp.weigh(in.sawCount()) : 0) + (deletes ? 0 : in.size());
    history.recordGrowth(log, in.number(), weight);
    return Edit.BASE_WEIGHT + weight + (deletes ? Edit.DELETE_WEIGHT : 0);
  }

  private static boolean deletesCharacters(EditReader in, AuthorLog owner) {
    int to = in.targetStep() + 1;
    return in.size() <= to && owner.areCharacters(to - in.size(), to);
  }

  /// Whether the stamp suits the fast path. If so, `saw` now holds the steps that it names, with
  /// authors as the indexes of their logs.
  private boolean hasPlainStamp(EditReader in) {
    if (!CausalStamp.isInRange(in.epochSeconds())
        || in.sawCount() > CausalStamp.MAX_SAW
        || !holdsItsTransaction(in)) {
      return false;
    }
    for (int i = 0; i < in.sawCount(); i++) {
      AuthorLog other = logOf(in, in.sawAuthor(i));
      if (other == null || in.sawAuthor(i) == in.author() || in.sawStep(i) >= other.count()) {
        return false;
      }
      saw[2 * i] = other.index;
      saw[2 * i + 1] = in.sawStep(i);
    }
    return true;
  }

  private static boolean holdsItsTransaction(EditReader in) {
    int steps = in.transactionSteps(in.size());
    return steps != 1 && steps <= in.size();
  }

  private @Nullable AuthorLog logOf(EditReader in, int place) {
    if (place >= logs.length) {
      logs = Arrays.copyOf(logs, 2 * place + 2);
    }
    if (logs[place] == null) {
      logs[place] = history.logs.find(in.table().get(place));
    }
    return logs[place];
  }
}
