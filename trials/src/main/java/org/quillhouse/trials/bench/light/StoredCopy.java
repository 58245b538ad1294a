package org.quillhouse.trials.bench.light;

import java.util.List;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;

/// A story as light laptops have it before they open it, as if from their disks.
///
/// @param runs where a caret can go
public record StoredCopy(CopyDigest digest, List<IdRange> runs) {
  public static final StoredCopy NONE = new StoredCopy(new CopyDigest(Version.EMPTY, 0), List.of());

  public static StoredCopy of(History history) {
    return new StoredCopy(
        CopyDigest.of(history, history.version()),
        history.lacking(Version.EMPTY, Integer.MAX_VALUE).stream()
            .filter(Edit.Insert.class::isInstance)
            .map(edit -> new IdRange(edit.author(), edit.number(), edit.end()))
            .toList());
  }
}
