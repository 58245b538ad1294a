package org.quillhouse.node.put;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;

/// A text as some splices will leave it, and where each of its characters comes from.
final class SplicedText {
  /// A splice, and where its words begin in the new text.
  record Placed(Splice splice, int start, int end) {}

  private final String text;
  private final List<Placed> placed = new ArrayList<>();

  /// For a character that stays, its old position. For a new one, the complement of its splice's
  /// index.
  private final int[] origins;

  /// @param splices from the end backwards
  SplicedText(StyledText old, List<Splice> splices) {
    origins =
        new int
            [old.length()
                + splices.stream().mapToInt(it -> it.insertedLength() - it.deleted()).sum()];
    var next = new StringBuilder();
    int passed = 0;
    int at = 0;
    for (Splice splice : splices.reversed()) {
      next.append(old.text(passed, splice.at())).append(splice.inserted());
      while (passed < splice.at()) {
        origins[at++] = passed++;
      }
      int end = at + splice.insertedLength();
      Arrays.fill(origins, at, end, ~placed.size());
      placed.add(new Placed(splice, at, end));
      at = end;
      passed += splice.deleted();
    }
    text = next.append(old.text(passed, old.length())).toString();
    while (at < origins.length) {
      origins[at++] = passed++;
    }
  }

  String text() {
    return text;
  }

  /// In the order of the text.
  List<Placed> splices() {
    return placed;
  }

  boolean isKept(int position) {
    return origins[position] >= 0;
  }

  /// The old position of a character that stays, or else that of its splice.
  int originOf(int position) {
    return isKept(position) ? origins[position] : spliceOf(position).splice().at();
  }

  /// @param position of a new character
  Placed spliceOf(int position) {
    return placed.get(~origins[position]);
  }

  /// Visits the body as it will be. New words go straight after the character before them (R1).
  ///
  /// @param unused an id from which on the story has none, which stands for the new words
  static void visit(
      TextSnapshot story, List<Splice> splices, Id unused, TextSnapshot.CharactersVisitor visitor) {
    var walk = new Walk(splices.reversed(), unused, visitor);
    walk.insertHere();
    story.visitBody(story.version()::count, walk);
  }

  private static final class Walk implements TextSnapshot.CharactersVisitor {
    private final List<Splice> splices;
    private final Id unused;
    private final TextSnapshot.CharactersVisitor visitor;
    private int position;
    private int next;
    private int deletedUntil;

    Walk(List<Splice> splices, Id unused, TextSnapshot.CharactersVisitor visitor) {
      this.splices = splices;
      this.unused = unused;
      this.visitor = visitor;
    }

    @Override
    public void visit(IdRange ids, boolean areVisible, Supplier<String> characters) {
      if (!areVisible) {
        visitor.visit(ids, false, characters);
        return;
      }
      int[] points = characters.get().codePoints().toArray();
      for (int done = 0; done < ids.length(); ) {
        boolean stays = position >= deletedUntil;
        int until =
            !stays
                ? deletedUntil
                : next < splices.size() ? splices.get(next).at() : Integer.MAX_VALUE;
        int from = done;
        int count = Math.min(ids.length() - done, until - position);
        visitor.visit(
            new IdRange(ids.author(), ids.from() + from, ids.from() + from + count),
            stays,
            () -> new String(points, from, count));
        done += count;
        position += count;
        insertHere();
      }
    }

    void insertHere() {
      while (next < splices.size() && splices.get(next).at() == position) {
        Splice splice = splices.get(next++);
        deletedUntil = position + splice.deleted();
        if (!splice.inserted().isEmpty()) {
          visitor.visit(
              new IdRange(
                  unused.author(), unused.number(), unused.number() + splice.insertedLength()),
              true,
              splice::inserted);
        }
      }
    }
  }
}
