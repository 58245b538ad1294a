package org.quillhouse.sync.node.env;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.quillhouse.sync.PutField;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Section;

/// What a PUT's opening step says of the text that it replaces, so that each home can tell whether
/// somebody has typed in that text since.
///
/// @param steps as `SectionSteps` counts them
/// @param loss the story's last one. A write from before a later loss may have been saved, and a
///   laptop that brings it back is not making a PUT.
public record PutPrecondition(Section section, long steps, LossStamp loss) {
  private static final String HEX = " (\\p{XDigit}{1,16})";
  private static final Pattern SPELLED =
      Pattern.compile(PutField.PRECONDITION + "([012])" + HEX.repeat(3));

  /// A laptop may write anything in the field, and anything else counts as no precondition.
  public static Optional<PutPrecondition> in(Edit edit) {
    if (!(edit instanceof Edit.Field step) || !PutField.isStep(step)) {
      return Optional.empty();
    }
    Matcher words = SPELLED.matcher(step.value());
    return words.matches()
        ? Optional.of(
            new PutPrecondition(
                Section.numbered(Integer.parseInt(words.group(1))),
                Long.parseUnsignedLong(words.group(2), 16),
                new LossStamp(
                    Long.parseUnsignedLong(words.group(3), 16),
                    Long.parseUnsignedLong(words.group(4), 16))))
        : Optional.empty();
  }

  public String spelled() {
    return String.join(
        " ",
        PutField.PRECONDITION + section.number(),
        Long.toHexString(steps),
        Long.toHexString(loss.restore()),
        Long.toHexString(loss.rebuild()));
  }
}
