package org.quillhouse.trials.bench.light;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.quillhouse.laptop.LaptopOptions;
import org.quillhouse.sync.ClusterIdentity;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Network;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.sync.laptop.connection.Failover;
import org.quillhouse.sync.laptop.connection.NodeChooser;
import org.quillhouse.sync.laptop.connection.NodeConnection;
import org.quillhouse.text.edit.Author;

/// A laptop with no text and no disk. Lives on its [#thread].
///
/// It dials, pings, hedges and moves by the product's own [Failover]. Only the part that needs a
/// replica is its own: [LightSubscription] offers single keys by the same rules, and [StepTally]
/// checks each key that arrives.
public final class LightLaptop {
  private final String user;
  private final LightLoop loop;
  private final RandomGenerator random;
  private final LaptopListener listener;
  private final Failover failover;
  private final Map<String, LightStory> stories = new HashMap<>();
  private final List<Use> uses = new ArrayList<>(1);
  private @Nullable NodeConnection connection;
  private Runnable onLive = () -> {};

  /// A story that is open, or has keys to send.
  final class Use {
    final LightStory story;
    private final CompletableFuture<LightStory> opened = new CompletableFuture<>();
    private @Nullable LightSubscription subscription;
    private boolean isOpen = true;
    private boolean hasBeenLive;

    private Use(LightStory story) {
      this.story = story;
    }

    boolean isWatching() {
      return isOpen && hasBeenLive;
    }

    void onLive() {
      hasBeenLive = true;
      onLive.run();
      opened.complete(story);
    }

    void onRefused(boolean retryable, String reason) {
      listener.onRefused(story.id(), retryable, reason);
    }

    void onDelayed() {
      listener.onDelayed(story.id(), "the desk is busy");
    }

    void subscribe() {
      unsubscribe();
      if (connection != null) {
        subscription = new LightSubscription(loop.clock, random, connection, this);
        story.onSubscribed();
      }
    }

    private void unsubscribe() {
      if (subscription != null) {
        subscription.end();
        subscription = null;
      }
    }
  }

  LightLaptop(
      String user,
      LaptopOptions options,
      LightLoop loop,
      Network network,
      RandomGenerator random,
      LaptopListener listener) {
    this.user = user;
    this.loop = loop;
    this.random = random;
    this.listener = listener;
    var nodes = new NodeChooser(options.servers(), options.only(), random);
    failover = new Failover(user, options.token(), nodes, loop.clock, random, network, new Links());
    failover.connect();
  }

  public ScheduledExecutorService thread() {
    return loop;
  }

  /// Runs `task` whenever a story has caught up, as after a move.
  public void whenLive(Runnable task) {
    onLive = task;
  }

  /// Completes once the story has caught up, or at once if this laptop has had it open before.
  ///
  /// @param arrivals is shared by all the story's readers on this thread
  public CompletableFuture<LightStory> open(
      String id, StoredCopy stored, Function<Author, ArrivalLog> arrivals) {
    boolean isKnown = stories.containsKey(id);
    LightStory story =
        stories.computeIfAbsent(
            id,
            _ ->
                new LightStory(
                    this, loop.story(id, arrivals), new Author(user, random.nextLong()), stored));
    Use use = uses.stream().filter(one -> one.story == story).findAny().orElse(null);
    if (use == null) {
      use = new Use(story);
      uses.add(use);
      use.subscribe();
    }
    use.isOpen = true;
    return isKnown
        ? CompletableFuture.supplyAsync(() -> story, loop)
        : use.opened.thenApplyAsync(_ -> story, loop);
  }

  /// Its unsaved keys are still sent.
  public void close(LightStory story) {
    story.onClosed();
    useOf(story).isOpen = false;
    releaseIfDone(useOf(story));
  }

  /// Every story that it has had open.
  public Collection<LightStory> stories() {
    return stories.values();
  }

  /// The keys that it misses are not timed.
  public void stop() {
    uses.forEach(use -> use.hasBeenLive = false);
    failover.disconnect();
  }

  public void resume() {
    failover.connect();
  }

  void onKey(LightStory story) {
    LightSubscription subscription = useOf(story).subscription;
    if (subscription != null) {
      subscription.offer();
    }
  }

  void announce(LightStory story, byte[] presenceBytes) {
    LightSubscription subscription = useOf(story).subscription;
    if (subscription != null) {
      subscription.announce(presenceBytes);
    }
  }

  void onSaved(LightStory story) {
    listener.onSaved(story.id(), story.savedKeys());
    releaseIfDone(useOf(story));
  }

  private void releaseIfDone(Use use) {
    if (!use.isOpen && use.story.savedKeys() == use.story.typedKeys()) {
      use.unsubscribe();
      uses.remove(use);
    }
  }

  private Use useOf(LightStory story) {
    for (Use use : uses) {
      if (use.story == story) {
        return use;
      }
    }
    throw new IllegalStateException(story.id() + " is closed");
  }

  @Nullable String node() {
    return connection == null ? null : connection.node();
  }

  private final class Links implements Failover.Owner {
    @Override
    public void onConnection(@Nullable NodeConnection next) {
      connection = next;
      listener.onLink(next == null ? null : next.node());
      uses.forEach(Use::subscribe);
    }

    @Override
    public void onCluster(ClusterIdentity cluster) {}

    @Override
    public void onMembers(List<Member> members) {}

    @Override
    public void onRejected(String reason) {
      throw new IllegalStateException(user + " was turned down: " + reason);
    }

    @Override
    public void onDeferred(String reason) {
      uses.forEach(use -> use.onRefused(true, reason));
    }
  }
}
