package org.quillhouse.cli.laptops;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/// Cuts a stream into lines of bytes, so that one that is not UTF-8 spoils only itself.
final class LineReader {
  /// The largest edit takes 48 MB if every character is escaped. One that is too large by far
  /// should still be read, and so get an answer with its id.
  static final int MAX_BYTES = 256 << 20;

  private final InputStream in;
  private final byte[] buffer = new byte[64 << 10];
  private int at;
  private int end;

  LineReader(InputStream in) {
    this.in = in;
  }

  /// The next line, of which only one byte past the limit is kept, or null at the end.
  byte @Nullable [] next() throws IOException {
    var line = new ByteArrayOutputStream(0);
    while (at < end || fill()) {
      int from = at;
      while (at < end && buffer[at] != '\n') {
        at++;
      }
      line.write(buffer, from, Math.min(at - from, MAX_BYTES + 1 - line.size()));
      if (at < end) {
        at++;
        return line.toByteArray();
      }
    }
    return line.size() == 0 ? null : line.toByteArray();
  }

  private boolean fill() throws IOException {
    at = 0;
    end = Math.max(0, in.read(buffer));
    return end > 0;
  }
}
