package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;

/// A token that expires while its node is paused is good for no more requests (promise 16).
class ExpiredTokenTest {
  private static final int VALID_MILLIS = 900;

  private final UncheckedCluster cluster = new UncheckedCluster(3, 64 << 20);
  private final Server server = cluster.servers.getFirst();
  private final Laptop ana = cluster.laptop("ana", server, true);
  private final OpenStory story = ana.open("verdict");
  private final OpenStory bensCopy =
      cluster.laptop("ben", cluster.servers.getLast(), true).open("verdict");

  @ParameterizedTest
  @ValueSource(ints = {0, 1_000, 2_000})
  void aLateEditIsSavedOnlyAfterARenewal(int lateMillis) {
    pauseBeforeTheExpiry();
    cluster.pass(VALID_MILLIS + lateMillis);

    story.insert(0, "Not ");
    resume();

    assertThat(bensCopy.replica().text()).isEqualTo("guilty");
    assertThat(ana.refusals).isNotEmpty().allMatch(it -> it.contains("expired"));
    renew();
    cluster.millisUntil(() -> bensCopy.replica().text().equals("Not guilty"));
  }

  @Test
  void aRenewalThatWaitedBehindAnEditKeepsItsUserSignedIn() {
    pauseBeforeTheExpiry();
    story.insert(0, "Not ");
    cluster.pass(100);

    renew();
    cluster.pass(VALID_MILLIS);
    resume();

    assertThat(bensCopy.replica().text()).isEqualTo("Not guilty");
    assertThat(ana.refusals).isEmpty();
  }

  @Test
  void aSilentLaptopHearsNothingOnceItsTokenHasExpired() {
    typeBeforeTheExpiry();
    cluster.pass(VALID_MILLIS + 1);

    bensCopy.insert(0, "Not ");
    cluster.pass(5_000);

    assertThat(story.replica().text()).as("what she heard after the expiry").isEqualTo("guilty");
  }

  private void pauseBeforeTheExpiry() {
    typeBeforeTheExpiry();
    server.process().pause();
  }

  private void typeBeforeTheExpiry() {
    int settleMillis = 300;
    cluster.expiries.put("ana", server.process().epochMillis() + settleMillis + VALID_MILLIS);
    ana.machine.renew("ana");
    story.insert(0, "guilty");
    cluster.pass(settleMillis);
    assertThat(story.unsaved()).isZero();
  }

  private void renew() {
    cluster.expiries.remove("ana");
    ana.machine.renew("ana");
  }

  private void resume() {
    cluster.pass(100);
    server.process().resume();
    cluster.pass(5_000);
  }
}
