package org.quillhouse.cli.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.delivery.PushPermit;
import org.quillhouse.node.delivery.PushPermits;
import org.quillhouse.node.signoff.FakeWire;
import org.quillhouse.node.signoff.FeedRoutes.Push;
import org.quillhouse.node.signoff.customer.Customer;
import org.quillhouse.node.signoff.customer.CustomerRecords;
import org.quillhouse.node.signoff.customer.FeedPlace;
import org.quillhouse.node.signoff.item.SignOffKind;
import org.quillhouse.node.signoff.item.SignOffSummary;

/// Two deliverers that both believe that they have the turn, with the real rules of outboxes and
/// permits and an injected clock. They are killed, paused and cut off, and forget items. The oracle
/// is the customer. The threads and HTTP are left to `DeliveryTest`, and no pause comes between a
/// permit's last check and the write, which nothing could make safe.
class DeliverySimulationTest {
  private static final List<String> CUSTOMERS = List.of("times", "post");
  private static final int STEP_MILLIS = 100;
  private static final int MOST_TRANSIT_MILLIS = 400;

  @Test
  void noCustomerIsPostedAnOldRevisionAfterANewOneAndEachGetsAllThatItDoesNotRefuse()
      throws Exception {
    for (int seed = 0; seed < 30; seed++) {
      new Run(seed).play();
    }
  }

  private static final class Run {
    private final int seed;
    private final SplittableRandom random;
    private final FakeWire wire = new FakeWire();
    private final FakeWire.FakeNode node = wire.node();
    private final SortedMap<String, Customer> records = new TreeMap<>();
    private final List<Push> feed = new ArrayList<>();
    private final Map<String, SignOffSummary> liveByStory = new HashMap<>();
    private final Map<String, List<Integer>> received = new TreeMap<>();
    private final Map<String, Integer> refusals = new HashMap<>();
    private final List<Post> posts = new ArrayList<>();
    private long nowMillis;
    private boolean hasFaults = true;

    Run(int seed) {
      this.seed = seed;
      random = new SplittableRandom(seed);
      for (String name : CUSTOMERS) {
        var terms =
            new Customer.Terms(name, Customer.Purchase.EVERYTHING, "http://" + name, "ninjs");
        records.put(name, new Customer(terms, "", new FeedPlace("", FakeWire.NOON), List.of()));
      }
    }

    void play() throws Exception {
      var terms = new ArrayList<>(List.of(new Term(), new Term()));
      for (; nowMillis < 240_000; nowMillis += STEP_MILLIS) {
        hasFaults = nowMillis < 120_000;
        if (oneIn(30)) {
          sign("story-" + random.nextInt(3));
        }
        for (int i = 0; i < terms.size(); i++) {
          if (oneIn(300)) {
            terms.set(i, new Term()).pausedUntilMillis = Long.MAX_VALUE;
          }
          terms.get(i).step();
        }
        for (Post post : List.copyOf(posts)) {
          post.step();
        }
      }
      var latest = new TreeMap<String, Integer>();
      feed.forEach(it -> CUSTOMERS.forEach(name -> latest.put(name + it.uri(), it.revision())));
      latest.forEach((item, revision) ->
          assertThat(received.get(item))
              .as("seed %d: %s", seed, item)
              .isSorted()
              .endsWith(revision));
      for (Push push : feed) {
        if (!push.kind().hasWords() || !wire.signOffsOf(push.story()).isKilled(push.id())) {
          CUSTOMERS.stream()
              .filter(name -> refusals.getOrDefault(name + push.id(), 0) < 3)
              .forEach(name ->
                  assertThat(received.get(name + push.uri()))
                      .as("seed %d: all that %s is owed", seed, name)
                      .contains(push.revision()));
        }
      }
    }

    private boolean oneIn(int count) {
      return hasFaults && random.nextInt(count) == 0;
    }

    private void sign(String story) {
      SignOffSummary last = liveByStory.remove(story);
      SignOffKind kind =
          oneIn(8) ? SignOffKind.KILL : oneIn(3) ? SignOffKind.HOLD : SignOffKind.CORRECTION;
      SignOffSummary next = node.sign(last == null ? wire.release(story) : wire.next(kind, last));
      if (next.kind() != SignOffKind.KILL) {
        liveByStory.put(story, next);
      }
      feed.add(new Push(next.id(), story, next.uri(), next.revision(), next.kind(), Set.of()));
    }

