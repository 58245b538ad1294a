package org.quillhouse.node.signoff;

import java.util.List;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.text.Batch;
import org.quillhouse.text.Edit;

/// The cluster's stories, as far as sign-offs need them. Each call blocks, and throws a
/// [org.quillhouse.node.http.Problem] for "not now".
interface Archive {
  /// The story's saved batches, with all that was saved anywhere before this call (R10). Empty if
  /// there is no such story.
  List<byte[]> read(String story) throws InterruptedException, CoreBusyException;

  /// Returns once a sign-off edit that says `statement` is saved. If it throws, that still may be.
  void enter(String story, String statement) throws InterruptedException, CoreBusyException;

  /// Each author's are in order.
  static List<Edit.SignOff> signOffsIn(List<byte[]> batches) {
    return batches.stream()
        .flatMap(batch -> Batch.decode(batch, Integer.MAX_VALUE).stream())
        .filter(Edit.SignOff.class::isInstance)
        .map(Edit.SignOff.class::cast)
        .distinct()
        .toList();
  }
}
