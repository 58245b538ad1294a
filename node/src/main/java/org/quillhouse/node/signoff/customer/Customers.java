package org.quillhouse.node.signoff.customer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.Conditions;
import org.quillhouse.node.ledger.CachedLedger;
import org.quillhouse.node.ledger.Ledgers;
import org.quillhouse.node.ledger.SettingEntries;
import org.quillhouse.node.ledger.StatementStore;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.orders.Rebuilds;
import org.quillhouse.node.signoff.feed.FeedLanes;
import org.quillhouse.node.signoff.feed.Readership;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.node.signoff.item.SignedText;
import org.quillhouse.node.token.Revocations;
import org.quillhouse.node.topics.MediaTopics;
import org.quillhouse.sync.DeskFields;
import org.quillhouse.sync.ledger.Ledger;
import org.quillhouse.sync.node.access.UserAction;

/// The customers' records, and the agency's name as its items give it. For any thread but the
/// core's.
public final class Customers {
  private static final String LEDGER = "customers";

  /// The internal story that has the records.
  public static final String STORED_AS = CachedLedger.storedAs(LEDGER);

  private static final int SECRET_BYTES = 32;

  /// One of the two is set, or neither in a note of a loss that release 0.3.0 made.
  ///
  /// @param issuedAt only in an admin's own write. It is the second after the customer's last
  ///   revocation that the admin knew of, so a later one ends its pushes as it voids a token.
  private record Entry(
      @Nullable Customer customer, @Nullable String provider, @Nullable Long issuedAt)
      implements Json.OfAnyRelease {
    static String of(Customer customer, @Nullable Long issuedAt) {
      return Json.MAPPER.writeValueAsString(new Entry(customer, null, issuedAt));
    }
  }

  /// @param writes name the last write of each customer's record, and never come back
  private record Records(
      SortedMap<String, Customer> byName,
      Map<String, String> writes,
      Map<String, Long> issuedAt,
      List<String> providers,
      SortedMap<String, List<Customer>> histories) {
    String provider() {
      return providers.isEmpty() ? "" : providers.getLast();
    }

    /// A revocation changes the tag too, so that no write from before it can undo it.
    Tagged tagged(String name, long revokedAt) {
      return new Tagged(
          Objects.requireNonNull(byName.get(name)),
          "\"" + writes.get(name) + (revokedAt == 0 ? "" : "-" + revokedAt) + "\"",
          revocationOf(name, revokedAt));
    }

    PushRevocation revocationOf(String name, long revokedAt) {
      return new PushRevocation(revokedAt, issuedAt.getOrDefault(name, 0L));
    }
  }

  /// @param tag as `If-Match` must give it to replace the record
  public record Tagged(Customer customer, String tag, PushRevocation revocation) {}

  private final CachedLedger<Records> ledger;
  private final StatementStore statements;
  private final MediaTopics topics;
  private final UnrecordedCustomers unrecorded;
  private final WireLoss loss;
  private final Revocations revocations;

  public Customers(StatementStore statements, Rebuilds rebuilds, MediaTopics topics, Path data) {
    loss = new WireLoss(rebuilds);
    revocations = new Revocations(rebuilds.quorum().orders());
    unrecorded = new UnrecordedCustomers(statements, rebuilds.quorum());
    this.statements = statements;
    this.topics = topics;
    ledger =
        new CachedLedger<>(LEDGER, new Ledgers(statements), rebuilds, data, Customers::recordsIn);
  }

  /// What to add to a backup's `statements` of [#STORED_AS], so that it has these records too.
  public static List<String> statementsToSet(
      List<Customer> later,
      Map<String, PushRevocation> revocations,
      List<String> statements,
      RandomGenerator random) {
    var all = new ArrayList<>(statements);
    for (Customer customer : later) {
      var known = new Ledger(all);
      PushRevocation noted = revocations.getOrDefault(customer.terms().name(), PushRevocation.NONE);
      String value = Entry.of(customer, noted.issuedAt());
      all.addAll(
          known.statementsToAdd(
              SettingEntries.next(known, Rebuilds.NONE, value), random.nextLong()));
    }
    return all.subList(statements.size(), all.size());
  }

  /// Has a change read now, while its homes are up. The core may call this.
  public void onOrdersChanged() {
    ledger.lastKnown();
    topics.onOrdersChanged();
  }

  /// Throws a 503 if the records' homes are out of reach.
  public List<Tagged> all() throws InterruptedException, CoreBusyException {
    Records records = ledger.readFrom(statements);
    return records.byName.keySet().stream()
        .map(name -> records.tagged(name, revocations.endOfPushesTo(name)))
        .toList();
  }

