package org.quillhouse.text.history;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.codec.DecodedPage;
import org.quillhouse.text.codec.EditHeader;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.history.AuthorLog.Kind;

/// Applies one [DecodedPage] to a [History], for a caller who has no use for its edits.
///
/// A plain edit that is its author's next, at characters that are here, goes into the logs with no
/// object made, which halves the cost of opening a story. This fast path never refuses an edit. Any
/// other edit is built and goes to `Prerequisites`, which alone decides what is missing or invalid.
final class PageLoader {
  private final History history;
  private final TransactionAssembler assembler;
  private final DecodedPage page;
  private final List<Author> authors;

  /// By place in the page's table, for those authors who have been looked up and found.
  private final @Nullable AuthorLog[] logs;

  private final int[] saw = new int[2 * CausalStamp.MAX_SAW];

  PageLoader(History history, TransactionAssembler assembler, DecodedPage page) {
    this.assembler = assembler;
    this.history = history;
    this.page = page;
    authors = page.authors();
    logs = new AuthorLog[authors.size()];
  }

  void load() {
    for (int row = 0; row < page.size(); row++) {
      if (!takeIfPlain(row)) {
        assembler.add(page.edit(row)).forEach(history::load);
      }
    }
    page.checkEnd();
  }

  /// Returns false having changed nothing.
  private boolean takeIfPlain(int row) {
    if (page.kind(row) == DecodedPage.OTHER) {
      return false;
    }
    AuthorLog log = logOf(page.author(row));
    AuthorLog owner = logOf(page.targetAuthor(row));
    int number = page.number(row);
    int length = page.length(row);
    int target = page.targetStep(row);
    int stamp = page.stamp(row);
    boolean isStamped = stamp != DecodedPage.UNSTAMPED;
    boolean deletes = page.isDelete(row);
    if (owner == null
        || number != (log == null ? 0 : log.count())
        || !(deletes
            ? owner.areCharacters(target + 1 - length, target + 1)
            : owner.isCharacter(target))
        || (isStamped && !(hasAllSeen(stamp) && holdsTransaction(row, stamp)))) {
      return false;
    }
    if (log == null) {
      log = history.logs.findOrAdd(authors.get(page.author(row)));
    }
    int burst =
        isStamped
            ? history.causalIndex.open(
                log,
                page.epochSeconds(stamp),
                saw,
                page.sawCount(stamp),
                page.transactionSteps(stamp))
            : log.lastBurst();
    int textWeight = 0;
    if (deletes) {
      boolean backward = page.kind(row) == EditHeader.DELETE_BACKWARD && length > 1;
      history.appendDelete(log, burst, owner, target + 1 - length, target + 1, backward);
    } else {
      Kind kind = page.kind(row) == EditHeader.LEFT_OF ? Kind.INSERT_LEFT : Kind.INSERT_RIGHT;
      if (isStamped || kind == Kind.INSERT_LEFT || owner != log || target != number - 1) {
        history.open(log, kind, owner.index, target, burst);
      }
      textWeight = extend(log, row);
    }
    int stampWeight = isStamped ? CausalStamp.weigh(page.sawCount(stamp)) : 0;
    history.recordGrowth(log, number, stampWeight + textWeight);
    return true;
  }

  /// Adds an insert's text to `log`, and returns what that weighs.
  private int extend(AuthorLog log, int row) {
    String wide = page.wideText(row);
    if (wide == null) {
      log.extendWithAscii(page.text(), page.textOffset(row), page.length(row));
      return page.length(row);
    }
    log.extendWithText(wide, page.length(row));
    return wide.length();
  }

  /// If so, `saw` now holds the steps that it names, with authors as the indexes of their logs.
  private boolean hasAllSeen(int stamp) {
    for (int i = 0; i < page.sawCount(stamp); i++) {
      AuthorLog other = logOf(page.sawAuthor(stamp, i));
      int step = page.sawStep(stamp, i);
      if (other == null || step >= other.count()) {
        return false;
      }
      saw[2 * i] = other.index;
      saw[2 * i + 1] = step;
    }
    return true;
  }

  /// Whether any transaction that `row` begins ends in it, or in deletes that follow it at once and
  /// will all be taken. That is how a selection is deleted.
  private boolean holdsTransaction(int row, int stamp) {
    int end = page.number(row) + page.transactionSteps(stamp);
    int reached = page.number(row) + page.length(row);
    for (int next = row + 1; reached < end; reached += page.length(next++)) {
      if (next == page.size()
          || !page.isDelete(next)
          || page.author(next) != page.author(row)
          || page.number(next) != reached
          || page.stamp(next) != DecodedPage.UNSTAMPED
          || !deletesWhatIsHere(next)
          || !assembler.isEmpty()) {
        return false;
      }
    }
    return true;
  }

  private boolean deletesWhatIsHere(int row) {
    AuthorLog owner = logOf(page.targetAuthor(row));
    int to = page.targetStep(row) + 1;
    return owner != null && owner.areCharacters(to - page.length(row), to);
  }

  private @Nullable AuthorLog logOf(int place) {
    if (logs[place] == null) {
      logs[place] = history.logs.find(authors.get(place));
    }
    return logs[place];
  }
}
