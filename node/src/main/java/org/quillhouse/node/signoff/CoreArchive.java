package org.quillhouse.node.signoff;

import java.util.List;
import org.quillhouse.node.http.Problem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.Reading;

/// The stories as this node's core has them. For any thread but the core's.
record CoreArchive(CoreLoop core, Node node) implements Archive {
  @Override
  public List<byte[]> read(String story) throws InterruptedException, CoreBusyException {
    return switch (core.<Reading>await(answer -> node.read(story, answer))) {
      case Reading.Found found -> found.batches();
      case Reading.NoSuchStory _ -> List.of();
      case Reading.NotNow _ ->
          throw Problem.notNow("This node cannot be sure what is saved just now.");
    };
  }

  @Override
  public void enter(String story, String statement) throws InterruptedException, CoreBusyException {
    if (!core.<Boolean>await(answer -> node.signOff(story, statement, answer))) {
      throw Problem.notNow("The sign-off may or may not be saved. Send the same request again.");
    }
  }
}
