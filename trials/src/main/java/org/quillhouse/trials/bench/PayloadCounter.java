package org.quillhouse.trials.bench;

/// Counts the bytes of the messages in one direction of a plain WebSocket, leaving out the HTTP
/// handshake and each frame's header. For one thread.
final class PayloadCounter {
  private static final int BLANK_LINE = 0x0d0a0d0a;

  private int lastFourBytes;
  private int headerBytes;
  private int lengthEnd;
  private int headerEnd;
  private long length;
  private long payloadLeft;

  /// Returns how many of the stream's next bytes are payload.
  int count(byte[] bytes) {
    int payload = 0;
    for (byte next : bytes) {
      if (lastFourBytes != BLANK_LINE) {
        lastFourBytes = lastFourBytes << 8 | (next & 0xFF);
      } else if (payloadLeft > 0) {
        payloadLeft--;
        payload++;
      } else {
        takeHeaderByte(next & 0xFF);
      }
    }
    return payload;
  }

  private void takeHeaderByte(int next) {
    headerBytes++;
    if (headerBytes == 2) {
      int shortLength = next & 0x7F;
      lengthEnd = shortLength == 127 ? 10 : shortLength == 126 ? 4 : 2;
      headerEnd = lengthEnd + (next >= 0x80 ? 4 : 0);
      length = lengthEnd == 2 ? shortLength : 0;
    } else if (headerBytes > 2 && headerBytes <= lengthEnd) {
      length = length << 8 | next;
    }
    if (headerBytes >= 2 && headerBytes == headerEnd) {
      payloadLeft = length;
      headerBytes = 0;
    }
  }
}
