package org.quillhouse.node.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Iterator;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.quillhouse.node.net.DropReason;
import org.quillhouse.node.net.client.ClientChannel;
import org.quillhouse.node.net.client.QuotaCharge;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.quota.Limit;
import org.quillhouse.sync.quota.Quotas;

/// The requests of one connection, answered one at a time and in order. Each counts against its
/// user until its handler has ended, also if the caller has hung up. Called on the connection's I/O
/// loop.
final class HttpHandler extends SimpleChannelInboundHandler<BodyAggregator.Event> {
  private static final int MAX_PIPELINED = 32;
  private static final int SLICE_BYTES = 1 << 20;

  /// All that a caller who does not read a shared answer makes the node hold.
  private static final int SHARED_SLICE_BYTES = 8 << 10;

  /// How an answer is to be sent. It is kept apart from the request, which must not outlive its
  /// handler.
  private record Delivery(String user, boolean withBody, boolean keepAlive) {}

  /// @param instant whether the answer needs no thread of its own, and so no limit can refuse it
  /// @param release gives back what the request counts for
  private record Exchange(
      Supplier<ApiResponse> answer, boolean instant, Delivery delivery, Runnable release) {}

  private final Router router;
  private final ClientChannel client;
  private final ArrayDeque<Exchange> waiting = new ArrayDeque<>(1);
  private boolean isAnswering;
  private boolean owesContinue;
  private boolean hasHadLast;

  HttpHandler(Router router, ClientChannel client) {
    this.router = router;
    this.client = client;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, BodyAggregator.Event event) {
    if (hasHadLast) {
      return;
    }
    owesContinue = event instanceof BodyAggregator.AwaitsContinue;
    switch (event) {
      case BodyAggregator.AwaitsContinue _ -> sendContinueIfDue();
      case BodyAggregator.Refused(HttpProblem problem) -> refuse(context, problem);
      case BodyAggregator.Whole request -> onRequest(context, request);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    waiting.forEach(exchange -> exchange.release().run());
    waiting.clear();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    client.onError(cause);
  }

  private void onRequest(ChannelHandlerContext context, BodyAggregator.Whole request) {
    HttpRequest head = request.head();
    String target = head.uri();
    // A browser gives each socket a path of its own below this one.
    if ((new QueryStringDecoder(target).rawPath() + "/").startsWith(Protocol.SOCKET_PATH + "/")) {
      upgrade(context, request);
      return;
    }
    QuotaCharge charge = client.tryHoldRequest(request.heldBytes(), !isAnswering);
    if (charge == null) {
      refuse(context, HttpProblem.notNow("Not now: " + Limit.UNFINISHED_BYTES.refusal() + "."));
      return;
    }
    var delivery =
        new Delivery(
            request.user(), !head.method().equals(HttpMethod.HEAD), HttpUtil.isKeepAlive(head));
    if (Cors.isPreflight(head)) {
      enqueue(context, new Exchange(Cors::permission, true, delivery, charge::release));
      return;
    }
    String accepted = head.headers().get(HttpHeaderNames.ACCEPT_ENCODING, "");
    var raw =
        new RawRequest(
            head.method().name(),
            target,
            head.headers(),
            request.body(),
            request.from(),
            context.channel()::isActive,
            System.nanoTime());
    enqueue(
        context,
        new Exchange(
            () -> Cors.allowing(target, router.answer(raw)).encodedFor(accepted),
            target.equals(Router.READY_PATH),
            delivery,
            charge::release));
  }

  // Any Origin is welcome: a page fails over to other nodes, and carries its token in a message.
  private void upgrade(ChannelHandlerContext context, BodyAggregator.Whole request) {
    HttpRequest head = request.head();
    HttpHeaders headers = head.headers();
    if (isAnswering
        || !head.method().equals(HttpMethod.GET)
        || request.body().length > 0
        || !headers.containsValue(HttpHeaderNames.CONNECTION, HttpHeaderValues.UPGRADE, true)
        || !headers.contains(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET, true)
        || !headers.contains(HttpHeaderNames.SEC_WEBSOCKET_VERSION, "13", false)
        || !headers.contains(HttpHeaderNames.SEC_WEBSOCKET_KEY)) {
      refuse(context, HttpProblem.badRequest("This path takes only a WebSocket, of version 13."));
    } else if (client.isFullOfLaptops()) {
      refuse(context, HttpProblem.notNow("This node has as many laptops as it can take."));
    } else {
      context.pipeline().remove(this).remove(BodyAggregator.class);
      var upgrade = new DefaultFullHttpRequest(head.protocolVersion(), head.method(), head.uri());
      upgrade.headers().set(headers);
      client.becomeWebSocket(upgrade);
    }
  }

  private void refuse(ChannelHandlerContext context, HttpProblem problem) {
    var last = new Delivery(Quotas.NOBODY, true, false);
    enqueue(context, new Exchange(problem::response, true, last, () -> {}));
  }

  private void enqueue(ChannelHandlerContext context, Exchange exchange) {
    hasHadLast = !exchange.delivery().keepAlive();
    waiting.add(exchange);
    if (waiting.size() >= MAX_PIPELINED) {
      client.drop(DropReason.NOT_READING);
      return;
    }
    client.onRequest();
    if (!isAnswering) {
      begin(context, waiting.remove());
    }
  }

  private void begin(ChannelHandlerContext context, Exchange exchange) {
    isAnswering = true;
    Delivery delivery = exchange.delivery();
    Runnable release = exchange.release();
    Consumer<ApiResponse> reply =
        response -> {
          release.run();
          context.executor().execute(() -> send(context, response, delivery));
        };
    if (exchange.instant()) {
      reply.accept(exchange.answer().get());
    } else {
      router.begin(delivery.user(), exchange.answer(), reply);
    }
  }

  /// Not while an earlier request is being answered, or it would land inside that answer.
  private void sendContinueIfDue() {
    if (owesContinue && !isAnswering) {
      owesContinue = false;
      var goOn = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE);
      client.write(goOn, 0, () -> {});
    }
  }

