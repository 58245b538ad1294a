package org.quillhouse.node.signoff;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.http.ConcurrencyLimit;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.orders.Rebuilds;
import org.quillhouse.node.signoff.feed.Feed;
import org.quillhouse.node.signoff.feed.FeedCursor;
import org.quillhouse.node.signoff.feed.FeedRepair;
import org.quillhouse.node.signoff.feed.Readership;
import org.quillhouse.node.signoff.feed.RestoredLedgers;
import org.quillhouse.node.signoff.feed.SignOffStore;
import org.quillhouse.node.signoff.item.ExcerptAnchors;
import org.quillhouse.node.signoff.item.SignOffKind;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.node.signoff.item.SignOffSummary;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.node.signoff.item.SignedText;
import org.quillhouse.node.signoff.item.WireItem;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// A cluster's internal stories in memory, with nodes that run the wire's code on them. A test sets
/// the time, and can have anything happen just before a node writes.
public final class FakeWire {
  public static final Instant NOON = Instant.parse("2031-05-01T12:00:00Z");
  public static final Instant EMBARGO = NOON.plusSeconds(60);

  /// A flash, so that a sign-off writes no words.
  static final SignedText WORDS = SignedText.plain("AA", 0, 0, "00");

  /// Runs on the writing thread.
  public interface Interlude {
    void happen();
  }

  /// A request, and the fields that its story has.
  public static final class Ask {
    final String story;

    /// Whether the story's first edit is later than any loss.
    boolean seemsNew;

    final String user;
    final SignOffRequest request;
    public final SortedMap<String, String> fields = new TreeMap<>();
    SortedMap<String, String> presentFields = fields;
    @Nullable ExcerptAnchors excerpt;
    String draft;

    Ask(String story, String user, SignOffRequest request) {
      this.story = story;
      draft = story;
      this.user = user;
      this.request = request;
    }

    public Ask until(@Nullable Instant embargo) {
      if (embargo != null) {
        fields.put("embargo", embargo.toString());
      }
      return this;
    }

    public String id() {
      return request.key(story, user);
    }
  }

  /// One run of one node.
  public final class FakeNode implements SignOffStore {
    private final HeapBudget heapBudget = new HeapBudget(512 << 20);
    public final Feed feed = new Feed(this);
    private final Author author = new Author("(sign-off)", starts.incrementAndGet());
    private final Map<String, Integer> steps = new ConcurrentHashMap<>();
    private final AtomicInteger writes = new AtomicInteger();
    private IntConsumer beforeWrite = _ -> {};
    private final Set<Integer> heardOf = ConcurrentHashMap.newKeySet();

    public FakeNode beforeWrite(int number, Interlude interlude) {
      return beforeEachWrite(write -> {
        if (write == number) {
          interlude.happen();
        }
      });
    }

    public FakeNode dyingAtWrite(int number) {
      return beforeEachWrite(write -> {
        if (write >= number) {
          throw HttpProblem.notNow("dead");
        }
      });
    }

    FakeNode beforeEachWrite(IntConsumer action) {
      beforeWrite = beforeWrite.andThen(action);
      return this;
    }

    public SignOffSummary sign(Ask ask) {
      var proof =
          new VersionedText.Range(
              new TreeMap<>(ask.fields), "", null, ask.excerpt, ask.presentFields);
      var source =
          new Signing.Source() {
            @Override
            public VersionedText.Range prove(SignedText words) {
              return proof;
            }

            @Override
            public boolean mayHaveBegunBy(Instant time) {
              return !ask.seemsNew;
            }
          };
      var attempt = new Signing.Attempt(ask.request, ask.user, ask.draft, source, () -> {});
      var signing = new Signing(this, feed.publisher(), limit, () -> now, rebuild);
      return run(() -> signing.sign(feed.publisher().signOffsOf(ask.story), attempt));
    }

    public int statusOf(Ask ask) {
      return FakeWire.statusOf(() -> sign(ask));
    }

    @Override
    public List<Edit.SignOff> read(String story) {
      checkIsUp(story);
      // A lane's own homes are the only ones that are sure to know of it.
      lanes.stream()
          .filter(it -> tripleOf.apply("lane" + it).equals(tripleOf.apply(story)))
          .forEach(heardOf::add);
      synchronized (stories) {
        return List.copyOf(stories.getOrDefault(story, List.of()));
      }
    }

    @Override
    public void enterAll(String story, List<String> statements) {
      for (String statement : statements) {
        beforeWrite.accept(writes.getAndIncrement());
        checkIsUp(story);
        synchronized (stories) {
          int step = steps.merge(story, 1, Integer::sum) - 1;
          stories
              .computeIfAbsent(story, _ -> new ArrayList<>())
              .add(new Edit.SignOff(author, step, null, statement));
        }
      }
    }

