package org.quillhouse.trials.bench.harness;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/// What the machines themselves took during a run, with no part of Quillhouse in the way.
///
/// A round trip is a TCP handshake with a node, which its kernel answers. An fsync is of a few
/// bytes in a file that does not grow, on the load machine's disk.
///
/// @param save one round trip and one fsync: the least that any save could take
/// @param slowestTrip the slowest of the round trips that all the parts make at one moment, which
///   between them reach every node. The last screen waits for the slowest machine in the same way.
public record HardwareBaseline(LatencyHistogram save, LatencyHistogram slowestTrip) {
  private static final long EVERY_NANOS = 100_000_000;
  private static final int CONNECT_MILLIS = 200;

  /// One part's microseconds at each moment. A node that is down gives 0.
  public record Samples(long[] saves, long[] slowestTrips) {}

  public static HardwareBaseline of(List<Samples> parts) {
    var baseline = new HardwareBaseline(new LatencyHistogram(), new LatencyHistogram());
    for (Samples part : parts) {
      Arrays.stream(part.saves()).filter(micros -> micros > 0).forEach(baseline.save::add);
    }
    for (int i = 0; parts.size() > 1 && i < parts.getFirst().saves().length; i++) {
      int moment = i;
      baseline.slowestTrip.add(
          parts.stream().mapToLong(part -> part.slowestTrips()[moment]).max().orElseThrow());
    }
    return baseline;
  }

  /// A target for a seen p99: `millis`, or on noisy machines `marginMillis` above the slowest round
  /// trip's p99.
  public double seenP99Target(double millis, double marginMillis) {
    return Math.max(millis, slowestTrip.p99() + marginMillis);
  }

  public static CompletableFuture<Samples> measure(Testbed testbed, long fromNanos, int seconds) {
    Path folder = testbed.newFolder();
    int sampleCount = (int) (seconds * 1_000_000_000L / EVERY_NANOS);
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return sample(testbed, Files.createDirectories(folder), fromNanos, sampleCount);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        task -> Thread.ofPlatform().daemon().name("floor").start(task));
  }

  private static Samples sample(Testbed testbed, Path folder, long fromNanos, int sampleCount)
      throws IOException {
    var samples = new Samples(new long[sampleCount], new long[sampleCount]);
    List<String> urls = testbed.cluster().urls();
    int parts = testbed.barrier().parts();
    int share = parts == 1 ? 1 : Math.ceilDiv(urls.size(), parts);
    try (var file = FileChannel.open(folder.resolve("floor"), CREATE_NEW, WRITE)) {
      file.write(ByteBuffer.allocate(4096));
      file.force(true);
      for (int i = 0; i < sampleCount; i++) {
        long due = fromNanos + i * EVERY_NANOS;
        BoundedWaits.sleepUntil(due);
        long trip = 0;
        // A node that is cut off takes two sampling intervals to time out, and those samples are
        // left out.
        for (int k = 0; k < share && System.nanoTime() - due < EVERY_NANOS; k++) {
          trip =
              roundTripMicros(urls.get((i + testbed.barrier().index() + k * parts) % urls.size()));
          samples.slowestTrips()[i] = Math.max(samples.slowestTrips()[i], trip);
        }
        if (trip > 0) {
          long began = System.nanoTime();
          file.write(ByteBuffer.allocate(64).putInt(0, i), 0);
          file.force(false);
          samples.saves()[i] = trip + (System.nanoTime() - began) / 1000;
        }
      }
    }
    return samples;
  }

  /// One TCP handshake, or 0 if it failed or took over 200 ms.
  static long roundTripMicros(String node) {
    var url = URI.create(node);
    var address = new InetSocketAddress(url.getHost(), url.getPort());
    try (var socket = new Socket()) {
      long began = System.nanoTime();
      socket.connect(address, CONNECT_MILLIS);
      return 1 + (System.nanoTime() - began) / 1000;
    } catch (IOException _) {
      return 0;
    }
  }
}
