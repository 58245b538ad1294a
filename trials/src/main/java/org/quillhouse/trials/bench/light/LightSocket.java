package org.quillhouse.trials.bench.light;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Objects;
import org.quillhouse.node.net.Transport;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.Receiver;
import org.quillhouse.trials.bench.socket.BareWebSocket;

/// A light laptop's connection to a node.
final class LightSocket extends BareWebSocket implements Connection {
  private final LightLoop loop;
  private final Receiver receiver;
  private final Channel channel = Transport.newSocket();
  private boolean awaitsFlush;
  private boolean hasEnded;

  LightSocket(LightLoop loop, Receiver receiver, String path) {
    super(path);
    this.loop = loop;
    this.receiver = receiver;
  }

  Connection dial(URI node, SslContext tls) {
    if (node.getScheme().equals("https")) {
      channel.pipeline().addLast(tls.newHandler(channel.alloc(), node.getHost(), node.getPort()));
    }
    channel.pipeline().addLast(this);
    // Later, since a connection never calls back from inside a call.
    channel.closeFuture().addListener(_ -> loop.clock.schedule(0, this::onClosed));
    loop.register(channel);
    channel
        .connect(new InetSocketAddress(node.getHost(), node.getPort()))
        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    return this;
  }

  @Override
  public void send(byte[] message) {
    add(message);
    if (!awaitsFlush) {
      awaitsFlush = true;
      loop.execute(() -> {
        awaitsFlush = false;
        flush();
      });
    }
  }

  @Override
  public long queuedBytes() {
    var outbound = channel.unsafe().outboundBuffer();
    return outbound == null ? 0 : outbound.totalPendingWriteBytes();
  }

  @Override
  public void close() {
    flush();
    hasEnded = true;
    channel.close();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    super.channelActive(context);
    loop.clock.schedule(
        0,
        () -> {
          if (!hasEnded) {
            receiver.onPickedUp();
          }
        });
  }

  @Override
  protected void onOpen(String requested) {}

  @Override
  protected void onMessage(byte[] message) {
    if (!hasEnded) {
      receiver.onMessage(message);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
    if (!(failure instanceof IOException || cause instanceof IOException)) {
      loop.fail(cause);
    }
    context.close();
  }

  private void onClosed() {
    if (!hasEnded) {
      hasEnded = true;
      receiver.onClosed();
    }
  }
}
