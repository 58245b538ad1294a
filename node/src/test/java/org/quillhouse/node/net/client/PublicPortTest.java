package org.quillhouse.node.net.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.node.TestConfigs;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.http.Router;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.net.DropCounters;
import org.quillhouse.node.net.DropReason;
import org.quillhouse.node.net.RecordingReceiver;
import org.quillhouse.node.token.Tokens;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.Receiver;
import org.quillhouse.sync.node.access.AccessPolicy;
import org.quillhouse.sync.quota.Quota;
import org.quillhouse.sync.quota.Quotas;

/// The I/O loops and the core's loop on real sockets, with a test in the place of the core's
/// decisions.
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@ParameterizedClass(name = "with {0} I/O threads")
@ValueSource(ints = {0, 2})
final class PublicPortTest {
  private final List<Throwable> broken = new CopyOnWriteArrayList<>();
  private final CoreLoop core = new CoreLoop(broken::add);
  private final BlockingQueue<Connection> accepted = new LinkedBlockingQueue<>();
  private final List<Socket> sockets = new ArrayList<>();
  private final DropCounters drops = new DropCounters();
  private final RecordingReceiver ear = new RecordingReceiver();
  private final NodeConfig config;
  private final PublicPort port;
  private final int ioThreads;
  private volatile Receiver receiver = ear;

  PublicPortTest(int ioThreads, @TempDir Path dir) throws IOException {
    this.ioThreads = ioThreads;
    config = TestConfigs.found(dir, false).getFirst();
    var echo =
        Route.open("/echo/{word}", request -> ApiResponse.text("<" + request.name("word") + ">"));
    var quotas = new Quotas(Map.of(), 512L << 20, () -> 0, new Quota(1 << 30));
    var router =
        new Router(
            List.of(echo),
            new Tokens(config.secret(), InstantSource.system()),
            new AccessPolicy(AccessPolicy.Archivings.NONE),
            quotas);
    var plan = new PublicPort.Plan(null, router::serve, this::accept, quotas, drops);
    port = new PublicPort(core, plan, ioThreads, PortLimits.ofThisProcess());
    port.listen(config.address());
  }

  @AfterEach
  void stop() throws IOException {
    assertThat(broken).isEmpty();
    receiver = listening(_ -> {});
    for (Socket socket : sockets) {
      socket.close();
    }
    while (port.connections() > 0 || port.unsentBytes() != 0 || port.unfinishedBytes() != 0) {
      LockSupport.parkNanos(1_000_000);
    }
    port.stop();
    core.stop();
  }

  @Test
  void aRequestWaitsForTheCoreOnlyIfThereIsNoOtherThread() throws IOException {
    var mayGoOn = new CompletableFuture<String>();
    if (ioThreads > 0) {
      core.execute(mayGoOn::join);
    }
    try {
      Socket caller = open();
      String request = "GET /echo/hello HTTP/1.1\r\nConnection: close\r\n\r\n";
      caller.getOutputStream().write(request.getBytes(US_ASCII));

      assertThat(new String(caller.getInputStream().readAllBytes(), US_ASCII)).endsWith("<hello>");
    } finally {
      mayGoOn.complete("");
    }
  }

  @Test
  void aLaptopsLastMessagesAreDeliveredBeforeItsClose() throws Exception {
    Socket laptop = connect();
    for (int i = 0; i < 100; i++) {
      laptop.getOutputStream().write(frame(i));
    }
    laptop.close();

    ear.closed.get();
    assertThat(ear.messages).hasSize(100).last().isEqualTo(new byte[] {99});
  }

  @Test
  void whatAStalledReaderHasNotTakenIsCountedAndLaterArrivesInOrder() throws Exception {
    Socket laptop = connect();
    laptop.getOutputStream().write(frame(0));
    Connection connection = accepted.take();
    int[] lengths = {4, 125, 126, 65_535, 65_536};
    int count = 500;
    long total = 0;
    for (int i = 0; i < count; i++) {
      byte[] message = ByteBuffer.allocate(lengths[i % lengths.length]).putInt(i).array();
      total += message.length;
      core.await(done -> {
        connection.send(message);
        core.schedule(0, () -> done.accept(true));
      });
    }

    assertThat(core.ask(connection::queuedBytes)).isBetween(total / 2, total);

    var in = new DataInputStream(laptop.getInputStream());
    for (int i = 0; i < count; i++) {
      assertThat(in.readUnsignedByte()).isEqualTo(0x82);
      int code = in.readUnsignedByte();
      long length = code < 126 ? code : code == 126 ? in.readUnsignedShort() : in.readLong();
      assertThat(length).isEqualTo(lengths[i % lengths.length]);
      assertThat(ByteBuffer.wrap(in.readNBytes((int) length)).getInt()).isEqualTo(i);
    }
    while (core.ask(connection::queuedBytes) != 0) {
      LockSupport.parkNanos(1_000_000);
    }
  }

