package org.quillhouse.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.format.FormattedText;
import org.quillhouse.text.format.Html;

/// Makes a story's HTML, and first asks its snapshot for the memory. Any thread may call this.
public final class StoryHtml {
  /// For the builder, the string and its UTF-8.
  private static final int BYTES_A_UNIT = 7;

  private StoryHtml() {}

  /// The HTML of a range, unless it has no formatting, and so follows from its text alone.
  ///
  /// @throws HttpProblem 422 if it is longer than `maxLength`
  public static Optional<String> ifFormatted(TextSnapshot story, int from, int to, long maxLength) {
    if (FormattedText.marksIn(story).isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(FormattedText.of(story))
        .filter(it -> it.isFormatted(from, to))
        .map(it -> write(story, it, from, to, maxLength));
  }

  /// In UTF-8. It is measured first, so that nothing is made but the answer itself.
  static byte[] whole(TextSnapshot story, long maxLength) {
    FormattedText text = FormattedText.of(story);
    long length = Html.lengthOf(text);
    checkLength(length, maxLength);
    var _ = story.reserving(text.sizeBytes() + length);
    var bytes = new LongAdder();
    Html.forEachSlice(text, it -> bytes.add(it.getBytes(UTF_8).length));
    var _ = story.reserving(text.sizeBytes() + bytes.sum());
    var utf8 = ByteBuffer.allocate(bytes.intValue());
    Html.forEachSlice(text, it -> utf8.put(it.getBytes(UTF_8)));
    return utf8.array();
  }

  static String write(TextSnapshot story, FormattedText text, int from, int to, long maxLength) {
    return Html.of(
        text,
        from,
        to,
        length -> {
          checkLength(length, maxLength);
          var _ = story.reserving(text.sizeBytes() + BYTES_A_UNIT * length);
        });
  }

  private static void checkLength(long length, long maxLength) {
    if (length > maxLength) {
      throw new HttpProblem(
          422,
          "The HTML would be longer than the "
              + maxLength
              + " characters that this node can make.");
    }
  }
}
