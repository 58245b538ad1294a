package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.simulator.ScriptedCluster.STORY;
import static org.quillhouse.trials.simulator.ScriptedCluster.nodeOf;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.Formats;
import org.quillhouse.sync.Receiver;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Side;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.oracle.ReferenceText;
import org.quillhouse.trials.simulator.world.SimHost;
import org.quillhouse.trials.simulator.world.SimProcess;

/// An honest paste is saved, and its home seals it a page every 8 ms. Another node downloads it
/// just then. It gets ahead of the sealing, and then stands still for 50 ms, as for a collection.
class PageGapTest {
  private static final int CHARACTERS = 500_000;
  private static final int PART = 16_000;

  /// The third home misses the paste, and is connected again just as it is saved.
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aHomeThatDownloadsAPasteWhileItIsSealedHasAllOfItOnDisk(int millisUntilItStandsStill) {
    var scene = new ScriptedCluster(3, 1);
    scene.c.crash(false);
    scene.pass(1_500);
    pasteUntilSaved(scene, scene.a);

    scene.c.start();
    stepUntilAny(scene, Meter.PEERS_REACHABLE);
    // It would otherwise fetch the story as bytes.
    nodeOf(scene.c).read(STORY, _ -> {});
    stepUntilAny(scene, Meter.STORIES_LOADED);
    scene.pass(millisUntilItStandsStill);
    standStill(scene, scene.c);
    scene.pass(3_000);

    scene.c.crash(false);
    scene.c.start();
    scene.pass(3_000);
    assertThatItHasThePaste(scene, scene.c);
  }

  /// A guest has no disk, but it serves its pages to laptops and to reads.
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aGuestThatDownloadsAPasteWhileItIsSealedServesAllOfIt(int millisUntilItStandsStill) {
    var scene = new ScriptedCluster(6, 1);
    SimServer guest = scene.spareBeside(scene.c);
    List.of(scene.b, scene.c).forEach(other -> scene.cut(guest, other));
    pasteUntilSaved(scene, scene.a);

    scene.pass(5);
    nodeOf(guest).read(STORY, _ -> {});
    scene.pass(millisUntilItStandsStill);
    standStill(scene, guest);
    scene.pass(100);
    scene.partition();
    scene.pass(3_000);

    assertThatItHasThePaste(scene, guest);
  }

  private static void stepUntilAny(ScriptedCluster scene, Meter meter) {
    for (int i = 0; scene.c.node().filter(it -> it.meter(meter) > 0).isEmpty(); i++) {
      assertThat(i).as("steps until it has %s", meter).isLessThan(1_000);
      scene.world.time.runFor(100);
    }
  }

  private static void standStill(ScriptedCluster scene, SimServer server) {
    SimProcess process = server.process().orElseThrow();
    process.pause();
    scene.pass(50);
    process.resume();
  }

  private static void assertThatItHasThePaste(ScriptedCluster scene, SimServer server) {
    var steps = new long[1];
    nodeOf(server)
        .read(
            STORY,
            result -> {
              if (result instanceof ReadResult.Found(var batches)) {
                steps[0] = History.of(batches).steps();
              }
            });
    scene.pass(3_000);
    assertThat(steps[0]).isEqualTo(CHARACTERS);
  }

  /// One transaction, in parts, as a laptop sends it.
  private static void pasteUntilSaved(ScriptedCluster scene, SimServer home) {
    // It sends one content only. The name just lets the oracle learn the words from the offers.
    var author = new Author(ReferenceText.EQUIVOCATOR, 1);
    var stamp = new CausalStamp(0, List.of(), CHARACTERS);
    var paste = new Edit.Insert(author, 0, stamp, null, Side.RIGHT, "word ".repeat(CHARACTERS / 5));
    var laptop =
        new SimProcess(
            new SimHost("laptop", true, 100, 50_000), scene.world.time, scene.world.random.fork());
    Connection connection =
        scene.world.network.networkOf(laptop).dial(home.member.url(), new Deaf());
    connection.send(RequestCodec.encode(new Request.Hello(Formats.PROTOCOL, author.user())));
    connection.send(RequestCodec.encode(new Request.Open(1, STORY, Version.EMPTY)));
    scene.pass(500);
    IntStream.iterate(0, from -> from < CHARACTERS, from -> from + PART)
        .mapToObj(from -> paste.slice(from, Math.min(CHARACTERS, from + PART)))
        .map(part -> new Request.Offer(1, true, Batch.encode(List.<Edit>of(part))))
        .forEach(offer -> connection.send(RequestCodec.encode(offer)));
    for (int i = 0; !scene.isSaved(author); i++) {
      assertThat(i).as("steps until the paste is saved").isLessThan(10_000);
      scene.pass(1);
    }
  }

  private static final class Deaf implements Receiver {
    @Override
    public void onMessage(byte[] message) {}

    @Override
    public void onClosed() {}
  }
}
