package org.quillhouse.node.put;

import java.util.List;
import java.util.Optional;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.sync.node.env.LossStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;

/// The story that one request writes to, and the ledgers of its turns. Each call blocks. It throws
/// a [HttpProblem] with status 503 if it cannot finish in time, and what it wrote may still be
/// saved.
interface WriteTarget extends TurnLedgers {
  /// All that was saved anywhere before this call (R10). It does not change afterwards.
  History read() throws InterruptedException;

  LossStamp lastLoss();

  /// Offers one author's next `transaction` until some content is saved under its first id, or none
  /// ever can be. Returns the story as it then is. For an import's steps, that may lack what other
  /// authors have had saved.
  ///
  /// @throws HttpProblem 403 if a node refuses it for good. Another may have taken it.
  History offer(List<Edit> transaction) throws InterruptedException;

  /// Says whether `next` is the turn that follows `last` in that ledger. If not, it never will be.
  boolean takeTurn(int ledger, Optional<Turn> last, Turn next) throws InterruptedException;

  /// Lets a moment pass while another write has the turn.
  void pause() throws InterruptedException;
}
