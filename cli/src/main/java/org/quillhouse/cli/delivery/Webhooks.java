package org.quillhouse.cli.delivery;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.ProxySelector;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.apache.hc.client5.http.DnsResolver;
import org.apache.hc.client5.http.SystemDefaultDnsResolver;
import org.apache.hc.client5.http.classic.methods.HttpPost;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.protocol.HttpClientContext;
import org.apache.hc.client5.http.utils.DateUtils;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.EndpointDetails;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpResponse;
import org.apache.hc.core5.http.impl.DefaultConnectionReuseStrategy;
import org.apache.hc.core5.http.io.entity.AbstractHttpEntity;
import org.quillhouse.node.config.ClusterSecret;
import org.quillhouse.node.delivery.PushPermit;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.signoff.item.NewsMl;

/// Posts items to customers, signed as the Standard Webhooks specification says. It uses Apache's
/// client, since the JDK's tries only a host's first address. For any thread.
final class Webhooks {
  private static final long CONNECT_MILLIS_AN_ADDRESS = 5_000;
  private static final long CONNECT_MILLIS = 20_000;
  private static final long SILENCE_MILLIS = 10_000;
  private static final long CHECK_MILLIS = 100;
  private static final int SLICE_BYTES = 16 << 10;

  /// What is written may wait unseen in sockets' buffers, so it gets the time of a slow line as
  /// well.
  private static final long MOST_BUFFERED_BYTES = 8 << 20;

  private static final long SLOWEST_BYTES_A_MILLI = 32;

  /// A name is looked up only for a new connection, and a customer's old server may go on
  /// answering.
  private static final long CONNECTION_LIFE_MILLIS = 10_000;

  private final InstantSource clock;
  private final AddressOrder addresses;
  private final CloseableHttpClient http;

  Webhooks(InstantSource clock) {
    this(clock, SystemDefaultDnsResolver.INSTANCE);
  }

  Webhooks(InstantSource clock, DnsResolver names) {
    this.clock = clock;
    addresses = new AddressOrder(names);
    http =
        HttpClients.custom()
            .setConnectionManager(
                PoolingHttpClientConnectionManagerBuilder.create()
                    .setMaxConnTotal(Integer.MAX_VALUE)
                    .setMaxConnPerRoute(Integer.MAX_VALUE)
                    .setDnsResolver(addresses)
                    .setDefaultConnectionConfig(
                        ConnectionConfig.custom()
                            .setConnectTimeout(CONNECT_MILLIS_AN_ADDRESS, TimeUnit.MILLISECONDS)
                            .setTimeToLive(CONNECTION_LIFE_MILLIS, TimeUnit.MILLISECONDS)
                            .build())
                    .build())
            .setConnectionReuseStrategy((request, answer, context) ->
                isTaken(answer)
                    && DefaultConnectionReuseStrategy.INSTANCE.keepAlive(request, answer, context))
            .setProxySelector(ProxySelector.getDefault())
            .disableAutomaticRetries()
            .disableRedirectHandling()
            .disableCookieManagement()
            .disableContentCompression()
            .build();
  }

  /// @param isPermitted is asked before each part of the item is sent
  Outcome post(PushPermit.Target target, String id, byte[] item, BooleanSupplier isPermitted)
      throws InterruptedException {
    var upload =
        new Upload(
            item,
            target.format().equals("newsml") ? NewsMl.CONTENT_TYPE : ApiResponse.JSON,
            isPermitted);
    HttpPost request = signed(target, id, item);
    request.setEntity(upload);
    var context = HttpClientContext.create();
    var verdict = new CompletableFuture<Outcome>();
    Thread thread = Thread.startVirtualThread(() -> exchange(request, context, verdict));
    try {
      Outcome outcome = await(verdict, thread, upload);
      EndpointDetails server = context.getEndpointDetails();
      if (outcome instanceof Outcome.Failed
          && server != null
          && server.getRemoteAddress() instanceof InetSocketAddress it) {
        addresses.noteFailure(request.getAuthority().getHostName(), it.getAddress());
      }
      return outcome;
    } finally {
      if (thread.isAlive()) {
        request.cancel();
        thread.interrupt();
      }
    }
  }

  /// The status line decides. The body is read afterwards, only so that the connection can be kept.
  private void exchange(
      HttpPost request, HttpClientContext context, CompletableFuture<Outcome> verdict) {
    try {
      http.execute(request, context, answer -> verdict.complete(outcomeOf(answer)));
    } catch (IOException | RuntimeException e) {
      verdict.completeExceptionally(e);
    }
  }

