package org.quillhouse.node.signoff;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.signoff.item.Takes;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.edit.Unicode;

/// What a request says of its take. With one, even the whole text so far is a take.
///
/// @param headline the take's own. If it is blank the story's goes out, and if it is null a later
///   revision keeps what the take had.
/// @param after for a new take, the number that the story's latest must have, or 0 for none
record TakeRequest(@Nullable String headline, @Nullable Long after) {
  static final TakeRequest PLAIN = new TakeRequest(null, null);

  private static final String HEADLINE = Section.HEADLINE.fieldName();

  /// @throws HttpProblem 400
  void checkForm() {
    if (headline != null
        && (!Unicode.isWellFormed(headline)
            || Section.HEADLINE.problemWith(headline).isPresent())) {
      throw HttpProblem.badRequest("A take's headline is one line of at most 4,000 characters.");
    }
  }

  /// Makes a story's fields those of a new take.
  void begin(Map<String, String> fields, int leastNumber) {
    goOn(fields, Map.of(Takes.NUMBER, Integer.toString(leastNumber)));
    if (after != null) {
      fields.put(Takes.AFTER, after.toString());
    }
  }

  /// The same for a later revision.
  ///
  /// @param earlier the fields of the take's last words
  void goOn(Map<String, String> fields, Map<String, String> earlier) {
    fields.put(Takes.NUMBER, earlier.getOrDefault(Takes.NUMBER, ""));
    String kept = earlier.containsKey(Takes.OWN_HEADLINE) ? earlier.getOrDefault(HEADLINE, "") : "";
    String own = headline == null ? kept : headline;
    if (!own.isBlank()) {
      fields.put(HEADLINE, own);
      fields.put(Takes.OWN_HEADLINE, "yes");
    }
  }
}
