package org.quillhouse.node.desk;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.lucene.store.AlreadyClosedException;
import org.quillhouse.node.desk.Changes.Change;
import org.quillhouse.node.desk.Changes.Reading;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.ShardStatus;

/// Answers for this node's own shards: from the index, with the latest [Changes] laid over it, so
/// that the order is fresh to the keystroke while the words lag.
///
/// A shard is *sound* here if the node vouches for it (R11) and is in touch with another of its
/// homes, and *covered* if the index has also kept up. Lists and searches have a thread each, with
/// a short queue; when that is full, others are asked.
final class Catalogue {
  private static final int MAX_WAITING = 64;

  /// How long a story may go unread before the answer is not to be trusted: one that the index may
  /// lack altogether, and one whose latest words it lacks.
  private static final int UNLISTED_MILLIS = 3_000;

  private static final int UNSEARCHED_MILLIS = 60_000;

  private record Holdings(BitSet stored, BitSet sound) {}

  private final CoreLoop core;
  private final Node node;
  private final Changes changes;
  private final Indexer indexer;
  private final WireStates wire;

  /// For each shard, the number of the placement under which it was last found sound, or 0.
  private final int[] soundAt = new int[Shards.COUNT];

  private final ThreadPoolExecutor lists = thread("desk-list");
  private final ThreadPoolExecutor searches = thread("desk-search");
  private final SharedAnswers<Part.Request, Part> shared = new SharedAnswers<>();

  Catalogue(CoreLoop core, Node node, Changes changes, Indexer indexer, WireStates wire) {
    this.core = core;
    this.node = node;
    this.changes = changes;
    this.indexer = indexer;
    this.wire = wire;
  }

  /// Any thread may ask.
  CompletableFuture<Part> ask(Part.Request request) {
    return shared.get(request, () -> enqueue(request));
  }

  int waiting() {
    return lists.getQueue().size() + searches.getQueue().size();
  }

  private CompletableFuture<Part> enqueue(Part.Request request) {
    try {
      return CompletableFuture.supplyAsync(
          () -> answer(request.question(), request.shards()),
          request.question().hasWords() ? searches : lists);
    } catch (RejectedExecutionException _) {
      return CompletableFuture.completedFuture(Part.NOTHING);
    }
  }

  private Part answer(Question question, List<Integer> shards) {
    try {
      Holdings here = core.ask(this::holdings);
      Optional<StoryIndex> index = indexer.attend();
      return index.isEmpty() ? Part.NOTHING : answer(question, shards, here, index.get());
    } catch (CoreBusyException | InterruptedException | AlreadyClosedException _) {
      return Part.NOTHING;
    }
  }

  private Part answer(Question question, List<Integer> shards, Holdings here, StoryIndex index)
      throws InterruptedException, CoreBusyException {
    // In this order, since a story passes from the disk to the changes, and then to the index.
    var asked = new BitSet();
    shards.forEach(asked::set);
    var covered = new BitSet();
    shards.stream()
        .filter(here.sound()::get)
        .filter(shard -> changes.doubtsAbout(shard) == 0)
        .forEach(covered::set);

    var cards = new ArrayList<Card>();
    long now = System.currentTimeMillis();
    for (Change change : changes.all()) {
      int shard = Shards.of(change.story());
      if (isLate(change, question, now)) {
        covered.clear(shard);
      }
      if (asked.get(shard)) {
        freshCard(change, question).ifPresent(cards::add);
      }
    }
    List<Integer> unwanted =
        IntStream.range(0, Shards.COUNT)
            .filter(shard -> !asked.get(shard))
            .filter(shard -> here.stored().get(shard) || changes.doubtsAbout(shard) > 0)
            .boxed()
            .toList();
    StoryIndex.Found found;
    try {
      found = index.find(question, unwanted);
    } catch (IOException e) {
      indexer.onDamage(index, e);
      return Part.NOTHING;
    }
    cards.addAll(found.cards());
    return new Part(
        upToDate(Card.latest(cards, question.limit())),
        found.complete() ? covered.stream().boxed().toList() : List.of());
  }

  /// Called on the core's thread. A shard that has just become sound may have just been copied, so
  /// it is put in doubt until the index has all of it.
  private Holdings holdings() {
    var stored = new BitSet();
    var sound = new BitSet();
    for (ShardStatus status : node.shards()) {
      Placement placement = status.placement();
      int shard = placement.shard();
      stored.set(shard, status.stored());
      sound.set(
          shard,
          status.vouches() && placement.names().stream().filter(node::isReachable).count() >= 2);
      if (sound.get(shard) && soundAt[shard] != placement.number()) {
        changes.doubt(shard);
      }
      soundAt[shard] = sound.get(shard) ? placement.number() : 0;
    }
    return new Holdings(stored, sound);
  }

  private static boolean isLate(Change change, Question question, long now) {
    long lateMillis = change.isRead() ? 0 : now - change.dueAtMillis();
    return change.reading() == null
        ? lateMillis > UNLISTED_MILLIS
        : question.hasWords() && lateMillis > UNSEARCHED_MILLIS;
  }

  private static Optional<Card> freshCard(Change change, Question question) {
    Reading reading = change.reading();
    if (reading == null || reading.card() == null || question.hasWords()) {
      return Optional.empty();
    }
    return question.writer().isEmpty() || reading.writers().contains(question.writer())
        ? Optional.of(reading.card().changedAt(change.atMillis()))
        : Optional.empty();
  }

  /// Adds what the index does not keep: who is there, and the state on the wire.
  private List<Card> upToDate(List<Card> cards) throws InterruptedException, CoreBusyException {
    List<String> stories = cards.stream().map(Card::id).toList();
    Map<String, List<String>> present =
        cards.isEmpty() ? Map.of() : core.ask(() -> node.usersIn(stories));
    Instant now = Instant.now();
    return cards.stream()
        .map(card -> card.with(present.getOrDefault(card.id(), List.of()), wire.of(card.id(), now)))
        .toList();
  }

  private static ThreadPoolExecutor thread(String name) {
    return new ThreadPoolExecutor(
        1,
        1,
        0,
        TimeUnit.SECONDS,
        new ArrayBlockingQueue<>(MAX_WAITING),
        Thread.ofPlatform().name(name).daemon().factory());
  }
}