    @Override
    public Map<String, Set<String>> homesOf(Set<String> ids) {
      return ids.stream().collect(Collectors.toMap(it -> it, it -> Set.of(tripleOf.apply(it))));
    }

    @Override
    public boolean isInReach(String story) {
      return !isDown.test(story) || hidesOutages;
    }

    @Override
    public boolean hasAllHomesInReach(String story) {
      return !isDown.test(story) && !lacksAHome.test(story);
    }

    @Override
    public List<String> emptyStoryOnEachSetOfHomes() {
      var byTriple = new TreeMap<String, String>();
      IntStream.range(0, 64)
          .mapToObj(i -> "_probe." + i)
          .forEach(it -> byTriple.putIfAbsent(tripleOf.apply(it), it));
      synchronized (stories) {
        stories.keySet().forEach(it -> byTriple.putIfAbsent(tripleOf.apply(it), it));
      }
      return List.copyOf(byTriple.values());
    }

    @Override
    public HeapBudget heapBudget() {
      return heapBudget;
    }

    @Override
    public void openLane(int number) {
      lanes.add(number);
      heardOf.add(number);
    }

    @Override
    public Set<Integer> openLanes() {
      return heardOf;
    }

    @Override
    public boolean isArchived(String story) {
      return archived.contains(story);
    }

    @Override
    public Rebuilds.Loss lastLossOf(String story) {
      return lastLosses.getOrDefault(SignOffs.storedAs(story), restored);
    }

    @Override
    public Optional<Rebuilds.Loss> unconfirmedLoss() {
      return Optional.of(lastLoss).filter(it -> !it.equals(confirmed));
    }

    @Override
    public void chargeStory(String user, int characters) {}

    @Override
    public void announce(String story) {}

    private void checkIsUp(String story) {
      beforeUse.accept(story);
      if (isDown.test(story)) {
        throw HttpProblem.notNow("two homes are down");
      }
    }
  }

  /// A wire system, which gets each page from a node that has just started.
  public final class Customer {
    public FeedCursor cursor = Feed.beginning(now);
    public Readership readership = Readership.EVERYBODY;
    public int delayed;

    public void beginWithRecent() {
      cursor = run(() -> node().feed.recent(now));
    }

    /// Reads to the end.
    public List<SignOffSummary> poll() {
      return pollThrough(FakeWire.this::node);
    }

    public List<SignOffSummary> pollThrough(Supplier<FakeNode> nodes) {
      var items = new ArrayList<SignOffSummary>();
      Feed.Page page;
      do {
        page = run(() -> nodes.get().feed.after(cursor, readership, now));
        items.addAll(page.items());
        cursor = FeedCursor.parse(page.cursor());
        delayed = page.delayed();
      } while (page.more());
      return items;
    }

    public List<String> idsAt(Instant time) {
      now = time;
      return poll().stream().map(SignOffSummary::id).distinct().toList();
    }

    public List<String> storiesAt(Instant time) {
      now = time;
      return poll().stream().distinct().map(SignOffSummary::story).toList();
    }
  }

  public final Map<String, List<Edit.SignOff>> stories = new TreeMap<>();
  public final Set<String> archived = ConcurrentHashMap.newKeySet();
  public Instant now = NOON;
  public Predicate<String> isDown = _ -> false;
  public Predicate<String> lacksAHome = _ -> false;

  /// Gets the story before each read and write, which it may hold up.
  public Consumer<String> beforeUse = _ -> {};

  public Function<String, String> tripleOf = _ -> "the only triple";
  public final Set<Integer> lanes = ConcurrentHashMap.newKeySet();

  /// Whether homes that cannot serve still answer, as they do while they wait for an operator.
  public boolean hidesOutages;

  /// The requests for words that a restore or a repair has named as having lost their verdicts.
  final List<SignOffRecord> dropped = new ArrayList<>();

  SignOffLimit limit = SignOffLimit.forHeap(512 << 20);
  private final AtomicInteger starts = new AtomicInteger();
  private final Map<String, Rebuilds.Loss> lastLosses = new HashMap<>();
  private Rebuilds.Loss restored = Rebuilds.Loss.NEVER;
  private Rebuilds.Loss lastLoss = Rebuilds.Loss.NEVER;
  private Rebuilds.Loss confirmed = Rebuilds.Loss.NEVER;
  private long rebuild;
  private int asks;

  public FakeNode node() {
    return new FakeNode();
  }

  public Customer customer() {
    return new Customer();
  }

  public Ask release(String story) {
    return ask(story, "eve", SignOffKind.RELEASE, null, "");
  }

  public Ask next(SignOffKind kind, SignOffSummary earlier) {
    return ask(earlier.story(), "eve", kind, earlier.id(), "");
  }

