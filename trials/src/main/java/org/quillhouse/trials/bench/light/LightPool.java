package org.quillhouse.trials.bench.light;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.netty.util.ReferenceCountUtil;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.quillhouse.laptop.LaptopOptions;
import org.quillhouse.sync.Network;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.sync.protocol.Protocol;

/// The threads and the TLS context that one run's light laptops share. Any thread may call it.
public final class LightPool implements AutoCloseable {
  private final List<LightLoop> loops;
  private final int watcherThreads;
  private final SslContext tls;
  private final boolean isForRelay;
  private final AtomicReference<Throwable> firstFailure = new AtomicReference<>();
  private final AtomicInteger typists = new AtomicInteger();
  private final AtomicInteger watchers = new AtomicInteger();

  /// A pool whose typists and watchers share `threads`.
  public LightPool(int threads, boolean isForRelay) {
    this(threads, 0, isForRelay);
  }

  /// @param watcherThreads how many of `threads` are for [#startWatcher] alone. A key that is due
  ///   then never waits while its thread reads a batch from thousands of watchers' sockets.
  /// @param isForRelay whether the laptops use a [QuietConnection]
  public LightPool(int threads, int watcherThreads, boolean isForRelay) {
    this.watcherThreads = watcherThreads;
    this.isForRelay = isForRelay;
    loops =
        Stream.generate(() -> new LightLoop(failure -> firstFailure.compareAndSet(null, failure)))
            .limit(threads)
            .toList();
    try {
      // Checking a certificate takes the client milliseconds, and the node nothing. The real
      // laptops in each run check them.
      tls =
          SslContextBuilder.forClient()
              .trustManager(InsecureTrustManagerFactory.INSTANCE)
              .endpointIdentificationAlgorithm(null)
              .sslProvider(SslProvider.OPENSSL_REFCNT)
              .protocols("TLSv1.3")
              .build();
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }

  public CompletableFuture<LightLaptop> start(
      String user, LaptopOptions options, RandomGenerator random, LaptopListener listener) {
    return startOn(nextLoop(), user, options, random, listener);
  }

  /// Starts a laptop that will never type.
  public CompletableFuture<LightLaptop> startWatcher(
      String user, LaptopOptions options, RandomGenerator random, LaptopListener listener) {
    LightLoop loop =
        watcherThreads == 0 ? nextLoop() : loops.get(watchers.getAndIncrement() % watcherThreads);
    return startOn(loop, user, options, random, listener);
  }

  private CompletableFuture<LightLaptop> startOn(
      LightLoop loop,
      String user,
      LaptopOptions options,
      RandomGenerator random,
      LaptopListener listener) {
    return CompletableFuture.supplyAsync(
        () -> new LightLaptop(user, options, loop, networkOf(loop), random, listener), loop);
  }

  LightLoop nextLoop() {
    return loops.get(watcherThreads + typists.getAndIncrement() % (loops.size() - watcherThreads));
  }

  Network networkOf(LightLoop loop) {
    String path = Protocol.SOCKET_PATH;
    Network sockets =
        (url, receiver) -> new LightSocket(loop, receiver, path).dial(URI.create(url), tls);
    return !isForRelay
        ? sockets
        : (url, receiver) -> new QuietConnection(loop.clock, sockets, url, receiver);
  }

  /// The first wrong answer that any laptop has had.
  public Optional<Throwable> failure() {
    return Optional.ofNullable(firstFailure.get());
  }

  @Override
  public void close() {
    loops.stream()
        .map(loop -> loop.shutdownGracefully(0, 1, TimeUnit.SECONDS))
        .toList()
        .forEach(ended -> ended.awaitUninterruptibly());
    ReferenceCountUtil.release(tls);
  }
}
