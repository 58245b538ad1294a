package org.quillhouse.text.format;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;

/// Finds the positions that marks cover, in one walk of the body. O(story + marks × log marks).
public final class MarkPlacement {
  /// A character that a mark names.
  private static final class Anchor {
    /// How many characters come before it, with the deleted ones. -1 if it is not in the body.
    long rank = -1;

    int before;
    int after;

    /// The position of the first line break after it, deleted or not.
    int lineEnd = Integer.MAX_VALUE;
  }

  private final Map<Author, NavigableMap<Integer, Anchor>> anchors = new HashMap<>();
  private final Queue<Anchor> inThisLine = new ArrayDeque<>();
  private long rank;
  private int position;

  private MarkPlacement() {}

  /// What each of these changes to [Mark#FIELD] does, in the same order, if it covers anything.
  ///
  /// @param keptSteps as in [TextSnapshot#textKeeping]
  public static List<Restyle> of(
      List<Edit.Field> changes, TextSnapshot story, ToIntFunction<Author> keptSteps) {
    return of(changes, visitor -> story.visitBody(keptSteps, visitor));
  }

  /// The same in any body, which `walk` visits as [TextSnapshot#visitBody] does.
  public static List<Restyle> of(
      List<Edit.Field> changes, Consumer<TextSnapshot.CharactersVisitor> walk) {
    List<Mark> marks = changes.stream().flatMap(it -> Mark.parse(it.value()).stream()).toList();
    if (marks.isEmpty()) {
      return List.of();
    }
    var placement = new MarkPlacement();
    for (Mark mark : marks) {
      placement.anchorOf(mark.first());
      placement.anchorOf(mark.last());
      Optional.ofNullable(mark.limit()).ifPresent(placement::anchorOf);
    }
    walk.accept(placement::pass);
    return marks.stream().flatMap(mark -> placement.place(mark).stream()).toList();
  }

  private Anchor anchorOf(Id id) {
    return anchors
        .computeIfAbsent(id.author(), _ -> new TreeMap<>())
        .computeIfAbsent(id.number(), _ -> new Anchor());
  }

  private void pass(IdRange characters, boolean areVisible, Supplier<String> text) {
    int width = areVisible ? 1 : 0;
    NavigableMap<Integer, Anchor> own = anchors.get(characters.author());
    if (own != null) {
      own.subMap(characters.from(), characters.to())
          .forEach((number, anchor) -> {
            int offset = number - characters.from();
            anchor.rank = rank + offset;
            anchor.before = position + width * offset;
            anchor.after = anchor.before + width;
            inThisLine.add(anchor);
          });
    }
    int[] points = inThisLine.isEmpty() ? new int[0] : text.get().codePoints().toArray();
    for (int offset = 0; offset < points.length; offset++) {
      while (points[offset] == '\n'
          && !inThisLine.isEmpty()
          && inThisLine.element().rank < rank + offset) {
        inThisLine.remove().lineEnd = position + width * offset;
      }
    }
    rank += characters.length();
    position += width * characters.length();
  }

  private Optional<Restyle> place(Mark mark) {
    Anchor first = anchorOf(mark.first());
    Anchor last = anchorOf(mark.last());
    Anchor limit = mark.limit() == null ? null : anchorOf(requireNonNull(mark.limit()));
    if (first.rank < 0 || last.rank < first.rank || (limit != null && limit.rank <= last.rank)) {
      return Optional.empty();
    }
    int to =
        mark.grows() ? Math.min(last.lineEnd, limit == null ? position : limit.before) : last.after;
    return Optional.of(new Restyle(first.before, to, mark.style(), mark.value()))
        .filter(it -> it.from() < it.to());
  }
}
