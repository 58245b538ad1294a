package org.quillhouse.cli.delivery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.node.signoff.item.SignOffKind.CORRECTION;
import static org.quillhouse.node.signoff.item.SignOffKind.HOLD;
import static org.quillhouse.node.signoff.item.SignOffKind.KILL;
import static org.quillhouse.node.signoff.item.SignOffKind.RELEASE;
import static org.quillhouse.node.signoff.item.SignOffKind.UPDATE;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.orders.Rebuilds;
import org.quillhouse.node.signoff.FakeWire;
import org.quillhouse.node.signoff.customer.Customer;
import org.quillhouse.node.signoff.customer.Customer.Purchase;
import org.quillhouse.node.signoff.customer.CustomerRecords;
import org.quillhouse.node.signoff.customer.FeedPlace;
import org.quillhouse.node.signoff.feed.Feed;
import org.quillhouse.node.signoff.feed.FeedCursor;
import org.quillhouse.node.signoff.item.SignOffKind;
import org.quillhouse.node.signoff.item.SignOffSummary;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.text.edit.Edit;

/// Random sign-offs, purchases, polls and pushes, through restores and rebuilds that lose any of
/// the ledgers, the feed, the records and the saved places. An admin then confirms truthfully. The
/// oracle knows all that was ever acknowledged:
///
/// - No customer gets words before that confirmation, or ever gets words that it has not bought.
/// - One that has caught up uses no words that the ledger has stopped, even before the
///   confirmation, and none that were corrected since the last loss.
/// - In the end none uses words that were killed, held or corrected, or waits for a correction.
///
/// `-Dseeds=N` plays more seeds.
class CustomersAfterLossesTest {
  private static final List<String> DESKS = List.of("sport", "world", "arts");
  private static final List<String> POLLERS = List.of("times", "post");
  private static final String PUSHED = "herald";
  private static final List<String> NAMES = List.of("times", "post", PUSHED);

  @Test
  void noCustomerGetsUnboughtWordsOrEndsUsingStoppedOrCorrectedOnes() throws Exception {
    var seedsByFinding = new TreeMap<String, List<Integer>>();
    int seeds = Integer.getInteger("seeds", 100);
    int standIns = 0;
    for (int seed = 0; seed < seeds; seed++) {
      var run = new Run(seed);
      run.play();
      standIns += run.standIns;
      for (String finding : run.findings) {
        seedsByFinding.computeIfAbsent(finding, _ -> new ArrayList<>()).add(seed);
      }
    }

    assertThat(seedsByFinding.entrySet())
        .map(it ->
            "%s, in %d seeds from %d"
                .formatted(it.getKey(), it.getValue().size(), it.getValue().getFirst()))
        .isEmpty();
    assertThat(standIns).as("holds that stood in for corrections").isGreaterThan(seeds);
  }

  /// All that a loss can take.
  private record Stored(
      Map<String, List<Edit.SignOff>> stories,
      SortedMap<String, Customer> records,
      Optional<FeedCursor> place) {}

  private static final class Run {
    final Set<String> findings = new TreeSet<>();
    int standIns;

    private final SplittableRandom random;
    private final FakeWire wire = new FakeWire();
    private final Map<String, ModelCustomer> customers = new HashMap<>();
    private final Map<String, FakeWire.Customer> pollers = new LinkedHashMap<>();
    private SortedMap<String, Customer> records = new TreeMap<>();
    private Optional<FeedCursor> place = Optional.empty();
    private Optional<ModelDeliverer> deliverer = Optional.empty();
    private boolean awaitsAdmin;

    /// The truth: all that was acknowledged of each item, and what each customer has bought.
    private final Map<String, List<SignOffSummary>> signed = new LinkedHashMap<>();

    private final Map<String, Purchase> bought = new HashMap<>();

    /// A customer's name and an item's uri, if it has ever bought words that the item had by then.
    private final Set<String> everBought = new HashSet<>();

    /// The ids of the lost corrections that an editor has seen to.
    private final Set<String> repeated = new HashSet<>();

    /// By uri, the revision of the last correction since the last loss.
    private final Map<String, Integer> correctedAtSinceLoss = new HashMap<>();

    Run(int seed) {
      random = new SplittableRandom(seed);
      NAMES.forEach(name -> customers.put(name, new ModelCustomer()));
      POLLERS.forEach(this::startPolling);
    }

    void play() throws Exception {
      for (int losses = 1 + random.nextInt(3); losses > 0; losses--) {
        work(random.nextInt(20));
        var old = new Stored(wire.snapshot(), new TreeMap<>(records), place);
        work(random.nextInt(15));
        lose(old);
        work(random.nextInt(8));
        confirmTruthfully();
      }
      work(random.nextInt(15));
      for (String name : NAMES) {
        serve(name);
        signed.forEach((uri, all) ->
            customer(name).wordsOf(uri).ifPresent(words -> checkIsUsable(name, words, all)));
        correctedAtSinceLoss.keySet().stream()
            .filter(uri -> customer(name).standsOn(uri, "-wait"))
            .forEach(_ -> findings.add(name + " ends waiting for a correction"));
      }
    }

