package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.protocol.ReplyCodec;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;
import org.quillhouse.trials.simulator.world.SimSocket;

/// Holds the messages of one key and of one refill to the transcripts that ARCHITECTURE.md links
/// to, so that a change in what they cost shows in a diff. With `-Drecord` it writes them instead.
class TranscriptsTest {
  private static final Path FOLDER =
      Path.of(System.getProperty("quillhouse.root"), "trials/src/test/resources/transcripts");
  private static final String STORY = "verdict";
  private static final Set<String> HEARTBEATS = Set.of("Ping", "Pong", "Heartbeat", "Clocks");

  private final List<String> lines = new ArrayList<>();

  @Test
  void oneKeyThroughAGuest() throws IOException {
    var cluster = new UncheckedCluster(4, 512L << 20);
    Server guest =
        cluster.servers.stream().filter(it -> !it.isHomeOf(STORY)).findFirst().orElseThrow();
    OpenStory story = cluster.laptop("ana", guest, true).open(STORY);
    cluster.laptop("ben", guest, true).open(STORY);
    story.insert(0, "Guilt");
    cluster.pass(3_300);
    cluster.observe(Recorder::new);

    story.insert(5, "y");
    cluster.pass(400);

    assertThat(story.unsaved()).isZero();
    check(
        "keystroke",
        "ana types one key and ben reads it, both on the guest " + guest.member.name());
  }

  @Test
  void aRefillOfOneStory() throws IOException {
    var cluster = new UncheckedCluster(3, 512L << 20);
    OpenStory story = cluster.laptop("ana", cluster.servers.getFirst(), true).open(STORY);
    story.insert(0, "Guilty");
    story.close();
    cluster.pass(30_300);
    cluster.observe(Recorder::new);

    Server wiped = cluster.wipe(cluster.servers.getLast());
    cluster.millisUntil(
        () -> wiped.node.meter(Meter.SHARDS_VOUCHED) == wiped.node.meter(Meter.SHARDS));

    check(
        "refill",
        wiped.member.name() + " starts with an empty disk, and gets in sync for every shard");
  }

  private void check(String name, String title) throws IOException {
    lines.addFirst(
        "# Every message but heartbeats. A request (>) is listed as it arrives, and a reply (<) as it is sent.");
    lines.addFirst("# " + title + ".");
    Path file = FOLDER.resolve(name + ".txt");
    if (Boolean.getBoolean("record")) {
      Files.write(file, lines);
    }
    assertThat(lines)
        .as(
            "If the change is meant, record it: ./mvnw -q test -pl trials -am -Dtest=TranscriptsTest -Drecord")
        .containsExactlyElementsOf(Files.readAllLines(file));
  }

  private final class Recorder implements SimSocket.Observer {
    private final String caller;
    private final String node;

    Recorder(String caller, String node) {
      this.caller = caller;
      this.node = node;
    }

    @Override
    public void onRequest(byte[] message) {
      note('>', RequestCodec.decode(message));
    }

    @Override
    public void onReply(byte[] message) {
      note('<', ReplyCodec.decode(message));
    }

    private void note(char direction, Object message) {
      String kind = message.getClass().getSimpleName();
      if (!HEARTBEATS.contains(kind)) {
        lines.add("%-3s %c %s  %s".formatted(caller, direction, node, kind));
      }
    }
  }
}
