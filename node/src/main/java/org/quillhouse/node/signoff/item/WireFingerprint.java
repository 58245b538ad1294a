package org.quillhouse.node.signoff.item;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.Heap;
import org.quillhouse.node.config.TextHash;
import org.quillhouse.sync.DeskFields;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.format.FormattedText;
import org.quillhouse.text.format.Html;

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
    FormattedText body = FormattedText.marksIn(story).isEmpty() ? null : FormattedText.of(story);
    if (body == null || !body.isFormatted(0, Integer.MAX_VALUE)) {
      return of(SignedText.sha256Of(text), null, fields);
    } else if (Html.lengthOf(body) > MAX_HTML_LENGTH) {
      return "too long to send";
    }
    // The index borrows no memory for the HTML, which can be a thousand times the text.
    String html = TextHash.sha256OfParts(it -> Html.forEachSlice(body, it));
    return of(SignedText.sha256Of(text), html, fields);
  }

  static String of(SignedText words, Map<String, String> fields) {
    return of(words.sha256(), words.htmlSha256(), fields);
  }

  private static String of(String sha256, @Nullable String htmlSha256, Map<String, String> fields) {
    List<String> values = FIELDS.stream().map(name -> fields.getOrDefault(name, "")).toList();
    return SignOffRecord.hashOf(
        Arrays.asList(sha256, htmlSha256, values, DeskFields.subjectsIn(fields)));
  }
}
