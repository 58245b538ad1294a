package org.quillhouse.node.net.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.TestConfigs;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.LongBody;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.http.Router;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.net.DropCounters;
import org.quillhouse.node.net.DropReason;
import org.quillhouse.node.net.RecordingReceiver;
import org.quillhouse.node.token.Tokens;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.node.access.AccessPolicy;
import org.quillhouse.sync.quota.Limit;
import org.quillhouse.sync.quota.Quota;
import org.quillhouse.sync.quota.Quotas;

/// Each limit of the public port, made small and then passed, on real sockets.
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("NullAway.Init")
final class PortLimitsTest {
  private static final int UNAUTHENTICATED = 8;
  private static final int LAPTOPS = 3;
  private static final int BYTES = 300_000;
  private static final int LONG_BYTES = 80 << 20;
  private static final int NO_HURRY_MILLIS = 600_000;
  private static final String UPGRADE =
      """
      GET /sync HTTP/1.1
      Connection: Upgrade
      Upgrade: websocket
      Sec-WebSocket-Version: 13
      Sec-WebSocket-Key: a2V5

      """
          .replace("\n", "\r\n");

  private final List<Throwable> broken = new CopyOnWriteArrayList<>();
  private final CoreLoop core = new CoreLoop(broken::add);
  private final DropCounters drops = new DropCounters();
  private final BlockingQueue<Connection> accepted = new LinkedBlockingQueue<>();
  private final List<Socket> sockets = new ArrayList<>();
  private final AtomicInteger longAnswers = new AtomicInteger();
  private final NodeConfig config;
  private PublicPort port;
  private Quotas quotas;
  private long unsentLimitBytes = BYTES;

  PortLimitsTest(@TempDir Path dir) {
    config = TestConfigs.found(dir, false).getFirst();
  }

