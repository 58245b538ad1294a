package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.access.AccessPolicy;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.protocol.ReplicationRequest;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.sync.quota.Limit;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;
import org.quillhouse.trials.simulator.world.SimHost;
import org.quillhouse.trials.simulator.world.SimNetwork;
import org.quillhouse.trials.simulator.world.SimSocket;

/// A home sends a key to the other two while it waits for news, and they take it only if they have
/// none (R9).
class KeysAheadTest {
  private static final int ONE_WAY_MILLIS = 20;
  private static final int ROUND_TRIP_MILLIS = 2 * ONE_WAY_MILLIS;

  private UncheckedCluster cluster = new UncheckedCluster(3, 64 << 20);
  private final Server own = cluster.servers.getFirst();
  private final List<Server> others = List.copyOf(cluster.servers.subList(1, 3));
  private OpenStory story = cluster.laptop("ana", own, true).open("verdict");

  @BeforeEach
  void typeTheFirstWord() {
    cluster.delayBetweenServers(ONE_WAY_MILLIS);
    story.insert(0, "guilty");
    cluster.pass(3_000);
  }

  @Test
  void aKeyIsSavedAfterOneRoundTripBetweenNodes() {
    assertThat(millisToSaveAKey()).isBetween(ROUND_TRIP_MILLIS, ROUND_TRIP_MILLIS + 10);
  }

  @Test
  void theOtherHomesTakeAKeyFromOneThatCannotHearThemIfTheyHaveNoNews() {
    deafen();

    assertThat(isAKeyTaken()).isTrue();
  }

  @Test
  void noHomeTakesAKeyFromOneThatHasNotHeardOfAnOrder() {
    deafen();
    others.forEach(it -> it.node.onOrdersTold());

    assertThat(isAKeyTaken()).isFalse();
  }

  @Test
  void noHomeTakesOneIfItHasLearnedOfAnOrderAndHasYetToPassItOn() {
    deafen();
    others.forEach(it -> it.node.recheckTokens());

    assertThat(isAKeyTaken()).isFalse();
  }

  /// A revocation may be on only the disk that was lost, and the one that is out of reach.
  @Test
  void nothingGoesAheadToAHomeThatIsBackWithAnEmptyDisk() {
    cluster.cutOff(others.getFirst());
    cluster.wipe(others.getLast());
    var ahead = requestsAhead();

    for (int key = 0; key < 50; key++) {
      story.insert(0, "x");
      cluster.pass(100);
    }

    assertThat(ahead).isEmpty();
  }

  /// A guest has a home in its own rack, whose word would not count.
  @Test
  void aGuestSendsNothingAhead() {
    cluster = new UncheckedCluster(6, 64 << 20);
    Server guest =
        cluster.servers.stream().filter(it -> !it.isHomeOf("poll")).findAny().orElseThrow();
    story = cluster.laptop("ana", guest, true).open("poll");
    typeTheFirstWord();
    var ahead = requestsAhead();

    assertThat(millisToSaveAKey()).isBetween(2 * ROUND_TRIP_MILLIS, 2 * ROUND_TRIP_MILLIS + 10);
    assertThat(ahead).isEmpty();
  }

  @Test
  void keysThatGoAheadCountAmongTheDaysWritesThoughTheirLaptopHangsUpBeforeTheNews() {
    cluster.limits = Map.of(Limit.WRITTEN_BYTES_PER_DAY, 2_000L);
    Server limited = cluster.restart(own);
    cluster.pass(5_000);
    UncheckedCluster.Laptop mallory = cluster.laptop("mallory", limited, true);
    OpenStory hers = mallory.open("verdict");
    hers.insert(0, "x");
    cluster.pass(3_000);

    for (int round = 0; round < 100; round++) {
      hers.insert(0, "x".repeat(60));
      cluster.pass(ONE_WAY_MILLIS);
      mallory.machine.offline();
      cluster.pass(1_000);
      mallory.machine.online();
      cluster.pass(1_000);
    }

    assertThat(story.replica().length()).isBetween(1_000, 2_500);
  }

  @Test
  void aFieldWaitsForTheNewsAsAScriptsWriteDoes() {
    var ahead = requestsAhead();

    story.setField("slug", "verdict");
    cluster.millisUntil(() -> story.unsaved() == 0);
    assertThat(ahead).isEmpty();

    millisToSaveAKey();
    assertThat(ahead).hasSize(2);
  }

  /// Its word of the story's access list is older than it seems (R20).
  @ParameterizedTest
  @ValueSource(ints = {150, 4_000})
  void noHomeTakesAKeyFromAMachineThatSleptWithAllItsClocks(int sleepMillis) {
    deafen();
    own.process().pause();
    cluster.pass(sleepMillis);
    own.process().host.clockErrorMillis -= sleepMillis;
    own.process().wakeUp(sleepMillis);

    assertThat(isAKeyTaken()).isFalse();
  }

  @Test
  void noHomeTakesAKeyInAStoryThatOnlyItsOwnNodeKnowsToBeFrozen() {
    own.node.setArchived(new AllFrozen());

    assertThat(isAKeyTaken()).isFalse();
  }

  @Test
  void anOrderCostsTheNextKeyOneMoreRoundTripAndLaterKeysNothing() {
    others.forEach(it -> it.node.onOrdersTold());

    assertThat(millisToSaveAKey()).isBetween(2 * ROUND_TRIP_MILLIS, 2 * ROUND_TRIP_MILLIS + 10);
    assertThat(millisToSaveAKey()).isLessThanOrEqualTo(ROUND_TRIP_MILLIS + 10);
  }

  private List<Request> requestsAhead() {
    var ahead = new ArrayList<Request>();
    cluster.observe((_, _) ->
        new SimSocket.Observer() {
          @Override
          public void onRequest(byte[] message) {
            if (RequestCodec.decode(message) instanceof ReplicationRequest.ForwardAhead keys) {
              ahead.add(keys);
            }
          }

          @Override
          public void onReply(byte[] message) {}
        });
    return ahead;
  }

  /// What the node sends still arrives.
  private void deafen() {
    List<SimHost> hosts = others.stream().map(it -> it.host).toList();
    cluster.network.cut(new SimNetwork.Cut(hosts, List.of(own.host)));
    cluster.pass(ROUND_TRIP_MILLIS);
  }

  private boolean isAKeyTaken() {
    story.insert(0, "Not ");
    cluster.pass(ONE_WAY_MILLIS + 10);
    return cluster.servers.stream().anyMatch(it -> it.node.meter(Meter.UNSAVED_BYTES) > 0);
  }

  private int millisToSaveAKey() {
    story.insert(0, "x");
    int millis = 0;
    for (; story.unsaved() > 0 && millis < 1_000; millis++) {
      cluster.pass(1);
    }
    return millis;
  }

  private static final class AllFrozen implements AccessPolicy.Archivings {
    @Override
    public @Nullable String successorOf(String story) {
      return null;
    }

    @Override
    public boolean isFrozen(String story) {
      return true;
    }

    @Override
    public boolean isUnfinished(String story) {
      return false;
    }

    @Override
    public boolean isPurged(String story) {
      return false;
    }

    @Override
    public List<String> lineOf(String story) {
      return List.of(story);
    }
  }
}
