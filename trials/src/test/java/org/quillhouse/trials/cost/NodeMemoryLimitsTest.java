package org.quillhouse.trials.cost;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.Formats;
import org.quillhouse.sync.Receiver;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.ReplyCodec;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.sync.quota.Limit;
import org.quillhouse.sync.quota.Quota;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Side;
import org.quillhouse.text.history.Version;

/// Promise 17: what one user makes a node keep or do is counted, also by way of other nodes.
class NodeMemoryLimitsTest {
  private static final String STORY = "verdict";
  private static final long SMALL_HEAP_BYTES = 32L << 20;

  /// A connection that sends whatever it is given, and finishes every download.
  private static final class Caller implements Receiver {
    final List<Reply> replies = new ArrayList<>();
    private final Connection connection;

    Caller(InProcessCluster cluster, Node node) {
      connection = cluster.connectLaptop(node, this);
      send(new Request.Hello(Formats.PROTOCOL, "mallory"));
    }

    void send(Request request) {
      connection.send(RequestCodec.encode(request));
    }

    long count(Class<? extends Reply> kind) {
      return replies.stream().filter(kind::isInstance).count();
    }

    @Override
    public void onMessage(byte[] message) {
      replies.add(ReplyCodec.decode(message));
      if (replies.getLast() instanceof Reply.Chunk chunk) {
        send(new Request.More(chunk.subscriptionId()));
      }
    }

    @Override
    public void onClosed() {}
  }

  @Test
  void oneOfferBeginsOnlyAFewTransactionsAndOneUserOnlyAFewHundred() {
    var cluster = new InProcessCluster(3, Map.of());
    Node home = cluster.homesOf(STORY).getFirst();
    var mallory = new Caller(cluster, home);
    mallory.send(new Request.Open(1, STORY, Version.EMPTY));

    mallory.send(offer(unfinished(0, 5_000)));
    cluster.runFor(100);
    assertThat(mallory.count(Reply.Uploaded.class)).isBetween(1L, 16L);
    assertThat(mallory.count(Reply.Refused.class)).isOne();

    for (int nonce = 5_000; nonce < 10_000; nonce++) {
      mallory.send(offer(unfinished(nonce, 1)));
    }
    cluster.runFor(100);
    assertThat(home.meter(Meter.UPLOADS_BYTES)).as("at 1 KB each").isBetween(1L, 500_000L);
  }

  @Test
  void theAuthorsThatALiveSubscriptionRemembersAreCounted() {
    var cluster = new InProcessCluster(3, Map.of(Limit.KEPT_BYTES, 4L << 20));
    Node home = cluster.homesOf(STORY).getFirst();
    Quota kept = home.quotas().get(Limit.KEPT_BYTES);
    List<Edit> edits = IntStream.range(0, 1_000).mapToObj(nonce -> key("mallory", nonce)).toList();
    assertThat(new ScriptedLaptop(cluster, home, "mallory", STORY).save(EncodedEdits.of(edits)))
        .isTrue();
    assertThat(kept.used()).as("learnt from offers").isGreaterThan(100 * 1_000);

    var crowd = new ArrayList<Caller>();
    while (crowd.size() < 30) {
      crowd.add(new Caller(cluster, home));
      crowd.getLast().send(new Request.Open(1, STORY, Version.EMPTY.with(edits)));
      cluster.runFor(100);
    }

    assertThat(crowd).filteredOn(it -> it.count(Reply.Live.class) > 0).hasSizeBetween(1, 8);
    crowd.forEach(it -> it.send(new Request.Close(1)));
    cluster.runFor(100);
    assertThat(kept.used()).isLessThan(300 * 1_000);
  }

  @Test
  void storiesThatAreOpenThroughEveryGuestLeaveRoomOnTheirHomes() {
    var cluster = new InProcessCluster(9, Map.of(), SMALL_HEAP_BYTES);

    List<Caller> crowd = openThroughGuests(cluster, false);

    assertThat(crowd).allMatch(it -> it.count(Reply.Elsewhere.class) > 0);
    othersHaveRoom(cluster);
  }

