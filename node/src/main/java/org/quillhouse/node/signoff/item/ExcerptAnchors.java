package org.quillhouse.node.signoff.item;

import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Id;

/// Where some signed words stood in their story, by the identities of the characters at their
/// edges. Later edits do not move those, so the editor can find the excerpt as it now reads.
///
/// Each is `nonce:step:user`, or null where there was no such character.
///
/// @param before the last character that was left out at the start
/// @param after the first that was left out at the end
public record ExcerptAnchors(
    @Nullable String before,
    @Nullable String first,
    @Nullable String last,
    @Nullable String after) {
  /// Null if there is no text at all.
  public static @Nullable ExcerptAnchors of(TextSnapshot story, int from, int to) {
    List<Optional<Id>> ids = story.charactersAt(from - 1, from, to - 1, to);
    if (ids.stream().allMatch(Optional::isEmpty)) {
      return null;
    }
    List<Optional<String>> spelled = ids.stream().map(id -> id.map(ExcerptAnchors::spell)).toList();
    return new ExcerptAnchors(
        spelled.get(0).orElse(null),
        from == to ? null : spelled.get(1).orElse(null),
        from == to ? null : spelled.get(2).orElse(null),
        spelled.get(3).orElse(null));
  }

  public boolean leavesOutAny() {
    return before != null || after != null;
  }

  ExcerptAnchors hashed() {
    return new ExcerptAnchors(hashOf(before), hashOf(first), hashOf(last), hashOf(after));
  }

  private static @Nullable String hashOf(@Nullable String anchor) {
    return anchor == null ? null : SignedText.sha256Of(anchor);
  }

  private static String spell(Id id) {
    return HexFormat.of().toHexDigits(id.author().nonce())
        + ":"
        + id.number()
        + ":"
        + id.author().user();
  }
}
