package org.quillhouse.node.delivery;

import java.net.URI;
import java.net.http.HttpRequest;
import java.time.InstantSource;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.Conditions;
import org.quillhouse.node.http.Feature;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.MeterSink;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.ledger.SettingEntries;
import org.quillhouse.node.ledger.StatementStore;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.orders.Rebuilds;
import org.quillhouse.node.signoff.FeedAfterRebuilds;
import org.quillhouse.node.signoff.FeedRoutes;
import org.quillhouse.node.signoff.PushCursor;
import org.quillhouse.node.signoff.customer.Customer;
import org.quillhouse.node.signoff.customer.CustomerRecords;
import org.quillhouse.node.signoff.customer.Customers;
import org.quillhouse.node.signoff.customer.FeedPlace;
import org.quillhouse.node.signoff.customer.OpenPurchases;
import org.quillhouse.node.token.Tokens;
import org.quillhouse.node.topics.MediaTopics;
import org.quillhouse.sync.DeskFields;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.node.access.UserAction;
import tools.jackson.databind.node.ObjectNode;

/// Keeps the customers' records and the deliverers' progress, and tells deliverers whose turn it is
/// and what they may post.
public final class DeliveryRoutes implements Feature {
  public static final String CUSTOMERS = "/api/customers";
  public static final String PROVIDER = "/api/provider";
  public static final String PROGRESS = "/api/delivery/progress";
  public static final String TURN = "/api/delivery/turn";

  public static final String PERMITS = "/api/delivery/permits";
  public static final String PUSHED = "/api/delivery/customers";

  /// Has [PushRevocation#issuedAt] in the answer to setting a customer that was ever revoked.
  public static final String ISSUED_AT = "issuedAt";

  private static final int MAX_NAMES = 200;

  /// As for the alert.
  private static final int SILENT_SECONDS = 30;

  public record Provider(String name) {}

  /// Where the pushes of each customer with a URL begin.
  ///
  /// @param isWhole whether there is surely no other
  public record Pushed(Map<String, FeedPlace> from, boolean isWhole) {}

