package org.quillhouse.trials.bench;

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
import java.util.List;
import java.util.concurrent.CompletableFuture;

/// The least that any save could take during a run: one round trip and one fsync.
///
/// The round trip is a TCP handshake with a node, which its kernel answers. The fsync is of a few
/// bytes in a file that does not grow, on this machine's disk.
final class Floor {
  private static final long EVERY_MILLIS = 50;
  private static final int CONNECT_MILLIS = 200;

  private Floor() {}

  static CompletableFuture<Spread> measure(Rig rig, long fromNanos, long toNanos) {
    Path folder = rig.newFolder();
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            Waits.sleepUntil(fromNanos);
            return sample(Files.createDirectories(folder), rig.cluster().urls(), toNanos);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        task -> Thread.ofPlatform().daemon().name("floor").start(task));
  }

  private static Spread sample(Path folder, List<String> urls, long toNanos) throws IOException {
    var floor = new Spread();
    try (var file = FileChannel.open(folder.resolve("floor"), CREATE_NEW, WRITE)) {
      file.write(ByteBuffer.allocate(4096));
      file.force(true);
      for (int i = 0; System.nanoTime() - toNanos < 0; i++) {
        var url = URI.create(urls.get(i % urls.size()));
        var address = new InetSocketAddress(url.getHost(), url.getPort());
        long began = System.nanoTime();
        if (connects(address)) {
          file.write(ByteBuffer.allocate(64).putInt(0, i), 0);
          file.force(false);
          floor.add((System.nanoTime() - began) / 1000);
        }
        Waits.sleepMillis(EVERY_MILLIS);
      }
    }
    return floor;
  }

  private static boolean connects(InetSocketAddress address) {
    try (var socket = new Socket()) {
      socket.connect(address, CONNECT_MILLIS);
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
