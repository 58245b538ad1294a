package org.quillhouse.node.signoff;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.quillhouse.node.api.TextRenderer;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.signoff.feed.SignOffStore;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.text.edit.Edit;

/// The stories as this node's core has them. For any thread but the core's.
record CoreSignOffStore(CoreLoop core, Node node) implements SignOffStore {
  /// For a story's place in inventories and backups, and for a sign-off's attempts.
  private static final long STORY_BYTES = 4 << 10;

  @Override
  public List<Edit.SignOff> read(String story) throws InterruptedException, CoreBusyException {
    ReadResult<List<Edit.SignOff>> result =
        core.await(answer -> node.statements().read(story, answer));
    return TextRenderer.contentOf(result).orElse(List.of());
  }

  @Override
  public void enter(String story, String statement) throws InterruptedException, CoreBusyException {
    enterAll(story, List.of(statement));
  }

  @Override
  public void enterAll(String story, List<String> statements)
      throws InterruptedException, CoreBusyException {
    if (!core.<Boolean>await(answer -> node.statements().appendAll(story, statements, answer))) {
      throw HttpProblem.notNow(
          "The sign-off may or may not be saved. Send the same request again.");
    }
  }

  @Override
  public void enterUnconfirmed(String story, String statement) {
    core.execute(() -> node.statements().append(story, statement, _ -> {}));
  }

  @Override
  public void chargeStory(String user, int characters)
      throws InterruptedException, CoreBusyException {
    Optional<String> refusal = core.ask(() -> node.chargeWritten(user, STORY_BYTES + characters));
    if (refusal.isPresent()) {
      throw HttpProblem.notNow("Not now, because " + refusal.get() + ".");
    }
  }

  @Override
  public Map<String, Set<String>> homesOf(Set<String> stories)
      throws InterruptedException, CoreBusyException {
    return core.ask(() -> {
      var homes = new HashMap<String, Set<String>>();
      stories.forEach(story -> homes.put(story, Set.copyOf(node.placementOf(story).names())));
      return homes;
    });
  }

  @Override
  public void announce(String story) {
    core.execute(() -> node.announceSignOff(story));
  }
}
