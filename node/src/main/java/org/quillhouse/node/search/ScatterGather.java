package org.quillhouse.node.search;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.quillhouse.node.search.index.SearchQuery;
import org.quillhouse.node.search.index.StoryCount;
import org.quillhouse.node.search.index.StorySummary;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Shards;

/// Runs one search across the cluster, with hedged requests. It asks one home of each shard, in
/// this node's own rack if it can. When a home fails, does not cover a shard or is slow, the
/// shard's next home is asked as well. It ends when all shards are covered, or with a partial
/// answer when homes or time run out.
///
/// Used once, on a thread that may block.
final class ScatterGather {
  private static final long SECOND_TRY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record Reply(Member home, List<Integer> asked, PartialResult part) {}

  private final SearchQuery query;
  private final BiFunction<Member, PartialResult.Request, CompletableFuture<PartialResult>> asker;

  /// For each shard that is not covered yet, the homes that have not been asked, best first.
  private final Map<Integer, List<Member>> wanted = new LinkedHashMap<>();

  /// Holds at most one reply for each home of each shard.
  private final BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();

  private final Shards sharding;

  /// From the homes that covered their shards, and from those that did not.
  private final List<StorySummary> summaries = new ArrayList<>();

  private final List<StorySummary> doubtful = new ArrayList<>();
  private final Map<String, Integer> readers = new TreeMap<>();
  private final List<Placement> placements;
  private final ListSources earlier;
  private final List<Integer> slots;
  private final Map<String, StoryCount> counts = new TreeMap<>();
  private final Map<Integer, Long> restrictions = new TreeMap<>();
  private final Set<String> withheldFrom = new HashSet<>();
  private long dating;
  private int awaited;

  /// Prepares to ask those of the homes in `placements` that are `inReach`.
  ScatterGather(
      ListRequest request,
      Member self,
      List<Member> inReach,
      List<Placement> placements,
      BiFunction<Member, PartialResult.Request, CompletableFuture<PartialResult>> asker) {
    query = request.query();
    this.placements = placements;
    earlier = request.sources();
    slots = new ArrayList<>(Collections.nCopies(placements.size(), 0));
    this.asker = asker;
    sharding = new Shards(placements.size());
    List<Member> nearestFirst =
        inReach.stream()
            .sorted(
                Comparator.comparing((Member member) -> !member.rack().equals(self.rack()))
                    .thenComparing(Member::rack))
            .toList();
    for (Placement placement : placements) {
      var homes = new ArrayList<>(nearestFirst);
      homes.removeIf(member -> !placement.hasHome(member.name()));
      if (!earlier.equals(ListSources.ANY)) {
        String last = placement.names().get(earlier.slots().get(placement.shard()));
        homes.sort(Comparator.comparing(member -> !member.name().equals(last)));
      }
      wanted.put(placement.shard(), homes);
    }
  }

  /// @param underWay how many searches this node is gathering. With many, the homes are probably
  ///   all busy, and asking a second soon would only double their work.
  SearchResult run(int underWay) throws InterruptedException {
    long began = System.nanoTime();
    // A later page is exact only from the homes that gave the last, so those get longer.
    long longest = TIMEOUT_NANOS - SECOND_TRY_NANOS;
    long usual = Math.min(longest, SECOND_TRY_NANOS * (1 + underWay / 4));
    long nextTry = began + (earlier.equals(ListSources.ANY) ? usual : longest);
    askNextHomes(List.copyOf(wanted.keySet()));
    while (!wanted.isEmpty() && awaited > 0 && nextTry - began <= TIMEOUT_NANOS) {
      Reply reply = replies.poll(nextTry - System.nanoTime(), TimeUnit.NANOSECONDS);
      if (reply == null) {
        nextTry += SECOND_TRY_NANOS;
        askNextHomes(List.copyOf(wanted.keySet()));
      } else {
        awaited--;
        take(reply.home(), reply.part());
        askNextHomes(reply.asked());
      }
    }
    // A home that is behind may find words that have since been deleted.
    doubtful.stream()
        .filter(it -> wanted.containsKey(sharding.of(it.id())))
        .forEach(summaries::add);
    var sources = new ListSources(slots, dating);
    boolean isFromOtherHomes = query.after() != null && !sources.equals(earlier);
    return new SearchResult(
        query.order().first(summaries, query.limit()),
        !wanted.isEmpty() || isFromOtherHomes,
        counts,
        readers,
        sources,
        new AccessSeen(restrictions, withheldFrom));
  }

  /// Of each shard, only the first answer that covers it counts.
  private void take(Member home, PartialResult part) {
    var covered = new HashSet<>(part.covered());
    covered.retainAll(wanted.keySet());
    for (StorySummary story : part.stories()) {
      (covered.contains(sharding.of(story.id())) ? summaries : doubtful).add(story);
    }
    part.readers().forEach((label, digest) -> readers.merge(label, digest, Integer::sum));
    part.counts().stream()
        .filter(it -> covered.contains(it.shard()))
        .forEach(it -> counts.merge(it.desk(), it.stories(), StoryCount::plus));
    withheldFrom.addAll(part.access().withheldFrom());
    for (int shard : covered) {
      wanted.remove(shard);
      dating += part.datings().getOrDefault(shard, 0L);
      restrictions.put(shard, part.access().digests().getOrDefault(shard, 0L));
      slots.set(shard, placements.get(shard).names().indexOf(home.name()));
    }
  }

  private void askNextHomes(List<Integer> shards) {
    var shares = new LinkedHashMap<Member, List<Integer>>();
    for (Integer shard : shards) {
      List<Member> homes = wanted.get(shard);
      if (homes != null && !homes.isEmpty()) {
        shares.computeIfAbsent(homes.removeFirst(), _ -> new ArrayList<>()).add(shard);
      }
    }
    shares.forEach((home, share) -> {
      awaited++;
      var _ =
          asker
              .apply(home, new PartialResult.Request(query, share))
              .exceptionally(_ -> PartialResult.NOTHING)
              .thenAccept(part -> replies.add(new Reply(home, share, part)));
    });
  }
}
