package org.quillhouse.trials.faults.check;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// Holds every text of one story against its edits: what must be there, and what must not.
///
/// It costs the story's length for each view. A text that breaks a promise is reported once, with
/// its first wrong character.
final class StoryCheck {
  private final StoryHistory story;
  private final Findings findings;
  private final Map<Integer, Letter> letters = new LinkedHashMap<>();

  StoryCheck(StoryHistory story, Findings findings) {
    this.story = story;
    this.findings = findings;
  }

  void run() {
    story.edits.stream().filter(edit -> edit.inserts).forEach(this::addLetters);
    story.edits.forEach(this::noteNeighbours);
    for (StoryHistory.Arrival arrival : story.arrivals) {
      spell(arrival.text(), "an event")
          .forEach(letter -> noteShown(letter, arrival.laptop(), arrival.atMicros()));
    }
    for (View view : story.views) {
      List<Letter> text = spell(view.text(), view);
      OrderCheck.sawInOrder(text);
      text.forEach(letter -> noteShown(letter, view.laptop(), view.answeredMicros()));
    }
    if (story.lastText != null) {
      checkLastText(spell(story.lastText, "the last text"));
    } else if (!story.edits.isEmpty()) {
      broken(Promise.NOTHING_LOST, "its last text could not be read");
    }
    story.views.forEach(this::checkView);
    story.disks.forEach(this::checkDisks);
    story.forgeries.forEach(this::checkForgery);
    new FieldCheck(story, findings).run();
    new OrderCheck(story.id, findings).run(letters.values());
  }

  private void addLetters(Edit insert) {
    for (int codePoint : insert.text.codePoints().toArray()) {
      if (letters.put(codePoint, new Letter(codePoint, insert)) != null) {
        throw new IllegalArgumentException("the load typed a code point twice in " + story.id);
      }
    }
  }

  private void noteNeighbours(Edit edit) {
    var seen = new StringBuilder();
    if (edit.left >= 0) {
      seen.appendCodePoint(edit.left);
    }
    seen.append(edit.text);
    if (edit.right >= 0) {
      seen.appendCodePoint(edit.right);
    }
    List<Letter> text = spell(seen.toString(), edit);
    OrderCheck.sawInOrder(text);
    for (Letter letter : text) {
      noteShown(letter, edit.sitting, edit.repliedMicros);
      if (!edit.inserts) {
        letter.deletes.add(edit);
      }
    }
  }

  private static void noteShown(Letter letter, @Nullable Sitting to, long atMicros) {
    if (to == null || !to.laptop.equals(letter.insert.sitting.laptop)) {
      letter.shownMicros = Math.min(letter.shownMicros, atMicros);
    }
  }

  /// The letters of a text, less any that nobody typed or that come twice.
  private List<Letter> spell(String text, Object source) {
    var spelt = new ArrayList<Letter>();
    var seen = new HashSet<Letter>();
    String wrong = null;
    for (int codePoint : text.codePoints().toArray()) {
      Letter letter = letters.get(codePoint);
      if (letter != null && seen.add(letter)) {
        spelt.add(letter);
      } else if (wrong == null) {
        wrong = letter == null ? "U+%04X, never typed".formatted(codePoint) : letter + " twice";
      }
    }
    if (wrong != null) {
      broken(Promise.EXACTLY_ONCE, source + " has " + wrong);
    }
    return spelt;
  }

  private void checkLastText(List<Letter> text) {
    OrderCheck.sawInOrder(text);
    for (int i = 0; i < text.size(); i++) {
      text.get(i).lastPosition = i;
    }
    for (Letter letter : letters.values()) {
      if (letter.lastPosition != Letter.ABSENT) {
        letter.deletes.stream()
            .filter(delete -> delete.savedMicros != Edit.NEVER || delete.hadItsChance)
            .findAny()
            .ifPresent(delete -> broken(Promise.EXACT_DELETES, letter + " outlived " + delete));
      } else if (letter.deletes.isEmpty()) {
        if (Math.min(letter.insert.savedMicros, letter.shownMicros) != Edit.NEVER) {
          broken(Promise.NOTHING_LOST, letter + " is gone, and nobody deleted it");
        } else if (letter.insert.hadItsChance) {
          broken(Promise.NO_SILENT_LOSS, letter + " never reached the servers");
        }
      }
    }
    findings.checked(Promise.EXACTLY_ONCE, letters.size());
    findings.checked(Promise.EXACT_DELETES, story.edits.stream().filter(e -> !e.inserts).count());
    findings.checked(
        Promise.NOTHING_LOST,
        story.edits.stream().filter(e -> e.savedMicros != Edit.NEVER).count());
    new RunCheck(story.id, letters, text, findings).run(story.edits);
  }

  private void checkView(View view) {
    Set<Integer> present = codePoints(view.text());
    if (view.fresh()) {
      checkView(view, present, Promise.FRESH_READS);
    }
    if (view.laptop() != null) {
      checkView(view, present, Promise.OWN_EDITS);
    }
  }

  private void checkView(View view, Set<Integer> present, Promise promise) {
    findings.checked(promise, 1);
    for (Letter letter : letters.values()) {
      if (present.contains(letter.codePoint)) {
        for (Edit delete : letter.deletes) {
          if (isOwed(delete, view, promise)) {
            broken(promise, view + " still has " + letter + " after " + delete);
            return;
          }
        }
      } else if (!letter.wasTargetedBy(view.answeredMicros())) {
        boolean shown = promise == Promise.FRESH_READS && letter.shownMicros < view.askedMicros();
        if (shown || isOwed(letter.insert, view, promise)) {
          broken(promise, view + " lacks " + letter + ", shown " + Edit.time(letter.shownMicros));
          return;
        }
      }
    }
  }

  private static boolean isOwed(Edit edit, View view, Promise promise) {
    return promise == Promise.OWN_EDITS ? view.owns(edit) : edit.savedMicros < view.askedMicros();
  }

  private void checkForgery(Entry.Forged forged) {
    findings.checked(Promise.EXACTLY_ONCE, 1);
    List<Letter> shown =
        spell(String.join("", forged.contents()), forged).stream()
            .filter(one -> one.shownMicros != Edit.NEVER || one.lastPosition != Letter.ABSENT)
            .toList();
    if (shown.size() > 1) {
      broken(Promise.EXACTLY_ONCE, "one id was shown with two contents: " + shown);
    }
  }

  private void checkDisks(Entry.Disks disks) {
    List<Set<Integer>> copies = disks.texts().values().stream().map(t -> codePoints(t)).toList();
    long atMicros = disks.atMicros();
    findings.checked(
        Promise.TWO_DISKS, story.edits.stream().filter(e -> e.savedMicros < atMicros).count());
    for (Letter letter : letters.values()) {
      long having = copies.stream().filter(copy -> copy.contains(letter.codePoint)).count();
      boolean saved = Math.min(letter.insert.savedMicros, letter.shownMicros) < atMicros;
      if (saved && having < 2 && !letter.wasTargetedBy(atMicros)) {
        broken(Promise.TWO_DISKS, letter + " is on " + having + " of " + disks.texts().keySet());
        return;
      }
      if (copies.size() - having < 2
          && letter.deletes.stream().anyMatch(delete -> delete.savedMicros < atMicros)) {
        broken(Promise.TWO_DISKS, "the saved delete of " + letter + " is not on two disks");
        return;
      }
    }
  }

  private static Set<Integer> codePoints(String text) {
    return text.codePoints().boxed().collect(Collectors.toSet());
  }

  private void broken(Promise promise, String how) {
    findings.broken(promise, story.id + ": " + how);
  }
}
