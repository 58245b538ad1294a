package org.quillhouse.node.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import org.quillhouse.node.net.client.ClientChannel;

/// Netty's decoder with strict [RequestHeaders]. After each read it tells the [ClientChannel] how
/// much memory the request that is arriving takes. Called on the connection's I/O loop.
final class RequestDecoder extends HttpRequestDecoder {
  /// What a request's objects take, however short it is.
  private static final int OBJECTS_BYTES = 512;

  private final RequestHeaders headers;
  private final ClientChannel client;
  private long lineBytes;
  private long bodyBytes;

  RequestDecoder(ClientChannel client) {
    var headers = new RequestHeaders();
    super(
        new HttpDecoderConfig()
            // A cursor of the feed grows with each spare lane.
            .setMaxInitialLineLength(8 << 10)
            // A browser also sends the cookies that other sites of the agency's domain have set.
            .setMaxHeaderSize(32 << 10)
            .setStrictLineParsing(true)
            .setHeadersFactory(headers)
            .setTrailersFactory(headers));
    this.headers = headers;
    this.client = client;
  }

  void setBodyBytes(long bytes) {
    bodyBytes = bytes;
  }

  /// Returns what the request takes that has just ended, and counts anew.
  long endRequest() {
    long bytes = heldBytes();
    headers.startOver();
    lineBytes = 0;
    bodyBytes = 0;
    return bytes;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
    super.channelRead(context, bytes);
    if (!context.isRemoved()) {
      client.setUnfinished(heldBytes() + actualReadableBytes());
    }
  }

  @Override
  protected HttpMessage createMessage(String[] line) throws Exception {
    lineBytes = (long) OBJECTS_BYTES + line[0].length() + line[1].length();
    return super.createMessage(line);
  }

  long heldBytes() {
    return lineBytes + headers.heldBytes() + bodyBytes;
  }
}
