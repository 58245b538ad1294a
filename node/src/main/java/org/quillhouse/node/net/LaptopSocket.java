package org.quillhouse.node.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.util.List;

/// The lane's end of a laptop's WebSocket, whose other end is a [LaptopConnection] on the core.
/// Called on the lane's thread.
///
/// It stops reading while the core has a window's worth of its messages unhandled, so TCP pushes
/// back on a flood, and the node holds at most the window and one read for it.
final class LaptopSocket extends SimpleChannelInboundHandler<WebSocketFrame> {
  static final int WINDOW_COST = 64 << 10;

  /// What even an empty message costs to hold and to handle, in bytes.
  private static final int MESSAGE_COST = 256;

  private static final int FINAL_BINARY_FRAME = 0x82;
  private static final int MAX_HEADER_BYTES = 10;
  private static final int MASKED_HEADER_BYTES = 6;

  private final Visit visit;
  private final Lane lane;
  private final LaptopConnection connection;
  private int unhandledCost;
  private boolean closing;

  LaptopSocket(Visit visit, Lane lane) {
    this.visit = visit;
    this.lane = lane;
    this.connection = lane.connectionFor(this);
  }

  static int costOf(byte[] message) {
    return MESSAGE_COST + message.length;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
    if (frame instanceof CloseWebSocketFrame) {
      hangUp();
      context.close();
    } else if (closing) {
      return;
    } else if (frame instanceof BinaryWebSocketFrame) {
      onMessage(ByteBufUtil.getBytes(frame.content()));
    } else if (frame instanceof PingWebSocketFrame) {
      visit.overlook(MASKED_HEADER_BYTES + frame.content().readableBytes());
      visit.write(new PongWebSocketFrame(frame.content().copy()), MESSAGE_COST, () -> {});
    } else if (frame instanceof PongWebSocketFrame) {
      visit.overlook(MASKED_HEADER_BYTES + frame.content().readableBytes());
    } else {
      lane.count(Dismissal.MALFORMED);
      hangUp(WebSocketCloseStatus.INVALID_MESSAGE_TYPE);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    lane.toCore(connection::onSocketClosed);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof CorruptedWebSocketFrameException corrupt) {
      refuse(corrupt.closeStatus());
    } else if (cause instanceof TooLongFrameException) {
      refuse(WebSocketCloseStatus.MESSAGE_TOO_BIG);
    } else {
      visit.onError(cause);
    }
  }

  void onHandled(int cost) {
    unhandledCost -= cost;
    if (unhandledCost < WINDOW_COST) {
      visit.setReading(true);
    }
  }

  // Netty's encoder would make a buffer and a promise for each message. Fan-out is the node's main
  // load, and a server's frame is only a length, so a turn's messages are framed in one buffer.
  void write(List<byte[]> messages, long bytes) {
    ByteBuf frames =
        closing ? null : visit.allocate(bytes + MAX_HEADER_BYTES * (long) messages.size());
    if (frames == null) {
      return;
    }
    for (byte[] message : messages) {
      frames.writeByte(FINAL_BINARY_FRAME);
      if (message.length < 126) {
        frames.writeByte(message.length);
      } else if (message.length <= 0xffff) {
        frames.writeByte(126).writeShort(message.length);
      } else {
        frames.writeByte(127).writeLong(message.length);
      }
      frames.writeBytes(message);
    }
    visit.write(frames, frames.readableBytes(), () -> connection.onTaken(bytes));
  }

  void hangUp() {
    hangUp(WebSocketCloseStatus.NORMAL_CLOSURE);
  }

  private void onMessage(byte[] message) {
    visit.onMessage();
    lane.toCore(() -> connection.onMessage(message));
    unhandledCost += costOf(message);
    if (unhandledCost >= WINDOW_COST) {
      visit.setReading(false);
    }
  }

  private void refuse(WebSocketCloseStatus status) {
    if (!closing) {
      boolean tooLarge = status.equals(WebSocketCloseStatus.MESSAGE_TOO_BIG);
      lane.count(tooLarge ? Dismissal.TOO_LARGE : Dismissal.MALFORMED);
      hangUp(status);
    }
  }

  private void hangUp(WebSocketCloseStatus status) {
    if (!closing) {
      closing = true;
      visit.write(new CloseWebSocketFrame(status), MESSAGE_COST, () -> {});
      visit.linger();
    }
  }
}
