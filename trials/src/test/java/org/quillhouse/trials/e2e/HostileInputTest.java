package org.quillhouse.trials.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;
import static org.quillhouse.trials.e2e.RawSocket.BINARY;
import static org.quillhouse.trials.e2e.RawSocket.SUBSCRIPTION_ID;

import java.io.IOException;
import java.net.ConnectException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.Deflater;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.config.ClusterSecret;
import org.quillhouse.node.token.Tokens;
import org.quillhouse.sync.Formats;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.UserRole;
import org.quillhouse.sync.protocol.ClusterRequest;
import org.quillhouse.sync.protocol.DiskProgress;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.ReplicationRequest;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.sync.protocol.Vote;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Side;
import org.quillhouse.text.history.Version;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LocalCluster;

/// Attacks on one real node. After each, every node still runs, and Ana, who is connected to the
/// one under attack, still saves into a story that holds only what she typed.
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class HostileInputTest {
  private static final String STORY = "lead";

  private final LocalCluster cluster = LocalCluster.brief(3).start();
  private final Node target = cluster.node("n1");
  private final LaptopUsers users = new LaptopUsers(cluster, cluster.dir().resolve("laptops"));
  private final ClusterSecret secret = new ClusterFolder(cluster.dir()).secret();
  private final StringBuilder typed = new StringBuilder();
  private final List<RawSocket> dawdlers = new ArrayList<>();
  private final Random random = new Random(4);

  @BeforeAll
  void seatAnaAndStartDawdling() throws Exception {
    users.startLaptop("ana", target, STORY);
    nobodyElseSuffers();

    dawdlers.add(new RawSocket(target, 0));
    dawdlers.add(new RawSocket(target, 1));
    dawdlers.add(RawSocket.webSocket(target));
    dawdle(new RawSocket(target, 0), "GET /ready HTTP/1.1\r\nX-Slow: ".getBytes(UTF_8));
    dawdle(RawSocket.webSocket(target), RawSocket.header(BINARY, 1000));
    dawdle(RawSocket.signedIn(target, token("slow")), RawSocket.header(BINARY, 1000));
  }

  @AfterEach
  void nobodyElseSuffers() throws Exception {
    users.appendAndSave("ana", STORY, ".");
    typed.append('.');
    assertThat(users.agreedText(STORY, List.of("ana"))).isEqualTo(typed.toString());
    for (Node node : cluster.nodes()) {
      assertThat(cluster.isRunning(node)).as(Files.readString(cluster.log(node))).isTrue();
      assertThat(cluster.log(node)).content().doesNotContain("\tat ");
    }
  }

  @AfterAll
  void stop() {
    users.close();
    cluster.close();
  }

  /// Last, so that the other tests pass the time that the node gives them.
  @Test
  @Order(Integer.MAX_VALUE)
  void silenceAndFramesThatNeverEndAreHungUpOn() throws IOException {
    for (RawSocket dawdler : dawdlers) {
      try (dawdler) {
        dawdler.readToEnd();
      }
    }
    assertThat(dismissals("too_slow")).isGreaterThanOrEqualTo(4);
  }

  @Test
  void garbageOnAnyPortIsHungUpOn() throws IOException {
    for (int round = 0; round < 30; round++) {
      for (int offset = 0; offset < 2; offset++) {
        try (var raw = new RawSocket(target, offset)) {
          raw.write(noise(1 << random.nextInt(6, 18)));
          raw.write("\r\n\r\n");
          assertThat(raw.readToEnd()).matches("(?s)(HTTP/1.1 4.*problem.*)?");
        }
      }
      try (var raw = RawSocket.signedIn(target, token("noisy" + round))) {
        raw.write(RawSocket.frame(BINARY, noise(1 << random.nextInt(5, 18))));
        assertThat(raw.await(Reply.Rejected.class).reason()).startsWith("bad message");
      }
      try (var raw = RawSocket.webSocket(target)) {
        raw.write(noise(1 << 18));
        raw.readToEnd();
      }
    }
  }

  @Test
  void garbageOnZooKeepersPortsLeavesTheClusterWhole() throws IOException {
    Runnable allJoined =
        () ->
            assertThat(cluster.nodes()).allMatch(n -> cluster.metric(n, "quillhouse_joined") == 1);
    eventually(allJoined);
    int reached = 0;
    for (int round = 0; round < 20; round++) {
      for (Node node : cluster.nodes()) {
        for (int offset = 2; offset < 5; offset++) {
          try (var raw = new RawSocket(node, offset)) {
            raw.write(noise(1 << random.nextInt(2, 15)));
            reached++;
          } catch (ConnectException onlyTheLeaderListensThere) {
            // Nothing to attack.
          }
        }
      }
    }
    assertThat(reached).isGreaterThanOrEqualTo(100);
    eventually(allJoined);
  }

  @Test
  void validMessagesWithBytesChangedAtRandomHarmNobody() throws IOException {
    for (int round = 0; round < 400; round++) {
      var author = new Author("fuzz" + round, round);
      var first = new Edit.Insert(author, 0, null, null, Side.RIGHT, "fuzz");
      var second = new Edit.Insert(author, 4, null, new Id(author, 1), Side.LEFT, "y");
      List<Request> requests =
          List.of(
              new Request.Open(2, "fuzzed", Version.EMPTY.with(List.of(first))),
              new Request.Offer(SUBSCRIPTION_ID, false, Batch.encode(List.of(first, second))),
              new Request.Offer(SUBSCRIPTION_ID, true, Batch.pack(List.of(first, second))),
              new Request.Here(SUBSCRIPTION_ID, new byte[] {1, 2, 3}),
              new Request.More(SUBSCRIPTION_ID));
      try (var raw = RawSocket.reading(target, token(author.user()), "fuzzed")) {
        byte[] message = RequestCodec.encode(requests.get(round % requests.size()));
        for (int changes = random.nextInt(1, 4); changes > 0; changes--) {
          message[random.nextInt(message.length)] ^= (byte) (1 << random.nextInt(8));
        }
        raw.write(RawSocket.frame(BINARY, message));
        raw.write(RawSocket.frame(BINARY, new byte[0]));
        raw.awaitCloseStatus();
      }
    }
    users.agreedText("fuzzed", List.of());
  }

  @Test
  void oversizedRequestsAndFramesAreToldSo() throws IOException {
    try (var raw = new RawSocket(target, 0)) {
      raw.write("GET / HTTP/1.1\r\nX-Long: " + "x".repeat(33_000) + "\r\n\r\n");
      assertThat(raw.readToEnd()).startsWith("HTTP/1.1 431");
    }
    try (var raw = new RawSocket(target, 0)) {
      raw.write("POST /api/x HTTP/1.1\r\nContent-Length: 9000000000\r\n\r\n");
      assertThat(raw.readToEnd()).startsWith("HTTP/1.1 413");
    }
    try (var raw = RawSocket.signedIn(target, token("mallory"))) {
      raw.write(RawSocket.header(BINARY, 1L << 40));
      assertThat(raw.awaitCloseStatus()).isEqualTo(1009);
    }
    try (var raw = RawSocket.signedIn(target, token("mallory"))) {
      raw.write(RawSocket.frame(0x02, new byte[Protocol.MAX_REQUEST_BYTES]));
      raw.write(RawSocket.frame(0x00, new byte[1]));
      assertThat(raw.awaitCloseStatus()).isEqualTo(1009);
    }
    try (var raw = RawSocket.signedIn(target, token("mallory"))) {
      raw.write(RawSocket.frame(0x81, "text".getBytes(UTF_8)));
      assertThat(raw.awaitCloseStatus()).isEqualTo(1003);
    }
  }

  @Test
  void aForgedOrExpiredTokenIsTurnedDown() throws IOException {
    String[] reader = token("mallory", UserRole.READER).split("\\.", -1);
    String[] admin = token("mallory", UserRole.ADMIN).split("\\.", -1);
    String none =
        Base64.getUrlEncoder()
            .withoutPadding()
            .encodeToString("{\"alg\":\"none\"}".getBytes(UTF_8));
    var yesterday = InstantSource.fixed(Instant.now().minus(Duration.ofDays(1)));
    Duration hour = Duration.ofHours(1);
    List<String> tokens =
        List.of(
            "",
            reader[0] + "." + admin[1] + "." + reader[2],
            none + "." + admin[1] + ".",
            new Tokens(ClusterSecret.generate(), InstantSource.system())
                .issue("ana", UserRole.ADMIN, hour),
            new Tokens(secret, yesterday).issue("ana", UserRole.ADMIN, hour));
    for (String token : tokens) {
      try (var raw = RawSocket.webSocket(target)) {
        raw.send(new Request.Hello(Formats.PROTOCOL, token));
        raw.send(new Request.Open(SUBSCRIPTION_ID, STORY, Version.EMPTY));
        Reply.Rejected rejected = raw.await(Reply.Rejected.class);
        assertThat(rejected.retryable()).isFalse();
        assertThat(rejected.reason()).contains("token");
        assertThat(raw.readToEnd()).hasSizeLessThan(30);
      }
    }
  }

  @Test
  void aConnectionEndsWhenItsTokenExpires() throws IOException {
    String brief =
        new Tokens(secret, InstantSource.system())
            .issue("temp", UserRole.READER, Duration.ofSeconds(4));
    try (var raw = RawSocket.signedIn(target, brief)) {
      assertThat(raw.await(Reply.Rejected.class).reason()).contains("expired");
    }
  }

  @Test
  void aReaderMayNotEditAndNobodyMayWriteUnderAnothersName() throws IOException {
    try (var raw = RawSocket.reading(target, token("rea", UserRole.READER), STORY)) {
      raw.send(offer(new Author("rea", 1), "defaced"));
      assertThat(raw.await(Reply.Refused.class).retryable()).isFalse();
    }
    try (var raw = RawSocket.reading(target, token("mallory", UserRole.ADMIN), STORY)) {
      raw.send(offer(new Author("ana", 1), "defaced"));
      assertThat(raw.await(Reply.Refused.class).reason()).contains("own user");
    }
  }

  @Test
  void onlyAnEditorMayMakeAPrivilegedAnnotation() throws IOException {
    for (UserRole role : List.of(UserRole.REPORTER, UserRole.EDITOR)) {
      var check = new Edit.Annotation(new Author("eve", 1), 0, null, true, "{}");
      try (var raw = RawSocket.reading(target, token("eve", role), STORY)) {
        raw.send(new Request.Offer(SUBSCRIPTION_ID, true, Batch.encode(List.of(check))));
        if (role == UserRole.EDITOR) {
          raw.await(Reply.Saved.class);
        } else {
          assertThat(raw.await(Reply.Refused.class).reason()).contains("only an editor");
        }
      }
    }
  }

  @Test
  void aLaptopCannotPassForANode() throws IOException {
    var greet =
        new ClusterRequest.Greet(
            Formats.NODE_PROTOCOL,
            Shards.DEFAULT.count(),
            new Member("n2", "r2", cluster.node("n2").url()),
            target.name(),
            0,
            DiskProgress.NONE);
    try (var raw = RawSocket.signedIn(target, token("mallory", UserRole.ADMIN))) {
      raw.send(greet);
      assertThat(raw.await(Reply.Rejected.class).reason()).contains("only nodes");
    }
    try (var raw = new RawSocket(target, 1)) {
      byte[] message = RequestCodec.encode(greet);
      raw.write("quillhouse 1\n");
      raw.write(noise(16 + 32));
      raw.write(
          ByteBuffer.allocate(4 + message.length).putInt(message.length).put(message).array());
      assertThat(raw.readToEnd())
          .as("a nonce and a proof at most")
          .hasSizeLessThanOrEqualTo(16 + 32);
    }
  }

  /// Kind 9 once let a laptop hand back steps as saved, on an operator's word.
  @Test
  void noLaptopCanSlipInASignOffAsSavedOrPledged() throws IOException {
    var author = new Author("mallory", 1);
    byte[] batch = Batch.encode(List.of(new Edit.SignOff(author, 0, null, "{\"by\":\"eve\"}")));
    var handBack = new ByteWriter();
    handBack.writeByte(9);
    handBack.writeVarint(SUBSCRIPTION_ID);
    handBack.writeBytes(batch);
    var second =
        new ReplicationRequest.AskForPledges(
            SUBSCRIPTION_ID, 0, List.of(new Vote(author, 1, 0)), batch);

    for (byte[] message : List.of(handBack.toBytes(), RequestCodec.encode(second))) {
      try (var raw = RawSocket.reading(target, token("mallory", UserRole.ADMIN), "unsigned")) {
        raw.write(RawSocket.frame(RawSocket.BINARY, message));
        assertThat(raw.await(Reply.Rejected.class).retryable()).isFalse();
      }
    }
    assertThat(LaptopUsers.firstAnswer(cluster, target, "unsigned").status()).isEqualTo(404);
  }

  @Test
  void oneIdIsNeverSavedWithTwoContents() throws IOException {
    var author = new Author("janus", 7);
    try (var raw = RawSocket.reading(target, token("janus"), "quote")) {
      raw.send(offer(author, "guilty"));
      raw.await(Reply.Saved.class);
    }
    try (var raw = RawSocket.reading(cluster.node("n2"), token("janus"), "quote")) {
      raw.send(offer(author, "acquit"));
      assertThat(raw.await(Reply.Forked.class).number()).isZero();
      assertThat(raw.await(Reply.Refused.class).retryable()).isFalse();
    }
    assertThat(users.agreedText("quote", List.of())).isEqualTo("guilty");
  }

  /// If the third home is late, the other two may drop both contents (R5). Both senders must then
  /// be told so, and one of them saves its word under a new author, as a laptop would (R8).
  @Test
  void twoContentsOfferedToTwoNodesAtOnceEndAsOne() throws Exception {
    for (int round = 0; round < 12; round++) {
      String story = "race" + round;
      var author = new Author("janus", round);
      List<Node> late = round < 10 ? List.of() : List.of(cluster.node("n3"));
      try (var one = RawSocket.reading(target, token("janus"), story);
          var other = RawSocket.reading(cluster.node("n2"), token("janus"), story)) {
        late.forEach(cluster::pause);
        one.send(offer(author, "guilty"));
        other.send(offer(author, "acquit"));
        Thread.sleep(100L * late.size());
        late.forEach(cluster::resume);
        boolean isGuilty = one.awaitSavedOrForked(story, offer(author, "guilty"));
        boolean isAcquitted = other.awaitSavedOrForked(story, offer(author, "acquit"));

        assertThat(isGuilty && isAcquitted).as("both were called saved").isFalse();
        if (!isGuilty && !isAcquitted) {
          try (var remade = RawSocket.reading(target, token("janus"), story)) {
            remade.send(offer(new Author("janus", 100 + round), "guilty"));
            remade.await(Reply.Saved.class);
          }
        }
        String first = LaptopUsers.savedText(cluster, target, story);
        assertThat(users.agreedText(story, List.of()))
            .isEqualTo(first)
            .isEqualTo(isAcquitted ? "acquit" : "guilty");
      }
    }
  }

  @Test
  void aDecompressionBombIsNeverInflated() throws IOException {
    var deflater = new Deflater(Deflater.BEST_COMPRESSION, true);
    var block = new byte[4096];
    deflater.setInput(new byte[1 << 20]);
    int length = deflater.deflate(block, 0, block.length, Deflater.FULL_FLUSH);
    deflater.end();
    var bomb = ByteBuffer.allocate(900 * length);
    while (bomb.hasRemaining()) {
      bomb.put(block, 0, length);
    }
    // Once it admits to 900 MB, and once it claims to be small.
    for (int claimed : new int[] {900 << 20, 100}) {
      var batch = new ByteWriter();
      batch.writeByte(2);
      batch.writeVarint(1);
      for (int column = 0; column < 11; column++) {
        batch.writeVarint(column == 10 ? claimed : 1);
      }
      batch.writeBytes(bomb.array());
      try (var raw = RawSocket.reading(target, token("bomber" + claimed), STORY)) {
        raw.send(new Request.Offer(SUBSCRIPTION_ID, true, batch.toBytes()));
        assertThat(raw.await(Reply.Rejected.class).reason()).startsWith("bad message");
      }
    }
  }

  @Test
  void aFloodThatNeverReadsItsAnswersIsCutOff() throws Exception {
    byte[] ping = RawSocket.frame(BINARY, RequestCodec.encode(new Request.Ping(1)));
    for (byte[] frame : List.of(ping, RawSocket.frame(0x89, new byte[125]))) {
      var flood = ByteBuffer.allocate(1000 * frame.length);
      while (flood.hasRemaining()) {
        flood.put(frame);
      }
      try (var raw = RawSocket.signedIn(target, token("flooder" + frame.length))) {
        int writes = 0;
        while (raw.write(flood.array())) {
          assertThat(writes++).as("thousands of frames taken").isLessThan(100_000);
        }
      }
    }
    eventually(() -> assertThat(cluster.metric(target, "quillhouse_intake_bytes")).isZero());
  }

  @Test
  void editsWhoseReferencesNeverComeAreHeldOnlyWithinABoundAndGoWithTheirSender() throws Exception {
    var never = new Id(new Author("ghost", 1), 0);
    try (var raw = RawSocket.reading(target, token("dangler"), STORY)) {
      for (int nonce = 0; nonce < 600; nonce++) {
        var edit =
            new Edit.Insert(
                new Author("dangler", nonce), 0, null, never, Side.RIGHT, "x".repeat(10_000));
        raw.send(new Request.Offer(SUBSCRIPTION_ID, true, Batch.encode(List.of(edit))));
      }
      assertThat(raw.await(Reply.Refused.class).retryable()).isTrue();
      assertThat(cluster.metric(target, "quillhouse_held_bytes")).isLessThanOrEqualTo(4 << 20);
    }
    eventually(() -> assertThat(cluster.metric(target, "quillhouse_held_bytes")).isZero());
  }

  @Test
  void idleCallersCannotKeepANodeOut() throws IOException {
    var squatters = new ArrayList<RawSocket>();
    try {
      while (squatters.size() < 400) {
        squatters.add(new RawSocket(cluster.node("n2"), 1));
      }
      cluster.restart(cluster.node("n3"));
      eventually(() ->
          assertThat(cluster.metric(cluster.node("n3"), "quillhouse_peers_reachable"))
              .isEqualTo(2));
    } finally {
      for (RawSocket squatter : squatters) {
        squatter.close();
      }
    }
  }

  private void dawdle(RawSocket raw, byte[] beginning) {
    dawdlers.add(raw);
    raw.write(beginning);
    Thread.startVirtualThread(() -> {
      while (raw.write("x")) {
        LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
      }
    });
  }

  private double dismissals(String reason) {
    return cluster.metric(target, "quillhouse_dismissals_total{reason=\"" + reason + "\"");
  }

  private String token(String user) {
    return token(user, UserRole.REPORTER);
  }

  private String token(String user, UserRole role) {
    return new Tokens(secret, InstantSource.system()).issue(user, role, Duration.ofHours(1));
  }

  private byte[] noise(int length) {
    var bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private static Request offer(Author author, String text) {
    var edit = new Edit.Insert(author, 0, null, null, Side.RIGHT, text);
    return new Request.Offer(SUBSCRIPTION_ID, true, Batch.encode(List.of(edit)));
  }
}
