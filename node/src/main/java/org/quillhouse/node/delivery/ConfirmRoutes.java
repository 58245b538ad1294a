package org.quillhouse.node.delivery;

import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.BodyLimits;
import org.quillhouse.node.http.Feature;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.orders.Rebuilds;
import org.quillhouse.node.signoff.customer.Customer;
import org.quillhouse.node.signoff.customer.Customers;
import org.quillhouse.node.signoff.customer.PushRevocation;
import org.quillhouse.node.token.Revocations;
import org.quillhouse.node.token.Tokens;
import org.quillhouse.sync.node.access.UserAction;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/// The wire's part of `quillhouse confirm`: it shows a [WireProposal], and puts in force only the
/// one that was shown.
public record ConfirmRoutes(Customers customers, Rebuilds rebuilds, InstantSource clock)
    implements Feature {
  public static final String PROPOSAL = "/api/delivery/proposal";
  public static final String CONFIRMATION = "/api/delivery/confirmation";

  private static final JsonMapper WITH_DEFAULTS =
      Json.MAPPER
          .rebuild()
          .disable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .build();

  /// @param noted the records in the operator's folder
  /// @param revocations what that folder knows of each customer's. It may be left out.
  /// @param tag of the proposal that was shown, or empty to ask for one
  public record Request(List<Customer> noted, Map<String, PushRevocation> revocations, String tag) {
    public Request {
      revocations = Objects.requireNonNullElse(revocations, Map.of());
    }

    PushRevocation revocationOf(String name) {
      return revocations.getOrDefault(name, PushRevocation.NONE);
    }
  }

  /// @param proposal null if nothing waits
  public record Answer(@Nullable WireProposal proposal) {}

  @Override
  public List<Route> routes() {
    return List.of(
        Route.query(PROPOSAL, UserAction.ADMINISTER, this::propose)
            .taking(BodyLimits.VERSION_BYTES),
        Route.post(CONFIRMATION, UserAction.ADMINISTER, this::confirm)
            .taking(BodyLimits.VERSION_BYTES));
  }

  @Override
  public Optional<String> awaitsConfirm() {
    String laptops =
        new Revocations(rebuilds.quorum().orders()).barsLaptops()
            ? " Laptops wait, since the old cluster still ran at the restore."
            : "";
    return Optional.of("Wire customers get only holds and kills." + laptops)
        .filter(_ -> customers.loss().awaitsAdmin());
  }

  private ApiResponse propose(ApiRequest request) throws InterruptedException, CoreBusyException {
    Request asked = checked(request);
    return ApiResponse.json(new Answer(awaitsAdmin() ? proposalFor(asked, lastLoss()) : null));
  }

  private ApiResponse confirm(ApiRequest request) throws InterruptedException, CoreBusyException {
    Request asked = checked(request);
    if (awaitsAdmin()) {
      Rebuilds.Loss loss = lastLoss();
      Map<String, List<Customer>> histories = customers.histories();
      for (WireProposal.Line line : shownProposal(asked, loss).records()) {
        if (line.isPutBack()) {
          List<Customer> had = histories.get(line.customer().terms().name());
          customers.putBack(line.customer(), had == null ? null : had.getLast());
        }
      }
      repeatRevocations(asked);
      // A `customer set` may have come in between.
      if (shownProposal(asked, loss).records().stream().anyMatch(WireProposal.Line::isPutBack)) {
        throw changed();
      }
      customers.loss().confirm(loss);
    }
    return ApiResponse.json(Map.of());
  }

  /// A loss can take a revocation, or the `customer set` that undid one and changed nothing else.
  private void repeatRevocations(Request asked) throws InterruptedException, CoreBusyException {
    rebuilds.quorum().save(PushRevocation.ordersFor(asked.revocations));
    Function<String, PushRevocation> known = customers.revocations();
    for (Map.Entry<String, PushRevocation> noted : asked.revocations.entrySet()) {
      PushRevocation own = known.apply(noted.getKey());
      if (own.endsPushes() && !own.with(noted.getValue()).endsPushes()) {
        customers.resumePushes(noted.getKey(), noted.getValue().issuedAt());
      }
    }
  }

  private boolean awaitsAdmin() throws InterruptedException, CoreBusyException {
    // Each node confirms an order with all the orders that it has.
    rebuilds.quorum().spreadInReach(Map.of());
    return customers.loss().awaitsAdmin();
  }

  /// The repair after a rebuild finds the requests that are dropped.
  private Rebuilds.Loss lastLoss() {
    Rebuilds.Loss loss = customers.loss().last();
    rebuilds.checkRepairedAfter(rebuilds.latest());
    return loss;
  }

  private WireProposal shownProposal(Request asked, Rebuilds.Loss loss)
      throws InterruptedException, CoreBusyException {
    WireProposal proposal = proposalFor(asked, loss);
    if (!proposal.tag().equals(asked.tag)) {
      throw changed();
    }
    return proposal;
  }

  private WireProposal proposalFor(Request asked, Rebuilds.Loss loss)
      throws InterruptedException, CoreBusyException {
    Function<String, PushRevocation> known = customers.revocations();
    return WireProposal.of(
        loss,
        customers.loss(),
        customers.histories(),
        asked.noted,
        name -> known.apply(name).with(asked.revocationOf(name)));
  }

  private static HttpProblem changed() {
    return new HttpProblem(
        412,
        "A customer was set, or a shard rebuilt, since the wire's records were shown. Run this again.");
  }

  private Request checked(ApiRequest request) {
    Request asked = request.json(WITH_DEFAULTS, Request.class);
    if (asked.noted == null
        || asked.tag == null
        || !asked.noted.stream().allMatch(ConfirmRoutes::isWhole)) {
      throw HttpProblem.badRequest("This needs a tag, and a list of whole records.");
    }
    if (asked.revocations.size() > Revocations.MAX_USERS
        || !asked.revocations.entrySet().stream()
            .allMatch(it -> Tokens.isValidUser(it.getKey()) && isPast(it.getValue()))) {
      throw HttpProblem.badRequest("Each revocation needs a user's name, and times that are past.");
    }
    asked.noted.forEach(it -> DeliveryRoutes.checked(it.terms()));
    return asked;
  }

  /// A revocation cannot be taken back, so one that is dated ahead would void future tokens.
  private boolean isPast(@Nullable PushRevocation it) {
    return it != null
        && Math.max(it.revokedAt(), it.issuedAt()) <= clock.instant().getEpochSecond() + 1;
  }

  private static boolean isWhole(@Nullable Customer it) {
    return it != null
        && it.terms() != null
        && it.secret() != null
        && it.earlier() != null
        && it.earlier().stream()
            .allMatch(past -> past != null && past.purchase() != null && past.until() != null)
        && (it.pushFrom() == null
            ? "".equals(it.terms().push())
            : it.pushFrom().cursor() != null && it.pushFrom().at() != null);
  }
}
