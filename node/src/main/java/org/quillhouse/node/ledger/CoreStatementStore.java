package org.quillhouse.node.ledger;

import java.util.List;
import org.quillhouse.node.api.TextRenderer;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.sync.node.feature.StatementLog;
import org.quillhouse.text.edit.Edit;

/// The statements as this node's core has them. For any thread but the core's.
public record CoreStatementStore(CoreLoop core, StatementLog log) implements StatementStore {
  @Override
  public List<Edit.SignOff> read(String story) throws InterruptedException, CoreBusyException {
    ReadResult<List<Edit.SignOff>> result = core.await(answer -> log.read(story, answer));
    return TextRenderer.contentOf(result).orElse(List.of());
  }

  @Override
  public void enterAll(String story, List<String> statements)
      throws InterruptedException, CoreBusyException {
    if (!statements.isEmpty()
        && !core.<Boolean>await(answer -> log.appendAll(story, statements, answer))) {
      throw mayBeSaved();
    }
  }

  public static HttpProblem mayBeSaved() {
    return HttpProblem.notNow("This may or may not be saved. Send the same request again.");
  }
}
