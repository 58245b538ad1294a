package org.quillhouse.node.net;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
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
/// nodes do not queue behind a storm of laptops. The limits on strangers bound both queues.
public final class Tls {
  private static final String[] VISITOR_PROTOCOLS = {"TLSv1.3", "TLSv1.2"};
  private static final String[] NODE_PROTOCOLS = {"TLSv1.3"};

  private final SSLContext context;
  private final Executor visitorHandshakes =
      threads("tls", Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4));
  private final Executor nodeHandshakes = threads("tls-nodes", 1);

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

  private static Executor threads(String name, int count) {
    return Executors.newFixedThreadPool(
        count, Thread.ofPlatform().name(name + "-", 1).daemon().factory());
  }
}
