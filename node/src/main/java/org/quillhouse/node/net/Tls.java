package org.quillhouse.node.net;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLException;
import org.quillhouse.node.config.NodeAddress;
import org.quillhouse.node.config.Pem;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.config.TlsFiles;

/// A node's three kinds of TLS: to clients, who show no certificate, and to and from other nodes,
/// which must. Any thread may call it.
///
/// It is BoringSSL where that loads. The JDK's own is slow until it has been compiled, which is
/// just when a restarted node needs it most.
///
/// A handshake's signing and checking is done on threads of its own, and other nodes do not queue
/// behind a storm of laptops. A caller who hangs up leaves its work in the queue, so each queue has
/// a bound of its own, beyond which a handshake fails.
public final class Tls {
  /// A client can read nothing of a record until all of it has come. At 128 kbit/s the usual 16 KB
  /// take a second, which a laptop could not tell from silence.
  public static final int CLIENT_RECORD_BYTES = 4 << 10;

  private static final ByteBufAllocator BUFFERS = ByteBufAllocator.DEFAULT;

  private final Instant expiresAt;
  private final SslContext clients;
  private final SslContext callers;
  private final SslContext calls;
  private final ThreadPoolExecutor clientHandshakes =
      threads(
          "tls",
          Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4),
          UnauthenticatedPool.MAX_CLIENTS);
  private final ThreadPoolExecutor nodeHandshakes =
      threads("tls-nodes", 1, 4 * UnauthenticatedPool.MAX_PEERS);

  public Tls(TlsFiles files) {
    List<X509Certificate> chain = Pem.certificates(files.certificate());
    PrivateKey key = Pem.currentKeyOf(chain.getFirst(), files);
    List<X509Certificate> trusted = Pem.certificates(files.ca());
    expiresAt = Pem.expiryOf(chain, trusted);
    boolean nativeCode = OpenSsl.isAvailable() && List.of("EC", "RSA").contains(key.getAlgorithm());
    // PKCS #12 would stretch a password ten thousand times, on every start, to guard nothing.
    UnaryOperator<SslContextBuilder> common =
        builder ->
            builder
                .sslProvider(nativeCode ? SslProvider.OPENSSL_REFCNT : SslProvider.JDK)
                .keyStoreType("JKS")
                .keyManager(key, chain)
                .trustManager(trusted)
                .protocols("TLSv1.3");
    try {
      clients =
          common
              .apply(SslContextBuilder.forServer(key, chain))
              .protocols("TLSv1.3", "TLSv1.2")
              .build();
      callers =
          common
              .apply(SslContextBuilder.forServer(key, chain))
              .clientAuth(ClientAuth.REQUIRE)
              .build();
      calls =
          common
              .apply(SslContextBuilder.forClient())
              .endpointIdentificationAlgorithm("HTTPS")
              .build();
    } catch (SSLException e) {
      throw new SetupException("cannot use the certificate in " + files.certificate(), e);
    }
  }

  /// Shakes hands with itself in memory. A JVM's first handshake is mostly loading classes, and
  /// every other node would queue behind it.
  public void warmUp(NodeAddress own) {
    var caller = new EmbeddedChannel();
    var listener = new EmbeddedChannel();
    try {
      listener.pipeline().addLast(callers.newHandler(BUFFERS));
      caller.pipeline().addLast(calls.newHandler(BUFFERS, own.host(), own.peerPort()));
      pass(caller, listener);
      pass(listener, caller);
      pass(caller, listener);
    } catch (DecoderException _) {
      // A certificate that will not do is reported by the first real call.
    } finally {
      caller.close();
      listener.close();
    }
  }

  /// See [Pem#expiryOf].
  public Instant expiresAt() {
    return expiresAt;
  }

  /// Steps of handshakes that wait for a thread.
  public int handshakesWaiting() {
    return clientHandshakes.getQueue().size() + nodeHandshakes.getQueue().size();
  }

  /// Whether a connection failed because its handshake found the queue full.
  public static boolean isOverload(Throwable failure) {
    return failure instanceof RejectedExecutionException
        || failure.getCause() instanceof RejectedExecutionException;
  }

  public SslHandler forClient() {
    SslHandler handler = clients.newHandler(BUFFERS, clientHandshakes);
    handler.setWrapDataSize(CLIENT_RECORD_BYTES);
    return handler;
  }

  public SslHandler fromNode() {
    return callers.newHandler(BUFFERS, nodeHandshakes);
  }

  public SslHandler toNode(NodeAddress address) {
    return calls.newHandler(BUFFERS, address.host(), address.peerPort(), nodeHandshakes);
  }

  private static void pass(EmbeddedChannel from, EmbeddedChannel to) {
    while (to.isOpen() && !from.outboundMessages().isEmpty()) {
      to.writeInbound(from.<Object>readOutbound());
    }
  }

  private static ThreadPoolExecutor threads(String name, int count, int maxWaiting) {
    return new ThreadPoolExecutor(
        count,
        count,
        0,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(maxWaiting),
        Thread.ofPlatform().name(name + "-", 1).daemon().factory());
  }
}
