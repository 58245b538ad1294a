package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/// Judges a story's final text by what people typed, deleted and saw. It knows nothing of edits,
/// authors or receipts. Every letter is another, so a text shows what is lost, doubled or moved.
final class ScreenOracle {
  private static final int FIRST_LETTER = 0x4e00;

  private final List<String> screens = new ArrayList<>();
  private final Set<Integer> kept = new HashSet<>();
  private final Set<Integer> deleted = new HashSet<>();
  private int nextLetter = FIRST_LETTER;

  String newLetters(int count) {
    var letters = new StringBuilder();
    while (letters.length() < count) {
      letters.appendCodePoint(nextLetter++);
    }
    return letters.toString();
  }

  /// Some laptop has these letters for good.
  void onKept(String letters) {
    letters.chars().forEach(kept::add);
  }

  void onDeleted(String letters) {
    letters.chars().forEach(deleted::add);
  }

  void onShown(String screen) {
    screens.add(screen);
  }

  void check(String text) {
    List<Integer> letters = text.chars().boxed().toList();
    assertThat(letters).as("forged").allMatch(it -> FIRST_LETTER <= it && it < nextLetter);
    assertThat(letters).as("doubled").doesNotHaveDuplicates();
    assertThat(letters).as("undeleted").noneMatch(deleted::contains);
    assertThat(kept).as("lost").allMatch(it -> deleted.contains(it) || text.indexOf(it) >= 0);
    for (String screen : screens) {
      assertThat(screen.chars().map(text::indexOf).filter(at -> at >= 0)).as("swapped").isSorted();
    }
  }
}
