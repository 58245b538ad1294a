package org.quillhouse.trials.simulator.actors;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.edit.Side;
import org.quillhouse.trials.simulator.world.SeededRandom;

/// Generates an equivocation: several contents for the same ids. They share a prefix and then
/// differ in one respect only, so a node that overlooks that respect takes two of them for the
/// same.
final class ConflictingEdits {
  private enum Respect {
    TEXT,
    SIDE,
    PARENT,
    SECTION,
    TARGET,
    DIRECTION,
    FIELD_NAME,
    FIELD_VALUE,
    TIME,
    STEPS_SEEN,
    KIND
  }

  private final Author author;
  private final SeededRandom random;
  private final Respect respect;
  private final int shared;
  private final Id one;
  private final Id other;

  /// @param saved a saved character of somebody else's to refer to, if there is one
  ConflictingEdits(Author author, @Nullable Id saved, SeededRandom random) {
    this.author = author;
    this.random = random;
    respect = random.oneIn(3) ? Respect.TEXT : random.pick(List.of(Respect.values()));
    shared = respect == Respect.TEXT ? random.nextInt(3) : 3;
    one = Objects.requireNonNullElse(saved, new Id(author, 0));
    other = new Id(author, 1);
  }

  /// One of the contents, as consecutive edits from the author's first step.
  List<Edit> draw() {
    var edits = new ArrayList<Edit>();
    if (shared > 0) {
      edits.add(
          new Edit.Insert(
              author, 0, new CausalStamp(0, List.of()), null, Side.RIGHT, "=".repeat(shared)));
    }
    edits.add(variant(random.nextBoolean()));
    return edits;
  }

  private Edit variant(boolean first) {
    return switch (respect) {
      case TEXT -> {
        String text = String.valueOf((char) ('A' + random.nextInt(6))).repeat(random.nextInt(1, 4));
        Id parent = shared == 0 ? null : new Id(author, shared - 1);
        yield new Edit.Insert(author, shared, null, parent, Side.RIGHT, text);
      }
      case SIDE -> insert(null, one, first ? Side.LEFT : Side.RIGHT);
      case PARENT -> insert(null, first ? one : other, Side.LEFT);
      case SECTION ->
          new Edit.Insert(
              author,
              shared,
              null,
              null,
              first ? Section.BODY : Section.HEADLINE,
              Side.RIGHT,
              "AB");
      case TARGET -> delete(first ? one : other);
      case DIRECTION -> new Edit.Delete(author, shared, null, new IdRange(author, 0, 2), first);
      case FIELD_NAME -> new Edit.Field(author, shared, null, first ? "title" : "slug", "forged");
      case FIELD_VALUE -> new Edit.Field(author, shared, null, "title", first ? "yes" : "no");
      case TIME -> insert(new CausalStamp(first ? 1 : 2, List.of()), one, Side.RIGHT);
      case STEPS_SEEN -> {
        List<Id> saw = first || one.author().equals(author) ? List.of() : List.of(one);
        yield insert(new CausalStamp(1, saw), other, Side.RIGHT);
      }
      case KIND -> first ? insert(null, one, Side.RIGHT) : delete(one);
    };
  }

  private Edit insert(@Nullable CausalStamp stamp, Id parent, Side side) {
    return new Edit.Insert(author, shared, stamp, parent, side, "AB");
  }

  private Edit delete(Id character) {
    var target = new IdRange(character.author(), character.number(), character.number() + 1);
    return new Edit.Delete(author, shared, null, target, false);
  }
}
