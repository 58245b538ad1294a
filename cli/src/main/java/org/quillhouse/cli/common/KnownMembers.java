package org.quillhouse.cli.common;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.quillhouse.node.api.NodeStatus;
import org.quillhouse.node.config.ClusterFile;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.sync.Member;

/// The nodes that a command asks, which may all be replaced while it runs. While it is in use, it
/// reads `cluster.json` again every two seconds, and asks the next node whom that knows. A node is
/// forgotten once it is silent and neither names it. Any thread may call it.
final class KnownMembers {
  private static final Duration PERIOD = Duration.ofSeconds(2);

  private final ClusterFolder folder;
  private final InstantSource clock;
  private final Function<String, CompletableFuture<Optional<NodeStatus>>> viewAt;
  private final Predicate<String> isSilent;
  private List<Member> members;
  private Instant askedAt;
  private int turn;

  /// Both functions take a node's URL.
  KnownMembers(
      ClusterFolder folder,
      InstantSource clock,
      Function<String, CompletableFuture<Optional<NodeStatus>>> viewAt,
      Predicate<String> isSilent) {
    this.folder = folder;
    this.clock = clock;
    this.viewAt = viewAt;
    this.isSilent = isSilent;
    members = racksInTurn(inFile());
    askedAt = clock.instant();
  }

  /// It waits for no node.
  synchronized List<Member> get() {
    if (!members.isEmpty()
        && Duration.between(askedAt, clock.instant()).abs().compareTo(PERIOD) >= 0) {
      askedAt = clock.instant();
      turn = (turn + 1) % members.size();
      var _ = viewAt.apply(members.get(turn).url()).thenAccept(this::learn);
    }
    return members;
  }

  private synchronized void learn(Optional<NodeStatus> view) {
    List<Member> named = view.map(NodeStatus::members).filter(it -> !it.isEmpty()).orElse(members);
    List<Member> answering = members.stream().filter(it -> !isSilent.test(it.url())).toList();
    List<Member> listed;
    try {
      listed = inFile();
    } catch (SetupException _) {
      // Somebody may be copying a new one there.
      listed = members;
    }
    var byName = new LinkedHashMap<String, Member>();
    Stream.of(listed, answering, named)
        .flatMap(List::stream)
        .forEach(it -> byName.putIfAbsent(it.name(), it));
    members = racksInTurn(List.copyOf(byName.values()));
  }

  private List<Member> inFile() {
    return folder.clusterFile().nodes().stream().map(ClusterFile.Entry::member).toList();
  }

  /// So a silent rack costs one timeout, and not one for each of its nodes.
  private static List<Member> racksInTurn(List<Member> all) {
    var counts = new HashMap<String, Integer>();
    var places = new HashMap<Member, Integer>();
    all.forEach(it -> places.put(it, counts.merge(it.rack(), 1, Integer::sum)));
    return all.stream().sorted(Comparator.comparing(it -> places.getOrDefault(it, 0))).toList();
  }
}
