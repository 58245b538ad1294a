package org.quillhouse.node.signoff.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.signoff.SignOffRequest;
import org.quillhouse.node.signoff.VersionedText;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// Editors update, correct, hold, lift and kill one item at random while its embargo ends, and
/// customers poll. Any read or write may stall while others go on, a write that failed may land
/// much later, and clocks differ. `-Dseeds=N` runs more.
class CrossedSignOffsTest {
  private static final Instant NOON = Instant.parse("2031-05-01T12:00:00Z");
  private static final SignedText WORDS = new SignedText("AA", 0, 1, "00");
  private static final String STORY = "rates";
  private static final int SKEW_MILLIS = 250;

  private interface Action {
    void happen() throws InterruptedException, CoreBusyException;
  }

  @Test
  void theDeskAndItsCustomersAgreeOnWhatWentOut() throws Exception {
    int first = Integer.getInteger("seed", 0);
    for (int seed = first; seed < first + Integer.getInteger("seeds", 300); seed++) {
      var run = new Run(seed);
      try {
        run.play();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError(
            "replay with -Dseed=%d -Dseeds=1%n%s".formatted(seed, String.join("\n", run.log)), e);
      }
    }
  }

  private static final class Customer {
    final Set<String> received = new HashSet<>();
    FeedCursor cursor = Feed.beginning(NOON);
  }

  /// A poll looks a story up on another thread, but waits for it, so only one runs at a time.
  private static final class Run {
    final List<String> log = new ArrayList<>();
    private final Random random;
    private final Map<String, List<Edit.SignOff>> stories = new HashMap<>();
    private final List<Action> stalled = new ArrayList<>();
    private final List<Customer> customers = List.of(new Customer(), new Customer());
    private final Set<String> calledWithdrawn = new HashSet<>();
    private final boolean hasScripts;
    private Instant now = NOON;
    private boolean hasFaults;
    private int depth;
    private int authors;
    private int requests;

    Run(int seed) {
      random = new Random(seed * 0x9E3779B97F4A7C15L);
      hasScripts = random.nextBoolean();
    }

    private final class Store implements SignOffStore {
      @Override
      public List<Edit.SignOff> read(String story) throws InterruptedException, CoreBusyException {
        var found = List.copyOf(stories.getOrDefault(story, List.of()));
        stall();
        return found;
      }

      @Override
      public void enter(String story, String statement)
          throws InterruptedException, CoreBusyException {
        stall();
        Action write =
            () -> {
              stories
                  .computeIfAbsent(story, _ -> new ArrayList<>())
                  .add(new Edit.SignOff(new Author("(sign-off)", ++authors), 0, null, statement));
              if (story.equals(SignOffs.storedAs(STORY))) {
                log.add("saved " + describe(statement));
              }
            };
        if (hasFaults && random.nextInt(8) == 0) {
          stalled.add(write);
          throw HttpProblem.notNow("no answer");
        }
        write.happen();
      }

      @Override
      public void announce(String story) {}
    }

    void play() throws InterruptedException, CoreBusyException {
      sign(new SignOffRequest(SignOffKind.RELEASE, now, null, WORDS, ""), embargo());
      hasFaults = true;
      for (int steps = 5 + random.nextInt(40); steps > 0; steps--) {
        act();
      }
      hasFaults = false;
      while (!stalled.isEmpty()) {
        stalled.removeLast().happen();
      }
      checkAtRest();

      // Whatever has crossed, the next editor's order takes effect.
      WireItem item = look().items(now).getFirst();
      if (item.state() != WireItem.State.KILLED) {
        SignOffKind kind = random.nextBoolean() ? SignOffKind.KILL : SignOffKind.CORRECTION;
        String id = sign(request(kind, item.latest(), nextRevision(look())), embargo()).id();
        checkAtRest();
        assertThat(look().items(now).getFirst().latest()).as("the last order").isEqualTo(id);
      }
    }

    private void stall() throws InterruptedException, CoreBusyException {
      if (hasFaults && depth < 2 && random.nextInt(12) == 0) {
        depth++;
        for (int steps = 1 + random.nextInt(3); steps > 0; steps--) {
          act();
        }
        depth--;
      }
    }

    private void act() throws InterruptedException, CoreBusyException {
      now = now.plusMillis(1 + random.nextInt(random.nextBoolean() ? 100 : 3_000));
      try {
        switch (random.nextInt(8)) {
          case 0 -> poll(customers.get(random.nextInt(customers.size())));
          case 1, 2, 3 -> prepare();
          default -> {
            if (!stalled.isEmpty()) {
              stalled.remove(random.nextInt(stalled.size())).happen();
            }
          }
        }
      } catch (HttpProblem problem) {
        assertThat(problem).as("a refusal").hasMessage("no answer");
      }
    }

    /// The page follows the item's latest. A script may follow any, and names no revision.
    private void prepare() throws InterruptedException, CoreBusyException {
      SignOffs signOffs = look();
      boolean isScript = hasScripts && random.nextInt(3) == 0;
      List<SignOffs.Summary> all = signOffs.summaries();
      String follows =
          isScript
              ? all.get(random.nextInt(all.size())).id()
              : signOffs.items(now).getFirst().latest();
      SignOffKind kind =
          random.nextInt(20) == 0
              ? SignOffKind.KILL
              : SignOffKind.values()[random.nextInt(SignOffKind.KILL.ordinal())];
      if (!kind.mayFollow(signOffs.find(follows).orElseThrow().kind())) {
        return;
      }
      SignOffRequest request = request(kind, follows, isScript ? null : nextRevision(signOffs));
      Instant embargo = embargo();
      for (int attempts = 1 + random.nextInt(2); attempts > 0; attempts--) {
        stalled.add(() -> attempt(request, embargo));
      }
    }

