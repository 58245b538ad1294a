package org.quillhouse.cli.backup;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/// Reads part of a file that others are using, so it neither moves its position nor closes it.
final class FileRange extends InputStream {
  private final FileChannel file;
  private final long end;
  private long position;

  FileRange(FileChannel file, long from, long end) {
    this.file = file;
    this.position = from;
    this.end = end;
  }

  @Override
  public int read() throws IOException {
    byte[] one = readNBytes(1);
    return one.length == 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    if (position == end && length > 0) {
      return -1;
    }
    int read = file.read(ByteBuffer.wrap(into, offset, Math.min(length, available())), position);
    position += Math.max(0, read);
    return read;
  }

  @Override
  public int available() {
    return Math.clamp(end - position, 0, Integer.MAX_VALUE);
  }
}
