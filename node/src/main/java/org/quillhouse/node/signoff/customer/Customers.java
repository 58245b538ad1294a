package org.quillhouse.node.signoff.customer;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.ledger.CachedLedger;
import org.quillhouse.node.ledger.Ledgers;
import org.quillhouse.node.ledger.StatementStore;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.orders.AdminWriteQuorum;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.node.signoff.item.SignedText;
import org.quillhouse.node.topics.MediaTopics;
import org.quillhouse.sync.DeskFields;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.node.access.UserAction;

/// The customers' records, and the agency's name as its items give it. For any thread but the
/// core's.
public final class Customers {
  private static final int SECRET_BYTES = 32;

  /// One of the two is set.
  private record Entry(@Nullable Customer customer, @Nullable String provider) {}

  private record Records(SortedMap<String, Customer> byName, String provider) {}

  private final CachedLedger<Records> ledger;
  private final StatementStore statements;
  private final MediaTopics topics;
  private final Set<String> noted = ConcurrentHashMap.newKeySet();

  public Customers(StatementStore statements, AdminWriteQuorum quorum, MediaTopics topics) {
    this.statements = statements;
    this.topics = topics;
    ledger = new CachedLedger<>("customers", new Ledgers(statements), quorum, Customers::recordsIn);
  }

  /// Has a change read now, while its homes are up. The core may call this.
  public void onOrdersChanged() {
    ledger.lastKnown();
    topics.onOrdersChanged();
  }

  public Collection<Customer> all() throws InterruptedException, CoreBusyException {
    return ledger.get().byName.values();
  }

  /// How many have a URL, as last read.
  public long pushed() {
    return ledger.lastKnown().byName.values().stream().filter(it -> it.pushFrom() != null).count();
  }

  /// The record that limits what the caller gets. Staff have none, and get every item.
  public Optional<Customer> limiting(ApiRequest request)
      throws InterruptedException, CoreBusyException {
    if (request.may(UserAction.BROWSE, null)) {
      return Optional.empty();
    }
    String user = request.user();
    Optional<Customer> customer = Optional.ofNullable(ledger.get().byName.get(user));
    if (customer.isEmpty() && noted.add(user)) {
      Thread.startVirtualThread(() -> noteHasHadEverything(user));
    }
    return customer;
  }

  /// Adds the agency's name and the subjects' names to a new sign-off's fields, so that its item
  /// never changes.
  public void addNamesTo(Map<String, String> fields)
      throws InterruptedException, CoreBusyException {
    for (String code : DeskFields.subjectsIn(fields)) {
      MediaTopics.Topic topic = topics.byCode().get(code);
      fields.put(
          DeskFields.SUBJECT + code, topic == null || topic.name().isEmpty() ? code : topic.name());
    }
    Set<String> broader = topics.broaderThan(DeskFields.subjectsIn(fields));
    if (!broader.isEmpty()) {
      // Or a later file of topics could keep a kill from those who had the item.
      fields.put(SignOffRecord.BROADER_SUBJECTS, String.join(" ", broader));
    }
    String provider = ledger.get().provider;
    if (!provider.isEmpty()) {
      fields.put(SignOffRecord.PROVIDER, provider);
    }
  }

  /// It is safe to repeat.
  ///
  /// @param present where pushes are to begin, unless the customer has them already
  /// @param check may throw, before an earlier record is replaced
  public Customer set(Customer.Terms terms, FeedPlace present, Runnable check)
      throws InterruptedException, CoreBusyException {
    var secret = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(secret);
    boolean hasHadEverything = !statements.read(markOf(terms.name())).isEmpty();
    var first =
        new Customer(
            terms,
            "whsec_" + Base64.getEncoder().encodeToString(secret),
            null,
            hasHadEverything
                ? List.of(new Customer.Past(Customer.Purchase.EVERYTHING, present.at()))
                : List.of());
    Records records =
        ledger.change(it -> {
          Customer was = it.byName.get(terms.name());
          Customer next = changed(Objects.requireNonNullElse(was, first), terms, present);
          if (next.equals(was)) {
            return Optional.empty();
          } else if (was != null) {
            check.run();
          }
          return Optional.of(Json.MAPPER.writeValueAsString(new Entry(next, null)));
        });
    return Objects.requireNonNull(records.byName.get(terms.name()));
  }

  public void setProvider(String name, Runnable check)
      throws InterruptedException, CoreBusyException {
    ledger.change(it -> {
      if (it.provider.equals(name)) {
        return Optional.empty();
      } else if (!it.provider.isEmpty()) {
        check.run();
      }
      return Optional.of(Json.MAPPER.writeValueAsString(new Entry(null, name)));
    });
  }

  private static Customer changed(Customer was, Customer.Terms terms, FeedPlace present) {
    var earlier = new ArrayList<>(was.earlier());
    Customer.Purchase ended = was.terms().purchase();
    if (!ended.equals(terms.purchase())) {
      earlier.removeIf(it -> it.purchase().equals(ended));
      earlier.add(new Customer.Past(ended, present.at()));
    }
    return new Customer(
        terms,
        was.secret(),
        terms.push().isEmpty() ? null : Objects.requireNonNullElse(was.pushFrom(), present),
        earlier);
  }

  /// So that a first record does not keep from a user the kills of what they had before it.
  private void noteHasHadEverything(String user) {
    try {
      if (statements.read(markOf(user)).isEmpty()) {
        statements.enter(markOf(user), user);
      }
    } catch (HttpProblem | CoreBusyException | InterruptedException _) {
      noted.remove(user);
    }
  }

  private static String markOf(String user) {
    return Names.INTERNAL + "polled." + SignedText.sha256Of(user);
  }

  private static Records recordsIn(List<String> entries) {
    var byName = new TreeMap<String, Customer>();
    String provider = "";
    for (String json : entries) {
      Entry entry = Json.MAPPER.readValue(json, Entry.class);
      provider = Objects.requireNonNullElse(entry.provider, provider);
      if (entry.customer != null) {
        byName.put(entry.customer.terms().name(), entry.customer);
      }
    }
    return new Records(byName, provider);
  }
}
