package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.simulator.ScriptedCluster.STORY;
import static org.quillhouse.trials.simulator.ScriptedCluster.inEachThatCanBeStaged;
import static org.quillhouse.trials.simulator.ScriptedCluster.nodeOf;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.Formats;
import org.quillhouse.sync.Receiver;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.ReplyCodec;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Side;
import org.quillhouse.text.history.Version;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.oracle.DurableState;
import org.quillhouse.trials.simulator.world.SimHost;
import org.quillhouse.trials.simulator.world.SimProcess;

/// R8. A node acknowledges as many steps as it has compared with a subscription's offers. So when
/// it drops steps, every subscription must start again, or other content would be acknowledged.
class HeldDisputeTest {
  private static final Author EQUIVOCATOR = new Author("forger", 100);

  @Test
  void subscriptionsStartAgainWhenAHeldEditMakesAHomeDropSteps() {
    inEachThatCanBeStaged(
        3,
        3,
        scene -> {
          Author earlier = scene.offer(scene.a, "Verdict: ");
          scene.pass(1_000);
          var atA = new Laptop(scene, scene.a);
          var atB = new Laptop(scene, scene.b);
          scene.pass(1_000);

          // The empty disk hears its sources' reports and offers, but its download is held up.
          scene.c.host.clogBytes = 16 << 20;
          scene.restartWith(scene.c, new DurableState());
          scene.passUntil(() -> scene.c.node().filter(it -> it.isReady()).isPresent());
          // It would otherwise fetch the story as bytes.
          nodeOf(scene.c).read(STORY, _ -> {});
          scene.pass(500);
          var atC = new Laptop(scene, scene.c);
          scene.pass(2_000);
          scene.cut(scene.a, scene.b);
          atA.offer(new Id(earlier, 8), "guilty");
          scene.pass(100);
          atB.offer(null, "exempt");
          scene.pass(100);
          scene.stagedIf(scene.isOnDisk(scene.c, EQUIVOCATOR) && !scene.isOnDisk(scene.c, earlier));
          scene.stagedIf(nodeOf(scene.c).meter(Meter.HELD_BYTES) > 0);

          scene.c.host.clogBytes = 0;
          scene.passUntil(() -> nodeOf(scene.c).meter(Meter.DISPUTES_TOTAL) > 0);
          scene.pass(100);

          assertThat(atC.replies).hasAtLeastOneElementOfType(Reply.Reopen.class);
        });
  }

  private static final class Laptop implements Receiver {
    final List<Reply> replies = new ArrayList<>();
    private final Connection connection;

    Laptop(ScriptedCluster scene, SimServer server) {
      var host = new SimHost("laptop at " + server, true, 100, 50_000);
      var process = new SimProcess(host, scene.world.time, scene.world.random.fork());
      connection = scene.world.network.networkOf(process).dial(server.member.url(), this);
      send(new Request.Hello(Formats.PROTOCOL, EQUIVOCATOR.user()));
      send(new Request.Open(1, STORY, Version.EMPTY));
    }

    void offer(@Nullable Id after, String words) {
      var stamp = new CausalStamp(0, List.of());
      Edit edit = new Edit.Insert(EQUIVOCATOR, 0, stamp, after, Side.RIGHT, words);
      send(new Request.Offer(1, true, Batch.encode(List.of(edit))));
    }

    @Override
    public void onMessage(byte[] message) {
      replies.add(ReplyCodec.decode(message));
    }

    @Override
    public void onClosed() {}

    private void send(Request request) {
      connection.send(RequestCodec.encode(request));
    }
  }
}
