package org.quillhouse.node.signoff;

import java.util.Base64;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.http.Problem;
import org.quillhouse.text.ByteReader;
import org.quillhouse.text.ByteWriter;
import org.quillhouse.text.MalformedException;
import org.quillhouse.text.Manuscript;
import org.quillhouse.text.Section;
import org.quillhouse.text.Version;

/// Some of a story as it stood at one version, rebuilt from its saved edits.
///
/// @param version the bytes of a [Version], in base64url
record Proof(String version, SortedMap<String, String> fields, String text) {
  /// The fields that go on the wire. A laptop may set any others.
  private static final List<String> FIELDS =
      List.of("slug", "headline", "byline", "dateline", "urgency", "embargo", "note");

  /// The words of a sign-off, with the fields as they stood.
  record Range(SortedMap<String, String> fields, String text, @Nullable Excerpt excerpt) {}

  static Proof whole(Manuscript story) {
    var out = new ByteWriter();
    story.version().write(out);
    String version = Base64.getUrlEncoder().withoutPadding().encodeToString(out.toBytes());
    String text = story.text();
    return new Proof(version, fieldsOf(story), text);
  }

  /// Throws a [Problem] unless these very words are saved, and a laptop could have shown them.
  static Range of(Words words, Manuscript saved) {
    Version version = parse(words.version());
    if (!saved.version().covers(version)) {
      throw notSaved();
    }
    Manuscript story =
        saved
            .at(version)
            .orElseThrow(() ->
                new Problem(
                    422,
                    "That version has part of an edit, or an edit without what it refers to."));
    String text = story.text(words.from(), words.to());
    if (words.from() < 0
        || text.codePointCount(0, text.length()) != words.length()
        || (text.isEmpty() && words.from() != 0)) {
      throw new Problem(422, "The range is outside the text of that version.");
    }
    SortedMap<String, String> fields = fieldsOf(story);
    if (text.isEmpty() && fields.getOrDefault("headline", "").isBlank()) {
      throw new Problem(422, "There are no words to send, and no headline.");
    }
    checkShortTexts(story);
    if (!Words.sha256Of(text).equals(words.sha256())) {
      throw new Problem(422, "The saved text of that version and range has another SHA-256.");
    }
    return new Range(fields, text, Excerpt.of(story, words.from(), words.to()));
  }

  static Problem notSaved() {
    return new Problem(409, "That version has edits that are not saved yet.");
  }

  private static SortedMap<String, String> fieldsOf(Manuscript story) {
    SortedMap<String, String> fields = story.fields();
    fields.keySet().retainAll(FIELDS);
    return fields;
  }

  /// Throws a [Problem] if the headline or the note cannot go to the wire whole.
  private static void checkShortTexts(Manuscript story) {
    story
        .fields()
        .forEach((name, value) ->
            Section.ofField(name)
                .flatMap(section -> section.problemWith(value))
                .ifPresent(problem -> {
                  throw new Problem(422, "It cannot be sent, because " + problem + ".");
                }));
  }

  private static Version parse(String version) {
    try {
      var in = new ByteReader(Base64.getUrlDecoder().decode(version));
      Version parsed = Version.read(in);
      in.expectEnd();
      return parsed;
    } catch (IllegalArgumentException | MalformedException _) {
      throw Problem.badRequest("That is not a version.");
    }
  }
}
