package org.quillhouse.node.put;

import java.util.List;
import java.util.Optional;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Id;

/// The body as an acceptance will leave it: where each part's new words will be, and which ids they
/// will have. [PlanBuilder] makes the parts from the last to the first, each as its deletes and
/// then its insert.
final class AcceptedText {
  private final List<SuggestedPart.Placed> parts;
  private final Author author;
  private final int[] starts;

  /// For each part, how many of the change's steps there are from its first new character on.
  private final int[] stepsFrom;

  /// @param parts in the order of the text
  AcceptedText(List<SuggestedPart.Placed> parts, Author author) {
    this.parts = parts;
    this.author = author;
    starts = new int[parts.size()];
    stepsFrom = new int[parts.size()];
    int growth = 0;
    int steps = 0;
    for (int part = 0; part < parts.size(); part++) {
      Splice change = parts.get(part).change();
      starts[part] = change.at() + growth;
      stepsFrom[part] = steps + change.insertedLength();
      growth += change.insertedLength() - change.deleted();
      steps += change.insertedLength() + change.deleted();
    }
  }

  List<SuggestedPart.Placed> parts() {
    return parts;
  }

  /// From the end backwards, as [PlanBuilder] takes them.
  List<Splice> splices() {
    return parts.reversed().stream().map(SuggestedPart.Placed::change).toList();
  }

  int startOf(int part) {
    return starts[part];
  }

  /// @param end the number of the first step after the change
  Id firstNewCharacterOf(int part, int end) {
    return new Id(author, end - stepsFrom[part]);
  }

  /// Empty if the character at this position of the new text is an old one.
  Optional<Id> newCharacterAt(int position, int end) {
    int part = lastPartBy(position);
    int offset = part < 0 ? -1 : position - starts[part];
    return offset >= 0 && offset < parts.get(part).change().insertedLength()
        ? Optional.of(new Id(author, end - stepsFrom[part] + offset))
        : Optional.empty();
  }

  /// Where an old character at this position of the new text was before. For a new one it is 0.
  int oldPositionOf(int position) {
    int part = lastPartBy(position);
    if (part < 0) {
      return position;
    }
    Splice change = parts.get(part).change();
    int beyond = position - starts[part] - change.insertedLength();
    return beyond < 0 ? 0 : change.at() + change.deleted() + beyond;
  }

  String madeOf(String old) {
    var text = new StringBuilder();
    int offset = 0;
    int position = 0;
    for (SuggestedPart.Placed part : parts) {
      Splice change = part.change();
      int start = old.offsetByCodePoints(offset, change.at() - position);
      text.append(old, offset, start).append(change.inserted());
      offset = old.offsetByCodePoints(start, change.deleted());
      position = change.at() + change.deleted();
    }
    return text.append(old, offset, old.length()).toString();
  }

  private int lastPartBy(int position) {
    int part = starts.length - 1;
    while (part >= 0 && starts[part] > position) {
      part--;
    }
    return part;
  }
}
