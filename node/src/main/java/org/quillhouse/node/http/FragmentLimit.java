package org.quillhouse.node.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.util.ReferenceCountUtil;
import org.quillhouse.node.net.DropReason;
import org.quillhouse.node.net.client.ClientChannel;

/// Drops a client that sends a body in very many tiny fragments. Joining those takes far longer
/// than their size suggests, and the I/O loop may be the core's own thread.
///
/// A script with a token may PUT a text a line at a time, so it is only read more slowly.
///
/// It sees what is decoded before that is joined. Called on the connection's I/O loop.
final class FragmentLimit extends ChannelInboundHandlerAdapter {
  /// A turn reads 64 KB of a socket, so parts that average 256 bytes never come to this.
  private static final int MAX_PARTS_A_TURN = 256;

  /// Meant to be several times what a part takes to decode.
  private static final long PAUSE_NANOS_A_PART = 2_000;

  private final ClientChannel client;
  private int parts;
  private int largeParts;

  FragmentLimit(ClientChannel client) {
    this.client = client;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object decoded) {
    if (decoded instanceof HttpContent && client.expectsLargeRequest()) {
      if (++largeParts % MAX_PARTS_A_TURN == 0) {
        client.pauseReading(MAX_PARTS_A_TURN * PAUSE_NANOS_A_PART);
      }
    } else if (decoded instanceof HttpContent) {
      parts++;
    }
    if (parts > MAX_PARTS_A_TURN) {
      ReferenceCountUtil.release(decoded);
      client.drop(DropReason.MALFORMED);
    } else {
      context.fireChannelRead(decoded);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    largeParts = 0;
    // Once a part has been dropped, no later one may pass.
    if (parts <= MAX_PARTS_A_TURN) {
      parts = 0;
    }
    context.fireChannelReadComplete();
  }
}
