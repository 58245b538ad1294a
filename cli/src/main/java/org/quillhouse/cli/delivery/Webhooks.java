package org.quillhouse.cli.delivery;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Base64;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.quillhouse.node.config.ClusterSecret;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.signoff.customer.Customer;
import org.quillhouse.node.signoff.item.NewsMl;

/// Posts items to customers, signed as the Standard Webhooks specification says. For any thread.
final class Webhooks {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final InstantSource clock;
  private final HttpClient http =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .connectTimeout(TIMEOUT)
          .executor(Executors.newVirtualThreadPerTaskExecutor())
          .build();

  Webhooks(InstantSource clock) {
    this.clock = clock;
  }

  /// Returns why the customer did not take it, unless it answered with a 2xx.
  Optional<String> post(Customer customer, String id, byte[] item) throws InterruptedException {
    String timestamp = Long.toString(clock.instant().getEpochSecond());
    byte[] head = (id + "." + timestamp + ".").getBytes(UTF_8);
    byte[] key = Base64.getDecoder().decode(customer.secret().replaceFirst("^whsec_", ""));
    byte[] signature =
        ClusterSecret.hmac(
            key, ByteBuffer.allocate(head.length + item.length).put(head).put(item).array());
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(customer.terms().push()))
            .header(
                "Content-Type",
                customer.terms().format().equals("newsml") ? NewsMl.CONTENT_TYPE : ApiResponse.JSON)
            .header("webhook-id", id)
            .header("webhook-timestamp", timestamp)
            .header("webhook-signature", "v1," + Base64.getEncoder().encodeToString(signature))
            .POST(HttpRequest.BodyPublishers.ofByteArray(item))
            .build();
    // A request's own timeout would not end an answer whose body never does.
    var answer = http.sendAsync(request, HttpResponse.BodyHandlers.discarding());
    try {
      int status = answer.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).statusCode();
      return status / 100 == 2 ? Optional.empty() : Optional.of("it answered " + status);
    } catch (ExecutionException e) {
      return Optional.of(String.valueOf(e.getCause()));
    } catch (TimeoutException _) {
      return Optional.of("it did not answer in time");
    } finally {
      answer.cancel(true);
    }
  }
}
