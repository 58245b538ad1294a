package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.ReplyCodec;
import org.quillhouse.sync.quota.Limit;
import org.quillhouse.trials.KnownBug;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;
import org.quillhouse.trials.simulator.world.SimSocket;

/// Promise 17: a user who passes a bound is told which.
class NamedBoundsTest implements SimSocket.Observer {
  private final UncheckedCluster cluster = new UncheckedCluster(3, 512 << 20);
  private final List<String> reasons = new ArrayList<>();

  @Test
  void aLaptopThatReadsTooSlowlyIsToldWhyItIsDisconnected() {
    Laptop ana = cluster.laptop("ana", cluster.servers.getFirst(), true);
    OpenStory story = ana.open("results");
    cluster.observe((_, _) -> this);

    ana.host.clogBytes = 100 << 20;
    story.insert(0, "x");
    cluster.pass(1_000);

    assertThat(reasons).contains(Limit.QUEUED_BYTES.refusal());
  }

  @Test
  @KnownBug("what the seventeenth window is told")
  void aWindowThatOthersAreNotShownIsToldWhy() {
    cluster.observe((_, _) -> this);

    for (int window = 0; window < 17; window++) {
      cluster.laptop("ana", cluster.servers.getFirst(), true).open("results").here(new byte[] {1});
    }
    cluster.pass(1_000);

    assertThat(reasons)
        .as("what the seventeenth window is told")
        .contains(Limit.WINDOWS_PER_STORY.refusal());
  }

  @Override
  public void onRequest(byte[] message) {}

  @Override
  public void onReply(byte[] message) {
    Reply reply = ReplyCodec.decode(message);
    if (reply instanceof Reply.Rejected rejected) {
      reasons.add(rejected.reason());
    } else if (reply instanceof Reply.Refused refused) {
      reasons.add(refused.reason());
    }
  }
}
