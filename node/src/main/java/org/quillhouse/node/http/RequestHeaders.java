package org.quillhouse.node.http;

import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import java.util.regex.Pattern;

/// Makes one connection's headers and trailers, and judges each as it is decoded, before Netty has
/// tidied them. It counts the memory that they take.
///
/// A balancer and a node must agree on where a request ends, or one client's body becomes the start
/// of another's request. So a request may say how long it is only once, and only in the plainest
/// way. Called on the connection's I/O loop.
final class RequestHeaders implements HttpHeadersFactory {
  private static final int MAX_HEADERS = 100;

  /// What a header's objects take, however short it is.
  private static final int OBJECTS_BYTES = 130;

  private static final Pattern LENGTH = Pattern.compile("[0-9]{1,18}");

  private int count;
  private long bytes;
  private boolean hasLength;

  /// What the headers since the last [#startOver] take.
  long heldBytes() {
    return bytes;
  }

  /// The request has ended.
  void startOver() {
    count = 0;
    bytes = 0;
    hasLength = false;
  }

  @Override
  public HttpHeaders newHeaders() {
    return new DefaultHttpHeaders() {
      @Override
      public HttpHeaders add(CharSequence name, Object value) {
        judge(name, value.toString());
        return super.add(name, value);
      }
    };
  }

  @Override
  public HttpHeaders newEmptyHeaders() {
    return newHeaders();
  }

  private void judge(CharSequence name, String value) {
    if (++count > MAX_HEADERS) {
      throw new TooLongFrameException("too many headers");
    }
    bytes += OBJECTS_BYTES + name.length() + value.length();
    if (HttpHeaderNames.CONTENT_LENGTH.contentEqualsIgnoreCase(name)) {
      onLength(LENGTH.matcher(value).matches());
    } else if (HttpHeaderNames.TRANSFER_ENCODING.contentEqualsIgnoreCase(name)) {
      onLength(value.equalsIgnoreCase("chunked"));
    } else if (HttpHeaderNames.SEC_WEBSOCKET_KEY1.contentEqualsIgnoreCase(name)) {
      // By a draft of 2010 this means a body of eight bytes, to Netty and to no balancer.
      onLength(false);
    }
  }

  private void onLength(boolean isPlain) {
    if (hasLength || !isPlain) {
      throw new IllegalArgumentException("the request's length is in doubt");
    }
    hasLength = true;
  }
}