  public Ask ask(
      String story, String user, SignOffKind kind, @Nullable String follows, String reason) {
    SignedText words = kind.hasWords() ? WORDS : null;
    return new Ask(
        story, user, new SignOffRequest(kind, now.plusNanos(++asks), follows, words, reason, null));
  }

  public SignOffSummary sign(Ask ask) {
    return node().sign(ask);
  }

  public SignOffs signOffsOf(String story) {
    return run(() -> node().feed.publisher().signOffsOf(story));
  }

  public WireItem itemOf(SignOffSummary signOff) {
    return signOffsOf(signOff.story()).itemOf(signOff.id(), now);
  }

  public List<String> withdrawnIn(String story) {
    SignOffs signOffs = signOffsOf(story);
    return signOffs.ids().stream().filter(id -> signOffs.summaryOf(id).withdrawn()).toList();
  }

  /// The status that a customer gets for a sign-off's text.
  public int fetch(String story, String id) {
    return statusOf(() -> {
      SignOffs known = signOffsOf(story);
      SignOffRecord signOff = known.findWithStandIns(id).orElseThrow(CustomerAccess::notFound);
      new CustomerAccess(node().feed.publisher(), () -> now).check(known, signOff);
      return signOff;
    });
  }

  /// In any shard.
  public Rebuilds.Loss lastLoss() {
    return lastLoss;
  }

  public void confirm() {
    confirmed = lastLoss;
  }

  /// All that is stored, as a disk or a backup has it.
  public Map<String, List<Edit.SignOff>> snapshot() {
    var copy = new TreeMap<String, List<Edit.SignOff>>();
    stories.forEach((story, edits) -> copy.put(story, List.copyOf(edits)));
    return copy;
  }

  /// A rebuild takes the stories whose ids start with `prefix` back to what an old disk has.
  public void rebuildFrom(Map<String, List<Edit.SignOff>> disk, String prefix) {
    rebuild++;
    lastLoss = new Rebuilds.Loss(rebuild, now);
    for (String story : List.copyOf(stories.keySet())) {
      if (story.startsWith(prefix)) {
        stories.put(story, new ArrayList<>(disk.getOrDefault(story, List.of())));
        lastLosses.put(story, new Rebuilds.Loss(rebuild, now));
      }
    }
  }

  /// A disk that was given up comes back.
  public void bringBack(Map<String, List<Edit.SignOff>> disk) {
    rebuild++;
    disk.forEach((story, edits) -> {
      var all = new LinkedHashSet<>(edits);
      all.addAll(stories.getOrDefault(story, List.of()));
      stories.put(story, new ArrayList<>(all));
    });
  }

  public FeedRepair newRepair() {
    return newRepair(node(), ConcurrencyLimit.Work::run);
  }

  public FeedRepair newRepair(FakeNode node, FeedRepair.Patience patience) {
    return new FeedRepair(
        node,
        prefix -> stories.keySet().stream().filter(it -> it.startsWith(prefix)).toList(),
        patience,
        dropped::add,
        () -> now);
  }

  /// Repairs the wire, and takes these customers' cursors back as a node would.
  public void repair(Customer... customers) {
    FeedRepair repair = newRepair();
    int volume = run(() -> repair.firstChangedVolume(Instant.MAX));
    for (Customer customer : customers) {
      customer.cursor = customer.cursor.backTo(volume);
    }
    assertThat(run(() -> repair.run(story -> Optional.of(node().read(story))))).isEmpty();
  }

  /// Becomes a new cluster, restored from `backup`. Returns the ids of the words that are held.
  public List<String> restore(Map<String, List<Edit.SignOff>> backup) {
    stories.clear();
    lastLosses.clear();
    restored = new Rebuilds.Loss(Rebuilds.NONE, now);
    lastLoss = restored;
    bringBack(backup);
    var ledgers = new RestoredLedgers(now, new SplittableRandom(starts.get()));
    backup.forEach((story, edits) -> {
      if (RestoredLedgers.isToSee(story)) {
        ledgers.see(story, edits);
      }
    });
    for (String story : List.copyOf(ledgers.stories())) {
      node().enterAll(story, ledgers.statementsFor(story, node().read(story)));
    }
    dropped.addAll(ledgers.dropped());
    return ledgers.held().stream().map(SignOffRecord::id).toList();
  }

  static int statusOf(ConcurrencyLimit.Work<?> request) {
    try {
      run(request);
      return 200;
    } catch (HttpProblem problem) {
      return problem.status();
    }
  }

  private static <T> T run(ConcurrencyLimit.Work<T> work) {
    try {
      return work.run();
    } catch (InterruptedException | CoreBusyException e) {
      throw new AssertionError(e);
    }
  }
}
