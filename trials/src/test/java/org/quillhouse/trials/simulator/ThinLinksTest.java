package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.ReplyCodec;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;
import org.quillhouse.trials.simulator.world.SimSocket;

/// Six nodes are joined by links of 2 Mbit/s, which take eight seconds to carry one paste. Twelve
/// bystanders type in other stories meanwhile.
class ThinLinksTest {
  private static final int PASTE_CHARACTERS = 700_000;
  private static final int PASTE_BYTES = 3 * PASTE_CHARACTERS;
  private static final int STEP_MILLIS = 10;

  private final UncheckedCluster cluster = new UncheckedCluster(6, 512 << 20);
  private final List<OpenStory> bystanders =
      IntStream.range(0, 12).mapToObj(i -> open("u" + i, i % 6, "s" + i)).toList();
  private final int[] waitedMillis = new int[bystanders.size()];
  private final List<OpenStory> readers = new ArrayList<>();
  private int slowestKeyMillis;
  private int steps;
  private long requestBytes;
  private long chunkBytes;

  ThinLinksTest() {
    cluster.network.bufferBytes = 128 << 10;
    cluster.servers.forEach(server -> server.host.bytesPerMilliToNodes = 250);
    cluster.observe((caller, _) -> new Counter(caller.matches("n\\d")));
  }

  @Test
  void bystandersKeysPassAPasteOnItsWayToItsReaders() {
    openOnEveryNode();
    typeUntil(() -> readers.size() == 6);

    OpenStory pasted = pasteOnAHome();
    typeUntilAllHave(pasted);

    assertThat(slowestKeyMillis).isLessThan(4_000);
  }

  @Test
  void aPasteGoesToEachOtherHomeOnce() {
    pasteOnAHome();
    typeFor(15_000);

    assertThat(requestBytes).isBetween(2L * PASTE_BYTES, 5L * PASTE_BYTES / 2);
  }

  @Test
  void eachGuestDownloadsItOnce() {
    OpenStory pasted = pasteOnAHome();
    typeFor(15_000);

    openOnEveryNode();
    typeUntilAllHave(pasted);

    assertThat(chunkBytes).isLessThan(3L * PASTE_BYTES);
  }

  @Test
  void pastesInARowThroughAGuestAreSavedAndHoldUpNobody() {
    Server guest = cluster.servers.stream().filter(it -> !it.isHomeOf("big")).findFirst().get();
    OpenStory story = cluster.laptop("paster", guest, true).open("big");
    for (int count = 0; count < 3; count++) {
      story.insert(0, noise());
      typeFor(200);
    }

    typeUntil(() -> story.unsaved() == 0);

    assertThat(slowestKeyMillis).isLessThan(5_000);
  }

  private static String noise() {
    int[] noise = new SplittableRandom(1).ints(PASTE_CHARACTERS, 0x4e00, 0x9fff).toArray();
    return new String(noise, 0, noise.length);
  }

  private OpenStory open(String user, int node, String story) {
    return cluster.laptop(user, cluster.servers.get(node), true).open(story);
  }

  private void openOnEveryNode() {
    for (Server server : cluster.servers) {
      cluster
          .laptop("reader-" + server.member.name(), server, true)
          .machine
          .open("big", readers::add, _ -> {});
    }
  }

  private OpenStory pasteOnAHome() {
    Server home = cluster.servers.stream().filter(it -> it.isHomeOf("big")).findFirst().get();
    OpenStory story = cluster.laptop("paster", home, true).open("big");
    story.insert(0, noise());
    typeUntil(() -> story.unsaved() == 0);
    return story;
  }

  private void typeUntilAllHave(OpenStory pasted) {
    typeUntil(() ->
        readers.size() == 6
            && readers.stream().allMatch(it -> it.replica().length() == PASTE_CHARACTERS));
    String text = pasted.replica().text();
    assertThat(readers).allMatch(it -> it.replica().text().equals(text));
  }

  private void typeFor(int millis) {
    int last = steps + millis / STEP_MILLIS;
    typeUntil(() -> steps == last);
  }

  private void typeUntil(BooleanSupplier isDone) {
    for (; !isDone.getAsBoolean(); steps++) {
      assertThat(steps * STEP_MILLIS).as("the wait for what may never happen").isLessThan(120_000);
      for (int i = 0; i < waitedMillis.length; i++) {
        waitedMillis[i] = bystanders.get(i).unsaved() > 0 ? waitedMillis[i] + STEP_MILLIS : 0;
        slowestKeyMillis = Math.max(slowestKeyMillis, waitedMillis[i]);
        if (waitedMillis[i] == 0 && (steps + i) % 30 == 0) {
          bystanders.get(i).insert(0, "k");
        }
      }
      cluster.pass(STEP_MILLIS);
    }
  }

  private final class Counter implements SimSocket.Observer {
    private final boolean isOfNode;

    Counter(boolean isOfNode) {
      this.isOfNode = isOfNode;
    }

    @Override
    public void onRequest(byte[] message) {
      requestBytes += isOfNode ? message.length : 0;
    }

    @Override
    public void onReply(byte[] message) {
      if (isOfNode && ReplyCodec.decode(message) instanceof Reply.Chunk) {
        chunkBytes += message.length;
      }
    }
  }
}
