package org.quillhouse.trials.attacks;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import javax.net.SocketFactory;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.ReplyCodec;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.RequestCodec;

/// A WebSocket that is cheap enough to have thousands of, and that may stop reading or stop in the
/// middle of a frame. Any thread may send. A failure only makes it closed.
final class AttackSocket implements AutoCloseable {
  private static final int BINARY = 0x82;
  private static final int HANDSHAKE_MILLIS = 10_000;
  private static final String UPGRADE =
      """
      GET %s HTTP/1.1\r
      Connection: Upgrade\r
      Upgrade: websocket\r
      Sec-WebSocket-Version: 13\r
      Sec-WebSocket-Key: a2V5\r
      \r
      """
          .formatted(Protocol.SOCKET_PATH);

  private final Socket socket;
  private final DataInputStream in;

  AttackSocket(SocketFactory sockets, URI node) throws IOException {
    socket = sockets.createSocket(node.getHost(), node.getPort());
    try {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(HANDSHAKE_MILLIS);
      in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      socket.getOutputStream().write(UPGRADE.getBytes(US_ASCII));
      var head = new StringBuilder();
      while (head.indexOf("\r\n\r\n") < 0) {
        head.append((char) in.readUnsignedByte());
      }
      if (head.indexOf(" 101 ") < 0) {
        throw new IOException(head.substring(0, head.indexOf("\r")));
      }
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  boolean isOpen() {
    return !socket.isClosed();
  }

  void send(Request request) {
    byte[] message = RequestCodec.encode(request);
    sendFrame(message.length, message);
  }

  /// Announces `length` bytes, and sends `payload`, which may be fewer.
  synchronized void sendFrame(int length, byte[] payload) {
    var frame = ByteBuffer.allocate(14 + payload.length).put((byte) BINARY);
    if (length < 126) {
      frame.put((byte) (0x80 | length));
    } else if (length <= 0xffff) {
      frame.put((byte) 0xfe).putShort((short) length);
    } else {
      frame.put((byte) 0xff).putLong(length);
    }
    frame.putInt(0).put(payload);
    try {
      socket.getOutputStream().write(frame.array(), 0, frame.position());
    } catch (IOException _) {
      close();
    }
  }

  Reply read() throws IOException {
    int head = in.readUnsignedByte();
    int length = in.readUnsignedByte();
    length = length == 126 ? in.readUnsignedShort() : length == 127 ? (int) in.readLong() : length;
    byte[] payload = in.readNBytes(length);
    if (head != BINARY || payload.length < length) {
      throw new IOException("the node hung up");
    }
    return ReplyCodec.decode(payload);
  }

  /// From now on hands every reply to `listener`, on a thread of its own.
  void listen(Consumer<Reply> listener) {
    Thread.startVirtualThread(() -> {
      try {
        while (true) {
          listener.accept(read());
        }
      } catch (IOException _) {
        close();
      }
    });
  }

  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException _) {
      // It is as closed as it will get.
    }
  }
}
