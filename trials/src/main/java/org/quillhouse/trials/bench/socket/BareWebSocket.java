package org.quillhouse.trials.bench.socket;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.net.DirectWriter;

/// One end of a WebSocket that carries whole binary messages. It trusts the other end, and lives on
/// its channel's event loop.
///
/// It frames messages itself, since Netty's codec would add a buffer and an object to each, and a
/// yardstick must cost as little as it can.
public abstract class BareWebSocket extends ByteToMessageDecoder {
  private static final byte WHOLE_BINARY_MESSAGE = (byte) 0x82;
  private static final int TWO_BYTE_LENGTH = 126;
  private static final int EIGHT_BYTE_LENGTH = 127;
  private static final int MASK_BYTES = 4;
  private static final int MAX_HEADER_BYTES = 14;

  /// What a client asks for, or null at a server.
  private final @Nullable String path;

  private @Nullable DirectWriter writer;
  private @Nullable Channel channel;
  private ByteBuffer unsent = ByteBuffer.allocate(64);
  private boolean isOpen;

  protected BareWebSocket(@Nullable String path) {
    this.path = path;
  }

  protected abstract void onOpen(String requested);

  protected abstract void onMessage(byte[] message);

  /// A server's answer to a plain GET, or nothing for 404.
  protected Optional<String> answer(String requested) {
    return Optional.empty();
  }

  /// Keeps a message for the next [#flush].
  public final void add(byte[] message) {
    if (unsent.remaining() < message.length + MAX_HEADER_BYTES) {
      int needed = unsent.position() + message.length + MAX_HEADER_BYTES;
      unsent = ByteBuffer.allocate(2 * needed).put(unsent.flip());
    }
    int masked = path == null ? 0 : 0x80;
    unsent.put(WHOLE_BINARY_MESSAGE);
    if (message.length < TWO_BYTE_LENGTH) {
      unsent.put((byte) (masked | message.length));
    } else if (message.length <= Character.MAX_VALUE) {
      unsent.put((byte) (masked | TWO_BYTE_LENGTH)).putChar((char) message.length);
    } else {
      unsent.put((byte) (masked | EIGHT_BYTE_LENGTH)).putLong(message.length);
    }
    if (path == null) {
      unsent.put(message);
    } else {
      int mask = ThreadLocalRandom.current().nextInt();
      unsent.putInt(mask).put(message);
      applyMask(mask, unsent.array(), unsent.position() - message.length, message.length);
    }
  }

  /// Sends what was added in one write, or keeps it until the socket is open.
  public final void flush() {
    if (isOpen && unsent.position() > 0) {
      write(unsent.array(), unsent.position());
      unsent.clear();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    channel = context.channel();
    writer = new DirectWriter(channel);
    if (path != null) {
      say(
          "GET %s HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                  .formatted(path)
              + "Sec-WebSocket-Key: AAECAwQFBgcICQoLDA0ODw==\r\nSec-WebSocket-Version: 13\r\n\r\n");
    }
  }

  @Override
  protected final void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused)
      throws NoSuchAlgorithmException {
    if (!isOpen) {
      readHttp(in);
    }
    while (isOpen && readFrame(in)) {}
  }

  private boolean readFrame(ByteBuf in) {
    if (in.readableBytes() < 2) {
      return false;
    }
    int at = in.readerIndex();
    int length = in.getByte(at + 1) & 0x7f;
    int header =
        (length < TWO_BYTE_LENGTH ? 2 : length == TWO_BYTE_LENGTH ? 4 : 10)
            + (path == null ? MASK_BYTES : 0);
    if (in.readableBytes() < header) {
      return false;
    }
    if (length >= TWO_BYTE_LENGTH) {
      length = length == TWO_BYTE_LENGTH ? in.getUnsignedShort(at + 2) : (int) in.getLong(at + 2);
    }
    if (in.readableBytes() < header + length) {
      return false;
    }
    var message = new byte[length];
    in.getBytes(at + header, message).skipBytes(header + length);
    if (path == null) {
      applyMask(in.getInt(at + header - MASK_BYTES), message, 0, length);
    }
    if (in.getByte(at) == WHOLE_BINARY_MESSAGE) {
      onMessage(message);
    }
    return true;
  }

  private static void applyMask(int mask, byte[] bytes, int from, int length) {
    for (int i = 0; i < length; i++) {
      bytes[from + i] ^= (byte) (mask >> (24 - 8 * (i & 3)));
    }
  }

  private void readHttp(ByteBuf in) throws NoSuchAlgorithmException {
    String arrived = in.toString(US_ASCII);
    int end = arrived.indexOf("\r\n\r\n");
    if (end < 0) {
      return;
    }
    in.skipBytes(end + 4);
    String pathOrStatus = arrived.split(" ", 3)[1];
    Matcher key = Pattern.compile("(?i)Sec-WebSocket-Key: (\\S+)").matcher(arrived);
    if (path != null && !pathOrStatus.equals("101")) {
      throw new DecoderException(new IOException("the upgrade got " + pathOrStatus));
    } else if (path == null && !key.find()) {
      Optional<String> body = answer(pathOrStatus);
      say(
          "HTTP/1.1 %s\r\nContent-Length: %d\r\n\r\n%s"
              .formatted(
                  body.isPresent() ? "200 OK" : "404 Not Found",
                  body.orElse("").getBytes(UTF_8).length,
                  body.orElse("")));
      return;
    } else if (path == null) {
      accept(key.group(1));
    }
    isOpen = true;
    onOpen(path == null ? pathOrStatus : path);
    flush();
  }

  private void accept(String key) throws NoSuchAlgorithmException {
    byte[] salted = (key + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11").getBytes(US_ASCII);
    say(
        "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
            + "Sec-WebSocket-Accept: "
            + Base64.getEncoder().encodeToString(MessageDigest.getInstance("SHA-1").digest(salted))
            + "\r\n\r\n");
  }

  private void say(String http) {
    byte[] bytes = http.getBytes(UTF_8);
    write(bytes, bytes.length);
  }

  private void write(byte[] bytes, int length) {
    ByteBuf direct = Objects.requireNonNull(writer).begin(length);
    if (direct == null) {
      Objects.requireNonNull(channel)
          .writeAndFlush(channel.alloc().ioBuffer(length).writeBytes(bytes, 0, length));
    } else {
      direct.writeBytes(bytes, 0, length);
      writer.send();
    }
  }
}