  @Test
  void storiesThatWereOpenThroughEveryGuestLeaveRoomOnTheirHomes() {
    var cluster = new InProcessCluster(9, Map.of(), SMALL_HEAP_BYTES);

    openThroughGuests(cluster, true);

    othersHaveRoom(cluster);
  }

  @Test
  void aGuestOfManyServesAUsersStoriesWhileTheirHomesHaveRoom() {
    var cluster = new InProcessCluster(30, Map.of());
    Node home = cluster.homesOf(STORY).getFirst();
    Node guest = cluster.guestsOf(STORY).getFirst();
    List<String> stories =
        IntStream.range(0, Integer.MAX_VALUE)
            .mapToObj(number -> "s" + number)
            .filter(name -> cluster.homesOf(name).contains(home))
            .filter(name -> cluster.guestsOf(name).contains(guest))
            .limit(12)
            .toList();
    List<Edit> edits = IntStream.range(0, 300).mapToObj(nonce -> key("ana", nonce)).toList();
    for (String story : stories) {
      assertThat(new ScriptedLaptop(cluster, home, "ana", story).save(EncodedEdits.of(edits)))
          .isTrue();
    }

    var editor = new Caller(cluster, guest);
    for (int i = 0; i < stories.size(); i++) {
      editor.send(new Request.Open(i + 1, stories.get(i), Version.EMPTY));
    }
    cluster.runFor(3_000);

    assertThat(home.meter(Meter.STORIES_BYTES)).isBetween(2L << 20, 8L << 20);
    assertThat(editor.count(Reply.Refused.class)).isZero();
    assertThat(editor.count(Reply.Live.class)).isEqualTo(stories.size());
  }

  /// Opens 600 stories that do not exist on each guest of [#STORY], all with that story's homes.
  private static List<Caller> openThroughGuests(InProcessCluster cluster, boolean closesEach) {
    List<Node> homes = cluster.homesOf(STORY);
    var names =
        IntStream.range(0, Integer.MAX_VALUE)
            .mapToObj(number -> "s" + number)
            .filter(name -> cluster.homesOf(name).equals(homes))
            .iterator();
    List<Caller> crowd =
        cluster.guestsOf(STORY).stream().map(guest -> new Caller(cluster, guest)).toList();
    for (int id = 1; id <= 600; id++) {
      for (Caller caller : crowd) {
        caller.send(new Request.Open(id, names.next(), Version.EMPTY));
      }
      cluster.runFor(10);
      for (Caller caller : closesEach ? crowd : List.<Caller>of()) {
        caller.send(new Request.Close(id));
      }
    }
    return crowd;
  }

  private static void othersHaveRoom(InProcessCluster cluster) {
    Node home = cluster.homesOf(STORY).getFirst();
    assertThat(home.meter(Meter.STORIES_BYTES)).isLessThan(SMALL_HEAP_BYTES / 2 * 7 / 8);
    for (Node node : List.of(home, cluster.guestsOf(STORY).getFirst())) {
      EncodedEdits typed = EncodedEdits.of(List.of(key("ana", node == home ? 1 : 2)));
      assertThat(new ScriptedLaptop(cluster, node, "ana", STORY).awaitLive().save(typed)).isTrue();
    }
  }

  private static List<Edit> unfinished(int firstNonce, int count) {
    var ofTwoSteps = new CausalStamp(0, List.of(), 2);
    return IntStream.range(firstNonce, firstNonce + count)
        .<Edit>mapToObj(nonce ->
            new Edit.Insert(new Author("mallory", nonce), 0, ofTwoSteps, null, Side.RIGHT, "x"))
        .toList();
  }

  private static Edit key(String user, int nonce) {
    return new Edit.Insert(new Author(user, nonce), 0, null, null, Side.RIGHT, "x");
  }

  private static Request offer(List<Edit> edits) {
    return new Request.Offer(1, true, EncodedEdits.of(edits).bytes());
  }
}