  @Test
  void broadcastsAndDeferredMessagesKeepTheirPlaceAmongAConnectionsOtherMessagesUpToItsClose()
      throws Exception {
    Socket laptop = connect();
    laptop.getOutputStream().write(frame(0));
    Connection connection = accepted.take();

    core.execute(() -> sendOneInEachTurn(connection, 0));

    for (int i = 0; i < 99; i++) {
      assertThat(laptop.getInputStream().readNBytes(3)).containsExactly(0x82, 1, i);
    }
  }

  @Test
  void aDeferredMessageThatNothingFollowsStillArrives() throws Exception {
    Socket laptop = connect();
    laptop.getOutputStream().write(frame(0));
    Connection connection = accepted.take();

    for (int i = 0; i < 2; i++) {
      byte[] message = {(byte) i};
      core.execute(() -> connection.sendDeferred(message));

      assertThat(laptop.getInputStream().readNBytes(3)).containsExactly(0x82, 1, i);
    }
  }

  private void sendOneInEachTurn(Connection connection, int number) {
    if (number % 5 == 0) {
      connection.send(new byte[] {(byte) number});
    } else if (number % 3 == 0) {
      connection.sendDeferred(new byte[] {(byte) number});
    } else {
      connection.broadcast(new byte[] {(byte) number});
    }
    if (number == 98) {
      connection.close();
    } else {
      core.schedule(0, () -> sendOneInEachTurn(connection, number + 1));
    }
  }

  @Test
  void aFloodWaitsInItsOwnSocketAndOthersPassIt() throws Exception {
    var handled = new AtomicLong();
    var mostWaiting = new AtomicLong();
    var passed = new LinkedBlockingQueue<Long>();
    receiver =
        listening(message -> {
          mostWaiting.accumulateAndGet(core.queuedBytes(), Math::max);
          if (message[0] == 1) {
            passed.add(core.queuedBytes());
          }
          handled.incrementAndGet();
          LockSupport.parkNanos(50_000);
        });
    Socket flooder = connect();
    Socket typist = connect();
    var flood = ByteBuffer.allocate(7 * 100_000);
    while (flood.hasRemaining()) {
      flood.put(frame(0));
    }
    Thread.startVirtualThread(() -> {
      try {
        flooder.getOutputStream().write(flood.array());
      } catch (IOException testIsOver) {
        // The flood need not finish.
      }
    });

    long mostPassed = 0;
    while (handled.get() < 10_000) {
      typist.getOutputStream().write(frame(1));
      mostPassed = Math.max(mostPassed, passed.take());
    }

    assertThat(mostPassed).as("one-byte messages that a keystroke overtook").isGreaterThan(100);
    assertThat(mostWaiting.get()).as("one-byte messages held at once").isLessThan(6000);
  }

  @Test
  void aUserWithManyConnectionsHasOneTurnLikeAnyOther() throws Exception {
    var handled = new LinkedBlockingQueue<Byte>();
    receiver = listening(message -> handled.add(message[0]));
    var inFlight = new ArrayList<Socket>();
    while (inFlight.size() < 21) {
      inFlight.add(connect());
      inFlight.getLast().getOutputStream().write(frame(0));
      handled.take();
      Connection connection = accepted.take();
      String user = inFlight.size() < 21 ? "mallory" : "ana";
      core.execute(() -> connection.identify(user));
    }
    Socket typist = inFlight.removeLast();
    receiver =
        listening(message -> {
          LockSupport.parkNanos(message[0] == 0 ? 20_000_000 : 0);
          handled.add(message[0]);
        });

    for (Socket socket : inFlight) {
      socket.getOutputStream().write(ByteBuffer.allocate(14).put(frame(0)).put(frame(0)).array());
    }
    for (int i = 0; i < 3; i++) {
      handled.take();
    }
    typist.getOutputStream().write(frame(1));

    int passedHer = 0;
    while (handled.take() == 0) {
      passedHer++;
    }
    assertThat(passedHer).isLessThan(inFlight.size() / 2);
    receiver = ear;
  }

