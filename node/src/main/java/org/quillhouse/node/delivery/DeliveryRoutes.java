package org.quillhouse.node.delivery;

import java.net.URI;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.Feature;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.MeterSink;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.http.Stalls;
import org.quillhouse.node.ledger.StatementStore;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.signoff.FeedRoutes;
import org.quillhouse.node.signoff.customer.Customer;
import org.quillhouse.node.signoff.customer.Customers;
import org.quillhouse.node.signoff.customer.FeedPlace;
import org.quillhouse.node.token.ClockSkew;
import org.quillhouse.node.token.Tokens;
import org.quillhouse.node.topics.MediaTopics;
import org.quillhouse.sync.DeskFields;
import org.quillhouse.sync.node.access.UserAction;

/// Keeps the customers' records and the deliverers' progress, and tells deliverers whose turn it
/// is.
///
/// The turn is only in this node's memory, and deliverers ask the same node while they can. If two
/// both push, customers get repeats, and miss nothing.
public final class DeliveryRoutes implements Feature {
  public static final String CUSTOMERS = "/api/customers";
  public static final String PROVIDER = "/api/provider";
  public static final String PROGRESS = "/api/delivery/progress";
  public static final String TURN = "/api/delivery/turn";

  public static final Duration TURN_TIME = Duration.ofSeconds(3);
  private static final int MAX_NAMES = 200;

  public record Provider(String name) {}

  /// @param deliverer drawn at its start
  /// @param lagSeconds how long its slowest customer has been waiting
  /// @param isLeaving whether it gives up its turn
  public record Heartbeat(long deliverer, long lagSeconds, boolean isLeaving) {}

  public record Turn(boolean isYours) {}

  private final Stalls stalls;
  private final Customers customers;
  private final FeedRoutes feed;
  private final ProgressLog progress;
  private final InstantSource clock;
  private Optional<Heartbeat> last = Optional.empty();
  private long lastNanos = System.nanoTime();

  public DeliveryRoutes(
      Customers customers,
      FeedRoutes feed,
      StatementStore statements,
      Stalls stalls,
      InstantSource clock) {
    this.stalls = stalls;
    this.customers = customers;
    this.feed = feed;
    this.clock = clock;
    progress = new ProgressLog(statements);
  }

  @Override
  public List<Route> routes() {
    return List.of(
        Route.get(CUSTOMERS, UserAction.ADMINISTER, _ -> ApiResponse.json(customers.all())),
        Route.post(CUSTOMERS, UserAction.ADMINISTER, this::setCustomer),
        Route.post(PROVIDER, UserAction.ADMINISTER, this::setProvider),
        Route.get(PROGRESS, UserAction.ADMINISTER, _ -> ApiResponse.json(progress.read())),
        Route.post(PROGRESS, UserAction.ADMINISTER, this::saveProgress),
        Route.post(
            TURN,
            UserAction.ADMINISTER,
            request -> ApiResponse.json(turnFor(request.json(Heartbeat.class)))));
  }

  @Override
  public void addMeters(MeterSink meters) {
    meters.add("push_customers", "Customers that have a URL", customers::pushed);
    meters.add(
        "delivery_lag_seconds",
        "How long the slowest customer has waited, if a deliverer reports here",
        () -> inTurn().map(Heartbeat::lagSeconds).orElse(0L));
    meters.add(
        "deliverer_silent_seconds",
        "Since a deliverer last reported here",
        () -> silence().toSeconds());
  }

  private ApiResponse setCustomer(ApiRequest request)
      throws InterruptedException, CoreBusyException {
    Customer.Terms terms = checked(request.json(Customer.Terms.class));
    String cursor = feed.recentCursor();
    // An earlier purchase is dated to end only once every node has surely heard of the change.
    Instant inForceAt = clock.instant().plus(ClockSkew.DIFFER_BY_AT_MOST.multipliedBy(2));
    Customer customer =
        customers.set(
            terms, new FeedPlace(cursor, inForceAt), () -> stalls.refuseIfHeldUp(request));
    if (!customer.earlier().isEmpty()) {
      Thread.sleep(Duration.between(clock.instant(), inForceAt));
    }
    return ApiResponse.json(customer);
  }

  private ApiResponse setProvider(ApiRequest request)
      throws InterruptedException, CoreBusyException {
    Provider provider = request.json(Provider.class);
    checkName(provider.name);
    customers.setProvider(provider.name, () -> stalls.refuseIfHeldUp(request));
    return ApiResponse.json(provider);
  }

  private ApiResponse saveProgress(ApiRequest request)
      throws InterruptedException, CoreBusyException {
    progress.save(request.json(DeliveryProgress.class), clock.instant());
    return ApiResponse.json(Map.of());
  }

  private synchronized Turn turnFor(Heartbeat beat) {
    boolean isYours = inTurn().map(it -> it.deliverer == beat.deliverer).orElse(true);
    if (isYours) {
      last = Optional.of(beat);
      lastNanos = System.nanoTime();
    }
    return new Turn(isYours);
  }

  private synchronized Optional<Heartbeat> inTurn() {
    return last.filter(it -> !it.isLeaving && silence().compareTo(TURN_TIME) < 0);
  }

  private synchronized Duration silence() {
    return Duration.ofNanos(System.nanoTime() - lastNanos);
  }

  private static Customer.Terms checked(Customer.Terms terms) {
    checkName(terms.name());
    Customer.Purchase bought = terms.purchase();
    check(
        bought != null
            && bought.desks().size() + bought.languages().size() + bought.subjects().size()
                <= MAX_NAMES,
        "A purchase has at most " + MAX_NAMES + " desks, languages and subjects.");
    bought.desks().forEach(DeliveryRoutes::checkName);
    check(
        bought.languages().stream().allMatch(DeskFields::isLanguageTag),
        "A language is a tag such as en or pt-BR.");
    check(
        "ninjs".equals(terms.format()) || "newsml".equals(terms.format()),
        "The format is ninjs or newsml.");
    check(
        terms.push() != null && (terms.push().isEmpty() || isHttpUrl(terms.push())),
        "A push goes to an http or https URL.");
    List<String> subjects = bought.subjects().stream().map(MediaTopics::codeOf).toList();
    return new Customer.Terms(
        terms.name(),
        new Customer.Purchase(bought.desks(), bought.languages(), subjects),
        terms.push(),
        terms.format());
  }

  private static boolean isHttpUrl(String url) {
    try {
      return url.length() <= 2_000
          && HttpRequest.newBuilder(URI.create(url)).build().uri().getPort() <= 65_535;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  private static void checkName(@Nullable String name) {
    check(name != null && Tokens.isValidUser(name), "A name is " + Tokens.USER_RULE + ".");
  }

  private static void check(boolean isSo, String rule) {
    if (!isSo) {
      throw HttpProblem.badRequest(rule);
    }
  }
}