  /// A revoked customer counts as having no URL, so it keeps its place.
  private SortedMap<String, Customer> inForce(Records records) {
    List<String> revoked =
        records.byName.keySet().stream()
            .filter(
                name -> records.revocationOf(name, revocations.endOfPushesTo(name)).endsPushes())
            .toList();
    if (revoked.isEmpty()) {
      return records.byName;
    }
    var inForce = new TreeMap<>(records.byName);
    revoked.forEach(name -> inForce.computeIfPresent(name, (_, it) -> it.withoutPushes()));
    return inForce;
  }

  /// Reads the records from their homes, if the cluster has any.
  ///
  /// @param inReach fails at once for homes that are down
  public CustomerRecords current(StatementStore inReach)
      throws InterruptedException, CoreBusyException {
    // First, since an admin sets records before confirming them.
    long confirmed = loss.lastConfirmed();
    boolean areAnnounced = unrecorded.areRecordsAnnounced();
    Optional<Records> read =
        areAnnounced || ledger.isAnnounced()
            ? FeedLanes.unlessDown(() -> ledger.readFrom(inReach))
            : Optional.empty();
    boolean isBehind = ledger.isBehind();
    Records records = read.orElseGet(ledger::lastKnown);
    // Last, since a node that was away may have heard of it only in the course of that read.
    Rebuilds.Loss last = loss.last();
    return new CustomerRecords(
        inForce(records),
        read.isPresent() || (records.byName.isEmpty() && !isBehind && !areAnnounced),
        last,
        WireLoss.isAfter(last, confirmed),
        loss.rebuilds().isRepairPending());
  }

  List<String> namesWithOpenPurchases() throws InterruptedException, CoreBusyException {
    return (ledger.isAnnounced() || unrecorded.areRecordsAnnounced() ? all() : List.<Tagged>of())
        .stream()
            .filter(it -> it.customer.earlier().stream().anyMatch(Customer.Past::isOpen))
            .map(it -> it.customer.terms().name())
            .toList();
  }

  public WireLoss loss() {
    return loss;
  }

  /// Every record that each customer has had, as far as no loss has taken it, and the present one
  /// last. Throws a 503 if the records' homes are out of reach.
  public SortedMap<String, List<Customer>> histories()
      throws InterruptedException, CoreBusyException {
    return ledger.readFrom(statements).histories;
  }

  /// Puts back a record that was lost, unless the customer has been set since it had `known`.
  ///
  /// @param known null if it had no record
  public void putBack(Customer lost, @Nullable Customer known)
      throws InterruptedException, CoreBusyException {
    announceIfFirst();
    ledger.change(records -> {
      Customer present = records.byName.get(lost.terms().name());
      boolean isUnchanged = present == null || (known != null && present.isSetLike(known));
      return Optional.of(Entry.of(lost, null)).filter(_ -> isUnchanged);
    });
  }

  /// What the cluster knows of it. Throws a 503 if the records' homes are out of reach.
  public Function<String, PushRevocation> revocations()
      throws InterruptedException, CoreBusyException {
    Records records = ledger.readFrom(statements);
    return name -> records.revocationOf(name, revocations.endOfPushesTo(name));
  }

  /// Repeats a lost `customer set` as far as it undid a revocation.
  public void resumePushes(String name, long issuedAt)
      throws InterruptedException, CoreBusyException {
    ledger.change(records ->
        Optional.ofNullable(records.byName.get(name))
            .filter(_ -> records.revocationOf(name, 0).issuedAt() < issuedAt)
            .map(it -> Entry.of(it, issuedAt)));
  }

  private void announceIfFirst() throws InterruptedException, CoreBusyException {
    if (ledger.readFrom(statements).byName.isEmpty()) {
      unrecorded.announceRecords();
    }
  }

  /// How many have a URL, as last read.
  public long pushed() {
    return inForce(ledger.lastKnown()).values().stream()
        .filter(it -> it.pushFrom() != null)
        .count();
  }

  /// As last read.
  public boolean hasUrl(String name) {
    Customer customer = ledger.lastKnown().byName.get(name);
    return customer != null && customer.pushFrom() != null;
  }

  /// What the caller gets. Staff have no record, and get every item.
  public Readership readershipOf(ApiRequest request, StatementStore inReach) {
    if (request.may(UserAction.BROWSE, null)) {
      return Readership.EVERYBODY;
    }
    String user = request.user();
    return () -> currentFor(user, inReach).ruleFor(user);
  }

  /// Marks a user who has no record, so that a first one does not keep from them the kills of what
  /// they had before it. The mark is written before the records are read, and a change does the
  /// reverse, so one sees the other.
  private CustomerRecords currentFor(String user, StatementStore inReach)
      throws InterruptedException, CoreBusyException {
    CustomerRecords records = current(inReach);
    if (records.byName().containsKey(user)
        || !records.isConfirmed()
        || unrecorded.hasMarked(user)) {
      return records;
    }
    return unrecorded.tryMark(user, inReach)
        ? current(inReach)
        : new CustomerRecords(records.byName(), false, records.loss(), false);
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
    String provider = ledger.get().provider();
    if (!provider.isEmpty()) {
      fields.put(SignOffRecord.PROVIDER, provider);
    }
  }