  private void send(ChannelHandlerContext context, ApiResponse wanted, Delivery delivery) {
    LongBody longBody = wanted.longBody();
    if (longBody != null) {
      sendLong(context, wanted, longBody, delivery);
      return;
    }
    ApiResponse response =
        wanted.isShared() || client.tryHoldAnswer(delivery.user(), wanted.body().length)
            ? wanted
            : tooManyAnswers();
    sendHead(context, response, response.body().length, delivery);
    int from = delivery.withBody() ? 0 : response.body().length;
    sendBody(context, response, from, () -> onSent(context, delivery.keepAlive()));
  }

  private void sendLong(
      ChannelHandlerContext context, ApiResponse response, LongBody body, Delivery delivery) {
    Runnable release = body.tryHold().get().orElse(null);
    if (release == null) {
      router.longAnswersRefused.incrementAndGet();
      send(context, tooManyAnswers(), delivery);
      return;
    }
    long refusedBefore = router.longAnswersRefused.get();
    client.onLongAnswer(() -> router.longAnswersRefused.get() > refusedBefore);
    ChannelPromise ended = context.newPromise().addListener(_ -> release.run());
    ChannelFutureListener onClose = _ -> ended.trySuccess();
    context.channel().closeFuture().addListener(onClose);
    sendHead(context, response, body.length(), delivery);
    sendSlices(
        context,
        delivery.withBody() ? body.slices().iterator() : Collections.emptyIterator(),
        () -> {
          context.channel().closeFuture().removeListener(onClose);
          ended.trySuccess();
          onSent(context, delivery.keepAlive());
        });
  }

  private void sendSlices(
      ChannelHandlerContext context, Iterator<byte[]> slices, Runnable whenSent) {
    if (!slices.hasNext()) {
      client.write(LastHttpContent.EMPTY_LAST_CONTENT, 0, whenSent);
      return;
    }
    byte[] slice = slices.next();
    // As a timer, which runs after the loop's next look at its sockets. A task might run before.
    Runnable rest = () -> sendSlices(context, slices, whenSent);
    client.write(
        new DefaultHttpContent(Unpooled.wrappedBuffer(slice)),
        slice.length,
        () -> context.executor().schedule(rest, 0, TimeUnit.NANOSECONDS));
  }

  private static ApiResponse tooManyAnswers() {
    return HttpProblem.notNow("Too many earlier answers are still waiting to be read.").response();
  }

  private static void sendHead(
      ChannelHandlerContext context, ApiResponse response, long length, Delivery delivery) {
    var status = HttpResponseStatus.valueOf(response.status());
    var message = new DefaultHttpResponse(HttpVersion.HTTP_1_1, status);
    if (!status.equals(HttpResponseStatus.NOT_MODIFIED)) {
      message.headers().set("Content-Type", response.contentType()).set("Content-Length", length);
    }
    message
        .headers()
        .set("Cache-Control", "no-store")
        .set("X-Content-Type-Options", "nosniff")
        .set("Connection", delivery.keepAlive() ? "keep-alive" : "close");
    response.headers().forEach(message.headers()::set);
    context.channel().write(message);
  }

  /// A slice at a time, since the socket takes its own copy of whatever it is given.
  private void sendBody(
      ChannelHandlerContext context, ApiResponse response, int from, Runnable whenSent) {
    byte[] body = response.body();
    int length =
        Math.min(body.length - from, response.isShared() ? SHARED_SLICE_BYTES : SLICE_BYTES);
    var slice = Unpooled.wrappedBuffer(body, from, length);
    long heldBytes = response.isShared() ? length : body.length;
    if (from + length == body.length) {
      client.write(new DefaultLastHttpContent(slice), heldBytes, whenSent);
    } else {
      Runnable rest = () -> sendBody(context, response, from + length, whenSent);
      client.write(
          new DefaultHttpContent(slice), heldBytes, () -> context.executor().execute(rest));
    }
  }

  private void onSent(ChannelHandlerContext context, boolean keepAlive) {
    client.releaseAnswer();
    if (!keepAlive) {
      client.finish();
    } else if (waiting.isEmpty()) {
      isAnswering = false;
      sendContinueIfDue();
      client.onAnswered();
    } else {
      begin(context, waiting.remove());
    }
  }
}
