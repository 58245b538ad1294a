package org.quillhouse.node.signoff;

import java.util.List;
import org.quillhouse.node.http.Press;
import org.quillhouse.node.http.Problem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.Reading;
import org.quillhouse.text.Edit;

/// The stories as this node's core has them. For any thread but the core's.
record CoreArchive(CoreLoop core, Node node) implements Archive {
  @Override
  public List<Edit.SignOff> read(String story) throws InterruptedException, CoreBusyException {
    Reading<List<Edit.SignOff>> reading = core.await(answer -> node.readSignOffs(story, answer));
    return Press.contentOf(reading).orElse(List.of());
  }

  @Override
  public void enter(String story, String statement) throws InterruptedException, CoreBusyException {
    if (!core.<Boolean>await(answer -> node.signOff(story, statement, answer))) {
      throw Problem.notNow("The sign-off may or may not be saved. Send the same request again.");
    }
  }

  @Override
  public void announce(String story) {
    core.execute(() -> node.announceSignOff(story));
  }
}
