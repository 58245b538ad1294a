package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;

/// What a guest spends on a story that a crowd has typed in for a long time.
class GuestDownloadTest {
  private static final String STORY = "aged";
  private static final int TYPISTS = 10;
  private static final int ROUNDS = 400;

  /// With the rounds, about sixty pages.
  private static final String WORDS = "the jury’s verdict ".repeat(50);

  private final UncheckedCluster cluster = new UncheckedCluster(9, 512 << 20);

  @Test
  void itHandlesOnlyTheTailKeyByKeyAndStillHearsOfEveryField() {
    OpenStory written = age();
    Server guest = guest();
    var fields = new ArrayList<String>();
    guest
        .node
        .savedChanges()
        .listen((_, edits) -> {
          if (edits.getFirst() instanceof Edit.Field field) {
            fields.add(field.value());
          }
        });

    OpenStory copy = cluster.laptop("reader", guest, true).open(STORY);

    assertThat(copy.replica().text().equals(written.replica().text())).isTrue();
    assertThat(fields).containsExactly("0", "100", "200", "300");
    assertThat(guest.node.meter(Meter.EDITS_SAVED_TOTAL)).isLessThan(TYPISTS * ROUNDS / 10);
  }

  /// Turns are long then, for which a delay between the nodes stands here.
  @Test
  void afterABlackoutItTakesFewRoundTrips() {
    age();
    Laptop laptop = cluster.laptop("ana", guest(), true);
    OpenStory story = laptop.open(STORY);
    cluster.pass(15_000);
    cluster.servers.forEach(it -> it.process().pause());
    story.insert(0, "y");
    cluster.pass(10_000);

    cluster.delayBetweenServers(100);
    for (Server server : List.copyOf(cluster.servers)) {
      server.disk.markedAsRebooted();
      cluster.restart(server);
    }

    assertThat(cluster.millisUntil(() -> story.unsaved() == 0)).isLessThan(5_000);
  }

  private OpenStory age() {
    Server home = cluster.servers.stream().filter(it -> it.isHomeOf(STORY)).findAny().orElseThrow();
    List<OpenStory> typists =
        IntStream.range(0, TYPISTS)
            .mapToObj(i -> cluster.laptop("u" + i, home, true).open(STORY))
            .toList();
    for (int round = 0; round < ROUNDS; round++) {
      typists.forEach(it -> it.insert(it.replica().length() / 2, WORDS));
      if (round % 100 == 0) {
        typists.getFirst().setField("slug", String.valueOf(round));
      }
      cluster.pass(200);
    }
    cluster.pass(2_000);
    return typists.getFirst();
  }

  private Server guest() {
    return cluster.servers.stream().filter(it -> !it.isHomeOf(STORY)).findAny().orElseThrow();
  }
}