  private static Outcome await(CompletableFuture<Outcome> verdict, Thread exchange, Upload upload)
      throws InterruptedException {
    while (!exchange.join(Duration.ofMillis(CHECK_MILLIS)) && !verdict.isDone()) {
      if (upload.isWithheld()) {
        return new Outcome.NotYet(0);
      } else if (Daemons.nowMillis() > upload.deadlineMillis) {
        return new Outcome.Failed(Outcome.Fault.UNREACHED, "it did not answer in time", 0);
      }
    }
    try {
      return verdict.get();
    } catch (ExecutionException e) {
      // A server may hang up on a long body that it will not take.
      boolean isCutShort = upload.sentBytes > SLICE_BYTES && upload.sentBytes < upload.item.length;
      return upload.isWithheld()
          ? new Outcome.NotYet(0)
          : new Outcome.Failed(
              isCutShort ? Outcome.Fault.REFUSED : Outcome.Fault.UNREACHED,
              String.valueOf(e.getCause()),
              0);
    }
  }

  private static boolean isTaken(HttpResponse answer) {
    return answer.getCode() / 100 == 2;
  }

  private HttpPost signed(PushPermit.Target target, String id, byte[] item) {
    URI url = URI.create(target.url());
    String login = url.getRawUserInfo();
    var request =
        new HttpPost(
            login == null
                ? target.url()
                : target.url().replaceFirst(Pattern.quote(login + "@"), ""));
    if (login != null) {
      String pair = url.getUserInfo() + (login.contains(":") ? "" : ":");
      request.setHeader(
          "Authorization", "Basic " + Base64.getEncoder().encodeToString(pair.getBytes(UTF_8)));
    }
    String timestamp = Long.toString(clock.instant().getEpochSecond());
    byte[] key = Base64.getDecoder().decode(target.secret().replaceFirst("^whsec_", ""));
    byte[] signature = ClusterSecret.hmac(key, (id + "." + timestamp + ".").getBytes(UTF_8), item);
    request.setHeader("webhook-id", id);
    request.setHeader("webhook-timestamp", timestamp);
    request.setHeader("webhook-signature", "v1," + Base64.getEncoder().encodeToString(signature));
    return request;
  }

  private Outcome outcomeOf(ClassicHttpResponse answer) {
    int status = answer.getCode();
    if (isTaken(answer)) {
      return new Outcome.Taken();
    }
    Header retryAfter = answer.getFirstHeader("Retry-After");
    return new Outcome.Failed(
        switch (status) {
          case 429, 502, 503 -> Outcome.Fault.BUSY;
          case 504 -> Outcome.Fault.TIMED_OUT;
          default -> Outcome.Fault.REFUSED;
        },
        "it answered " + status,
        retryAfter == null ? 0 : millisIn(retryAfter.getValue()));
  }

  private long millisIn(String retryAfter) {
    if (retryAfter.matches("[0-9]{1,12}")) {
      return TimeUnit.SECONDS.toMillis(Long.parseLong(retryAfter));
    }
    Instant time = DateUtils.parseStandardDate(retryAfter);
    return time == null ? 0 : Math.max(0, time.toEpochMilli() - clock.millis());
  }

  /// An item on its way, which is timed by its progress.
  private static final class Upload extends AbstractHttpEntity {
    private final byte[] item;
    private final BooleanSupplier isPermitted;
    private volatile int sentBytes;
    private volatile long deadlineMillis = Daemons.nowMillis() + CONNECT_MILLIS;

    Upload(byte[] item, String type, BooleanSupplier isPermitted) {
      super(type, null);
      this.item = item;
      this.isPermitted = isPermitted;
    }

    boolean isWithheld() {
      return sentBytes < item.length && !isPermitted.getAsBoolean();
    }

    @Override
    public void writeTo(OutputStream out) throws IOException {
      for (int from = 0; from < item.length; from += SLICE_BYTES) {
        int to = Math.min(item.length, from + SLICE_BYTES);
        deadlineMillis =
            Daemons.nowMillis()
                + SILENCE_MILLIS
                + Math.min(to, MOST_BUFFERED_BYTES) / SLOWEST_BYTES_A_MILLI;
        if (isWithheld()) {
          throw new IOException("its permit has run out");
        }
        out.write(item, from, to - from);
        out.flush();
        sentBytes = to;
      }
    }

    @Override
    public long getContentLength() {
      return item.length;
    }

    @Override
    public InputStream getContent() {
      return new ByteArrayInputStream(item);
    }

    @Override
    public boolean isStreaming() {
      return false;
    }

    @Override
    public void close() {}
  }
}
