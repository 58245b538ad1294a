package org.quillhouse.sync.node.env;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.quillhouse.sync.PutField;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.SectionSteps;

/// What a write's opening step says of the text that it replaces, so that each home can tell
/// whether somebody has typed in that text since.
///
/// @param sections one for a PUT, all for a whole story, and none for any other write
/// @param steps in all of them, as `SectionSteps` counts them
/// @param loss the story's last one. A write from before a later loss may have been saved, and a
///   laptop that brings it back is not making a write.
public record PutPrecondition(Set<Section> sections, long steps, LossStamp loss) {
  private static final String HEX = " (\\p{XDigit}{1,16})";
  private static final Pattern SPELLED =
      Pattern.compile(PutField.PRECONDITION + "([012]{0,3})" + HEX.repeat(3));

  /// What an empty opening says.
  private static final PutPrecondition NONE = new PutPrecondition(Set.of(), 0, LossStamp.NONE);

  public static PutPrecondition on(Set<Section> sections, History story, LossStamp loss) {
    return new PutPrecondition(sections, SectionSteps.countIn(story, sections), loss);
  }

  /// Empty unless the edit opens a write.
  public static Optional<PutPrecondition> in(Edit edit) {
    if (!(edit instanceof Edit.Field step) || !PutField.isOpening(step)) {
      return Optional.empty();
    } else if (step.value().isEmpty()) {
      return Optional.of(NONE);
    }
    Matcher words = SPELLED.matcher(step.value());
    return words.matches()
        ? Optional.of(
            new PutPrecondition(
                words.group(1).chars().mapToObj(it -> Section.numbered(it - '0')).collect(toSet()),
                Long.parseUnsignedLong(words.group(2), 16),
                new LossStamp(
                    Long.parseUnsignedLong(words.group(3), 16),
                    Long.parseUnsignedLong(words.group(4), 16))))
        : Optional.empty();
  }

  public boolean isOfImport() {
    return sections.size() == Section.COUNT;
  }

  public String spelled() {
    return String.join(
        " ",
        PutField.PRECONDITION
            + sections.stream().sorted().map(it -> "" + it.number()).collect(joining()),
        Long.toHexString(steps),
        Long.toHexString(loss.restore()),
        Long.toHexString(loss.rebuild()));
  }
}
