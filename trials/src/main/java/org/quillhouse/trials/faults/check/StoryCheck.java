package org.quillhouse.trials.faults.check;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.quillhouse.trials.faults.history.Findings;
import org.quillhouse.trials.faults.history.Guarantee;
import org.quillhouse.trials.faults.history.HistoryEntry;
import org.quillhouse.trials.faults.history.LaptopLife;
import org.quillhouse.trials.faults.history.ObservedText;
import org.quillhouse.trials.faults.history.RecordedEdit;
import org.quillhouse.trials.faults.history.StoryHistory;
import org.quillhouse.trials.faults.history.TrackedCharacter;

/// Checks every observed text of one story against its edits: what must be there, and what must
/// not.
///
/// It costs the story's length for each view. A text that breaks a promise is reported once, with
/// its first wrong character.
final class StoryCheck {
  private final StoryHistory story;
  private final Findings findings;
  private final Map<Integer, TrackedCharacter> characters = new LinkedHashMap<>();

  StoryCheck(StoryHistory story, Findings findings) {
    this.story = story;
    this.findings = findings;
  }

  void run() {
    story.edits.stream().filter(edit -> edit.inserts).forEach(this::addCharacters);
    story.edits.forEach(this::noteNeighbours);
    for (StoryHistory.Arrival arrival : story.arrivals) {
      charactersOf(arrival.text(), "an event")
          .forEach(character -> noteShown(character, arrival.laptop(), arrival.atMicros()));
    }
    for (ObservedText view : story.views) {
      List<TrackedCharacter> text = charactersOf(view.text(), view);
      OrderCheck.sawInOrder(text);
      text.forEach(character -> noteShown(character, view.laptop(), view.answeredMicros()));
    }
    if (story.lastText != null) {
      checkLastText(charactersOf(story.lastText, "the last text"));
    } else if (!story.edits.isEmpty()) {
      broken(Guarantee.NOTHING_LOST, "its last text could not be read");
    }
    story.views.forEach(this::checkView);
    story.disks.forEach(this::checkDisks);
    story.equivocations.forEach(this::checkEquivocation);
    new FieldCheck(story, findings).run();
    new OrderCheck(story.id, findings).run(characters.values());
  }

  private void addCharacters(RecordedEdit insert) {
    for (int codePoint : insert.text.codePoints().toArray()) {
      if (characters.put(codePoint, new TrackedCharacter(codePoint, insert)) != null) {
        throw new IllegalArgumentException("the load typed a code point twice in " + story.id);
      }
    }
  }

  private void noteNeighbours(RecordedEdit edit) {
    var seen = new StringBuilder();
    if (edit.left >= 0) {
      seen.appendCodePoint(edit.left);
    }
    seen.append(edit.text);
    if (edit.right >= 0) {
      seen.appendCodePoint(edit.right);
    }
    List<TrackedCharacter> text = charactersOf(seen.toString(), edit);
    OrderCheck.sawInOrder(text);
    for (TrackedCharacter character : text) {
      noteShown(character, edit.life, edit.repliedMicros);
      if (!edit.inserts) {
        character.deletes.add(edit);
      }
    }
  }

  private static void noteShown(
      TrackedCharacter character, @Nullable LaptopLife to, long atMicros) {
    if (to == null || !to.laptop.equals(character.insert.life.laptop)) {
      character.shownMicros = Math.min(character.shownMicros, atMicros);
    }
  }

  /// The characters of a text, less any that nobody typed or that come twice.
  private List<TrackedCharacter> charactersOf(String text, Object source) {
    var known = new ArrayList<TrackedCharacter>();
    var seen = new HashSet<TrackedCharacter>();
    String wrong = null;
    for (int codePoint : text.codePoints().toArray()) {
      TrackedCharacter character = characters.get(codePoint);
      if (character != null && seen.add(character)) {
        known.add(character);
      } else if (wrong == null) {
        wrong =
            character == null ? "U+%04X, never typed".formatted(codePoint) : character + " twice";
      }
    }
    if (wrong != null) {
      broken(Guarantee.EXACTLY_ONCE, source + " has " + wrong);
    }
    return known;
  }