  /// Replaces a record. The purchase that it ends counts as running until [#endEarlierPurchases].
  /// Unless it draws a new secret, it is safe to repeat. With the present tag it is written even if
  /// it changes nothing, so that no earlier request with that tag can follow it.
  ///
  /// @param present where pushes are to begin, unless the customer has them already
  /// @param check gets a record that is about to be replaced, and may throw
  public Tagged set(
      Customer.Terms terms,
      boolean hasNewSecret,
      FeedPlace present,
      Conditions conditions,
      Consumer<Customer> check)
      throws InterruptedException, CoreBusyException {
    announceIfFirst();
    Instant end = loss.awaitsAdmin() ? Customer.Past.UNKNOWN : Customer.Past.OPEN;
    var random = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(random);
    String secret = "whsec_" + Base64.getEncoder().encodeToString(random);
    String name = terms.name();
    var first =
        new Customer(
            terms,
            secret,
            null,
            unrecorded.hasHadEverything(name)
                ? List.of(new Customer.Past(Customer.Purchase.EVERYTHING, end))
                : List.of());
    Records after =
        ledger.change(it -> {
          Customer was = it.byName.getOrDefault(name, first);
          Customer next = was.changedTo(terms, hasNewSecret ? secret : was.secret(), present, end);
          long revokedAt = revocations.endOfPushesTo(name);
          if (it.byName.containsKey(name)) {
            String tag = it.tagged(name, revokedAt).tag();
            if (!conditions.callsForWrite("this customer's record", tag, true, !next.equals(was))) {
              return Optional.empty();
            }
            check.accept(was);
          }
          return Optional.of(Entry.of(next, revokedAt + 1));
        });
    return after.tagged(name, revocations.endOfPushesTo(name));
  }

  /// Dates the end of the purchases that [#set] has replaced, since no node goes by them any more.
  ///
  /// @param end is no earlier than any node's time
  public Customer endEarlierPurchases(String name, InstantSource end)
      throws InterruptedException, CoreBusyException {
    boolean hasHadEverything = unrecorded.hasHadEverything(name);
    return ledger
        .change(records -> {
          Customer was = records.tagged(name, 0).customer;
          var earlier = new ArrayList<>(was.withPastEndedAt(end.instant()).earlier());
          if (hasHadEverything
              && earlier.stream()
                  .noneMatch(it -> it.purchase().equals(Customer.Purchase.EVERYTHING))) {
            earlier.add(new Customer.Past(Customer.Purchase.EVERYTHING, end.instant()));
          }
          return Optional.of(new Customer(was.terms(), was.secret(), was.pushFrom(), earlier))
              .filter(it -> !it.equals(was))
              .map(it -> Entry.of(it, null));
        })
        .tagged(name, 0)
        .customer;
  }

  /// Every name that the agency has had, with the present one last.
  public List<String> providers() throws InterruptedException, CoreBusyException {
    return ledger.readFrom(statements).providers;
  }

  public void setProvider(String name, Conditions conditions)
      throws InterruptedException, CoreBusyException {
    ledger.change(it ->
        conditions.callsForWrite(
                "the provider",
                SettingEntries.tagOf(it.providers),
                !it.providers.isEmpty(),
                !it.provider().equals(name))
            ? Optional.of(Json.MAPPER.writeValueAsString(new Entry(null, name, null)))
            : Optional.empty());
  }

  private static Records recordsIn(List<String> entries) {
    var byName = new TreeMap<String, Customer>();
    var providers = new ArrayList<String>();
    var histories = new TreeMap<String, List<Customer>>();
    var writes = new HashMap<String, String>();
    var issuedAt = new HashMap<String, Long>();
    for (int place = 0; place < entries.size(); place++) {
      Entry entry = Json.readAnswer(entries.get(place).getBytes(UTF_8), Entry.class);
      Optional.ofNullable(entry.provider).ifPresent(providers::add);
      if (entry.customer != null) {
        Customer next = entry.customer;
        String name = next.terms().name();
        Customer was = byName.put(name, next);
        boolean isChanged = was == null || !was.isSetLike(next);
        if (isChanged) {
          histories.computeIfAbsent(name, _ -> new ArrayList<>()).add(next);
        }
        if (entry.issuedAt != null) {
          issuedAt.put(name, entry.issuedAt);
        } else if (next.pushFrom() != null) {
          // Of a restored record, or an earlier release's, only the time of its first URL is known.
          issuedAt.merge(name, next.pushFrom().at().getEpochSecond(), Math::max);
        }
        if (isChanged || entry.issuedAt != null) {
          // After a loss, another record can have the same place.
          String hash = SignedText.sha256Of(entries.get(place)).substring(0, 16);
          writes.put(name, place + "-" + hash);
        }
      }
    }
    return new Records(byName, writes, issuedAt, providers, histories);
  }
}
