package org.quillhouse.laptop;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.laptop.LaptopException;
import org.quillhouse.sync.laptop.LaptopListener;

/// The threads that any number of laptops share. Any thread may call it.
///
/// Each laptop has its own connection, replicas and folder, and stays on one event loop. It holds
/// three open files: its lock, its connection and its standby.
public final class LaptopPool implements AutoCloseable {
  /// These threads mostly wait in fsync, and a disk serves many concurrent fsyncs as fast as one.
  private static final int DISK_THREADS = 64;

  private static final int MAX_DEFAULT_LOOPS = 32;

  private final Dialler dialler;
  private final EventLoopGroup loops;
  private final LoopBalancer<EventLoop> loopBalancer;
  private final ThreadPoolExecutor disk;
  private final Map<Laptop, LoopBalancer<EventLoop>.Assignment> running = new ConcurrentHashMap<>();

  /// A pool that trusts the system's certificate authorities.
  public LaptopPool() {
    this(null);
  }

  /// A pool with an event loop for each processor, up to 32.
  ///
  /// @param ca the PEM file of the only authority to trust, or null for the system's
  /// @throws IllegalArgumentException if `ca` holds no certificate
  public LaptopPool(@Nullable Path ca) {
    this(ca, Math.min(MAX_DEFAULT_LOOPS, Runtime.getRuntime().availableProcessors()));
  }

  public LaptopPool(@Nullable Path ca, int eventLoops) {
    dialler = new Dialler(ca);
    var threads = new DefaultThreadFactory("laptops", /* daemon= */ true);
    loops = new MultiThreadIoEventLoopGroup(eventLoops, threads, Dialler.ioHandlers());
    loopBalancer = new LoopBalancer<>(Stream.generate(loops::next).limit(eventLoops).toList());
    // Each laptop has at most one task in this queue.
    disk =
        new ThreadPoolExecutor(
            DISK_THREADS,
            DISK_THREADS,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name("laptop-disk-", 1).factory());
    disk.allowCoreThreadTimeOut(true);
  }

  /// Starts a laptop on `folder`, which is made if need be. It loads what the folder holds, and
  /// sends what is unsaved without being asked. It does not wait for a node.
  ///
  /// The future fails with a [LaptopException] if the folder is in use, is another user's, or is in
  /// a format that this build does not read.
  public CompletableFuture<Laptop> start(
      Path folder, LaptopOptions options, LaptopListener listener) {
    var started = new CompletableFuture<Laptop>();
    LoopBalancer<EventLoop>.Assignment assignment = loopBalancer.take(options.servers().getFirst());
    disk.execute(() -> {
      try {
        var laptop =
            new Laptop(this, assignment.loop(), folder, FolderLock.take(folder), options, listener);
        running.put(laptop, assignment);
        assignment.loop().execute(() -> laptop.start(started));
      } catch (IOException e) {
        assignment.leave();
        started.completeExceptionally(
            new LaptopException("cannot use " + folder + ": " + e.getMessage()));
      }
    });
    return started;
  }

  /// Starts a laptop with no listener.
  public CompletableFuture<Laptop> start(Path folder, LaptopOptions options) {
    return start(folder, options, new LaptopListener() {});
  }

  /// Stops every laptop, and waits until their edits are on disk.
  @Override
  public void close() {
    CompletableFuture.allOf(
            running.keySet().stream().map(Laptop::stop).toArray(CompletableFuture[]::new))
        .join();
    disk.close();
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  Dialler dialler() {
    return dialler;
  }

  ThreadPoolExecutor disk() {
    return disk;
  }

  boolean isDiskBusy() {
    return disk.getQueue().size() > 2 * DISK_THREADS;
  }

  void forget(Laptop laptop) {
    Objects.requireNonNull(running.remove(laptop)).leave();
  }
}