  private void checkLastText(List<TrackedCharacter> text) {
    OrderCheck.sawInOrder(text);
    for (int i = 0; i < text.size(); i++) {
      text.get(i).lastPosition = i;
    }
    for (TrackedCharacter character : characters.values()) {
      if (character.lastPosition != TrackedCharacter.ABSENT) {
        character.deletes.stream()
            .filter(delete -> delete.savedMicros != RecordedEdit.NEVER || delete.shouldBeSaved)
            .findAny()
            .ifPresent(
                delete -> broken(Guarantee.EXACT_DELETES, character + " outlived " + delete));
      } else if (character.deletes.isEmpty()) {
        if (Math.min(character.insert.savedMicros, character.shownMicros) != RecordedEdit.NEVER) {
          broken(Guarantee.NOTHING_LOST, character + " is gone, and nobody deleted it");
        } else if (character.insert.shouldBeSaved) {
          broken(Guarantee.NO_SILENT_LOSS, character + " never reached the servers");
        }
      }
    }
    findings.checked(Guarantee.EXACTLY_ONCE, characters.size());
    findings.checked(Guarantee.EXACT_DELETES, story.edits.stream().filter(e -> !e.inserts).count());
    findings.checked(
        Guarantee.NOTHING_LOST,
        story.edits.stream().filter(e -> e.savedMicros != RecordedEdit.NEVER).count());
    new InterleavingCheck(story.id, characters, text, findings).run(story.edits);
  }

  private void checkView(ObservedText view) {
    Set<Integer> present = codePoints(view.text());
    if (view.fresh()) {
      checkView(view, present, Guarantee.FRESH_READS);
    }
    if (view.laptop() != null) {
      checkView(view, present, Guarantee.OWN_EDITS);
    }
  }

  private void checkView(ObservedText view, Set<Integer> present, Guarantee guarantee) {
    findings.checked(guarantee, 1);
    for (TrackedCharacter character : characters.values()) {
      if (present.contains(character.codePoint)) {
        for (RecordedEdit delete : character.deletes) {
          if (mustBeIn(delete, view, guarantee)) {
            broken(guarantee, view + " still has " + character + " after " + delete);
            return;
          }
        }
      } else if (!character.wasTargetedBy(view.answeredMicros())) {
        boolean shown =
            guarantee == Guarantee.FRESH_READS && character.shownMicros < view.askedMicros();
        if (shown || mustBeIn(character.insert, view, guarantee)) {
          broken(
              guarantee,
              view + " lacks " + character + ", shown " + RecordedEdit.time(character.shownMicros));
          return;
        }
      }
    }
  }

  private static boolean mustBeIn(RecordedEdit edit, ObservedText view, Guarantee guarantee) {
    return guarantee == Guarantee.OWN_EDITS
        ? view.owns(edit)
        : edit.savedMicros < view.askedMicros();
  }

  private void checkEquivocation(HistoryEntry.Forged forged) {
    findings.checked(Guarantee.EXACTLY_ONCE, 1);
    List<TrackedCharacter> shown =
        charactersOf(String.join("", forged.contents()), forged).stream()
            .filter(one ->
                one.shownMicros != RecordedEdit.NEVER
                    || one.lastPosition != TrackedCharacter.ABSENT)
            .toList();
    if (shown.size() > 1) {
      broken(Guarantee.EXACTLY_ONCE, "one id was shown with two contents: " + shown);
    }
  }

  private void checkDisks(HistoryEntry.Disks disks) {
    List<Set<Integer>> copies = disks.texts().values().stream().map(t -> codePoints(t)).toList();
    long atMicros = disks.atMicros();
    findings.checked(
        Guarantee.TWO_DISKS, story.edits.stream().filter(e -> e.savedMicros < atMicros).count());
    for (TrackedCharacter character : characters.values()) {
      long having = copies.stream().filter(copy -> copy.contains(character.codePoint)).count();
      boolean saved = Math.min(character.insert.savedMicros, character.shownMicros) < atMicros;
      if (saved && having < 2 && !character.wasTargetedBy(atMicros)) {
        broken(
            Guarantee.TWO_DISKS, character + " is on " + having + " of " + disks.texts().keySet());
        return;
      }
      if (copies.size() - having < 2
          && character.deletes.stream().anyMatch(delete -> delete.savedMicros < atMicros)) {
        broken(Guarantee.TWO_DISKS, "the saved delete of " + character + " is not on two disks");
        return;
      }
    }
  }

  private static Set<Integer> codePoints(String text) {
    return text.codePoints().boxed().collect(Collectors.toSet());
  }

  private void broken(Guarantee guarantee, String how) {
    findings.broken(guarantee, story.id + ": " + how);
  }
}
