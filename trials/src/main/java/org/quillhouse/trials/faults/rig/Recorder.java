package org.quillhouse.trials.faults.rig;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;

import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.quillhouse.trials.faults.history.Guarantee;
import org.quillhouse.trials.faults.history.HistoryEntry;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.json.JsonMapper;

/// Owns a run's clock and its record, a gzip file with one JSON entry a line. Any thread may call
/// it.
public final class Recorder implements AutoCloseable {
  private static final ObjectWriter WRITER = JsonMapper.shared().writerFor(HistoryEntry.class);
  private static final ObjectReader READER = JsonMapper.shared().readerFor(HistoryEntry.class);

  private static final int BUFFER_BYTES = 1 << 16;

  private static final class FastGzip extends GZIPOutputStream {
    FastGzip(OutputStream file) throws IOException {
      super(file, BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }

  private final Path path;
  private final Consumer<HistoryEntry> listener;
  private final OutputStream file;
  private final long startEpochMicros;
  private final long startNanos;

  public Recorder(Path path) {
    this(path, _ -> {});
  }

  /// Opens a record, to add to its end. If it has entries, its clock has run on since they were
  /// made.
  ///
  /// @param listener is given each new entry, one at a time
  public Recorder(Path path, Consumer<HistoryEntry> listener) {
    this.path = path;
    this.listener = listener;
    String first;
    try (var lines = linesOf(path)) {
      first = lines.readLine();
      file =
          new BufferedOutputStream(new FastGzip(Files.newOutputStream(path, APPEND)), BUFFER_BYTES);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    long epochMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    long nowNanos = System.nanoTime();
    var start =
        first == null
            ? new HistoryEntry.Start(epochMicros)
            : READER.<HistoryEntry.Start>readValue(first);
    startEpochMicros = start.epochMicros();
    startNanos = nowNanos - TimeUnit.MICROSECONDS.toNanos(epochMicros - startEpochMicros);
    if (first == null) {
      add(start);
    }
  }

  /// A name that no other run has.
  String runName() {
    return "s" + Long.toString(startEpochMicros, 36);
  }

  public static void replay(Path path, Consumer<HistoryEntry> reader) {
    try (var lines = linesOf(path)) {
      lines.lines().forEach(line -> reader.accept(READER.readValue(line)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static BufferedReader linesOf(Path path) throws IOException {
    InputStream bytes =
        Files.size(path) == 0
            ? InputStream.nullInputStream()
            : new GZIPInputStream(Files.newInputStream(path), BUFFER_BYTES);
    return new BufferedReader(new InputStreamReader(bytes, UTF_8));
  }

  public long nowMicros() {
    return TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos);
  }

  /// A time of day, on the record's clock.
  public long microsAt(Instant time) {
    return ChronoUnit.MICROS.between(Instant.EPOCH, time) - startEpochMicros;
  }

  public void sleepUntil(long micros) {
    while (nowMicros() < micros) {
      LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(micros - nowMicros()));
    }
  }

  public void sleep(double seconds) {
    sleepUntil(after(seconds));
  }

  public long after(double seconds) {
    return nowMicros() + (long) (seconds * 1e6);
  }

  public void add(HistoryEntry entry) {
    byte[] line = WRITER.writeValueAsBytes(entry);
    try {
      synchronized (file) {
        file.write(line);
        file.write('\n');
        listener.accept(entry);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /// Records what is being done, and tells the person watching, with the time that logs would give.
  public void note(String what) {
    long atMicros = nowMicros();
    add(new HistoryEntry.Note(atMicros, what));
    System.err.printf(
        "%1$tT.%1$tL %2$7.1f s  %3$s%n",
        LocalTime.now(ZoneId.systemDefault()), atMicros / 1e6, what);
  }

  public void incident(Guarantee guarantee, String what) {
    note("BROKEN: " + what);
    add(new HistoryEntry.Incident(guarantee, what));
  }

  /// Also makes the record durable, since its machine's power may be cut next.
  @Override
  public void close() {
    try (var channel = FileChannel.open(path, APPEND)) {
      synchronized (file) {
        file.close();
      }
      channel.force(true);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