  private final Customers customers;
  private final FeedRoutes feed;
  private final ProgressLog progress;
  private final InstantSource clock;
  private final FeedAfterRebuilds feeds;
  private final TurnQueue turns =
      new TurnQueue(() -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));

  public DeliveryRoutes(
      Customers customers,
      FeedRoutes feed,
      FeedAfterRebuilds feeds,
      StatementStore statements,
      InstantSource clock) {
    this.customers = customers;
    this.feed = feed;
    this.feeds = feeds;
    this.clock = clock;
    progress = new ProgressLog(statements);
  }

  @Override
  public List<Route> routes() {
    return List.of(
        Route.get(
            CUSTOMERS,
            UserAction.ADMINISTER,
            _ -> ApiResponse.json(customers.all().stream().map(DeliveryRoutes::jsonOf).toList())),
        Route.get(PUSHED, UserAction.ADMINISTER, _ -> pushed()),
        Route.post(PERMITS, UserAction.ADMINISTER, this::permit),
        Route.post(CUSTOMERS, UserAction.ADMINISTER, this::setCustomer),
        Route.get(PROVIDER, UserAction.ADMINISTER, _ -> provider()),
        Route.post(PROVIDER, UserAction.ADMINISTER, this::setProvider),
        Route.get(PROGRESS, UserAction.ADMINISTER, _ -> ApiResponse.json(progress.read())),
        Route.post(PROGRESS, UserAction.ADMINISTER, this::saveProgress),
        Route.post(
            TURN,
            UserAction.ADMINISTER,
            request -> ApiResponse.json(turns.turnFor(request.json(TurnQueue.Heartbeat.class)))));
  }

  @Override
  public Optional<String> trouble() {
    long silentSeconds = turns.silentSeconds();
    return silentSeconds > SILENT_SECONDS && customers.pushed() > 0
        ? Optional.of(
            "customers have URLs, and no deliverer has reported for " + silentSeconds + " s")
        : Optional.empty();
  }

  @Override
  public void addMeters(MeterSink meters) {
    meters.add("push_customers", "Customers that have a URL", customers::pushed);
    meters.add(
        "delivery_lag_seconds",
        "How long the slowest customer has waited. It grows while no deliverer reports here.",
        () -> customers.pushed() == 0 ? 0 : turns.lagSeconds());
    meters.add(
        "deliverer_silent_seconds", "Since a deliverer last reported here", turns::silentSeconds);
  }

  private ApiResponse setCustomer(ApiRequest request)
      throws InterruptedException, CoreBusyException {
    Customer.Terms terms = checked(request.json(Customer.Terms.class));
    check(
        !request.isOn("all") || terms.purchase().equals(Customer.Purchase.EVERYTHING),
        "`all` cannot be given together with a filter.");
    FeedPlace present = feed.recentPlace();
    long beganNanos = System.nanoTime();
    Customers.Tagged set =
        customers.set(
            terms,
            request.isOn("new-secret"),
            present,
            Conditions.of(request),
            was -> checkWidening(request, was.terms(), terms));
    // Neither a wrong time of day nor a suspension alone can make this too early.
    InstantSource end =
        () ->
            Collections.max(
                    List.of(
                        clock.instant(), present.at().plusNanos(System.nanoTime() - beganNanos)))
                .plus(OpenPurchases.CLOCK_MARGIN);
    if (!customers.endEarlierPurchases(terms.name(), end).earlier().isEmpty()) {
      // So that whatever is signed off after the answer comes after that end.
      Thread.sleep(OpenPurchases.CLOCK_MARGIN);
    }
    ObjectNode json = jsonOf(set);
    if (set.revocation().revokedAt() > 0) {
      json.put(ISSUED_AT, set.revocation().issuedAt());
    }
    return ApiResponse.json(json).with("ETag", set.tag());
  }

  /// Forgetting the filters must not sell a customer the whole wire.
  private static void checkWidening(ApiRequest request, Customer.Terms was, Customer.Terms next) {
    if (next.purchase().equals(Customer.Purchase.EVERYTHING)
        && !was.purchase().equals(Customer.Purchase.EVERYTHING)
        && !request.isOn("all")) {
      throw new HttpProblem(
          422,
          "This would drop all of this customer's filters, and give it every item. Repeat its filters, or add --all (all=true over HTTP).");
    }
  }

  private static ObjectNode jsonOf(Customers.Tagged it) {
    ObjectNode json = Json.MAPPER.<ObjectNode>valueToTree(it.customer()).put("tag", it.tag());
    return it.revocation().endsPushes() ? json.put("revoked", true) : json;
  }

  private ApiResponse pushed() throws InterruptedException, CoreBusyException {
    CustomerRecords records = customers.current(feeds.current().feed().statementsInReach());
    var from = new TreeMap<String, FeedPlace>();
    records
        .pushed()
        .forEach(it -> from.put(it.terms().name(), Objects.requireNonNull(it.pushFrom())));
    if (!records.loss().equals(Rebuilds.Loss.NEVER)) {
      from.replaceAll((_, place) -> PushCursor.withBacklog(place));
    }
    // A node with an empty disk may not have heard yet that there are records.
    return ApiResponse.json(new Pushed(from, records.isConfirmed() && !records.byName().isEmpty()));
  }

  private ApiResponse permit(ApiRequest request) throws InterruptedException, CoreBusyException {
    PushPermit.Claim claim = request.json(PushPermit.Claim.class);
    check(
        claim.ready() != null
            && Stream.of(claim.story(), claim.id()).allMatch(it -> it != null && Names.isValid(it)),
        "A claim names a story, a sign-off and who is ready for it.");
    FeedAfterRebuilds.Current wire = feeds.current();
    return ApiResponse.json(
        new PushPermits(wire.store(), wire.feed())
            .grant(claim, () -> customers.current(wire.feed().statementsInReach())));
  }

  private ApiResponse provider() throws InterruptedException, CoreBusyException {
    List<String> names = customers.providers();
    return ApiResponse.json(new Provider(names.isEmpty() ? "" : names.getLast()))
        .with("ETag", SettingEntries.tagOf(names));
  }

  private ApiResponse setProvider(ApiRequest request)
      throws InterruptedException, CoreBusyException {
    Provider provider = request.json(Provider.class);
    checkName(provider.name);
    customers.setProvider(provider.name, Conditions.of(request));
    return ApiResponse.json(provider);
  }

  private ApiResponse saveProgress(ApiRequest request)
      throws InterruptedException, CoreBusyException {
    progress.save(request.json(DeliveryProgress.class), clock.instant());
    return ApiResponse.json(Map.of());
  }

  static Customer.Terms checked(Customer.Terms terms) {
    checkName(terms.name());
    Customer.Purchase bought = terms.purchase();
    check(
        bought != null
            && bought.desks().size() + bought.languages().size() + bought.subjects().size()
                <= MAX_NAMES,
        "A purchase has at most " + MAX_NAMES + " desks, languages and subjects.");
    bought.desks().forEach(DeliveryRoutes::checkName);
    check(
        DeskFields.trimmed(terms.name()).equals(terms.name()),
        "A name cannot begin or end with a space, or an invisible character.");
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
