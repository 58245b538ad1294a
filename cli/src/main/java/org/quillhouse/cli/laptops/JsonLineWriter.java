package org.quillhouse.cli.laptops;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// Writes JSON lines from any thread, each whole, and each thread's in the order of its calls.
///
/// A thread of its own does the writing, so a reader that falls behind holds up no laptop until the
/// bound is reached. Then it holds up all of them, since no line may be dropped.
final class JsonLineWriter implements AutoCloseable {
  private static final int MAX_WAITING_BYTES = 256 << 20;
  private static final int GATHERED_BYTES = 16 << 10;
  private static final byte[] END = {};

  private final BlockingQueue<byte[]> waiting = new LinkedBlockingQueue<>();
  private final Semaphore room = new Semaphore(MAX_WAITING_BYTES);

  // There is only one JsonLineWriter in a process.
  @SuppressWarnings("ThreadLocalUsage")
  private final ThreadLocal<ByteBuffer> gathered =
      ThreadLocal.withInitial(() -> ByteBuffer.allocate(GATHERED_BYTES));

  private final OutputStream out;
  private final Thread writer;
  private boolean readerGone;

  JsonLineWriter(OutputStream stream) {
    out = new BufferedOutputStream(stream, 64 << 10);
    writer = Thread.ofPlatform().daemon().name("output").start(this::writeAll);
  }

  void print(JsonNode object) {
    byte[] json = JsonMapper.shared().writeValueAsBytes(object);
    byte[] line = Arrays.copyOf(json, json.length + 1);
    line[json.length] = '\n';
    handOverGathered();
    handOver(line);
  }

  /// Prints the line made of `start` and `rest`, together with others from this turn of `loop`,
  /// which is the calling thread. Watchers print a million lines a second, and cannot each queue.
  void printSoon(Executor loop, byte[] start, byte[] rest) {
    ByteBuffer lines = gathered.get();
    int length = start.length + rest.length;
    if (length > lines.remaining()) {
      handOverGathered();
    }
    if (length > lines.remaining()) {
      handOver(ByteBuffer.allocate(length).put(start).put(rest).array());
      return;
    }
    if (lines.position() == 0) {
      loop.execute(this::handOverGathered);
    }
    lines.put(start).put(rest);
  }

  /// Waits until all has been written.
  @Override
  public void close() {
    waiting.add(END);
    try {
      writer.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void handOverGathered() {
    ByteBuffer lines = gathered.get();
    if (lines.position() > 0) {
      var copy = new byte[lines.position()];
      lines.flip().get(copy).clear();
      handOver(copy);
    }
  }

  private void handOver(byte[] lines) {
    room.acquireUninterruptibly(cost(lines));
    waiting.add(lines);
  }

  private void writeAll() {
    try {
      for (byte[] lines = waiting.take(); lines != END; lines = waiting.take()) {
        write(lines);
        room.release(cost(lines));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void write(byte[] lines) {
    if (readerGone) {
      return;
    }
    try {
      out.write(lines);
      byte[] next = waiting.peek();
      if (next == null || next == END) {
        out.flush();
      }
    } catch (IOException _) {
      // The laptops go on saving what they have until the input ends too.
      readerGone = true;
    }
  }

  private static int cost(byte[] lines) {
    return Math.min(lines.length, MAX_WAITING_BYTES);
  }
}
