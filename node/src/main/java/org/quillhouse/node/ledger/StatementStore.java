package org.quillhouse.node.ledger;

import java.util.List;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.text.edit.Edit;

/// The statements in the cluster's internal stories. Each call blocks, and throws a
/// [org.quillhouse.node.http.HttpProblem] with status 503 if it cannot reach a quorum.
public interface StatementStore {
  /// All that nodes entered in the story and that was saved anywhere before this call (R10), each
  /// author's in order. None if there is no such story.
  List<Edit.SignOff> read(String story) throws InterruptedException, CoreBusyException;

  /// Returns once all are saved, in any order. If it throws, they still may be.
  void enterAll(String story, List<String> statements)
      throws InterruptedException, CoreBusyException;

  default void enter(String story, String statement)
      throws InterruptedException, CoreBusyException {
    enterAll(story, List.of(statement));
  }
}
