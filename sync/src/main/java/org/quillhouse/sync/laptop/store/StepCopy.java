package org.quillhouse.sync.laptop.store;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.StoryState;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Anchor;
import org.quillhouse.text.edit.ApplyResult;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.edit.Side;
import org.quillhouse.text.format.Mark;
import org.quillhouse.text.history.History;

/// Copies a laptop's withdrawn steps one for one, under their [RemakeAuthor] (R8). A backup of the
/// laptop that has some of those steps makes the same copies, whatever else it has received, so
/// they are saved once. The browser's `step-copy.ts` has the same rules. It costs O(story).
final class StepCopy {
  private final Replica before;
  private final SequencedMap<Author, Integer> withdrawn;
  private final List<Edit> originals = new ArrayList<>();

  /// What to add to the number of an author's step, for its copy's.
  private final Map<Author, Integer> shifts = new HashMap<>();

  private final Map<String, String> takeBacks = new HashMap<>();

  /// How many steps of each author the originals so far are known to have followed.
  private final Map<Author, Integer> seen = new HashMap<>();

  private final Author author;

  /// @param withdrawn for some authors, oldest first, the step from which theirs are taken out
  StepCopy(Replica before, SequencedMap<Author, Integer> withdrawn) {
    this.before = before;
    this.withdrawn = withdrawn;
    History history = before.history();
    int steps = 0;
    for (Map.Entry<Author, Integer> first : withdrawn.entrySet()) {
      shifts.put(first.getKey(), steps - first.getValue());
      steps += history.count(first.getKey()) - first.getValue();
      originals.addAll(history.editsOf(first.getKey(), first.getValue(), Integer.MAX_VALUE));
    }
    Map.Entry<Author, Integer> first = withdrawn.firstEntry();
    author = RemakeAuthor.of(history, new Id(first.getKey(), first.getValue()));
  }

  Author author() {
    return author;
  }

  UnsavedEdits.Steps copyOf(UnsavedEdits.Steps steps) {
    int shift = requireNonNull(shifts.get(steps.author()));
    return new UnsavedEdits.Steps(author, steps.from() + shift, steps.to() + shift);
  }

  /// The story with the copies in place of the withdrawn steps. It is empty if that would change
  /// what the user sees, which only a [Rebase] can then keep, or if a backup might copy otherwise.
  Optional<Replica> make() {
    if (originals.isEmpty()) {
      return Optional.empty();
    }
    withdrawn.forEach(
        (typist, first) -> before.history().editsOf(typist, 0, first).forEach(this::noteSeenBy));
    Replica after = new Rebase(before, withdrawn).replica();
    for (Edit original : originals.stream().flatMap(it -> split(it).stream()).toList()) {
      noteSeenBy(original);
      Edit copy = copyInto(after, original);
      if (copy == null || !(after.apply(copy) instanceof ApplyResult.Applied)) {
        return Optional.empty();
      }
    }
    return Optional.of(after).filter(this::looksTheSame);
  }

  private void noteSeenBy(Edit edit) {
    seen.merge(edit.author(), edit.end(), Math::max);
    if (edit.stamp() != null) {
      edit.stamp().saw().forEach(step -> seen.merge(step.author(), step.number() + 1, Math::max));
    }
  }

  private @Nullable Edit copyInto(Replica after, Edit original) {
    int number = follow(idOf(original)).number();
    CausalStamp stamp = stampFor(original);
    return switch (original) {
      case Edit.Insert insert -> {
        Anchor anchor = anchorIn(after, insert);
        if (anchor == null) {
          yield null;
        }
        Id parent = insert.parent();
        Section section = parent == null ? insert.root() : before.sectionOf(parent);
        Section root = anchor.parent() == null ? section : null;
        yield new Edit.Insert(
            author, number, stamp, anchor.parent(), root, anchor.side(), insert.text());
      }
      case Edit.Delete delete -> {
        Id first = follow(new Id(delete.target().author(), delete.target().from()));
        var target = new IdRange(first.author(), first.number(), first.number() + delete.length());
        yield new Edit.Delete(author, number, stamp, target, delete.backward());
      }
      case Edit.Field field -> new Edit.Field(author, number, stamp, field.name(), valueFor(field));
      // Any other may name the old ids, so only its place is kept.
      case Edit.Annotation _, Edit.SignOff _ ->
          new Edit.Annotation(author, number, stamp, false, UnseenClaim.in(original).orElse(""));
    };
  }

