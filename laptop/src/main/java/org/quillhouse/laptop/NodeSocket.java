package org.quillhouse.laptop;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.CodecException;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientHandshaker;
import io.netty.handler.codec.http.websocketx.WebSocketClientHandshakerFactory;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketHandshakeException;
import io.netty.handler.codec.http.websocketx.WebSocketVersion;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.Receiver;
import org.quillhouse.sync.protocol.Protocol;

/// A laptop's WebSocket to a node, from before it is made until it has ended. Lives on the laptop's
/// event loop. What it queues is bounded by the protocol's windows.
final class NodeSocket extends SimpleChannelInboundHandler<Object> implements Connection {
  private static final System.Logger LOG = System.getLogger(NodeSocket.class.getName());
  private static final int MAX_HANDSHAKE_BYTES = 8 << 10;

  private final EventLoop loop;
  private final Receiver receiver;
  private final List<byte[]> waiting = new ArrayList<>();
  private final Runnable flush = this::flush;

  private @Nullable Channel channel;
  private @Nullable WebSocketClientHandshaker handshaker;
  private boolean open;
  private boolean ended;
  private boolean closedHere;
  private boolean readWholeMessage;

  NodeSocket(EventLoop loop, Receiver receiver) {
    this.loop = loop;
    this.receiver = receiver;
  }

  void attach(Channel to, ServerUrl server) {
    channel = to;
    handshaker =
        WebSocketClientHandshakerFactory.newHandshaker(
            server.socketUri(),
            WebSocketVersion.V13,
            /* subprotocol= */ null,
            /* allowExtensions= */ false,
            EmptyHttpHeaders.INSTANCE,
            Protocol.MAX_NODE_MESSAGE_BYTES);
    to.pipeline()
        .addLast(
            new HttpClientCodec(),
            new HttpObjectAggregator(MAX_HANDSHAKE_BYTES),
            new WebSocketFrameAggregator(Protocol.MAX_NODE_MESSAGE_BYTES),
            this);
  }

  boolean hasEnded() {
    return ended;
  }

  /// Ends the connection, and tells the receiver once the present call is over.
  void end() {
    if (!ended) {
      ended = true;
      if (channel != null) {
        channel.close();
      }
      loop.execute(() -> {
        if (!closedHere) {
          receiver.onClosed();
        }
      });
    }
  }

  @Override
  public void send(byte[] message) {
    if (!ended) {
      waiting.add(message);
      if (open && waiting.size() == 1) {
        loop.execute(flush);
      }
    }
  }

  @Override
  public long queuedBytes() {
    var outbound = channel == null ? null : channel.unsafe().outboundBuffer();
    return waiting.stream().mapToLong(message -> message.length).sum()
        + (outbound == null ? 0 : outbound.totalPendingWriteBytes());
  }

  @Override
  public void close() {
    flush();
    closedHere = true;
    end();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (!ended && handshaker != null) {
      receiver.onPickedUp();
      handshaker.handshake(context.channel());
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Object message) {
    if (ended) {
      return;
    }
    readWholeMessage = true;
    switch (message) {
      case BinaryWebSocketFrame frame -> receiver.onMessage(ByteBufUtil.getBytes(frame.content()));
      case PingWebSocketFrame ping ->
          context.writeAndFlush(new PongWebSocketFrame(ping.content().retain()));
      case PongWebSocketFrame _ -> {}
      case FullHttpResponse response when handshaker != null -> {
        handshaker.finishHandshake(context.channel(), response);
        open = true;
        loop.execute(flush);
      }
      default -> end();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (open && !ended && !readWholeMessage) {
      receiver.onPartOfMessage();
    }
    readWholeMessage = false;
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    end();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException
        || cause instanceof CodecException
        || cause instanceof WebSocketHandshakeException)) {
      LOG.log(System.Logger.Level.ERROR, "a laptop failed on a message from its node", cause);
    }
    end();
  }

  private void flush() {
    if (open && !ended && channel != null) {
      for (byte[] message : waiting) {
        channel.write(new BinaryWebSocketFrame(Unpooled.wrappedBuffer(message)));
      }
      waiting.clear();
      channel.flush();
    }
  }
}
