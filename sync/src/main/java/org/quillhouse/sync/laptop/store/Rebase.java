package org.quillhouse.sync.laptop.store;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.quillhouse.text.Replica;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.format.FormattedText;
import org.quillhouse.text.format.Formatter;
import org.quillhouse.text.format.MarkPlacement;
import org.quillhouse.text.format.Restyle;
import org.quillhouse.text.history.Version;

/// Takes a laptop's unsaved steps out of its replica and makes their effect again under a new
/// author, because a clone of the laptop has used their ids (R8).
///
/// It is for the steps whose [StepCopy] would move words, since where a character goes depends on
/// who typed it (R2). The edits are made afresh from the difference between the two texts, and the
/// text on the screen does not change. Annotations are not made again: they may name the ids. An
/// [UnseenClaim] keeps merged sentences marked. It costs O(story).
final class Rebase {
  private final Replica before;
  private final Map<Author, Integer> withdrawn;
  private final Replica after = new Replica();

  /// @param withdrawn for some authors, the step from which theirs are taken out
  Rebase(Replica before, Map<Author, Integer> withdrawn) {
    this.before = before;
    this.withdrawn = withdrawn;
    for (Edit edit : before.history().lacking(Version.EMPTY, Integer.MAX_VALUE)) {
      int end = Math.min(edit.end(), withdrawn.getOrDefault(edit.author(), edit.end()));
      if (edit.number() < end) {
        after.apply(edit.slice(edit.number(), end));
      }
    }
  }

  Replica replica() {
    return after;
  }

  /// Makes the edits that give the new replica the old one's text, formatting and fields, and
  /// returns them.
  List<Edit> redoAs(Author author, long epochSeconds) {
    var splices = new ArrayList<TextSplice>();
    for (Section section : Section.values()) {
      findSplices(section, splices);
    }
    long steps = splices.stream().mapToLong(it -> it.deleted() + it.insertedCharacters()).sum();
    var fields =
        new FieldRemake(before.history(), it -> isWithdrawn(new Id(it.author(), it.number())));
    fields.writeLosing(after, author, epochSeconds);
    int next = after.history().count(author);
    UnseenClaim.of(before.history(), withdrawn, steps)
        .map(claim -> new Edit.Annotation(author, next, null, false, claim))
        .ifPresent(after::apply);
    TextSplice.makeAll(after, splices, author, epochSeconds);
    fields.replacing.forEach(it -> after.setField(author, it.name(), it.value(), epochSeconds));
    withdrawnMarks().forEach(new Formatter(after, author, epochSeconds)::mark);
    return after.history().editsOf(author, 0, Integer.MAX_VALUE);
  }

  /// By their positions, which are the same in the new text.
  private List<Restyle> withdrawnMarks() {
    TextSnapshot story = TextSnapshot.of(before.history());
    List<Edit.Field> marks =
        FormattedText.marksIn(story).stream()
            .filter(it -> isWithdrawn(new Id(it.author(), it.number())))
            .toList();
    return MarkPlacement.of(marks, story, story.version()::count);
  }

  /// The characters that both texts have are in the same order in both.
  private void findSplices(Section section, List<TextSplice> splices) {
    int[] text = before.text(section).codePoints().toArray();
    Iterator<Id> kept = idsOf(after, section);
    int start = 0;
    int at = 0;
    for (Iterator<Id> shown = idsOf(before, section); ; at++) {
      Id next = shown.hasNext() ? shown.next() : null;
      if (next != null && isWithdrawn(next)) {
        continue;
      }
      int deleted = 0;
      while (kept.hasNext() && !kept.next().equals(next)) {
        deleted++;
      }
      if (deleted > 0 || start < at) {
        splices.add(new TextSplice(section, start, deleted, new String(text, start, at - start)));
      }
      if (next == null) {
        return;
      }
      start = at + 1;
    }
  }

  private boolean isWithdrawn(Id step) {
    return step.number() >= withdrawn.getOrDefault(step.author(), Integer.MAX_VALUE);
  }

  private static Iterator<Id> idsOf(Replica replica, Section section) {
    return replica.idsBetween(section, 0, replica.length(section)).stream()
        .flatMap(
            ids -> IntStream.range(ids.from(), ids.to()).mapToObj(n -> new Id(ids.author(), n)))
        .iterator();
  }
}
