package org.quillhouse.trials.faults.check;

import java.util.List;
import java.util.Map;
import org.quillhouse.trials.faults.history.Findings;
import org.quillhouse.trials.faults.history.Guarantee;
import org.quillhouse.trials.faults.history.RecordedEdit;
import org.quillhouse.trials.faults.history.TrackedCharacter;

/// Checks that two characters typed one after the other are not separated, in the last text, by
/// anyone who had not yet received the second.
///
/// The record proves that the author of a character between them had not received the second in
/// either of two ways: that character was typed before the second existed; or nobody ever deleted
/// the second, and yet that character's right neighbour lies beyond it. The cost is the sum of the
/// gaps.
final class InterleavingCheck {
  private final String story;
  private final Map<Integer, TrackedCharacter> characters;
  private final List<TrackedCharacter> lastText;
  private final Findings findings;
  private long pairs;

  InterleavingCheck(
      String story,
      Map<Integer, TrackedCharacter> characters,
      List<TrackedCharacter> lastText,
      Findings findings) {
    this.story = story;
    this.characters = characters;
    this.lastText = lastText;
    this.findings = findings;
  }

  void run(List<RecordedEdit> edits) {
    for (RecordedEdit edit : edits) {
      if (edit.inserts) {
        int previous =
            edit.continues == null ? RecordedEdit.UNKNOWN : edit.continues.lastCodePoint();
        for (int codePoint : edit.text.codePoints().toArray()) {
          checkPair(previous, codePoint);
          previous = codePoint;
        }
      }
    }
    findings.checked(Guarantee.WHOLE_RUNS, pairs);
  }

  private void checkPair(int firstCodePoint, int secondCodePoint) {
    int from = position(firstCodePoint);
    int to = position(secondCodePoint);
    if (from == TrackedCharacter.ABSENT || to == TrackedCharacter.ABSENT) {
      return;
    }
    pairs++;
    for (int i = from + 1; i < to; i++) {
      if (hadNotReceived(lastText.get(i).insert, lastText.get(to))) {
        findings.broken(
            Guarantee.WHOLE_RUNS,
            "%s: %s came between %s and %s"
                .formatted(story, lastText.get(i), lastText.get(from), lastText.get(to)));
        return;
      }
    }
  }

  private boolean hadNotReceived(RecordedEdit intruder, TrackedCharacter second) {
    if (intruder.repliedMicros < second.insert.sentMicros) {
      return true;
    }
    return second.deletes.isEmpty()
        && (intruder.right == RecordedEdit.EDGE || position(intruder.right) > second.lastPosition);
  }

  private int position(int codePoint) {
    TrackedCharacter character = characters.get(codePoint);
    return character == null ? TrackedCharacter.ABSENT : character.lastPosition;
  }
}
