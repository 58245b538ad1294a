package org.quillhouse.node.put;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.quillhouse.node.config.TextHash;
import org.quillhouse.sync.PutField;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.History;

/// What a write says of itself, in the transaction that makes its changes. So a story has the
/// record exactly if it has the changes, also after a restore.
///
/// @param request a hash of all that was asked, by which a repeat is known
/// @param text the SHA-256 of the text that a PUT sent, and empty for a PATCH
record WriteRecord(Section section, String request, String text) {
  private static final int REQUEST_DIGITS = 24;

  static String hashOfRequest(Stream<String> parts) {
    return TextHash.sha256(parts.flatMap(it -> Stream.of(it.length() + ":", it)))
        .substring(0, REQUEST_DIGITS);
  }

  /// The records of `user`'s writes, with the latest last.
  static List<Edit.Field> allBy(String user, Section section, History story) {
    return story.fieldChanges().stream()
        .filter(it -> it.author().user().equals(user) && PutField.isRecord(it, section))
        .toList();
  }

  /// The record with which a [QuietText] is woken.
  static WriteRecord waking(Section section) {
    return new WriteRecord(section, PutField.WOKEN, "");
  }

  /// Everybody's, with the latest last.
  static List<WriteRecord> allIn(Section section, History story) {
    return parse(
            section, story.fieldChanges().stream().filter(it -> PutField.isRecord(it, section)))
        .toList();
  }

  static Optional<WriteRecord> latestBy(String user, Section section, History story) {
    return parse(section, allBy(user, section, story).reversed().stream())
        .filter(it -> !it.equals(waking(section)))
        .findFirst();
  }

  private static Stream<WriteRecord> parse(Section section, Stream<Edit.Field> records) {
    return records
        .map(it -> it.value().substring(PutField.recordPrefix(section).length()).split(" ", -1))
        // The user's own laptop may have written anything in the field.
        .filter(words -> words.length == 2)
        .map(words -> new WriteRecord(section, words[0], words[1]));
  }

  /// Whether this very request made `user`'s latest write.
  boolean isLatestBy(String user, History story) {
    return latestBy(user, section, story).equals(Optional.of(this));
  }

  /// Whether this very request made any of `user`'s writes.
  boolean wasMadeBy(String user, History story) {
    return !fieldChangesUpTo(user, story).isEmpty();
  }

  /// The story's field changes, ending with the last time that `user` made this write.
  List<Edit.Field> fieldChangesUpTo(String user, History story) {
    String value = spelled();
    return story.fieldChanges().reversed().stream()
        .dropWhile(it -> !it.author().user().equals(user) || !it.value().equals(value))
        .toList()
        .reversed();
  }

  String spelled() {
    return PutField.recordPrefix(section) + request + " " + text;
  }
}
