package org.quillhouse.node.net.client;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/// Joins the parts of a body or a message, by copying each into one array as it comes. A part that
/// was kept would keep its objects and the whole buffer that it was read into, however short it is.
/// The array is at most twice as long as what has come.
public final class ArrivingBytes {
  private final int maxBytes;
  private byte[] bytes = {};
  private int length;

  public ArrivingBytes(int maxBytes) {
    this.maxBytes = maxBytes;
  }

  /// Copies `part`, unless the whole would then be too long.
  public boolean tryAdd(ByteBuf part) {
    int more = part.readableBytes();
    if (more > maxBytes - length) {
      return false;
    }
    if (length + more > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.clamp(2L * bytes.length, length + more, maxBytes));
    }
    part.getBytes(part.readerIndex(), bytes, length, more);
    length += more;
    return true;
  }

  public int heldBytes() {
    return bytes.length;
  }

  public byte[] whole() {
    return length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
  }
}