    /// It begins at the feed's start, which is the oldest place that can have been saved.
    private final class Term {
      final long id = random.nextLong();
      final Map<String, PostedItem> memory = new HashMap<>();
      final Map<String, Outbox> outboxes = new TreeMap<>();
      int read;
      long pausedUntilMillis;
      long cutOffUntilMillis;

      void step() {
        if (nowMillis < pausedUntilMillis) {
          return;
        }
        pausedUntilMillis = oneIn(100) ? nowMillis + random.nextInt(15_000) : 0;
        cutOffUntilMillis = oneIn(200) ? nowMillis + random.nextInt(10_000) : cutOffUntilMillis;
        if (oneIn(300)) {
          memory.clear();
          read = 0;
        }
        for (String name : CUSTOMERS) {
          Outbox outbox = outboxes.computeIfAbsent(name, _ -> new Outbox());
          feed.subList(read, feed.size()).forEach(it -> outbox.add(it, nowMillis));
          outbox.begin(nowMillis).ifPresent(it -> posts.add(new Post(this, name, outbox, it)));
        }
        read = feed.size();
      }
    }

    private enum Phase {
      ASKING,
      CONNECTING,
      IN_TRANSIT,
      ANSWERED
    }

    private final class Post {
      private final Term term;
      private final String name;
      private final Outbox outbox;
      private final Outbox.Attempt attempt;
      private final PostedItem item;
      private Phase phase = Phase.ASKING;
      private long nextMillis;
      private long validUntilMillis;

      Post(Term term, String name, Outbox outbox, Outbox.Attempt attempt) {
        this.term = term;
        this.name = name;
        this.outbox = outbox;
        this.attempt = attempt;
        item =
            term.memory.computeIfAbsent(
                attempt.push().uri(), _ -> new PostedItem(term.id, random.nextLong()));
      }

      void step() throws Exception {
        if (nowMillis < nextMillis
            || (phase != Phase.IN_TRANSIT && nowMillis < term.pausedUntilMillis)) {
          return;
        }
        switch (phase) {
          case ASKING -> ask();
          case CONNECTING -> {
            if (nowMillis >= validUntilMillis) {
              end(new Outcome.NotYet(0));
            } else if (oneIn(5)) {
              refusals.merge(name + attempt.push().id(), 1, Integer::sum);
              end(new Outcome.Failed(Outcome.Fault.REFUSED, "", 0));
            } else {
              go(Phase.IN_TRANSIT, random.nextInt(MOST_TRANSIT_MILLIS));
            }
          }
          case IN_TRANSIT -> {
            received
                .computeIfAbsent(name + attempt.push().uri(), _ -> new ArrayList<>())
                .add(attempt.push().revision());
            go(Phase.ANSWERED, 0);
          }
          case ANSWERED -> {
            if (oneIn(5)) {
              end(new Outcome.Failed(Outcome.Fault.UNREACHED, "", 0));
            } else {
              item.noteTaken(name, attempt.push());
              end(new Outcome.Taken());
            }
          }
        }
      }

      private void ask() throws Exception {
        if (nowMillis < term.cutOffUntilMillis) {
          end(new Outcome.NotYet(0));
          return;
        }
        PushPermit permit =
            new PushPermits(node, node.feed)
                .grant(
                    item.claimOf(name, attempt.push()),
                    () -> new CustomerRecords(records, true, wire.lastLoss(), false));
        validUntilMillis = nowMillis + PushPermit.VALID_MILLIS;
        item.tryBegin(name, attempt, permit, nowMillis)
            .ifPresentOrElse(
                this::end, () -> go(Phase.CONNECTING, oneIn(2) ? random.nextInt(3_000) : 0));
      }

      private void go(Phase next, int afterMillis) {
        phase = next;
        nextMillis = nowMillis + afterMillis;
      }

      private void end(Outcome outcome) {
        posts.remove(this);
        outbox.end(attempt.push(), outcome, nowMillis);
      }
    }
  }
}