    private void work(int steps) throws Exception {
      for (int step = 0; step < steps; step++) {
        tick();
        switch (random.nextInt(10)) {
          case 0, 1 -> buy(pick(NAMES), new Purchase(List.of(pick(DESKS)), List.of(), List.of()));
          case 2, 3, 4, 5 -> serve(pick(NAMES));
          default -> signAny();
        }
      }
    }

    private void tick() {
      wire.now = wire.now.plus(Duration.ofMinutes(20));
    }

    private void signAny() {
      List<SignOffSummary> live =
          signed.keySet().stream()
              .flatMap(uri -> latestOf(uri).stream())
              .filter(it -> it.kind() != KILL)
              .toList();
      if (live.isEmpty() || random.nextInt(4) == 0) {
        sign(wire.release("story-" + random.nextInt(2)));
      } else {
        SignOffSummary last = pick(live);
        List<SignOffKind> kinds =
            List.of(RELEASE, UPDATE, UPDATE, CORRECTION, CORRECTION, HOLD, KILL);
        sign(
            wire.next(pick(kinds.stream().filter(it -> it.mayFollow(last.kind())).toList()), last));
      }
    }

    private void sign(FakeWire.Ask ask) {
      ask.fields.put("desk", pick(DESKS));
      SignOffSummary signOff = wire.sign(ask);
      signed.computeIfAbsent(signOff.uri(), _ -> new ArrayList<>()).add(signOff);
      if (signOff.kind() == CORRECTION) {
        correctedAtSinceLoss.put(signOff.uri(), signOff.revision());
      }
      notePurchases();
    }

    /// What the cluster now has as this item's latest.
    private Optional<SignOffSummary> latestOf(String uri) {
      SignOffs signOffs = wire.signOffsOf(uri.split(":", -1)[2]);
      return signOffs.idsInItemOf(signOffs.firstReleaseIn(uri).orElseThrow()).stream()
          .findFirst()
          .map(id -> signOffs.summaryOf(signOffs.itemOf(id, wire.now).latest()));
    }

    /// As `customer set` does. Its "recent" items are none, which is the least that they can be.
    private void buy(String name, Purchase purchase) {
      bought.put(name, purchase);
      notePurchases();
      var terms =
          new Customer.Terms(name, purchase, name.equals(PUSHED) ? "http://herald" : "", "ninjs");
      Instant end = awaitsAdmin ? Customer.Past.UNKNOWN : wire.now;
      List<Customer.Past> beforeRecord =
          name.equals(PUSHED) ? List.of() : List.of(new Customer.Past(Purchase.EVERYTHING, end));
      FakeWire.Customer present = wire.customer();
      present.poll();
      var from = new FeedPlace(present.cursor.encode(), wire.now);
      Customer was = records.getOrDefault(name, new Customer(terms, "", null, beforeRecord));
      records.put(name, was.changedTo(terms, "", from, end));
    }

    private void notePurchases() {
      for (String name : NAMES) {
        signed.values().stream()
            .flatMap(List::stream)
            .filter(it -> it.kind().hasWords() && hasBought(name, it))
            .forEach(it -> everBought.add(name + it.uri()));
      }
    }

    private boolean hasBought(String name, SignOffSummary words) {
      Purchase purchase = bought.get(name);
      return purchase == null
          ? !name.equals(PUSHED)
          : purchase.desks().contains(words.fields().get("desk"));
    }

    private CustomerRecords currentRecords() {
      return new CustomerRecords(records, true, wire.lastLoss(), awaitsAdmin);
    }

    private void startPolling(String name) {
      FakeWire.Customer poller = wire.customer();
      poller.readership = () -> currentRecords().ruleFor(name);
      pollers.put(name, poller);
    }

    private void serve(String name) throws Exception {
      if (!name.equals(PUSHED)) {
        Objects.requireNonNull(pollers.get(name)).poll().forEach(it -> receive(name, it));
      } else if (records.containsKey(name)) {
        push();
      } else {
        return;
      }
      for (String uri : signed.keySet()) {
        boolean isStopped = latestOf(uri).filter(it -> !it.kind().hasWords()).isPresent();
        Optional<SignOffSummary> used = customer(name).wordsOf(uri);
        // A lost lifting of a hold is above that hold.
        if (isStopped
            && used.isPresent()
            && used.get().revision() < latestOf(uri).orElseThrow().revision()) {
          findings.add(name + " has caught up without a stop");
        }
        if (used.isPresent() && used.get().revision() < correctedAtSinceLoss.getOrDefault(uri, 0)) {
          findings.add(name + " has caught up, and uses corrected words");
        }
      }
    }

