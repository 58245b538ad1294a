package org.quillhouse.node.http;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Flow;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.Pem;
import org.quillhouse.node.config.SetupException;

/// The HTTP client with which commands and nodes ask a node. A request's timeout is the longest
/// *silence*, so a long answer on a slow line may take any time. Whatever is given up is cancelled,
/// and takes no more of the line. Any thread may call it.
public final class HttpCaller implements AutoCloseable {
  private final @Nullable Path ca;
  private HttpClient http;
  private List<X509Certificate> trusted;
  private boolean isClosed;
  private final Set<String> silent = ConcurrentHashMap.newKeySet();

  /// @param ca has signed the nodes' certificates, if it is given. It is read again after any
  ///   handshake has failed, so a caller that runs for months follows a change of authority.
  public HttpCaller(@Nullable Path ca) {
    this.ca = ca;
    trusted = ca == null ? List.of() : Pem.certificates(ca);
    http = newClient(ca);
  }

  private static HttpClient newClient(@Nullable Path ca) {
    return NodeClient.builder(ca).executor(Executors.newVirtualThreadPerTaskExecutor()).build();
  }

  private synchronized HttpClient http() {
    return http;
  }

  private synchronized void rereadAuthorities() {
    try {
      List<X509Certificate> now = ca == null ? trusted : Pem.certificates(ca);
      if (!now.equals(trusted) && !isClosed) {
        HttpClient old = http;
        http = newClient(ca);
        trusted = now;
        old.shutdown();
      }
    } catch (SetupException _) {
      // It may be half copied. The caller reports the handshake, and the next one looks again.
    }
  }

  /// An interrupt cancels the request, which must have a timeout.
  public HttpAnswer call(HttpRequest request) throws InterruptedException {
    Duration patience = request.timeout().orElseThrow();
    String server = serverOf(request.uri());
    var body = new WatchedBody();
    CompletableFuture<HttpResponse<byte[]>> exchange =
        http().sendAsync(withoutTimeout(request), _ -> body);
    try {
      while (true) {
        long leftNanos = patience.toNanos() - body.silentNanos();
        try {
          HttpResponse<byte[]> whole = exchange.get(leftNanos, TimeUnit.NANOSECONDS);
          silent.remove(server);
          return new HttpAnswer(server, whole.statusCode(), whole.headers(), whole.body(), null);
        } catch (TimeoutException _) {
          if (leftNanos <= 0) {
            return failed(server, new HttpTimeoutException("nothing has come for " + patience));
          }
        }
      }
    } catch (ExecutionException e) {
      if (Stream.<Throwable>iterate(e, Objects::nonNull, Throwable::getCause)
          .anyMatch(SSLException.class::isInstance)) {
        rereadAuthorities();
      }
      return failed(server, e.getCause() instanceof Exception cause ? cause : e);
    } finally {
      exchange.cancel(true);
    }
  }

  /// Like [#call], on a thread of its own.
  public CompletableFuture<HttpAnswer> send(HttpRequest request) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return call(request);
          } catch (InterruptedException e) {
            throw new IllegalStateException("nobody else knows this thread", e);
          }
        },
        Thread::startVirtualThread);
  }

  /// In the same order, but those whose last request got no answer come last.
  public <T> List<T> bestFirst(List<T> nodes, Function<T, String> urlOf) {
    Set<String> last = Set.copyOf(silent);
    return nodes.stream()
        .sorted(Comparator.comparing(it -> last.contains(serverOf(URI.create(urlOf.apply(it))))))
        .toList();
  }

  /// Whether the last request to this node got no answer.
  public boolean isSilent(String url) {
    return silent.contains(serverOf(URI.create(url)));
  }

  /// It waits for no answer.
  @Override
  public synchronized void close() {
    isClosed = true;
    http.shutdownNow();
  }

  private HttpAnswer failed(String server, Exception why) {
    silent.add(server);
    return HttpAnswer.failed(server, why);
  }

  private static String serverOf(URI url) {
    return url.getScheme() + "://" + url.getRawAuthority();
  }

  /// The JDK would take it for a deadline.
  private static HttpRequest withoutTimeout(HttpRequest request) {
    HttpRequest.Builder copy =
        HttpRequest.newBuilder(request.uri())
            .method(
                request.method(),
                request.bodyPublisher().orElseGet(HttpRequest.BodyPublishers::noBody));
    request.headers().map().forEach((name, all) -> all.forEach(it -> copy.header(name, it)));
    return copy.build();
  }

  /// Gathers a body, and notes when the last of it came.
  private static final class WatchedBody implements BodySubscriber<byte[]> {
    private final BodySubscriber<byte[]> whole = BodySubscribers.ofByteArray();
    private volatile long heardNanos = System.nanoTime();

    long silentNanos() {
      return System.nanoTime() - heardNanos;
    }

    @Override
    public CompletionStage<byte[]> getBody() {
      return whole.getBody();
    }

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      heardNanos = System.nanoTime();
      whole.onSubscribe(subscription);
    }

    @Override
    public void onNext(List<ByteBuffer> part) {
      heardNanos = System.nanoTime();
      whole.onNext(part);
    }

    @Override
    public void onError(Throwable failure) {
      whole.onError(failure);
    }

    @Override
    public void onComplete() {
      whole.onComplete();
    }
  }
}
