package org.quillhouse.node.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObjectAggregator;

/// Joins a request to its body. One that is too large is left to the [Conversation] to refuse,
/// since Netty's own refusal is not a problem document.
final class WholeRequests extends HttpObjectAggregator {
  static final int MAX_BODY_BYTES = 64 << 10;

  WholeRequests() {
    super(MAX_BODY_BYTES);
  }

  @Override
  protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage oversized) {
    context.fireExceptionCaught(new TooLongFrameException());
  }
}
