package org.quillhouse.node.net.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import org.jspecify.annotations.Nullable;

/// Reads what a client sends on one WebSocket (RFC 6455, section 5), as its bytes arrive. Called on
/// its I/O loop's thread.
///
/// A message that comes in one read costs one array. Netty's decoder would add a buffer and a frame
/// to each, and keep the buffer of a whole read for one byte of the next frame. This keeps no
/// buffer, and never trusts a length: it holds at most twice what has come of a message.
final class FrameReader {
  /// After [#onClose] or [#onViolation] it hears nothing more.
  interface Listener {
    void onMessage(byte[] message);

    /// A frame has begun that goes on with a message.
    void onContinuation();

    void onPing(byte[] payload);

    void onPong(byte[] payload);

    void onClose();

    void onViolation(WebSocketCloseStatus status);
  }

  private static final int FINAL = 0x80;
  private static final int RESERVED = 0x70;
  private static final int OPCODE = 0x0f;
  private static final int CONTINUATION = 0;
  private static final int TEXT = 1;
  private static final int BINARY = 2;
  private static final int CLOSE = 8;
  private static final int PING = 9;
  private static final int PONG = 10;

  private static final int MASKED = 0x80;
  private static final int MASK_BYTES = 4;
  private static final int MAX_SHORT_LENGTH = 125;
  private static final int TWO_BYTE_LENGTH = 126;

  private final Listener listener;
  private final int maxMessageBytes;

  /// Of the frame that is arriving. `headerBytes` is known from the second byte on.
  private int headerBytesRead;

  private int headerBytes = Integer.MAX_VALUE;
  private int firstByte;
  private long payloadLeft;

  /// Rotated so that its top byte is for the next byte of the payload.
  private int mask;

  /// The lengths of the message's frames so far, or -1 between messages.
  private long messageBytes = -1;

  private @Nullable ArrivingBytes message;
  private @Nullable ArrivingBytes control;
  private boolean hasEnded;

  FrameReader(Listener listener, int maxMessageBytes) {
    this.listener = listener;
    this.maxMessageBytes = maxMessageBytes;
  }

  /// Reads all of `bytes`, which stay the caller's to release.
  void read(ByteBuf bytes) {
    while (!hasEnded && bytes.isReadable()) {
      while (!hasEnded && headerBytesRead < headerBytes && bytes.isReadable()) {
        readHeader(bytes.readUnsignedByte());
      }
      if (!hasEnded && headerBytesRead == headerBytes) {
        readPayload(bytes);
      }
    }
  }

  /// Ignores all that is still to come, the rest of the present read included.
  void end() {
    hasEnded = true;
    message = null;
    control = null;
  }

  private void readHeader(int next) {
    int index = headerBytesRead++;
    if (index == 0) {
      firstByte = next;
    } else if (index == 1) {
      int length = next & ~MASKED;
      int lengthBytes = length <= MAX_SHORT_LENGTH ? 0 : length == TWO_BYTE_LENGTH ? 2 : 8;
      headerBytes = 2 + lengthBytes + MASK_BYTES;
      payloadLeft = lengthBytes == 0 ? length : 0;
      if ((next & MASKED) == 0 || !isAllowedHere(length)) {
        refuse(WebSocketCloseStatus.PROTOCOL_ERROR);
      }
    } else if (index < headerBytes - MASK_BYTES) {
      payloadLeft = payloadLeft << 8 | next;
    } else {
      mask = mask << 8 | next;
    }
    if (!hasEnded && headerBytesRead == headerBytes - MASK_BYTES) {
      onLength();
    }
  }

  private boolean isAllowedHere(int length) {
    return (firstByte & RESERVED) == 0
        && switch (firstByte & OPCODE) {
          case CONTINUATION -> messageBytes >= 0;
          case TEXT, BINARY -> messageBytes < 0;
          case CLOSE, PING, PONG -> (firstByte & FINAL) != 0 && length <= MAX_SHORT_LENGTH;
          default -> false;
        };
  }

  private void onLength() {
    int lengthBytes = headerBytes - MASK_BYTES - 2;
    int opcode = firstByte & OPCODE;
    // A length must be written in the shortest form.
    if (payloadLeft < (lengthBytes == 0 ? 0 : lengthBytes == 2 ? TWO_BYTE_LENGTH : 1 << 16)) {
      refuse(WebSocketCloseStatus.PROTOCOL_ERROR);
    } else if (opcode >= CLOSE) {
      return;
    } else if (payloadLeft > maxMessageBytes - Math.max(0, messageBytes)) {
      refuse(WebSocketCloseStatus.MESSAGE_TOO_BIG);
    } else if (opcode == TEXT) {
      refuse(WebSocketCloseStatus.INVALID_MESSAGE_TYPE);
    } else {
      messageBytes = Math.max(0, messageBytes) + payloadLeft;
      if (opcode == CONTINUATION) {
        listener.onContinuation();
      }
    }
  }

  private void readPayload(ByteBuf bytes) {
    var part = new byte[(int) Math.min(payloadLeft, bytes.readableBytes())];
    bytes.readBytes(part);
    unmask(part);
    payloadLeft -= part.length;
    if (payloadLeft == 0) {
      headerBytesRead = 0;
      headerBytes = Integer.MAX_VALUE;
    }
    boolean isLast = payloadLeft == 0 && (firstByte & FINAL) != 0;
    if ((firstByte & OPCODE) >= CLOSE) {
      if (isLast) {
        byte[] payload = whole(control, part);
        control = null;
        onControl(payload);
      } else {
        control = join(control, part, MAX_SHORT_LENGTH);
      }
    } else if (isLast) {
      byte[] whole = whole(message, part);
      message = null;
      messageBytes = -1;
      listener.onMessage(whole);
    } else {
      message = join(message, part, maxMessageBytes);
    }
  }

  private void unmask(byte[] part) {
    int rotating = mask;
    for (int i = 0; i < part.length; i++) {
      rotating = Integer.rotateLeft(rotating, 8);
      part[i] ^= (byte) rotating;
    }
    mask = rotating;
  }

  private void onControl(byte[] payload) {
    switch (firstByte & OPCODE) {
      case PING -> listener.onPing(payload);
      case PONG -> listener.onPong(payload);
      default -> {
        end();
        listener.onClose();
      }
    }
  }

  private void refuse(WebSocketCloseStatus status) {
    end();
    listener.onViolation(status);
  }

  private static byte[] whole(@Nullable ArrivingBytes earlier, byte[] last) {
    return earlier == null ? last : join(earlier, last, 0).whole();
  }

  private static ArrivingBytes join(@Nullable ArrivingBytes earlier, byte[] part, int maxBytes) {
    ArrivingBytes all = earlier == null ? new ArrivingBytes(maxBytes) : earlier;
    if (!all.tryAdd(Unpooled.wrappedBuffer(part))) {
      throw new IllegalStateException("a frame's length was not checked");
    }
    return all;
  }
}
