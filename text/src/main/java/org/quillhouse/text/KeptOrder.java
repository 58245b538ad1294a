package org.quillhouse.text;

import static org.quillhouse.text.VisiblePieces.NO_KEY;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.edit.Side;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Piece;
import org.quillhouse.text.history.Version;

/// The order of a short text with a long history, kept among its [Summaries] from one script's
/// write to the next. A robot's write so costs as much as its text, and not as much as its night.
///
/// It follows deletes, and inserts that have no sibling and come straight after a visible
/// character. Those need no rule of order. Anything else, such as an edit that met another unaware,
/// is left to a walk of the whole history.
final class KeptOrder {
  /// A text with more pieces than this allows is walked about as quickly as it is read.
  private static final int LEAST_SPANS_A_PIECE = 16;

  /// Each edit looks at every piece, and walking a span costs about as much as so many looks.
  private static final int LOOKS_A_SPAN = 32;

  private static final int MOST_WEIGHT = 256 << 10;

  /// The characters from `first` up to `end`, which is empty for the root.
  ///
  /// @param below as [VisiblePieces#firstBelow]
  private record Run(long first, long end, long below) {}

  private final Section section;
  private final List<Run> runs = new ArrayList<>();
  private Version version;

  private KeptOrder(VisiblePieces visible, Version version) {
    section = visible.section;
    this.version = version;
    runs.add(new Run(NO_KEY, NO_KEY, visible.firstBelow[0]));
    for (int index = 1; index <= visible.last; index++) {
      long piece = visible.pieces[index];
      runs.add(new Run(Piece.first(piece), Piece.last(piece) + 1, visible.firstBelow[index]));
    }
  }

  /// Keeps what a walk of `version` has found, if that is worth it.
  static void keep(History history, Version version, VisiblePieces walked) {
    if (isWorthKeeping(walked.last + 1, history)) {
      history.summaries().keep(new KeptOrder(walked, version), walked.section);
    }
  }

  /// What a walk of `version` would find, or null if only a walk can tell.
  static @Nullable VisiblePieces find(History history, Version version, Section section) {
    KeptOrder kept = history.summaries().take(KeptOrder.class, section);
    if (kept == null || !kept.advance(history, version)) {
      return null;
    }
    VisiblePieces visible = kept.toPieces();
    if (isWorthKeeping(kept.runs.size(), history)) {
      history.summaries().keep(kept, section);
    }
    return visible;
  }

  private static boolean isWorthKeeping(long pieces, History history) {
    return pieces * LEAST_SPANS_A_PIECE <= history.spanCount();
  }

  /// If it returns false, this is of no more use.
  private boolean advance(History history, Version wanted) {
    if (!wanted.covers(version)) {
      return false;
    }
    List<Edit> edits = history.lacking(version, MOST_WEIGHT);
    long looks = (long) edits.size() * (runs.size() + edits.size());
    if (!version.with(edits).covers(wanted) || looks > (long) LOOKS_A_SPAN * history.spanCount()) {
      return false;
    }
    version = wanted;
    for (Edit edit : edits) {
      int end = Math.min(edit.end(), wanted.count(edit.author()));
      if (edit.number() < end && !follow(edit.slice(edit.number(), end), history)) {
        return false;
      }
    }
    return true;
  }

  private boolean follow(Edit edit, History history) {
    switch (edit) {
      case Edit.Insert insert -> {
        return insert(insert, history);
      }
      case Edit.Delete delete -> {
        long first = keyOf(new Id(delete.target().author(), delete.target().from()), history);
        long end = first + delete.length();
        cutBefore(first);
        cutBefore(end);
        runs.removeIf(run -> first <= run.first() && run.first() < end);
      }
      case Edit.Field _, Edit.SignOff _, Edit.Annotation _ -> {}
    }
    return true;
  }

  private boolean insert(Edit.Insert insert, History history) {
    Id parent = insert.parent();
    if (parent == null && insert.root() != section) {
      return true;
    }
    long key = parent == null ? NO_KEY : keyOf(parent, history);
    boolean isLeft = parent != null && insert.side() == Side.LEFT;
    if (isLeft) {
      cutBefore(key);
    }
    for (int index = 0; index < runs.size(); index++) {
      Run before = runs.get(index);
      boolean isParent = parent == null ? index == 0 : before.end() == key + 1;
      if (isLeft ? before.below() == key : isParent && before.below() == NO_KEY) {
        long first = keyOf(new Id(insert.author(), insert.number()), history);
        runs.set(index, new Run(before.first(), before.end(), first));
        runs.addAll(index + 1, runsOf(first, first + insert.length()));
        return true;
      }
    }
    return false;
  }

  /// Makes `key` begin a run, if it is in one.
  private void cutBefore(long key) {
    for (int index = 0; index < runs.size(); index++) {
      Run run = runs.get(index);
      if (run.first() < key && key < run.end()) {
        runs.set(index, new Run(run.first(), key, key));
        runs.add(index + 1, new Run(key, run.end(), run.below()));
        return;
      }
    }
  }

  /// Each is short enough for a [Piece].
  private static List<Run> runsOf(long first, long end) {
    var parts = new ArrayList<Run>();
    for (long from = first, to; from < end; from = to) {
      to = Math.min(end, from + Piece.roomInBlock(from));
      parts.add(new Run(from, to, to < end ? to : NO_KEY));
    }
    return parts;
  }

  private VisiblePieces toPieces() {
    var visible = new VisiblePieces(section, runs.size());
    visible.firstBelow[0] = runs.getFirst().below();
    for (Run run : runs.subList(1, runs.size())) {
      visible.add(Piece.of(run.first(), (int) (run.end() - run.first()), false), run.below());
    }
    return visible;
  }

  private static long keyOf(Id character, History history) {
    return history.logs.of(character.author()).key(character.number());
  }
}
