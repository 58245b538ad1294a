package org.quillhouse.node.ninjs;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.ninjs.Shown.Follows;
import org.quillhouse.node.ninjs.Shown.Run;

/// Finds the figures that a page has moved off the line by styles alone, as the editor's
/// `moved-figures.ts` does for a paste.
///
/// Digits on the two sides of an element's edge are one number only if the page is known to draw
/// them alike. If one side is clearly raised or lowered, it is spelled so. Otherwise the two are
/// kept apart.
final class MovedFigures {
  private static final Pattern FIGURE = Pattern.compile("\\s*+[-−–+]?\\d++\\s*+");
  private static final Pattern ONE_WORD = Pattern.compile("\\S++\\s*+");
  private static final Pattern BEGINS_FIGURE = Pattern.compile("\\p{Cf}*+[-−–+]?\\p{Nd}");

  private MovedFigures() {}

  /// O(their text).
  static void markIn(List<Run> runs) {
    Position level = null;
    for (int index = 0; index < runs.size(); index++) {
      Run run = runs.get(index);
      Position own = run.look.position();
      level = run.follows == Follows.BREAK ? null : level;
      if (own.isSpelledOut()) {
        continue;
      }
      run.shift = shiftOf(run, level, index + 1 < runs.size() ? runs.get(index + 1) : null);
      if (run.shift == null) {
        level = own;
        run.isKeptApart = index > 0 && mayNotBelongTo(runs.get(index - 1), run);
      }
    }
  }

  private static @Nullable Shift shiftOf(Run run, @Nullable Position level, @Nullable Run next) {
    Position own = run.look.position();
    Shift shift = null;
    if (level != null) {
      shift = own.shiftFrom(level);
    }
    if (shift == null
        && (level == null || !touches(run))
        && next != null
        && touches(next)
        && !next.look.position().isSpelledOut()) {
      shift = own.shiftFrom(next.look.position());
    }
    return shift != null
            && (FIGURE.matcher(run.text).matches()
                || (touches(run) && ONE_WORD.matcher(run.text).matches()))
        ? shift
        : null;
  }

  private static boolean mayNotBelongTo(Run before, Run run) {
    Position other = before.look.position();
    return touches(run)
        && before.shift == null
        && !other.isSpelledOut()
        && (run.follows == Follows.SOMETHING || !run.look.position().isLike(other))
        && BEGINS_FIGURE.matcher(run.text).lookingAt();
  }

  private static boolean touches(Run run) {
    return run.follows == Follows.LETTER || run.follows == Follows.SOMETHING;
  }
}
