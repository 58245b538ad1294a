package org.quillhouse.node.net.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;

/// Netty's decoder, but it gives up a large frame's buffer once that frame has ended. Otherwise one
/// byte of the next frame would keep a megabyte that nothing counts.
final class FrameDecoder extends WebSocket13FrameDecoder {
  private static final int SMALL_BYTES = 32 << 10;

  FrameDecoder(WebSocketDecoderConfig config) {
    super(config);
    setCumulator(FrameDecoder::join);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
    super.channelRead(context, bytes);
    if (isMostlySpent(internalBuffer())) {
      // Only a read can replace the buffer.
      super.channelRead(context, Unpooled.EMPTY_BUFFER);
    }
  }

  private static ByteBuf join(ByteBufAllocator allocator, ByteBuf rest, ByteBuf more) {
    if (!isMostlySpent(rest)) {
      return MERGE_CUMULATOR.cumulate(allocator, rest, more);
    }
    ByteBuf copy = allocator.buffer(rest.readableBytes()).writeBytes(rest);
    rest.release();
    return MERGE_CUMULATOR.cumulate(allocator, copy, more);
  }

  private static boolean isMostlySpent(ByteBuf buffer) {
    return buffer.capacity() > Math.max(SMALL_BYTES, 4 * buffer.readableBytes());
  }
}