  @Test
  void manyWaitingLaptopsAreServedTogetherWhenLoopTurnsAreLong() throws Exception {
    var turns = new AtomicLong();
    var handledInTurn = new LinkedBlockingQueue<Long>();
    receiver =
        listening(_ -> {
          LockSupport.parkNanos(1_000_000);
          handledInTurn.add(turns.get());
        });
    var inFlight = new ArrayList<Socket>();
    while (inFlight.size() < 40) {
      inFlight.add(connect());
    }
    core.execute(() -> dawdle(turns));

    for (Socket laptop : inFlight) {
      laptop.getOutputStream().write(frame(0));
    }

    var turnsTaken = new HashSet<Long>();
    for (int i = 0; i < inFlight.size(); i++) {
      turnsTaken.add(handledInTurn.take());
    }
    turns.set(Long.MIN_VALUE);
    assertThat(turnsTaken).hasSizeLessThan(inFlight.size() / 2);
  }

  @Test
  void aMessageMayBeFragmentedButNotIntoManyTinyParts() throws Exception {
    connect().getOutputStream().write(inParts(100));
    connect().getOutputStream().write(inParts(2_000));

    while (drops.count(DropReason.MALFORMED) == 0 || ear.messages.isEmpty()) {
      LockSupport.parkNanos(1_000_000);
    }
    assertThat(ear.messages).containsExactly(new byte[100]);
  }

  @Test
  void aBodyMayBeChunkedButNotIntoManyTinyParts() throws Exception {
    IntFunction<byte[]> request =
        chunks ->
            ("GET /echo/one HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
                    + "1\r\na\r\n".repeat(chunks)
                    + "0\r\n\r\n")
                .getBytes(US_ASCII);
    Socket client = open();
    var in = new DataInputStream(client.getInputStream());
    for (int i = 0; i < 5; i++) {
      client.getOutputStream().write(request.apply(100));
      var answer = new StringBuilder();
      while (answer.indexOf("<one>") < 0) {
        answer.append((char) in.readUnsignedByte());
      }
    }

    open().getOutputStream().write(request.apply(2_000));

    while (drops.count(DropReason.MALFORMED) == 0) {
      LockSupport.parkNanos(1_000_000);
    }
  }

  @Test
  void pipelinedRequestsAreAnsweredInOrder() throws IOException {
    Socket client = open();
    client
        .getOutputStream()
        .write(
"""
GET /echo/one HTTP/1.1

HEAD /echo/two HTTP/1.1

GET /echo/%zz HTTP/1.1

GET /echo/three HTTP/1.0

"""
                .replace("\n", "\r\n")
                .getBytes(US_ASCII));

    assertThat(new String(client.getInputStream().readAllBytes(), US_ASCII))
        .containsSubsequence("200", "<one>", "200", "400", "200", "<three>")
        .doesNotContain("<two>");
  }

  private Receiver accept(Connection connection) {
    accepted.add(connection);
    return new Receiver() {
      @Override
      public void onMessage(byte[] message) {
        receiver.onMessage(message);
      }

      @Override
      public void onClosed() {
        receiver.onClosed();
      }
    };
  }

  private static Receiver listening(Consumer<byte[]> onMessage) {
    return new Receiver() {
      @Override
      public void onMessage(byte[] message) {
        onMessage.accept(message);
      }

      @Override
      public void onClosed() {}
    };
  }

  /// One message of `count` zeros, each in a frame of its own.
  private static byte[] inParts(int count) {
    var frames = ByteBuffer.allocate(7 * count);
    for (int i = 0; i < count; i++) {
      int kind = (i == 0 ? 0x02 : 0) | (i == count - 1 ? 0x80 : 0);
      frames.put(new byte[] {(byte) kind, (byte) 0x81, 0, 0, 0, 0, 0});
    }
    return frames.array();
  }

  private Socket open() throws IOException {
    sockets.add(new Socket(config.address().host(), config.address().port()));
    return sockets.getLast();
  }

  /// Makes each of the core's turns last a tenth of a second, until `turns` is made negative.
  private void dawdle(AtomicLong turns) {
    if (turns.incrementAndGet() > 0) {
      LockSupport.parkNanos(100_000_000);
      core.schedule(0, () -> dawdle(turns));
    }
  }

  private Socket connect() throws IOException {
    Socket socket = open();
    socket.setTcpNoDelay(true);
    socket
        .getOutputStream()
        .write(
"""
GET /sync HTTP/1.1
Connection: Upgrade
Upgrade: websocket
Sec-WebSocket-Version: 13
Sec-WebSocket-Key: a2V5

"""
                .replace("\n", "\r\n")
                .getBytes(US_ASCII));
    var head = new StringBuilder();
    var in = new DataInputStream(socket.getInputStream());
    while (head.indexOf("\r\n\r\n") < 0) {
      head.append((char) in.readUnsignedByte());
    }
    return socket;
  }

  /// A message of one byte, with a mask that changes nothing.
  private static byte[] frame(int content) {
    return new byte[] {(byte) 0x82, (byte) 0x81, 0, 0, 0, 0, (byte) content};
  }
}
