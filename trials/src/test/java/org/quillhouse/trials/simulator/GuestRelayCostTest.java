package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.protocol.ReplicationRequest;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;
import org.quillhouse.trials.simulator.world.SimSocket;

/// What a guest asks of homes that are slow. Anything that it repeats makes them slower still.
class GuestRelayCostTest {
  private final UncheckedCluster cluster = new UncheckedCluster(6, 512 << 20);
  private final List<Server> homes =
      cluster.servers.stream().filter(it -> it.isHomeOf("hot")).toList();
  private final Server guest =
      cluster.servers.stream().filter(it -> !it.isHomeOf("hot")).findFirst().orElseThrow();
  private int subscriptions;
  private int pages;
  private int editsInRows;

  @Test
  void aGuestKeepsDownloadingFromASlowHomeThatAnswers() {
    OpenStory story = cluster.laptop("desk", homes.getFirst(), true).open("hot");
    scatter(story, 30_000);
    cluster.pass(2_000);
    cluster.delayBetweenServers(275);
    cluster.pass(5_000);
    countWhatTheGuestSends();

    OpenStory copy = cluster.laptop("reader", guest, true).open("hot");
    cluster.millisUntil(() -> copy.replica().length() == 30_000);

    assertThat(subscriptions).as("three, and one more for each that was parked").isEqualTo(5);
  }

  @Test
  void pagesAreRelayedAsPagesToHomesThatHaveThemAndToOneThatHasNot() {
    OpenStory story = cluster.laptop("reporter", guest, true).open("hot");
    story.insert(0, "x");
    cluster.pass(2_000);
    countWhatTheGuestSends();
    homes.forEach(home -> home.stallWritesFor(2_500));

    scatter(story, 2_000);
    cluster.pass(500);
    int forwarded = pages;
    cluster.restart(homes.getFirst());
    cluster.millisUntil(() -> story.unsaved() == 0);

    assertThat(editsInRows).isZero();
    assertThat(forwarded).isPositive();
    assertThat(pages).isGreaterThanOrEqualTo(2 * forwarded);
    assertThat(Replica.load(cluster.savedBatches("hot")).text()).isEqualTo(story.replica().text());
  }

  private void scatter(OpenStory story, int edits) {
    for (int edit = 0; edit < edits; edit++) {
      story.insert(cluster.random.nextInt(story.replica().length() + 1), "k");
    }
  }

  private void countWhatTheGuestSends() {
    cluster.observe((caller, _) ->
        new SimSocket.Observer() {
          @Override
          public void onRequest(byte[] message) {
            if (caller.equals(guest.member.name())) {
              count(RequestCodec.decode(message));
            }
          }

          @Override
          public void onReply(byte[] message) {}
        });
  }

  private void count(Request request) {
    subscriptions += request instanceof Request.Open ? 1 : 0;
    if (request instanceof ReplicationRequest.Forward forward) {
      boolean isPage = Batch.isPacked(forward.batch());
      pages += isPage ? 1 : 0;
      editsInRows += isPage ? 0 : Batch.countOf(forward.batch());
    }
  }
}
