package org.quillhouse.trials.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.partitioningBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.laptop.StoryWatcher;
import org.quillhouse.sync.protocol.Presence;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.ReplyCodec;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;
import org.quillhouse.trials.simulator.world.SimSocket;

/// A crowd's carets never hold up a key: however many move at once, they cost each second no more
/// than the crowd is large, and everybody still comes to see exactly who is there.
class CrowdsCaretsTest {
  private static final int CROWD = 300;
  private static final int CARET_BYTES = 400;

  private final UncheckedCluster cluster = new UncheckedCluster(3, 512 << 20);
  private final List<Window> windows = new ArrayList<>();
  private long caretBytes;

  @Test
  void aFailoverSpreadsTheCaretsOutAndSendsTheWritersFirst() {
    for (int i = 0; i < CROWD; i++) {
      windows.add(new Window("reader-" + i, i));
    }
    var writer = new Window("writer", 1);
    writer.story.insert(0, "Polls have closed.");
    windows.add(writer);
    cluster.millisUntil(this::doAllSeeEachOther);

    cluster.restart(cluster.servers.get(1));
    long mostBytes = caretBytesOfASecond();
    writer.moveTo("the lead");
    var leaving = List.copyOf(windows.subList(0, 30));
    leaving.forEach(it -> it.story.close());
    windows.removeAll(leaving);
    for (int second = 0; second < 5; second++) {
      mostBytes = Math.max(mostBytes, caretBytesOfASecond());
    }

    // Telling everybody at once takes 20 MB.
    assertThat(mostBytes).isBetween(1L, 4_500_000L);
    assertThat(windows).allMatch(it -> it == writer || it.sees(writer), "see the writer's move");
    assertThat(cluster.millisUntil(this::doAllSeeEachOther)).isLessThan(40_000);
  }

  @Test
  void aFewPeopleSeeEachOthersMovesWithinASecond() {
    for (int i = 0; i < 20; i++) {
      windows.add(new Window("reader-" + i, i));
    }
    assertThat(cluster.millisUntil(this::doAllSeeEachOther)).isLessThan(1_000);

    windows.forEach(it -> it.moveTo("the quote"));
    windows.removeLast().story.close();

    assertThat(cluster.millisUntil(this::doAllSeeEachOther)).isLessThan(1_000);
  }

  @Test
  void aCrowdsCaretsShareThePacketsOfItsKeys() {
    for (int i = 0; i < 120; i++) {
      windows.add(new Window("reader-" + i, i));
    }
    cluster.millisUntil(this::doAllSeeEachOther);
    var packets = new HashMap<String, Set<Class<?>>>();
    cluster.observe((caller, node) ->
        new SimSocket.Observer() {
          @Override
          public void onRequest(byte[] message) {}

          @Override
          public void onReply(byte[] message) {
            if (caller.startsWith("reader-")) {
              packets
                  .computeIfAbsent(caller + node + cluster.time.nowMicros(), _ -> new HashSet<>())
                  .add(ReplyCodec.decode(message).getClass());
            }
          }
        });

    for (int key = 0; key < 300; key++) {
      windows.getFirst().story.insert(0, "a");
      windows.get(key % 120).moveTo("place " + key);
      cluster.pass(7);
    }

    var withCarets = packets.values().stream().filter(it -> it.contains(Reply.Presences.class));
    Map<Boolean, Long> byKeys =
        withCarets.collect(partitioningBy(it -> it.contains(Reply.Edits.class), counting()));
    assertThat(byKeys.get(true)).isGreaterThan(5 * byKeys.getOrDefault(false, 0L));
    assertThat(cluster.millisUntil(this::doAllSeeEachOther)).isLessThan(5_000);
  }

  private long caretBytesOfASecond() {
    long before = caretBytes;
    cluster.pass(1_000);
    return caretBytes - before;
  }

  private boolean doAllSeeEachOther() {
    return windows.stream().allMatch(it -> it.seen.size() == windows.size() - 1)
        && windows.stream()
            .allMatch(it -> windows.stream().allMatch(other -> other == it || it.sees(other)));
  }

  /// Keeps what it is told as the editor does, and starts afresh on another connection.
  private final class Window implements StoryWatcher {
    final String user;
    final Laptop laptop;
    final OpenStory story;
    final Map<Long, Presence> seen = new HashMap<>();
    byte[] caret = {};
    int links;

    Window(String user, int node) {
      this.user = user;
      laptop = cluster.laptop(user, cluster.servers.get(node % 3), false);
      story = laptop.open("election");
      story.watch(this);
      moveTo("the top");
    }

    void moveTo(String place) {
      caret = ("%-" + CARET_BYTES + "s").formatted(place).getBytes(UTF_8);
      story.here(caret);
    }

    boolean sees(Window other) {
      return seen.values().stream()
          .anyMatch(
              it -> it.user().equals(other.user) && Arrays.equals(it.presenceBytes(), other.caret));
    }

    @Override
    public void changed(int at, int deleted, String inserted) {}

    @Override
    public void onPresences(List<Presence> presences) {
      if (links != laptop.links.size()) {
        links = laptop.links.size();
        seen.clear();
      }
      for (Presence presence : presences) {
        caretBytes += presence.presenceBytes().length;
        if (presence.presenceBytes().length == 0) {
          seen.remove(presence.key());
        } else {
          seen.put(presence.key(), presence);
        }
      }
    }
  }
}
