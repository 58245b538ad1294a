package org.quillhouse.node.put;

import java.util.List;
import java.util.stream.IntStream;
import org.quillhouse.sync.PutField;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.History;

/// Bounds what is stored for PUTs that change nothing, each of which must void the present tag.
///
/// A text is *quiet* while its last write repeated the one before, once it has had 100 such. More
/// repeats then store nothing. So its tag may be void, and the next PUT that would change it only
/// *wakes* it: that changes the tag, and gets 412. A live script reads the tag again, and one that
/// has given up does not. See journal/decisions/repeated-puts.md.
final class QuietText {
  /// Few enough to cost a robot little of its share, and more than a person would make.
  private static final int RECORDED_REPEATS = 100;

  /// Begins the request of a PATCH that changes nothing.
  static final String EMPTY_PATCH = "empty-";

  private QuietText() {}

  static boolean isQuiet(Section section, History story) {
    List<WriteRecord> writes = WriteRecord.allIn(section, story);
    return isRepeat(writes, writes.size() - 1)
        && IntStream.range(0, writes.size()).filter(it -> isRepeat(writes, it)).count()
            >= RECORDED_REPEATS;
  }

  /// The same for one user's PATCHes, each of which must void the versions that they have read.
  static boolean isQuietFor(String user, History story) {
    List<Edit.Field> writes = WriteRecord.allBy(user, Section.BODY, story);
    return !writes.isEmpty()
        && isEmptyPatch(writes.getLast())
        && writes.stream().filter(QuietText::isEmptyPatch).count() >= RECORDED_REPEATS;
  }

  private static boolean isEmptyPatch(Edit.Field record) {
    return record.value().startsWith(PutField.recordPrefix(Section.BODY) + EMPTY_PATCH);
  }

  private static boolean isRepeat(List<WriteRecord> writes, int index) {
    return index > 0
        && !writes.get(index).text().isEmpty()
        && writes.get(index).text().equals(writes.get(index - 1).text());
  }
}