    private void attempt(SignOffRequest request, @Nullable Instant embargo)
        throws InterruptedException, CoreBusyException {
      SignOffs signOffs = look();
      if (signOffs.findFirst(it -> it.reason().equals(request.reason())).isPresent()) {
        return;
      }
      SignOffRecord signOff;
      try {
        signOff = check(request, signOffs, embargo);
      } catch (HttpProblem refusal) {
        assertThat(request.words())
            .as("a refused hold or kill: %s", refusal.getMessage())
            .isNotNull();
        return;
      }
      Action publish = () -> publish(signOff);
      if (hasFaults && random.nextBoolean()) {
        stalled.add(publish);
      } else {
        publish.happen();
      }
    }

    private void publish(SignOffRecord signOff) throws InterruptedException, CoreBusyException {
      new Feed(new Store()).publish(signOff);
      SignOffs signOffs = look();
      if (signOff.kind() == SignOffKind.KILL) {
        Instant afterAnyClock = now.plusMillis(SKEW_MILLIS);
        for (SignOffs.Summary it : signOffs.summaries()) {
          if (signOffs.find(it.id()).orElseThrow().isEmbargoedAt(afterAnyClock)) {
            assertThat(it.withdrawn()).as("killed under embargo").isTrue();
          }
        }
      }
    }

    private SignOffRecord sign(SignOffRequest request, @Nullable Instant embargo)
        throws InterruptedException, CoreBusyException {
      SignOffRecord signOff = check(request, new Feed(new Store()).signOffsOf(STORY), embargo);
      publish(signOff);
      return signOff;
    }

    private SignOffRecord check(
        SignOffRequest request, SignOffs signOffs, @Nullable Instant embargo) {
      var fields = new TreeMap<>(Map.of("headline", "Rates rise"));
      if (embargo != null) {
        fields.put("embargo", embargo.toString());
      }
      var proof = request.words() == null ? null : new VersionedText.Range(fields, "x", null);
      return request.check(STORY, "eve", signOffs, proof, clock());
    }

    private SignOffRequest request(SignOffKind kind, String follows, @Nullable Integer revision) {
      return new SignOffRequest(
          kind, now, follows, kind.hasWords() ? WORDS : null, "#" + ++requests, revision);
    }

    private static int nextRevision(SignOffs signOffs) {
      return 1 + signOffs.summaries().stream().mapToInt(SignOffs.Summary::revision).max().orElse(0);
    }

    private @Nullable Instant embargo() {
      return random.nextInt(4) == 0 ? null : now.plusSeconds(1 + random.nextInt(40));
    }

    private Instant clock() {
      return now.plusMillis(hasFaults ? random.nextInt(SKEW_MILLIS) : SKEW_MILLIS);
    }

    /// What the desk shows.
    private SignOffs look() throws InterruptedException, CoreBusyException {
      Set<String> before = Set.copyOf(calledWithdrawn);
      SignOffs signOffs = new Feed(new Store()).signOffsOf(STORY);
      signOffs.summaries().stream()
          .filter(SignOffs.Summary::withdrawn)
          .forEach(it -> calledWithdrawn.add(it.id()));
      for (Customer customer : customers) {
        assertThat(customer.received).as("withdrawn, and out").noneMatch(calledWithdrawn::contains);
      }
      assertThat(before).as("withdrawn, and then not").allMatch(signOffs::isWithdrawn);
      assertThat(signOffs.isWithdrawn(signOffs.items(now).getFirst().latest()))
          .as("the item's state is that of words which will never go out")
          .isFalse();
      return signOffs;
    }

    private void poll(Customer customer) throws InterruptedException, CoreBusyException {
      Feed.Page page;
      do {
        Instant time = clock();
        page = new Feed(new Store()).after(customer.cursor, time);
        customer.cursor = FeedCursor.parse(page.cursor());
        for (SignOffs.Summary item : page.items()) {
          log.add("got " + item.id().substring(0, 4));
          customer.received.add(item.id());
          assertThat(Instant.parse(item.fields().getOrDefault("embargo", NOON.toString())))
              .as("an embargo")
              .isBeforeOrEqualTo(time);
        }
      } while (page.more());
    }

    private void checkAtRest() throws InterruptedException, CoreBusyException {
      now = now.plus(Duration.ofMinutes(10));
      for (Customer customer : customers) {
        poll(customer);
      }
      for (Customer customer : customers) {
        poll(customer);
      }
      SignOffs signOffs = look();
      WireItem item = signOffs.items(now).getFirst();
      for (Customer customer : customers) {
        assertThat(signOffs.summaries())
            .as("missed")
            .filteredOn(it -> !it.withdrawn())
            .allMatch(it -> customer.received.contains(it.id()));
        if (item.state() == WireItem.State.RELEASED) {
          assertThat(customer.received).as("called released").contains(item.latest());
          if (!hasScripts) {
            assertThat(signOffs.summaries())
                .as("customers keep other words")
                .filteredOn(it -> it.kind().hasWords() && customer.received.contains(it.id()))
                .allMatch(
                    it -> it.revision() <= signOffs.find(item.latest()).orElseThrow().revision());
          }
        }
      }
    }

    private static String describe(String statement) {
      if (!statement.startsWith("{")) {
        return statement.substring(0, 8);
      }
      SignOffRecord it = SignOffRecord.decode(statement);
      return "%.4s: %s %d after %.4s, taken at %s, embargo %s"
          .formatted(it.id(), it.kind(), it.revision(), it.follows(), it.takenAt(), it.embargo());
    }
  }
}