  @AfterEach
  void nothingIsLeftBehind() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    await(() -> port.connections() + port.unauthenticated() == 0);
    await(() -> port.unsentBytes() == 0 && port.unfinishedBytes() == 0);
    assertThat(broken).isEmpty();
    port.stop();
    core.stop();
  }

  @Test
  void aFloodFromOneAddressPushesOutOnlyItsOwn() throws IOException {
    listen(NO_HURRY_MILLIS);
    Socket slowButHonest = open("127.0.0.1");

    for (int flood = 1; flood <= 5 * UNAUTHENTICATED; flood++) {
      open("127.0.0.2");
      int opened = 1 + flood;
      await(() -> port.unauthenticated() + drops.count(DropReason.CROWDED) == opened);
    }

    assertThat(port.unauthenticated()).isEqualTo(UNAUTHENTICATED);
    assertThat(ask(slowButHonest, "GET /small HTTP/1.1\r\n\r\n")).contains(" 200 ");
  }

  @Test
  void aFullNodeAnswers503AndARefusedLaptopFreesItsSlot() throws Exception {
    listen(NO_HURRY_MILLIS);
    for (int i = 0; i < LAPTOPS; i++) {
      laptop();
    }
    assertThat(ask(open("127.0.0.1"), UPGRADE)).contains(" 503 ").contains("Retry-After");

    core.execute(accepted.take()::close);
    assertThat(sockets.getFirst().getInputStream().read()).as("a close frame").isEqualTo(0x88);

    assertThat(ask(open("127.0.0.1"), UPGRADE)).contains(" 101 ");
  }

  @Test
  void aRequestOrAFrameThatNeverEndsIsHungUpOnAndAQuietLaptopIsNot() throws IOException {
    listen(2_000);
    laptop();
    Socket dawdling = laptop();
    dawdling.getOutputStream().write(startOfFrame(1_000, 10));
    Socket mumbling = open("127.0.0.1");
    mumbling.getOutputStream().write("GET /sm".getBytes(US_ASCII));
    Socket mute = open("127.0.0.1");

    List.of(dawdling, mumbling, mute).forEach(PortLimitsTest::awaitHangUp);

    assertThat(drops.count(DropReason.TOO_SLOW)).isEqualTo(2);
    await(() -> port.connections() == 1);
  }

  @Test
  void anUnauthenticatedClientMayNotBeginALargeFrame() throws IOException {
    listen(NO_HURRY_MILLIS);
    Socket client = open("127.0.0.1");
    ask(client, UPGRADE);

    sendAndAwaitHangUp(client, startOfFrame(900_000, 100_000));

    assertThat(drops.count(DropReason.TOO_LARGE)).isOne();
  }

  @Test
  void aLaptopWithTooMuchHalfSentIsToldSo() throws IOException {
    listen(NO_HURRY_MILLIS);
    Socket laptop = laptop();

    laptop.getOutputStream().write(startOfFrame(900_000, 400_000));

    assertThat(lastWordsTo(laptop)).contains(Limit.UNFINISHED_BYTES.refusal());
    await(() -> port.unfinishedBytes() == 0);
  }

  @Test
  void aLaptopWithTooMuchWaitingForTheCoreIsToldSo() throws IOException {
    listen(NO_HURRY_MILLIS);
    Socket laptop = laptop();
    Quota intake = quotas.get(Limit.INTAKE_BYTES);
    intake.add("others", intake.capacity());

    laptop.getOutputStream().write(startOfFrame(100_000, 100_000));

    assertThat(lastWordsTo(laptop)).contains(Limit.INTAKE_BYTES.refusal());
  }

  @Test
  void largeFramesThatAreHalfThereShareABound() throws IOException {
    listen(NO_HURRY_MILLIS);
    laptop().getOutputStream().write(startOfFrame(900_000, 200_000));
    await(() -> port.unfinishedBytes() >= 200_000);

    sendAndAwaitHangUp(laptop(), startOfFrame(900_000, 200_000));

    assertThat(drops.count(DropReason.CROWDED)).isOne();
  }

  @Test
  void aReaderThatTakesNothingIsDroppedAndLargeAnswersWaitMeanwhile() throws Exception {
    listen(NO_HURRY_MILLIS);
    Socket reader = open("127.0.0.1");
    laptop();
    Connection stalled = accepted.take();
    core.execute(() -> stalled.send(new byte[30 << 20]));
    await(() -> port.unsentBytes() > BYTES);

    String answer = ask(reader, "GET /large HTTP/1.1\r\n\r\n");
    assertThat(answer.contains(" 503 ") || drops.count(DropReason.NOT_READING) > 0).isTrue();

    await(() -> drops.count(DropReason.NOT_READING) == 1 && port.unsentBytes() == 0);
    assertThat(ask(open("127.0.0.1"), "GET /large HTTP/1.1\r\n\r\n")).contains(" 200 ");
  }

  @Test
  @Timeout(60) // Half of the time after which a silent laptop is dropped in any case.
  void deadConnectionsAreDroppedBeforeTheyStopOthersDownloads() throws Exception {
    unsentLimitBytes = 128 << 20;
    listen(NO_HURRY_MILLIS);
    laptop();
    Connection dead = accepted.take();
    core.execute(() -> dead.send(new byte[30 << 20]));

    // The core counts what waits for laptops, and stops their downloads short of either limit.
    quotas.get(Limit.QUEUED_BYTES).add("others", 110 << 20);

    while (drops.count(DropReason.NOT_READING) == 0) {
      Thread.sleep(10);
    }
  }

  @Test
  void requestsMayNotBePipelinedWithoutEnd() throws IOException {
    listen(NO_HURRY_MILLIS);

    sendAndAwaitHangUp(
        open("127.0.0.1"), "GET /small HTTP/1.1\r\n\r\n".repeat(40).getBytes(US_ASCII));

    assertThat(drops.count(DropReason.NOT_READING)).isOne();
  }

  @Test
  void pingsMayNotBeSentWithoutEnd() throws IOException {
    listen(NO_HURRY_MILLIS);
    var pings = ByteBuffer.allocate(6 * 300);
    while (pings.hasRemaining()) {
      pings.put((byte) 0x89).put((byte) 0x80).putInt(0);
    }

    sendAndAwaitHangUp(laptop(), pings.array());

    assertThat(drops.count(DropReason.MALFORMED)).isOne();
  }

  @Test
  void aLongAnswerGivesItsRoomBackOnceWhetherItIsReadOrNot() throws IOException {
    listen(NO_HURRY_MILLIS);
    Socket reader = open("127.0.0.1");
    assertThat(ask(reader, "HEAD /long HTTP/1.1\r\n\r\n")).contains(": " + LONG_BYTES);
    ask(reader, "GET /long HTTP/1.1\r\n\r\n");
    reader.getInputStream().skipNBytes(LONG_BYTES);
    assertThat(ask(reader, "GET /small HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 200 ");
    assertThat(longAnswers).hasValue(0);

    ask(reader, "GET /long HTTP/1.1\r\n\r\n");
    assertThat(longAnswers).hasValue(1);
    reader.close();

    await(() -> port.connections() + port.unauthenticated() == 0 && longAnswers.get() == 0);
  }

  @Test
  @Timeout(60) // Half of the time after which a silent reader is dropped in any case.
  void aDeadReaderGivesUpItsLongAnswerOnceSomebodyIsRefusedOne() throws Exception {
    unsentLimitBytes = 128 << 20;
    listen(NO_HURRY_MILLIS);
    assertThat(ask(open("127.0.0.1"), "GET /long HTTP/1.1\r\n\r\n")).contains(" 200 ");

    while (true) {
      try (Socket next = open("127.0.0.1")) {
        if (ask(next, "GET /long HTTP/1.1\r\n\r\n").contains(" 200 ")) {
          break;
        }
      }
      Thread.sleep(1_000);
    }

    assertThat(drops.count(DropReason.NOT_READING)).isOne();
  }

  /// There is room for one at a time.
  private LongBody longBody() {
    return new LongBody(
        LONG_BYTES,
        Collections.nCopies(LONG_BYTES >> 16, new byte[1 << 16]),
        () ->
            longAnswers.compareAndSet(0, 1)
                ? Optional.of(longAnswers::decrementAndGet)
                : Optional.empty());
  }

  private void listen(int timeoutMillis) {
    var routes =
        List.of(
            Route.open("/long", _ -> ApiResponse.of(ApiResponse.TEXT, longBody())),
            Route.open("/small", _ -> ApiResponse.text("")),
            Route.open("/large", _ -> ApiResponse.text("x".repeat(BYTES / 2))));
    // One user may have half, and to the edge all these laptops are one user's.
    quotas =
        new Quotas(
            Map.of(Limit.UNFINISHED_BYTES, 2L * BYTES), 512L << 20, () -> 0, new Quota(1 << 30));
    var router =
        new Router(
            routes,
            new Tokens(config.secret(), InstantSource.system()),
            new AccessPolicy(AccessPolicy.Archivings.NONE),
            quotas);
    var plan =
        new PublicPort.Plan(
            null,
            router::serve,
            connection -> {
              accepted.add(connection);
              return new RecordingReceiver();
            },
            quotas,
            drops);
    var limits =
        new PortLimits(UNAUTHENTICATED, LAPTOPS, unsentLimitBytes, timeoutMillis, timeoutMillis);
    port = new PublicPort(core, plan, 0, limits);
    port.listen(config.address());
  }

  private Socket open(String from) throws IOException {
    var own = InetAddress.getByName(from);
    sockets.add(new Socket(config.address().host(), config.address().port(), own, 0));
    return sockets.getLast();
  }

  /// A WebSocket whose first message the core has had.
  private Socket laptop() throws IOException {
    int before = accepted.size();
    Socket socket = open("127.0.0.1");
    assertThat(ask(socket, UPGRADE)).contains(" 101 ");
    socket.getOutputStream().write(new byte[] {(byte) 0x82, (byte) 0x81, 0, 0, 0, 0, 1});
    await(() -> accepted.size() > before);
    return socket;
  }

  /// Returns the head of the answer.
  private static String ask(Socket socket, String request) throws IOException {
    socket.getOutputStream().write(request.getBytes(US_ASCII));
    var in = new DataInputStream(socket.getInputStream());
    var head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      head.append((char) in.readUnsignedByte());
    }
    return head.toString();
  }

  private static String lastWordsTo(Socket laptop) throws IOException {
    return new String(laptop.getInputStream().readAllBytes(), US_ASCII);
  }

  private static byte[] startOfFrame(int length, int sent) {
    var frame = ByteBuffer.allocate(14 + sent).put((byte) 0x82);
    return length < 65_536
        ? frame.put((byte) 0xfe).putShort((short) length).array()
        : frame.put((byte) 0xff).putLong(length).array();
  }

  private static void sendAndAwaitHangUp(Socket socket, byte[] bytes) throws IOException {
    try {
      socket.getOutputStream().write(bytes);
    } catch (SocketException _) {
      return;
    }
    awaitHangUp(socket);
  }

  private static void awaitHangUp(Socket socket) {
    try {
      socket.getInputStream().readAllBytes();
    } catch (IOException _) {
      // A reset is as good as an end.
    }
  }

  private static void await(BooleanSupplier happened) {
    while (!happened.getAsBoolean()) {
      LockSupport.parkNanos(1_000_000);
    }
  }
}
