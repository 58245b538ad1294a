package org.quillhouse.node.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.PrematureChannelClosureException;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.quillhouse.node.net.DropReason;
import org.quillhouse.node.net.client.ClientChannel;
import org.quillhouse.sync.node.env.Authenticator;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.quota.Quotas;

/// The requests of one connection, answered one at a time and in order. Called on the connection's
/// I/O loop.
final class HttpHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
  private static final int MAX_PIPELINED = 32;
  private static final int SLICE_BYTES = 1 << 20;

  /// @param instant whether the answer needs no thread of its own, and so no limit can refuse it
  private record Exchange(
      String user, Supplier<ApiResponse> answer, boolean instant, boolean keepAlive) {}

  private final Router router;
  private final ClientChannel client;

  /// The first is being answered.
  private final ArrayDeque<Exchange> exchanges = new ArrayDeque<>(1);

  HttpHandler(Router router, ClientChannel client) {
    this.router = router;
    this.client = client;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
    Throwable fault = request.decoderResult().cause();
    if (fault instanceof PrematureChannelClosureException) {
      context.close();
    } else if (fault instanceof TooLongFrameException) {
      refuse(context, new HttpProblem(431, "The request's line or headers are too long."));
    } else if (fault != null) {
      refuse(context, HttpProblem.badRequest("This is not an HTTP request."));
    } else if (new QueryStringDecoder(request.uri()).rawPath().equals(Protocol.SOCKET_PATH)) {
      upgrade(context, request);
    } else if (Cors.isPreflight(request)) {
      enqueue(
          context,
          new Exchange(Quotas.NOBODY, Cors::permission, true, HttpUtil.isKeepAlive(request)));
    } else {
      String target = request.uri();
      String accepted = request.headers().get(HttpHeaderNames.ACCEPT_ENCODING, "");
      byte[] body = ByteBufUtil.getBytes(request.content());
      var raw =
          new RawRequest(
              request.method().name(),
              target,
              request.headers(),
              body,
              context.channel()::isActive);
      enqueue(
          context,
          new Exchange(
              router
                  .passOf(raw.authorization(), target)
                  .map(Authenticator.Pass::user)
                  .orElse(Quotas.NOBODY),
              () -> Cors.allowing(target, router.answer(raw)).encodedFor(accepted),
              target.equals(Router.READY_PATH),
              HttpUtil.isKeepAlive(request)));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof HttpProblem problem) {
      refuse(context, problem);
    } else {
      client.onError(cause);
    }
  }

  // Any Origin is welcome: a page fails over to other nodes, and carries its token in a message.
  private void upgrade(ChannelHandlerContext context, FullHttpRequest request) {
    HttpHeaders headers = request.headers();
    if (!exchanges.isEmpty()
        || !request.method().equals(HttpMethod.GET)
        || !headers.containsValue(HttpHeaderNames.CONNECTION, HttpHeaderValues.UPGRADE, true)
        || !headers.contains(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET, true)
        || !headers.contains(HttpHeaderNames.SEC_WEBSOCKET_VERSION, "13", false)
        || !headers.contains(HttpHeaderNames.SEC_WEBSOCKET_KEY)) {
      refuse(context, HttpProblem.badRequest("This path takes only a WebSocket, of version 13."));
    } else if (client.isFullOfLaptops()) {
      refuse(context, HttpProblem.notNow("This node has as many laptops as it can take."));
    } else {
      context.pipeline().remove(this).remove(BodyAggregator.class);
      client.becomeWebSocket(request);
    }
  }

  private void refuse(ChannelHandlerContext context, HttpProblem problem) {
    enqueue(context, new Exchange(Quotas.NOBODY, problem::response, true, false));
  }

  private void enqueue(ChannelHandlerContext context, Exchange exchange) {
    if (exchanges.size() >= MAX_PIPELINED) {
      client.drop(DropReason.NOT_READING);
      return;
    }
    client.onRequest();
    exchanges.add(exchange);
    if (exchanges.size() == 1) {
      begin(context, exchange);
    }
  }

  private void begin(ChannelHandlerContext context, Exchange exchange) {
    client.identify(exchange.user());
    Consumer<ApiResponse> reply =
        response -> context.executor().execute(() -> send(context, response, exchange.keepAlive()));
    if (exchange.instant()) {
      reply.accept(exchange.answer().get());
    } else {
      router.begin(exchange.user(), exchange.answer(), reply);
    }
  }

  private void send(ChannelHandlerContext context, ApiResponse wanted, boolean keepAlive) {
    ApiResponse response =
        client.tryHoldAnswer(wanted.body().length)
            ? wanted
            : HttpProblem.notNow("Too many earlier answers are still waiting to be read.")
                .response();
    var status = HttpResponseStatus.valueOf(response.status());
    var message = new DefaultHttpResponse(HttpVersion.HTTP_1_1, status);
    message
        .headers()
        .set("Content-Type", response.contentType())
        .set("Content-Length", response.body().length)
        .set("Cache-Control", "no-store")
        .set("X-Content-Type-Options", "nosniff")
        .set("Connection", keepAlive ? "keep-alive" : "close");
    response.headers().forEach(message.headers()::set);
    context.channel().write(message);
    sendBody(response.body(), 0, () -> onSent(context, keepAlive));
  }

  /// A slice at a time, since the socket takes its own copy of whatever it is given.
  private void sendBody(byte[] body, int from, Runnable whenSent) {
    int rest = body.length - from;
    var slice = Unpooled.wrappedBuffer(body, from, Math.min(rest, SLICE_BYTES));
    if (rest <= SLICE_BYTES) {
      client.write(new DefaultLastHttpContent(slice), body.length, whenSent);
    } else {
      client.write(
          new DefaultHttpContent(slice),
          body.length,
          () -> sendBody(body, from + SLICE_BYTES, whenSent));
    }
  }

  private void onSent(ChannelHandlerContext context, boolean keepAlive) {
    client.releaseAnswer();
    if (!keepAlive) {
      client.finish();
      return;
    }
    exchanges.remove();
    if (exchanges.isEmpty()) {
      client.onAnswered();
    } else {
      begin(context, exchanges.getFirst());
    }
  }
}
