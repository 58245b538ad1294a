package org.quillhouse.trials.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.quillhouse.trials.faults.check.Entry;
import org.quillhouse.trials.faults.check.Promise;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.json.JsonMapper;

/// Owns a run's clock and its record, a file with one JSON entry a line. Any thread may call it.
final class Recorder implements AutoCloseable {
  private static final ObjectWriter WRITER = JsonMapper.shared().writerFor(Entry.class);
  private static final ObjectReader READER = JsonMapper.shared().readerFor(Entry.class);

  private final long startNanos = System.nanoTime();
  private final OutputStream file;

  /// Opens a record, to add to its end.
  Recorder(Path path) {
    try {
      file = new BufferedOutputStream(Files.newOutputStream(path, CREATE, APPEND), 1 << 20);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void replay(Path path, Consumer<Entry> reader) {
    try (var lines = Files.lines(path, UTF_8)) {
      lines.forEach(line -> reader.accept(READER.readValue(line)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  long nowMicros() {
    return TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos);
  }

  void sleepUntil(long micros) {
    while (nowMicros() < micros) {
      LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(micros - nowMicros()));
    }
  }

  void sleep(double seconds) {
    sleepUntil(after(seconds));
  }

  long after(double seconds) {
    return nowMicros() + (long) (seconds * 1e6);
  }

  void add(Entry entry) {
    byte[] line = WRITER.writeValueAsBytes(entry);
    try {
      synchronized (file) {
        file.write(line);
        file.write('\n');
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /// Records what is being done, and tells the person watching, with the time that logs would give.
  void note(String what) {
    long atMicros = nowMicros();
    add(new Entry.Note(atMicros, what));
    System.err.printf(
        "%1$tT.%1$tL %2$7.1f s  %3$s%n",
        LocalTime.now(ZoneId.systemDefault()), atMicros / 1e6, what);
  }

  void incident(Promise promise, String what) {
    note("BROKEN: " + what);
    add(new Entry.Incident(promise, what));
  }

  @Override
  public void close() {
    try {
      synchronized (file) {
        file.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
