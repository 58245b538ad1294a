package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.protocol.ReplicationReply;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.ReplyCodec;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;
import org.quillhouse.trials.simulator.world.SimSocket;

/// What a story's keys cost between nodes while it has a guest, and once it no longer needs one.
class GuestTrafficTest {
  private static final String STORY = "verdict";
  private static final int KEYS = 20;

  private final UncheckedCluster cluster = new UncheckedCluster(6, 512 << 20);
  private final Server guest =
      cluster.servers.stream().filter(it -> !it.isHomeOf(STORY)).findFirst().orElseThrow();
  private final List<Reply> betweenNodes = new ArrayList<>();
  private final List<Reply> toGuest = new ArrayList<>();

  @Test
  void aKeyTakesTwoVotesAndNoStreamFiveSecondsAfterItsTypistHasMovedFromAGuestToAHome() {
    Laptop ana = cluster.laptop("ana", guest, false);
    OpenStory story = ana.open(STORY);
    while (ana.links.size() < 2) {
      type(story, 1);
      assertThat(story.replica().length()).as("keys typed on the guest").isLessThan(100);
    }
    type(story, KEYS);
    observe();

    type(story, KEYS);

    assertThat(betweenNodes).filteredOn(ReplicationReply.Votes.class::isInstance).hasSize(2 * KEYS);
    assertThat(betweenNodes).noneMatch(Reply.Edits.class::isInstance);
  }

  @Test
  void aLaptopThatOpensTheStoryOnAGuestThatOthersHaveLeftGetsWhatWasTypedMeanwhileAndAfterwards() {
    Server home = cluster.servers.stream().filter(it -> it.isHomeOf(STORY)).findAny().orElseThrow();
    OpenStory typed = cluster.laptop("ana", home, true).open(STORY);
    OpenStory first = cluster.laptop("ben", guest, true).open(STORY);
    type(typed, 1);
    first.close();
    type(typed, 2 * KEYS);

    OpenStory second = cluster.laptop("cho", guest, true).open(STORY);
    cluster.pass(50);
    assertThat(second.replica().length()).isEqualTo(1 + 2 * KEYS);
    typed.insert(0, "y");
    cluster.pass(50);
    assertThat(second.replica().text()).isEqualTo(typed.replica().text());
  }

  @Test
  void aGuestsOwnKeysComeBackToItWithLaterPacketsButReachItsReadersAtOnce() {
    OpenStory typed = cluster.laptop("ana", guest, true).open(STORY);
    OpenStory read = cluster.laptop("ben", guest, true).open(STORY);
    type(typed, 4);
    observe();

    int early = 0;
    for (int key = 1; key <= KEYS; key++) {
      toGuest.clear();
      typed.insert(0, "x");
      cluster.pass(20);
      assertThat(read.replica().text()).isEqualTo(typed.replica().text());
      early += (int) toGuest.stream().filter(Reply.Edits.class::isInstance).count();
      cluster.pass(Connection.MAX_DEFERRAL_MILLIS);
      assertThat(toGuest).filteredOn(Reply.Edits.class::isInstance).hasSize(3);
    }

    assertThat(early).as("echoes that came at once").isLessThan(3 * KEYS / 2);
  }

  private void type(OpenStory story, int keys) {
    for (int key = 0; key < keys; key++) {
      story.insert(0, "x");
      cluster.pass(250);
    }
  }

  private void observe() {
    cluster.observe((caller, _) ->
        new SimSocket.Observer() {
          @Override
          public void onRequest(byte[] message) {}

          @Override
          public void onReply(byte[] message) {
            if (cluster.servers.stream().anyMatch(it -> it.member.name().equals(caller))) {
              betweenNodes.add(ReplyCodec.decode(message));
            }
            if (caller.equals(guest.member.name())) {
              toGuest.add(ReplyCodec.decode(message));
            }
          }
        });
  }
}
