package org.quillhouse.node.net.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Netty's codec is the oracle: it writes the streams, and reads them too.
final class FrameReaderTest {
  private static final int MAX_BYTES = 200_000;
  private static final int[] LENGTHS = {0, 1, 2, 3, 5, 40, 125, 126, 127, 300, 65_535, 65_536};

  @Test
  void aStreamGivesWhatNettyReadsHoweverItIsCutIntoReads() {
    for (int seed = 0; seed < 300; seed++) {
      var random = new SplittableRandom(seed);
      byte[] stream = streamOf(random, new ArrayList<>());

      assertThat(read(stream, random)).as("seed " + seed).isEqualTo(readByNetty(stream));
    }
  }

  @Test
  void aStreamWithADamagedHeaderGivesNoMessageThatNettyDoesNot() {
    int refused = 0;
    for (int seed = 0; seed < 2_000; seed++) {
      var random = new SplittableRandom(seed);
      var starts = new ArrayList<Integer>();
      byte[] stream = streamOf(random, starts);
      stream[starts.get(random.nextInt(starts.size())) + random.nextInt(4)] ^=
          (byte) (1 << random.nextInt(8));

      List<String> heard = read(stream, random);

      refused += heard.removeIf(event -> event.startsWith("refused")) ? 1 : 0;
      heard.remove("close");
      assertThat(heard).as("seed " + seed).isEqualTo(readByNetty(stream));
    }
    assertThat(refused).isBetween(500, 1_900);
  }

  @ParameterizedTest
  @CsvSource({
    "820100, 1002", // Not masked.
    "c28100000000ff, 1002", // A reserved bit.
    "808100000000ff, 1002", // It goes on with no message.
    "028100000000ff828100000000ff, 1002", // A message inside another.
    "098000000000, 1002", // A ping in fragments.
    "89fe0100, 1002", // A long ping.
    "82fe0001, 1002", // A length that has a shorter form.
    "82ff8000000000000000, 1002", // A negative length.
    "818100000000ff, 1003", // Text.
    "82ff0000000000030d41, 1009", // One byte too many,
    "028100000000ff80ff0000000000030d40, 1009", // and the same in two fragments.
    "028100000000ff80ff7fffffffffffffff, 1009"
  })
  void aBadFrameIsRefusedAtItsHeaderAndNothingAfterItIsRead(String hex, int status) {
    byte[] stream = HexFormat.of().parseHex(hex + "828100000000ff");

    assertThat(read(stream, new SplittableRandom(1))).containsExactly("refused " + status);
  }

  private static byte[] streamOf(SplittableRandom random, List<Integer> starts) {
    var frames = new ArrayList<WebSocketFrame>();
    for (int message = random.nextInt(1, 6); message > 0; message--) {
      int count = random.nextBoolean() ? 1 : random.nextInt(2, 4);
      for (int i = 0; i < count; i++) {
        if (random.nextInt(4) == 0) {
          ByteBuf payload = bytes(random, random.nextInt(126));
          frames.add(
              random.nextBoolean()
                  ? new PingWebSocketFrame(payload)
                  : new PongWebSocketFrame(payload));
        }
        ByteBuf payload = bytes(random, LENGTHS[random.nextInt(LENGTHS.length)]);
        frames.add(
            i == 0
                ? new BinaryWebSocketFrame(count == 1, 0, payload)
                : new ContinuationWebSocketFrame(i == count - 1, 0, payload));
      }
    }
    var encoder = new EmbeddedChannel(new WebSocket13FrameEncoder(random::nextInt));
    var stream = new ByteArrayOutputStream();
    for (WebSocketFrame frame : frames) {
      starts.add(stream.size());
      encoder.writeOutbound(frame);
      for (ByteBuf part; (part = encoder.readOutbound()) != null; part.release()) {
        stream.writeBytes(ByteBufUtil.getBytes(part));
      }
    }
    return stream.toByteArray();
  }

  private static ByteBuf bytes(SplittableRandom random, int length) {
    var bytes = new byte[length];
    random.nextBytes(bytes);
    return Unpooled.wrappedBuffer(bytes);
  }

  private static List<String> read(byte[] stream, SplittableRandom random) {
    var heard = new Heard();
    var reader = new FrameReader(heard, MAX_BYTES);
    for (int at = 0; at < stream.length; ) {
      int length = Math.min(stream.length - at, 1 + random.nextInt(1 << random.nextInt(15)));
      reader.read(Unpooled.wrappedBuffer(stream, at, length));
      at += length;
    }
    return heard.events;
  }

  /// Up to the first frame that ends a laptop's connection.
  private static List<String> readByNetty(byte[] stream) {
    var decoder = new EmbeddedChannel(new WebSocket13FrameDecoder(true, false, MAX_BYTES));
    try {
      decoder.writeInbound(Unpooled.copiedBuffer(stream));
    } catch (CorruptedWebSocketFrameException _) {
      // The frames before it are still in the channel.
    }
    var heard = new Heard();
    var message = new ByteArrayOutputStream();
    for (WebSocketFrame frame; (frame = decoder.readInbound()) != null; ) {
      byte[] payload = ByteBufUtil.getBytes(frame.content());
      frame.release();
      if (frame instanceof CloseWebSocketFrame || frame instanceof TextWebSocketFrame) {
        break;
      } else if (frame instanceof PingWebSocketFrame) {
        heard.onPing(payload);
      } else if (frame instanceof PongWebSocketFrame) {
        heard.onPong(payload);
      } else if (message.size() + payload.length > MAX_BYTES) {
        break;
      } else {
        message.writeBytes(payload);
        if (frame.isFinalFragment()) {
          heard.onMessage(message.toByteArray());
          message.reset();
        }
      }
    }
    decoder.finishAndReleaseAll();
    return heard.events;
  }

  private static final class Heard implements FrameReader.Listener {
    final List<String> events = new ArrayList<>();

    @Override
    public void onMessage(byte[] message) {
      note("message", message);
    }

    @Override
    public void onContinuation() {}

    @Override
    public void onPing(byte[] payload) {
      note("ping", payload);
    }

    @Override
    public void onPong(byte[] payload) {
      note("pong", payload);
    }

    @Override
    public void onClose() {
      events.add("close");
    }

    @Override
    public void onViolation(WebSocketCloseStatus status) {
      events.add("refused " + status.code());
    }

    private void note(String kind, byte[] bytes) {
      events.add(kind + " " + bytes.length + " " + Arrays.hashCode(bytes));
    }
  }
}
