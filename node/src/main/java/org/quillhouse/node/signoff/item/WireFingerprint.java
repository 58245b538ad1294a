package org.quillhouse.node.signoff.item;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.quillhouse.node.api.StoryHtml;
import org.quillhouse.node.config.Heap;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.sync.DeskFields;
import org.quillhouse.text.TextSnapshot;

/// A hash of all that a sign-off sends, by which the story list tells a draft from what went out.
public final class WireFingerprint {
  /// The fields that go on the wire, besides the subjects. A laptop may set any others.
  public static final List<String> FIELDS =
      List.of(
          "slug",
          "headline",
          "byline",
          "dateline",
          "urgency",
          "embargo",
          "note",
          DeskFields.DESK,
          DeskFields.LANGUAGE);

  /// No sign-off takes more.
  private static final long MAX_HTML_LENGTH = Heap.bytes() / 16;

  private WireFingerprint() {}

  /// @param text the story's body
  public static String of(TextSnapshot story, String text, Map<String, String> fields) {
    SignedText words = SignedText.plain("", 0, 0, SignedText.sha256Of(text));
    try {
      return of(
          words.withHtml(
              StoryHtml.ifFormatted(story, 0, Integer.MAX_VALUE, MAX_HTML_LENGTH).orElse(null)),
          fields);
    } catch (HttpProblem _) {
      return "too long to send";
    }
  }

  static String of(SignedText words, Map<String, String> fields) {
    List<String> values = FIELDS.stream().map(name -> fields.getOrDefault(name, "")).toList();
    return SignOffRecord.hashOf(
        Arrays.asList(words.sha256(), words.htmlSha256(), values, DeskFields.subjectsIn(fields)));
  }
}
