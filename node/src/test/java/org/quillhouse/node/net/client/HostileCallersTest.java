package org.quillhouse.node.net.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelPipeline;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.node.TestConfigs;
import org.quillhouse.node.api.EditorRoutes;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.BodyLimits;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.http.Router;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.net.DropCounters;
import org.quillhouse.node.net.DropReason;
import org.quillhouse.node.net.RecordingReceiver;
import org.quillhouse.node.token.Tokens;
import org.quillhouse.sync.UserRole;
import org.quillhouse.sync.node.access.AccessPolicy;
import org.quillhouse.sync.node.access.UserAction;
import org.quillhouse.sync.quota.Limit;
import org.quillhouse.sync.quota.Quota;
import org.quillhouse.sync.quota.Quotas;

/// Callers who try to confuse the public port, or to make it hold what it does not count. They use
/// real sockets, and each test ends by checking that every quota has all back.
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class HostileCallersTest {
  private static final int UNAUTHENTICATED = 8;
  private static final int QUOTA_BYTES = 1_000_000;
  private static final int NO_HURRY_MILLIS = 600_000;
  private static final String SMUGGLED = "GET /echo/smuggled HTTP/1.1\r\n\r\n";
  private static final String LAST = "GET /echo/last HTTP/1.1\r\nConnection: close\r\n\r\n";
  private static final String UPGRADE =
      """
      GET /sync HTTP/1.1
      Connection: Upgrade
      Upgrade: websocket
      Sec-WebSocket-Version: 13
      Sec-WebSocket-Key: a2V5

      """
          .replace("\n", "\r\n");

  private final CoreLoop core = new CoreLoop(_ -> {});
  private final DropCounters drops = new DropCounters();
  private final Quotas quotas =
      new Quotas(
          Map.of(
              Limit.UNFINISHED_BYTES, (long) QUOTA_BYTES, Limit.QUEUED_BYTES, (long) QUOTA_BYTES),
          8L * QUOTA_BYTES,
          () -> 0,
          new Quota(1 << 30));
  private final Quota unfinished = quotas.get(Limit.UNFINISHED_BYTES);
  private final UnpooledByteBufAllocator buffers = new UnpooledByteBufAllocator(true);
  private final BlockingQueue<ChannelPipeline> pipelines = new LinkedBlockingQueue<>();
  private final RecordingReceiver ear = new RecordingReceiver();
  private final List<String> echoed = new CopyOnWriteArrayList<>();
  private final AtomicInteger slowRequests = new AtomicInteger();
  private final CompletableFuture<ApiResponse> slowAnswer = new CompletableFuture<>();
  private final List<Socket> sockets = new ArrayList<>();
  private final NodeConfig config;
  private final String mallory;
  private final PublicPort port;

  HostileCallersTest(@TempDir Path dir) {
    config = TestConfigs.found(dir, false).getFirst();
    var tokens = new Tokens(config.secret(), InstantSource.system());
    mallory =
        "Authorization: Bearer "
            + tokens.issue("mallory", UserRole.REPORTER, Duration.ofHours(1))
            + "\r\n";
    Route.Handler slow =
        _ -> {
          slowRequests.incrementAndGet();
          return slowAnswer.join();
        };
    var routes = new ArrayList<>(new EditorRoutes(false).routes());
    routes.add(Route.open("/echo/{word}", request -> echo(request.name("word"))));
    routes.add(Route.open("/slow", slow));
    routes.add(Route.put("/api/slow", UserAction.EDIT, slow).taking(BodyLimits.TEXT_BYTES));
    routes.add(
        Route.put("/api/length", UserAction.EDIT, request -> echo("" + request.raw().body().length))
            .taking(BodyLimits.TEXT_BYTES));
    var router = new Router(routes, tokens, new AccessPolicy(AccessPolicy.Archivings.NONE), quotas);
    var plan =
        new PublicPort.Plan(
            null,
            (pipeline, client) -> {
              pipeline.channel().config().setAllocator(buffers);
              router.serve(pipeline, client);
              // The only I/O loop is the core's, so by then the socket is registered.
              core.eventLoop().execute(() -> pipelines.add(pipeline));
            },
            _ -> ear,
            quotas,
            drops);
    var limits = new PortLimits(UNAUTHENTICATED, 32, QUOTA_BYTES, NO_HURRY_MILLIS, NO_HURRY_MILLIS);
    port = new PublicPort(core, plan, 0, limits);
    port.listen(config.address());
  }

  @AfterEach
  void allIsGivenBack() throws IOException {
    slowAnswer.complete(ApiResponse.text(""));
    for (Socket socket : sockets) {
      socket.close();
    }
    await(() -> port.connections() == 0);
    await(() -> quotas.all().values().stream().allMatch(quota -> quota.used() == 0));
    port.stop();
    core.stop();
  }

  @ParameterizedTest
  @ValueSource(strings = {"x", "100-continue", "x\r\nExpect: 100-continue", "100-continue, x"})
  void aBodyIsNeverTakenForARequestWhateverIsExpected(String expected) throws IOException {
    String head = "GET /echo/first HTTP/1.1\r\nExpect: " + expected + "\r\nContent-Length: ";

    answersTo(head + SMUGGLED.length() + "\r\n\r\n" + SMUGGLED + LAST);

    assertThat(echoed).containsExactly("first", "last");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HTTP/1.1\r\nContent-Length: 36\r\nTransfer-Encoding: chunked",
        "HTTP/1.1\r\nTransfer-Encoding: chunked\r\nContent-Length: 36",
        "HTTP/1.1\r\nContent-Length: 5\r\nContent-Length: 36",
        "HTTP/1.0\r\nConnection: keep-alive\r\nContent-Length: 5\r\nContent-Length: 36",
        "HTTP/1.0\r\nConnection: keep-alive\r\nTransfer-Encoding: chunked",
        "HTTP/1.1\r\nContent-Length: 5, 5",
        "HTTP/1.1\r\nContent-Length: +5",
        "HTTP/1.1\r\nContent-Length : 5",
        "HTTP/1.1\r\nX: a\nContent-Length: 5",
        "HTTP/1.1\r\nX: a\rContent-Length: 5",
        "HTTP/1.1\r\nTransfer-Encoding: identity",
        "HTTP/1.1\r\nTransfer-Encoding: gzip, chunked",
        "HTTP/1.1\r\nTransfer-Encoding: chunked, identity",
        "HTTP/1.1\r\nTransfer-Encoding: chunked\r\nTransfer-Encoding: chunked",
        "HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1\nx",
        "HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1;a\nb\r\nx",
        "HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nxyz",
        "HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n100000000",
        "HTTP/1.1\r\nSec-WebSocket-Key1: a\r\nSec-WebSocket-Key2: b",
        "HTTP/2.0\r\nContent-Length: 5"
      })
  void aRequestWhoseLengthIsInDoubtIsRefusedAndIsTheLast(String rest) throws IOException {
    String answers = answersTo("GET /echo/first " + rest + "\r\n\r\n0\r\n\r\n" + SMUGGLED + LAST);

    assertThat(answers).startsWith("HTTP/1.1 400").containsOnlyOnce("HTTP/1.1 ");
    assertThat(echoed).isEmpty();
  }

  @Test
  void answersKeepToTheirRequestsWhenACallerWaitsToBeToldToGoOn() throws IOException {
    Socket caller = open();
    send(caller, "GET /slow HTTP/1.1\r\n\r\n");
    await(() -> slowRequests.get() == 1);
    slowAnswer.complete(ApiResponse.text(""));
    send(caller, "HEAD /echo/two HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n");

    assertThat(headFrom(caller)).startsWith("HTTP/1.1 200");
    assertThat(headFrom(caller)).startsWith("HTTP/1.1 100");
    send(caller, "x" + LAST);
    assertThat(restFrom(caller)).doesNotContain("<two>").endsWith("<last>");
  }

  @Test
  void theShippedBalancerGivesNoClientAnothersConnection() throws IOException {
    String shipped = Files.readString(Path.of("../deploy/haproxy.cfg"));

    assertThat(shipped.substring(0, shipped.indexOf("\nfrontend"))).contains("  http-reuse never");
    assertThat(shipped).containsOnlyOnce("http-reuse");
  }

  @Test
  void theShippedBalancerEndsATrickledRequestAndStartsWithoutANodesName() throws IOException {
    String shipped = Files.readString(Path.of("../deploy/haproxy.cfg"));

    assertThat(shipped.substring(0, shipped.indexOf("\nfrontend")))
        .contains("  timeout http-request ", "  default-server init-addr last,libc,none");
  }

  /// From 2.8 on, HAProxy offers HTTP/2 unless it is told otherwise.
  @Test
  void theShippedBalancerGivesEachWebSocketAConnectionOfItsOwn() throws IOException {
    assertThat(Files.readAllLines(Path.of("../deploy/haproxy.cfg")))
        .filteredOn(line -> line.strip().startsWith("bind "))
        .isNotEmpty()
        .allMatch(line -> line.endsWith(" alpn http/1.1"));
  }

  @Test
  void aRequestHasAtMostAHundredHeaders() throws IOException {
    assertThat(answersTo("GET /echo/x HTTP/1.1\r\n" + "a:b\r\n".repeat(101) + "\r\n" + LAST))
        .startsWith("HTTP/1.1 431");
  }

  @Test
  void requestsThatWaitTheirTurnCountWithTheirHeadersObjects() throws IOException {
    String request = "GET /slow HTTP/1.1\r\n" + "a:b\r\n".repeat(90) + "\r\n";

    send(open(), "GET /slow HTTP/1.1\r\n\r\n" + request);
    await(() -> slowRequests.get() == 1);

    await(() -> unfinished.heldBy(Quotas.NOBODY) > 90 * 130);
  }

  @Test
  void anAbandonedPutCountsUntilItsHandlerHasEnded() throws Exception {
    String put =
        "PUT /api/slow HTTP/1.1\r\n"
            + mallory
            + "Content-Length: 200000\r\n\r\n"
            + "x".repeat(200_000);

    for (int i = 1; i <= 5; i++) {
      int sent = i;
      Socket caller = open();
      try {
        send(caller, put);
      } catch (IOException _) {
        // There is no room for it.
      }
      await(() -> slowRequests.get() == sent || quotas.refusals(Limit.UNFINISHED_BYTES) > 0);
      pipelines.take().close().syncUninterruptibly();
    }

    assertThat(slowRequests).as("bodies in half of a megabyte").hasValue(2);
  }

  @Test
  void aPutThatFindsNoRoomWhileItArrivesIsToldNotNow() throws IOException {
    String head = "PUT /api/length HTTP/1.1\r\n" + mallory + "Content-Length: 1000000\r\n\r\n";
    unfinished.add("mallory", QUOTA_BYTES / 2);

    String answer = answersTo(head + "x".repeat(12_000));

    unfinished.giveBack("mallory", QUOTA_BYTES / 2);
    assertThat(answer).startsWith("HTTP/1.1 503").contains("Retry-After");
  }

  @Test
  void soIsASlowClientThatReadsNothingUntilItHasSentAll() throws Exception {
    String head = "PUT /api/length HTTP/1.1\r\n" + mallory + "Content-Length: 360000\r\n\r\n";
    unfinished.add("mallory", QUOTA_BYTES / 2);
    Socket caller = open();

    try {
      send(caller, head);
      for (int parts = 0; parts < 30; parts++) {
        send(caller, "x".repeat(12_000));
        Thread.sleep(100);
      }
    } finally {
      unfinished.giveBack("mallory", QUOTA_BYTES / 2);
    }

    assertThat(restFrom(caller)).startsWith("HTTP/1.1 503").contains("Retry-After");
  }

  @Test
  void aScriptMayPutATextALineAtATime() throws IOException {
    String head = "PUT /api/length HTTP/1.1\r\n" + mallory + "Transfer-Encoding: chunked\r\n\r\n";
    String put = head + "3\r\n12\n\r\n".repeat(20_000) + "0\r\n\r\n";

    answersTo(put + put + LAST);

    assertThat(echoed).containsExactly("60000", "60000", "last");
  }

  @Test
  void aPutInTinyChunksIsNotReadOnAtOnce() throws Exception {
    open();
    ChannelPipeline pipeline = pipelines.take();
    String head = "PUT /api/length HTTP/1.1\r\n" + mallory + "Transfer-Encoding: chunked\r\n\r\n";
    var read = Unpooled.copiedBuffer(head + "1\r\na\r\n".repeat(2_000), US_ASCII);

    boolean readsOn =
        core.ask(() ->
            pipeline
                .fireChannelRead(read)
                .fireChannelReadComplete()
                .channel()
                .config()
                .isAutoRead());

    assertThat(readsOn).isFalse();
    await(() -> pipeline.channel().config().isAutoRead());
  }

  /// TLS does this when one read holds two records, and the first gets the connection dropped.
  @Test
  void bytesThatAreHandedOverAfterTheCloseCountForNothing() throws Exception {
    open();
    ChannelPipeline pipeline = pipelines.take();
    String start = "GET /slow HTTP/1.1\r\nContent-Length: 60000\r\n\r\n" + "x".repeat(15_000);

    core.ask(() -> {
      pipeline.close();
      return pipeline.fireChannelRead(Unpooled.copiedBuffer(start, US_ASCII));
    });

    assertThat(unfinished.used()).isZero();
  }

  @Test
  void aBodyThatComesAByteAtATimeKeepsNoBuffers() throws Exception {
    send(open(), "GET /slow HTTP/1.1\r\nContent-Length: 60000\r\n\r\n");
    await(() -> port.unfinishedBytes() > 0);
    ChannelPipeline pipeline = pipelines.take();

    for (int i = 0; i < 200; i++) {
      core.ask(() ->
          pipeline
              .fireChannelRead(buffers.buffer(16 << 10).writeByte(1))
              .fireChannelReadComplete());
    }

    assertThat(buffers.metric().usedDirectMemory()).isLessThan(64 << 10);
  }

  @Test
  void aByteOfTheNextFrameDoesNotKeepALargeFramesBuffer() throws IOException {
    Socket laptop = laptop();

    laptop.getOutputStream().write(frame(300_000, (byte) 0x82, (byte) 0xfe, (byte) 1));

    await(() -> ear.messages.size() == 2);
    await(() -> buffers.metric().usedDirectMemory() < 64 << 10);
  }

  @Test
  void messagesCountUntilTheCoreHasHandledThem() throws Exception {
    laptop();
    ChannelPipeline pipeline = pipelines.take();

    long counted =
        core.ask(() -> {
          pipeline.fireChannelRead(Unpooled.wrappedBuffer(frame(300_000)));
          pipeline.close();
          return quotas.all().values().stream().mapToLong(Quota::used).sum();
        });

    assertThat(counted).isGreaterThan(290_000);
  }

  @Test
  void strangersWhoDoNotReadTheEditorsScriptKeepNobodyFromIt() throws IOException {
    String page = answersTo("GET / HTTP/1.0\r\n\r\n");
    String script =
        Pattern.compile("/assets/[\\w.-]+\\.js").matcher(page).results().toList().get(0).group();
    String request = "GET " + script + " HTTP/1.1\r\n\r\n";

    for (int i = 0; i < UNAUTHENTICATED - 2; i++) {
      Socket stranger = open();
      send(stranger, request.repeat(20));
      assertThat(headFrom(stranger)).startsWith("HTTP/1.1 200");
    }

    assertThat(answersTo("GET " + script + " HTTP/1.0\r\n\r\n")).startsWith("HTTP/1.1 200");
    assertThat(port.unsentBytes()).isLessThan(100_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFloodThroughTheBalancerClosesNoHonestConnection(boolean hasToken) throws IOException {
    Socket notYetHeard = open();
    Socket loadingThePage = open();
    ask(loadingThePage, "X-Forwarded-For: 192.0.2.1\r\n");

    for (int i = 0; i < 5 * UNAUTHENTICATED; i++) {
      // The balancer adds its word after whatever the client has made up.
      ask(open(), "X-Forwarded-For: 10.0.0." + i + ", 192.0.2.2\r\n" + (hasToken ? mallory : ""));
    }

    assertThat(drops.count(DropReason.CROWDED)).isPositive();
    ask(notYetHeard, "");
    ask(loadingThePage, "");
  }

  @Test
  void aUsersReconnectingDoesNotCloseAnHonestNewConnection() throws IOException {
    for (int i = 0; i < UNAUTHENTICATED; i++) {
      ask(open(), mallory);
    }
    Socket honest = open();

    for (int i = 1; i < UNAUTHENTICATED; i++) {
      open();
    }
    await(() -> pipelines.size() == 2 * UNAUTHENTICATED);

    ask(honest, "");
  }

  private ApiResponse echo(String word) {
    echoed.add(word);
    return ApiResponse.text("<" + word + ">");
  }

  private Socket open() throws IOException {
    sockets.add(new Socket(config.address().host(), config.address().port()));
    return sockets.getLast();
  }

  /// A WebSocket whose first message the core has had.
  private Socket laptop() throws IOException {
    Socket socket = open();
    send(socket, UPGRADE);
    assertThat(headFrom(socket)).startsWith("HTTP/1.1 101");
    socket.getOutputStream().write(new byte[] {(byte) 0x82, (byte) 0x81, 0, 0, 0, 0, 1});
    await(() -> ear.messages.size() == 1);
    return socket;
  }

  private String answersTo(String requests) throws IOException {
    Socket caller = open();
    send(caller, requests);
    return restFrom(caller);
  }

  private static void ask(Socket socket, String headers) throws IOException {
    send(socket, "HEAD /echo/x HTTP/1.1\r\n" + headers + "\r\n");
    assertThat(headFrom(socket)).startsWith("HTTP/1.1 200");
  }

  /// A large message, and the start of the next.
  private static byte[] frame(int length, byte... next) {
    var bytes = ByteBuffer.allocate(14 + length + next.length);
    bytes.put((byte) 0x82).put((byte) 0xff).putLong(length);
    return bytes.put(14 + length, next).array();
  }

  private static void send(Socket socket, String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(US_ASCII));
  }

  private static String headFrom(Socket socket) throws IOException {
    var in = new DataInputStream(socket.getInputStream());
    var head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      head.append((char) in.readUnsignedByte());
    }
    return head.toString();
  }

  private static String restFrom(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), US_ASCII);
  }

  private static void await(BooleanSupplier happened) {
    long endNanos = System.nanoTime() + Duration.ofSeconds(45).toNanos();
    while (!happened.getAsBoolean()) {
      assertThat(endNanos - System.nanoTime()).as("time left to wait").isPositive();
      LockSupport.parkNanos(1_000_000);
    }
  }
}
