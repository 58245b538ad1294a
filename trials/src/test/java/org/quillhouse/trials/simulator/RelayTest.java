package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.simulator.world.SimHost;

/// A home passes on unsaved edits at the pace of its connections.
class RelayTest {
  private static final int PASTES = 16;
  private static final int PASTE_CHARACTERS = 100_000;
  private static final long UNSAVED_BYTES = 3L * PASTES * PASTE_CHARACTERS;

  private final ScriptedCluster scene = new ScriptedCluster(3, 1);
  private final Random random = new Random(1);

  @Test
  void pastesAreQueuedOnlyOnceForAHomeThatDoesNotTakeThem() {
    scene.offer(scene.a, "The verdict is: ");
    scene.pass(1_000);
    List<Author> authors = Stream.generate(this::paste).limit(PASTES).toList();
    scene.partition(List.of(scene.a));

    var queuedBytes = new LongSummaryStatistics();
    for (int millis = 0; millis < 10_000; millis++) {
      scene.pass(1);
      scene.a.host.sockets.forEach(socket -> queuedBytes.accept(socket.queuedBytes()));
    }
    scene.partition();
    scene.pass(5_000);

    assertThat(authors).allMatch(scene::isSaved);
    assertThat(queuedBytes.getMax()).isBetween(UNSAVED_BYTES / 2, UNSAVED_BYTES + (1 << 20));
  }

  @Test
  void aRelayThatWasPutOffGoesOutWhenTheConnectionHasDrained() {
    scene.partition(List.of(scene.a));
    Author author = scene.offer(scene.a, "not guilty");
    scene.pass(30_000);
    List<SimHost> others = List.of(scene.b.host, scene.c.host);
    others.forEach(host -> host.clogBytes = 2 << 20);
    scene.partition();
    scene.pass(5_000);

    others.forEach(host -> host.clogBytes = 0);
    scene.pass(500);

    assertThat(scene.isSaved(author)).isTrue();
  }

  /// Random letters of three bytes each, so that they do not shrink on the way.
  private Author paste() {
    int[] letters = random.ints(PASTE_CHARACTERS, 0x4E00, 0x9000).toArray();
    return scene.offer(scene.a, new String(letters, 0, letters.length));
  }
}
