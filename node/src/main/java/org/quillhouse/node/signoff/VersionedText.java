package org.quillhouse.node.signoff;

import java.util.HashSet;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.api.StoryHtml;
import org.quillhouse.node.api.TextAnswers;
import org.quillhouse.node.api.VersionName;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.signoff.item.ExcerptAnchors;
import org.quillhouse.node.signoff.item.SignedText;
import org.quillhouse.node.signoff.item.WireFingerprint;
import org.quillhouse.sync.DeskFields;
import org.quillhouse.sync.Embargoes;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.TextPieces;
import org.quillhouse.text.history.Version;

/// Some of a story as it stood at one version, rebuilt from its saved edits. An answer has the text
/// beside these members.
///
/// @param version as [VersionName] spells it
public record VersionedText(String version, SortedMap<String, String> fields) {
  /// The words of a sign-off, with the fields as they stood.
  ///
  /// @param html null if the words have no formatting
  /// @param presentFields the story's, as they are saved now
  public record Range(
      SortedMap<String, String> fields,
      String text,
      @Nullable String html,
      @Nullable ExcerptAnchors excerpt,
      SortedMap<String, String> presentFields) {}

  static ApiResponse whole(String user, TextSnapshot story, int unchanged, TextAnswers answers) {
    String version = VersionName.of(story.version(), unchanged);
    TextPieces text = story.body(0, Integer.MAX_VALUE);
    return answers.json(user, new VersionedText(version, fieldsOf(story)), text);
  }

  /// Throws a [HttpProblem] unless these very words are saved, and a laptop could have shown them.
  ///
  /// @param maxBytes of UTF-8, beyond which a node could not load and serve the signed words
  static Range of(SignedText words, TextSnapshot saved, long maxBytes) {
    return of(words, storyOf(words, saved), saved, maxBytes);
  }

  /// The same for words that have yet to go out, which must not touch one of the [CrossedTables].
  static Range toSign(SignedText words, TextSnapshot saved, long maxBytes) {
    TextSnapshot story = storyOf(words, saved);
    Range range = of(words, story, saved, maxBytes);
    long held = 2L * range.text.length() + (range.html == null ? 0 : 2L * range.html.length());
    CrossedTables.refuseAnyIn(story.reserving(held), words.from(), words.to());
    return range;
  }

  private static TextSnapshot storyOf(SignedText words, TextSnapshot saved) {
    Version version = VersionName.parse(words.version());
    if (!saved.version().covers(version)) {
      throw notSaved();
    }
    return saved
        .at(version)
        .orElseThrow(() ->
            new HttpProblem(
                422, "That version has part of an edit, or an edit without what it refers to."));
  }

  private static Range of(SignedText words, TextSnapshot story, TextSnapshot saved, long maxBytes) {
    String text = textOf(story.body(words.from(), words.to()), maxBytes);
    if (words.from() < 0
        || text.codePointCount(0, text.length()) != words.length()
        || (text.isEmpty() && words.from() != 0)) {
      throw new HttpProblem(422, "The range is outside the text of that version.");
    }
    SortedMap<String, String> fields = fieldsOf(story);
    if (text.isEmpty() && fields.getOrDefault("headline", "").isBlank()) {
      throw new HttpProblem(422, "There are no words to send, and no headline.");
    }
    checkShortTexts(story);
    if (!SignedText.sha256Of(text).equals(words.sha256())) {
      throw new HttpProblem(422, "The saved text of that version and range has another SHA-256.");
    }
    String html =
        StoryHtml.ifFormatted(
                story.reserving(2L * text.length()),
                words.from(),
                words.to(),
                maxBytes - text.length())
            .orElse(null);
    if (words.htmlSha256() != null
        && !words.htmlSha256().equals(words.withHtml(html).htmlSha256())) {
      throw new HttpProblem(
          422,
          "The saved formatting of that version and range has another SHA-256, or there is none.");
    }
    return new Range(
        fields, text, html, ExcerptAnchors.of(story, words.from(), words.to()), fieldsOf(saved));
  }

  private static String textOf(TextPieces words, long maxBytes) {
    checkSize(words.utf8Length(), maxBytes);
    String text = words.text();
    // JSON spells each of these in six bytes.
    long controls = text.chars().filter(it -> it < ' ' && "\b\f\n\r\t".indexOf(it) < 0).count();
    checkSize(words.utf8Length() + 5 * controls, maxBytes);
    return text;
  }

  private static void checkSize(long bytes, long maxBytes) {
    if (bytes > maxBytes) {
      throw new HttpProblem(
          422, "One sign-off takes at most " + maxBytes + " bytes of text here. Send it in parts.");
    }
  }

  static HttpProblem notSaved() {
    return new HttpProblem(409, "That version has edits that are not saved yet.");
  }

  private static SortedMap<String, String> fieldsOf(TextSnapshot story) {
    SortedMap<String, String> fields = Embargoes.fieldsOf(story);
    var sent = new HashSet<>(WireFingerprint.FIELDS);
    DeskFields.subjectsIn(fields).forEach(code -> sent.add(DeskFields.SUBJECT + code));
    fields.keySet().retainAll(sent);
    if (Embargoes.isUnfinishedAmong(story.fieldChanges())) {
      // No words are sent with an embargo that is not a time.
      fields.put(Embargoes.FIELD, Embargoes.HALF_TYPED);
    }
    return fields;
  }

  /// Throws a [HttpProblem] if the headline or the note cannot go to the wire whole.
  private static void checkShortTexts(TextSnapshot story) {
    story
        .fields()
        .forEach((name, value) ->
            Section.ofField(name)
                .flatMap(section -> section.problemWith(value))
                .ifPresent(problem -> {
                  throw new HttpProblem(422, "It cannot be sent, because " + problem + ".");
                }));
  }
}
