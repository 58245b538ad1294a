package org.quillhouse.node.put;

import java.util.stream.Stream;
import org.quillhouse.node.config.TextHash;
import org.quillhouse.sync.PutField;

/// What a write says of itself, in the transaction that makes its changes. So a story has the
/// record exactly if it has the changes, also after a restore.
///
/// @param request a hash of all that was asked, by which a retry is known
/// @param text the SHA-256 of the text that a PUT sent, or the [FieldChanges#digestOf] what a PATCH
///   of fields left. It is empty for a PATCH of a text, and for one of fields before 0.5.0.
record WriteRecord(Part part, String request, String text) {
  private static final int REQUEST_DIGITS = 24;

  static String hashOfRequest(Stream<String> parts) {
    return TextHash.sha256(parts.flatMap(it -> Stream.of(it.length() + ":", it)))
        .substring(0, REQUEST_DIGITS);
  }

  /// The user's own laptop may have written anything after the prefix.
  ///
  /// @param value begins with the [PutField#recordPrefix] of `part`
  static WriteRecord parse(Part part, String value) {
    String[] words = value.substring(PutField.recordPrefix(part.spelled()).length()).split(" ", 2);
    return new WriteRecord(part, words[0], words.length == 2 ? words[1] : "");
  }

  String spelled() {
    return PutField.recordPrefix(part.spelled()) + request + " " + text;
  }
}
