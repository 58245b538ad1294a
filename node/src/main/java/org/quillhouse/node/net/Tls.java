package org.quillhouse.node.net;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.quillhouse.node.config.Address;
import org.quillhouse.node.config.Pem;
import org.quillhouse.node.config.TlsFiles;

/// A node's three kinds of TLS: to visitors, who show no certificate, and to and from other nodes,
/// which must. Any thread may call it.
///
/// A handshake's arithmetic takes milliseconds, so it is done on threads of its own, and other
/// nodes do not queue behind a storm of laptops. A caller who hangs up leaves its work in the
/// queue, so each queue has a bound of its own, beyond which a handshake fails.
public final class Tls {
  private static final String[] VISITOR_PROTOCOLS = {"TLSv1.3", "TLSv1.2"};
  private static final String[] NODE_PROTOCOLS = {"TLSv1.3"};

  private final SSLContext context;
  private final ThreadPoolExecutor visitorHandshakes =
      threads(
          "tls",
          Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4),
          PortLimits.MAX_STRANGERS);
  private final ThreadPoolExecutor nodeHandshakes =
      threads("tls-nodes", 1, 4 * PeerNetwork.MAX_UNPROVEN);

  public Tls(TlsFiles files) {
    context = Pem.contextOf(files);
  }

  /// Shakes hands with itself in memory. A JVM's first handshake is mostly loading classes, and
  /// every other node would queue behind it.
  public void warmUp(Address own) {
    var caller = new EmbeddedChannel();
    var listener = new EmbeddedChannel();
    try {
      listener.pipeline().addLast(new SslHandler(engineFromNode()));
      caller.pipeline().addLast(new SslHandler(engineToNode(own)));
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

  /// Steps of handshakes that wait for a thread.
  public int handshakesWaiting() {
    return visitorHandshakes.getQueue().size() + nodeHandshakes.getQueue().size();
  }

  /// Whether a connection failed because its handshake found the queue full.
  static boolean isOverload(Throwable failure) {
    return failure instanceof RejectedExecutionException
        || failure.getCause() instanceof RejectedExecutionException;
  }

  SslHandler forVisitor() {
    SSLEngine engine = context.createSSLEngine();
    engine.setUseClientMode(false);
    engine.setEnabledProtocols(VISITOR_PROTOCOLS);
    return new SslHandler(engine, visitorHandshakes);
  }

  SslHandler fromNode() {
    return new SslHandler(engineFromNode(), nodeHandshakes);
  }

  SslHandler toNode(Address address) {
    return new SslHandler(engineToNode(address), nodeHandshakes);
  }

  private SSLEngine engineFromNode() {
    SSLEngine engine = context.createSSLEngine();
    engine.setUseClientMode(false);
    engine.setEnabledProtocols(NODE_PROTOCOLS);
    engine.setNeedClientAuth(true);
    return engine;
  }

  private SSLEngine engineToNode(Address address) {
    SSLEngine engine = context.createSSLEngine(address.host(), address.peerPort());
    engine.setUseClientMode(true);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setProtocols(NODE_PROTOCOLS);
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    engine.setSSLParameters(parameters);
    return engine;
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