    private void push() throws Exception {
      if (deliverer.isEmpty()) {
        FeedPlace first =
            Objects.requireNonNull(Objects.requireNonNull(records.get(PUSHED)).pushFrom());
        boolean hasBacklog = place.isEmpty() && !wire.lastLoss().equals(Rebuilds.Loss.NEVER);
        FeedCursor from = place.orElseGet(() -> FeedCursor.parse(first.cursor()));
        deliverer = Optional.of(new ModelDeliverer(wire, PUSHED, from, hasBacklog, random));
      }
      deliverer
          .get()
          .push(this::currentRecords, it -> receive(PUSHED, it))
          .ifPresent(it -> place = Optional.of(it));
    }

    private void receive(String name, SignOffSummary item) {
      standIns += item.id().endsWith("-hold") ? 1 : 0;
      if (item.kind().hasWords()) {
        boolean amends = item.follows() != null && item.kind() != UPDATE;
        if (awaitsAdmin) {
          findings.add(name + " got words before the confirmation");
        } else if (!hasBought(name, item) && !(amends && everBought.contains(name + item.uri()))) {
          findings.add(name + " got unbought words");
        } else if (historyOf(item.uri()).stream().anyMatch(it -> it.kind() == KILL)
            && wire.fetch(item.story(), item.id()) == 200) {
          findings.add(name + " got killed words");
        }
      }
      if (wire.fetch(item.story(), item.id()) == 200) {
        customer(name).take(item);
      }
    }

    private void checkIsUsable(String name, SignOffSummary words, List<SignOffSummary> all) {
      List<SignOffKind> later =
          all.stream()
              .dropWhile(it -> !it.id().equals(words.id()))
              .skip(1)
              .map(SignOffSummary::kind)
              .toList();
      if (later.contains(KILL) || all.getLast().kind() == HOLD) {
        findings.add(name + " ends using stopped words");
      } else if (later.contains(CORRECTION)) {
        findings.add(name + " ends using corrected words");
      }
    }

    private void lose(Stored old) throws Exception {
      tick();
      awaitsAdmin = true;
      correctedAtSinceLoss.clear();
      deliverer = Optional.empty();
      boolean isRestore = random.nextBoolean();
      records = isRestore || random.nextBoolean() ? old.records : records;
      place = isRestore || random.nextBoolean() ? old.place : place;
      // A damaged story is given up whole.
      if (random.nextInt(3) == 0) {
        records = new TreeMap<>();
        place = Optional.empty();
      }
      if (isRestore) {
        wire.restore(old.stories);
        POLLERS.forEach(this::startPolling);
      } else {
        wire.rebuildFrom(old.stories, pick(List.of("_", SignOffs.PREFIX, "_wire.", "_settings.")));
        wire.repair(pollers.values().toArray(FakeWire.Customer[]::new));
      }
      // With so short a feed, a node takes any older cursor back to the start.
      FeedCursor start = Feed.beginning(wire.now);
      place = place.map(_ -> start);
      records.computeIfPresent(
          PUSHED,
          (_, it) ->
              new Customer(it.terms(), "", new FeedPlace(start.encode(), wire.now), it.earlier()));
    }

    /// Repeats what the command asks for: records, kills, holds and corrections, but no update.
    private void confirmTruthfully() {
      var steps = new ArrayList<Runnable>(List.of(this::repeatRecords, this::repeatSignOffs));
      Collections.shuffle(steps, random);
      for (Runnable step : steps) {
        tick();
        step.run();
      }
      awaitsAdmin = false;
      wire.confirm();
    }

    private void repeatRecords() {
      for (String name : NAMES) {
        Optional.ofNullable(bought.get(name)).ifPresent(it -> buy(name, it));
      }
    }

    private void repeatSignOffs() {
      for (String uri : List.copyOf(signed.keySet())) {
        String story = uri.split(":", -1)[2];
        Set<String> known = wire.signOffsOf(story).ids();
        List<SignOffSummary> all = List.copyOf(historyOf(uri));
        List<SignOffSummary> lost =
            all.stream().filter(it -> !known.contains(it.id()) && repeated.add(it.id())).toList();
        Optional<SignOffSummary> latest = latestOf(uri);
        boolean isCorrected = lost.stream().anyMatch(it -> it.kind() == CORRECTION);
        if (latest.filter(it -> it.kind() == KILL).isPresent()) {
          continue;
        }
        if (lost.stream().anyMatch(it -> it.kind() == KILL)) {
          sign(wire.ask(story, "eve", KILL, uri, ""));
        } else if ((lost.contains(all.getLast()) && all.getLast().kind() == HOLD)
            || (isCorrected && latest.isEmpty())) {
          sign(wire.ask(story, "eve", HOLD, uri, ""));
        } else if (isCorrected) {
          sign(wire.next(CORRECTION, latest.orElseThrow()));
        }
      }
    }

    private List<SignOffSummary> historyOf(String uri) {
      return Objects.requireNonNull(signed.get(uri));
    }

    private ModelCustomer customer(String name) {
      return Objects.requireNonNull(customers.get(name));
    }

    private <T> T pick(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }
  }
}
