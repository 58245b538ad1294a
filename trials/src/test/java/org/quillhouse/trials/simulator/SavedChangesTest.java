package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.edit.Author;

class SavedChangesTest {
  private final ScriptedCluster cluster = new ScriptedCluster(3, 1);

  @Test
  void everyListenerHearsOfASavedEditAndNoneOfOneThatIsOnlyDurable() {
    List<Author> first = listen();
    List<Author> second = listen();
    Author saved = cluster.offer(cluster.a, "Not guilty");
    cluster.pass(1_000);
    cluster.b.crash(false);
    cluster.c.crash(false);

    Author unsaved = cluster.offer(cluster.a, "Guilty");
    cluster.pass(3_000);

    assertThat(cluster.isOnDisk(cluster.a, unsaved)).isTrue();
    assertThat(first).containsExactly(saved);
    assertThat(second).containsExactly(saved);
  }

  private List<Author> listen() {
    var heard = new ArrayList<Author>();
    ScriptedCluster.nodeOf(cluster.a)
        .savedChanges()
        .listen((story, edits) -> {
          assertThat(story).isEqualTo(ScriptedCluster.STORY);
          edits.forEach(edit -> heard.add(edit.author()));
        });
    return heard;
  }
}
