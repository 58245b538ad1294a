package org.quillhouse.trials.e2e;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.quillhouse.sync.Formats;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.ReplyCodec;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.text.history.Version;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;

/// A raw connection to a node, for sending bytes that no client library would.
final class RawSocket implements AutoCloseable {
  static final int BINARY = 0x82;
  static final int SUBSCRIPTION_ID = 1;

  private static final int CLOSE = 0x88;
  private static final int TIMEOUT_MILLIS = 90_000;

  private record Frame(int head, byte[] payload) {}

  private final Socket socket;
  private final DataInputStream in;

  /// Connects to the node's port plus `offset`.
  RawSocket(Node node, int offset) throws IOException {
    URI url = URI.create(node.url());
    socket = new Socket(url.getHost(), url.getPort() + offset);
    socket.setSoTimeout(TIMEOUT_MILLIS);
    in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
  }

  static RawSocket webSocket(Node node) throws IOException {
    var raw = new RawSocket(node, 0);
    raw.write(
        """
        GET /sync HTTP/1.1\r
        Host: node\r
        Connection: Upgrade\r
        Upgrade: websocket\r
        Sec-WebSocket-Version: 13\r
        Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r
        Sec-WebSocket-Extensions: permessage-deflate\r
        \r
        """);
    var head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      head.append((char) raw.in.readUnsignedByte());
    }
    assertThat(head.toString()).startsWith("HTTP/1.1 101").doesNotContain("deflate");
    return raw;
  }

  static RawSocket signedIn(Node node, String token) throws IOException {
    RawSocket raw = webSocket(node);
    raw.send(new Request.Hello(Formats.PROTOCOL, token));
    raw.await(Reply.Welcome.class);
    return raw;
  }

  /// Signs in, and opens a story as [#SUBSCRIPTION_ID].
  static RawSocket reading(Node node, String token, String story) throws IOException {
    RawSocket raw = signedIn(node, token);
    raw.send(new Request.Open(SUBSCRIPTION_ID, story, Version.EMPTY));
    raw.await(Reply.Live.class);
    return raw;
  }

  /// A frame's header, with a mask that changes nothing.
  static byte[] header(int head, long length) {
    var bytes = ByteBuffer.allocate(14).put((byte) head);
    if (length < 126) {
      bytes.put((byte) (0x80 | length));
    } else if (length <= 0xffff) {
      bytes.put((byte) 0xfe).putShort((short) length);
    } else {
      bytes.put((byte) 0xff).putLong(length);
    }
    return Arrays.copyOf(bytes.array(), bytes.position() + 4);
  }

  static byte[] frame(int head, byte[] payload) {
    byte[] header = header(head, payload.length);
    return ByteBuffer.allocate(header.length + payload.length).put(header).put(payload).array();
  }

  /// Returns whether the node was still listening.
  boolean write(byte[] bytes) {
    try {
      socket.getOutputStream().write(bytes);
      return true;
    } catch (IOException hungUp) {
      return false;
    }
  }

  boolean write(String text) {
    return write(text.getBytes(ISO_8859_1));
  }

  boolean send(Request request) {
    return write(frame(BINARY, RequestCodec.encode(request)));
  }

  /// Passes over other replies, except for a refusal that was not expected.
  <T extends Reply> T await(Class<T> kind) throws IOException {
    long start = System.nanoTime();
    while (System.nanoTime() - start < TIMEOUT_MILLIS * 1_000_000L) {
      Frame frame = readFrame();
      assertThat(frame.head()).isEqualTo(BINARY);
      Reply reply = ReplyCodec.decode(frame.payload());
      if (kind.isInstance(reply)) {
        return kind.cast(reply);
      }
      assertThat(reply)
          .isNotInstanceOfAny(Reply.Rejected.class, Reply.Refused.class, Reply.Saved.class);
      if (reply instanceof Reply.Chunk chunk) {
        send(new Request.More(chunk.subscriptionId()));
      }
    }
    throw new AssertionError("no " + kind.getSimpleName() + " came");
  }

  /// Whether `offer`, which has been sent, is saved. Like a laptop, it opens the story and offers
  /// again when the node asks for that.
  boolean awaitSavedOrForked(String story, Request offer) throws IOException {
    long start = System.nanoTime();
    while (System.nanoTime() - start < TIMEOUT_MILLIS * 1_000_000L) {
      Reply reply = ReplyCodec.decode(readFrame().payload());
      if (reply instanceof Reply.Saved || reply instanceof Reply.Forked) {
        return reply instanceof Reply.Saved;
      } else if (reply instanceof Reply.Reopen) {
        send(new Request.Open(SUBSCRIPTION_ID, story, Version.EMPTY));
      } else if (reply instanceof Reply.Chunk) {
        send(new Request.More(SUBSCRIPTION_ID));
      } else if (reply instanceof Reply.Live || reply instanceof Reply.Refused) {
        send(offer);
      }
    }
    throw new AssertionError("the offer was neither saved nor forked");
  }

  /// The status in the node's closing frame.
  int awaitCloseStatus() throws IOException {
    Frame frame = readFrame();
    while (frame.head() != CLOSE) {
      frame = readFrame();
    }
    return ByteBuffer.wrap(frame.payload()).getShort();
  }

  /// All that the node says until it hangs up, which it must.
  String readToEnd() throws IOException {
    var said = new ByteArrayOutputStream();
    long start = System.nanoTime();
    try {
      for (int next = in.read(); next >= 0; next = in.read()) {
        said.write(next);
        if (System.nanoTime() - start > TIMEOUT_MILLIS * 1_000_000L) {
          throw new AssertionError("the node did not hang up");
        }
      }
    } catch (SocketException reset) {
      // That is hanging up too.
    }
    return said.toString(ISO_8859_1);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private Frame readFrame() throws IOException {
    int head = in.readUnsignedByte();
    int length = in.readUnsignedByte();
    if (length == 126) {
      length = in.readUnsignedShort();
    } else if (length == 127) {
      length = (int) in.readLong();
    }
    return new Frame(head, in.readNBytes(length));
  }
}
