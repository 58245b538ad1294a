package org.quillhouse.trials.faults.check;

import java.util.List;
import java.util.Map;

/// Checks that two characters typed one after the other are not separated, in the last text, by
/// anyone who had not yet received the second.
///
/// The record proves that an intruder had not received it in either of two ways: the intruder typed
/// before it existed; or nobody ever deleted it, and yet the intruder's right neighbour lies beyond
/// it. The cost is the sum of the gaps.
final class RunCheck {
  private final String story;
  private final Map<Integer, Letter> letters;
  private final List<Letter> lastText;
  private final Findings findings;
  private long pairs;

  RunCheck(String story, Map<Integer, Letter> letters, List<Letter> lastText, Findings findings) {
    this.story = story;
    this.letters = letters;
    this.lastText = lastText;
    this.findings = findings;
  }

  void run(List<Edit> edits) {
    for (Edit edit : edits) {
      if (edit.inserts) {
        int previous = edit.continues == null ? Edit.UNKNOWN : edit.continues.lastCodePoint();
        for (int codePoint : edit.text.codePoints().toArray()) {
          checkPair(previous, codePoint);
          previous = codePoint;
        }
      }
    }
    findings.checked(Promise.WHOLE_RUNS, pairs);
  }

  private void checkPair(int firstCodePoint, int secondCodePoint) {
    int from = position(firstCodePoint);
    int to = position(secondCodePoint);
    if (from == Letter.ABSENT || to == Letter.ABSENT) {
      return;
    }
    pairs++;
    for (int i = from + 1; i < to; i++) {
      if (hadNotReceived(lastText.get(i).insert, lastText.get(to))) {
        findings.broken(
            Promise.WHOLE_RUNS,
            "%s: %s came between %s and %s"
                .formatted(story, lastText.get(i), lastText.get(from), lastText.get(to)));
        return;
      }
    }
  }

  private boolean hadNotReceived(Edit intruder, Letter second) {
    if (intruder.repliedMicros < second.insert.sentMicros) {
      return true;
    }
    return second.deletes.isEmpty()
        && (intruder.right == Edit.EDGE || position(intruder.right) > second.lastPosition);
  }

  private int position(int codePoint) {
    Letter letter = letters.get(codePoint);
    return letter == null ? Letter.ABSENT : letter.lastPosition;
  }
}