  /// Only its own author's right child comes straight after a character (R2), so a copy whose
  /// parent stays with the old author is placed afresh. It is null if that place depends on an edit
  /// which a backup may lack.
  private @Nullable Anchor anchorIn(Replica after, Edit.Insert insert) {
    Id parent = insert.parent();
    if (parent == null
        || isWithdrawn(parent)
        || insert.side() == Side.LEFT
        || !parent.author().equals(insert.author())) {
      return new Anchor(parent == null ? null : follow(parent), insert.side());
    }
    Section section = after.sectionOf(parent);
    int at = after.positionAfter(section, parent);
    if (at == 0
        || after.idsBetween(section, at - 1, at).stream()
            .noneMatch(it -> it.author().equals(parent.author()) && it.from() == parent.number())) {
      return null;
    }
    Anchor anchor = after.anchorAt(author, section, at);
    Id beside = requireNonNull(anchor.parent());
    boolean isInEveryBackup =
        beside.author().equals(author) || beside.number() < seen.getOrDefault(beside.author(), 0);
    return isInEveryBackup ? anchor : null;
  }

  private String valueFor(Edit.Field field) {
    if (field.name().equals(StoryState.FIELD)) {
      takeBacks.put(StoryState.takeBack(idOf(field)), StoryState.takeBack(follow(idOf(field))));
      return takeBacks.getOrDefault(field.value(), field.value());
    }
    return Mark.parse(field.value())
        .filter(_ -> field.name().equals(Mark.FIELD))
        .map(this::spellWithNewIds)
        .orElse(field.value());
  }

  private String spellWithNewIds(Mark mark) {
    Id limit = mark.limit();
    return new Mark(
            mark.style(),
            mark.value(),
            follow(mark.first()),
            follow(mark.last()),
            mark.grows(),
            limit == null ? null : follow(limit))
        .spelled();
  }

  /// The first copy of an author's steps also names the step that those followed.
  private @Nullable CausalStamp stampFor(Edit original) {
    CausalStamp stamp = original.stamp();
    var saw = new ArrayList<Id>();
    if (original.number() > 0) {
      saw.add(new Id(original.author(), original.number() - 1));
    }
    if (stamp != null) {
      saw.addAll(stamp.saw());
    }
    List<Id> named =
        saw.stream().filter(it -> !isWithdrawn(it)).limit(CausalStamp.MAX_SAW).toList();
    if (stamp != null) {
      return new CausalStamp(stamp.epochSeconds(), named, stamp.transactionSteps());
    }
    return named.isEmpty() ? null : new CausalStamp(secondsBefore(original), named);
  }

  private long secondsBefore(Edit edit) {
    return before.history().editsOf(edit.author(), 0, edit.number()).reversed().stream()
        .map(Edit::stamp)
        .filter(Objects::nonNull)
        .mapToLong(CausalStamp::epochSeconds)
        .findFirst()
        .orElse(0);
  }

  private boolean looksTheSame(Replica after) {
    return Arrays.stream(Section.values()).allMatch(it -> after.text(it).equals(before.text(it)))
        && before.history().fieldChanges().stream()
            .map(Edit.Field::name)
            .distinct()
            .allMatch(name -> winnerIn(after, name).equals(follow(winnerIn(before, name))))
        && stateOf(after) == stateOf(before);
  }

  private boolean isWithdrawn(Id step) {
    return step.number() >= withdrawn.getOrDefault(step.author(), Integer.MAX_VALUE);
  }

  private Id follow(Id step) {
    return isWithdrawn(step)
        ? new Id(author, step.number() + requireNonNull(shifts.get(step.author())))
        : step;
  }

  /// One delete may cover characters that stay and others that are copied.
  private List<Edit> split(Edit edit) {
    if (edit instanceof Edit.Delete delete) {
      IdRange target = delete.target();
      int first = withdrawn.getOrDefault(target.author(), 0);
      if (target.from() < first && first < target.to()) {
        int cut = edit.number() + (delete.backward() ? target.to() - first : first - target.from());
        return List.of(edit.slice(edit.number(), cut), edit.slice(cut, edit.end()));
      }
    }
    return List.of(edit);
  }

  private static Id winnerIn(Replica replica, String field) {
    return idOf(requireNonNull(replica.history().field(field)));
  }

  private static StoryState stateOf(Replica replica) {
    var state = new StoryState.Reader();
    replica.history().fieldChanges().forEach(state::add);
    return state.state();
  }

  private static Id idOf(Edit edit) {
    return new Id(edit.author(), edit.number());
  }
}
