package org.quillhouse.cli.laptops;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// Writes JSON lines from any thread, each whole and in the order of the calls.
///
/// A thread of its own does the writing, so a reader that falls behind holds up no laptop until the
/// bound is reached. Then it holds up all of them, since no line may be dropped.
final class Output implements AutoCloseable {
  private static final int MAX_WAITING_BYTES = 256 << 20;
  private static final byte[] END = {};

  private final BlockingQueue<byte[]> lines = new LinkedBlockingQueue<>();
  private final Semaphore room = new Semaphore(MAX_WAITING_BYTES);
  private final OutputStream out;
  private final Thread writer;
  private boolean readerGone;

  Output(OutputStream stream) {
    out = new BufferedOutputStream(stream, 64 << 10);
    writer = Thread.ofPlatform().daemon().name("output").start(this::writeAll);
  }

  void print(JsonNode object) {
    byte[] line = JsonMapper.shared().writeValueAsBytes(object);
    room.acquireUninterruptibly(cost(line));
    lines.add(line);
  }

  /// Waits until all has been written.
  @Override
  public void close() {
    lines.add(END);
    try {
      writer.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void writeAll() {
    try {
      for (byte[] line = lines.take(); line != END; line = lines.take()) {
        write(line);
        room.release(cost(line));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void write(byte[] line) {
    if (readerGone) {
      return;
    }
    try {
      out.write(line);
      out.write('\n');
      byte[] next = lines.peek();
      if (next == null || next == END) {
        out.flush();
      }
    } catch (IOException _) {
      // The laptops go on saving what they have until the input ends too.
      readerGone = true;
    }
  }

  private static int cost(byte[] line) {
    return Math.min(line.length, MAX_WAITING_BYTES);
  }
}
