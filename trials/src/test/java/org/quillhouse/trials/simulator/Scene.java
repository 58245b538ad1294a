package org.quillhouse.trials.simulator;

import java.util.ArrayList;
import java.util.List;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.Reading;
import org.quillhouse.text.Author;
import org.quillhouse.text.Replica;

/// A small cluster in which nothing goes wrong by chance, for a test that stages its own faults.
/// The [Oracle] watches as in any run, and throws at the first wrong answer.
final class Scene {
  static final String STORY = "verdict";
  static final String NOT_NOW = "(not now)";

  final World world;

  /// The story's three homes.
  final Server a;

  final Server b;
  final Server c;

  private final Intruder intruder;
  private final List<Wires.Cut> cuts = new ArrayList<>();
  private int authors;

  /// @param nodes 3, or 6 for a spare node in each rack
  Scene(int nodes, int seed) {
    Simulation.silenceLogs();
    var mix = new Mix(nodes, 1, List.of(STORY), 0, 10, 5, List.of(), 0, 0, 200, 1_000, 500);
    world = new World(mix, new Dice(seed), new Timeline(null));
    intruder = new Intruder(world);
    world.cluster.found(true);
    List<String> homes = world.cluster.placementOf(STORY).names();
    a = world.cluster.server(homes.get(0));
    b = world.cluster.server(homes.get(1));
    c = world.cluster.server(homes.get(2));
    pass(2_000);
  }

  Server spareBeside(Server home) {
    return world.cluster.servers().stream()
        .filter(it -> it != home && it.member.rack().equals(home.member.rack()))
        .findFirst()
        .orElseThrow();
  }

  static Node nodeOf(Server server) {
    return server.node().orElseThrow();
  }

  void pass(int millis) {
    world.time.runFor(millis * Timeline.MILLI);
  }

  /// A new author offers these words to `server` once, and never again.
  Author offer(Server server, String words) {
    var author = new Author("forger", ++authors);
    intruder.forge(STORY, server, author, words);
    return author;
  }

  /// Closes the connections of all those authors.
  void hangUp() {
    intruder.leave();
  }

  /// Whether any node has called the author's words saved.
  boolean isSaved(Author author) {
    return world.oracle.script(STORY).published.containsKey(author);
  }

  boolean isOnDisk(Server server, Author author) {
    return server.platter().holding(world.oracle.script(STORY).prefix).count(author) > 0;
  }

  String read(Server server) {
    var answers = new ArrayList<Reading<List<byte[]>>>();
    server.read(STORY, answers::add);
    world.time.runUntil(() -> !answers.isEmpty(), 5 * Timeline.SECOND);
    return switch (answers.getFirst()) {
      case Reading.Found(var batches) -> Replica.load(batches).text();
      case Reading.NoSuchStory<List<byte[]>> _ -> "";
      case Reading.NotNow<List<byte[]>> _ -> NOT_NOW;
    };
  }

  /// Returns whether `home` comes to vouch for the story's shard in this time.
  boolean awaitVouching(Server home, int millis) {
    return world.time.runUntil(
        () -> home.node().filter(it -> it.shards().get(Shards.of(STORY)).vouches()).isPresent(),
        millis * Timeline.MILLI);
  }

  /// Has `newcomer` ask for the place of `leaving`, and returns just as ZooKeeper grants it. Only
  /// the newcomer will be told.
  void join(Server newcomer, Server leaving) {
    Stage.join(world, STORY, newcomer, leaving);
  }

  /// Cuts the power, so that no connection is closed, and starts the server with another disk.
  void restartWith(Server server, Platter disk) {
    server.crash(true);
    server.replaceDisk(disk);
    server.start();
  }

  /// Mends every cut, and then lets each of these groups reach no other node.
  @SafeVarargs
  final void partition(List<Server>... groups) {
    cuts.forEach(world.wires::mend);
    cuts.clear();
    for (List<Server> group : groups) {
      for (Server other : world.cluster.servers()) {
        if (!group.contains(other)) {
          group.forEach(server -> cut(server, other));
        }
      }
    }
  }

  void cut(Server one, Server other) {
    mute(one, other);
    mute(other, one);
  }

  /// Holds up what `from` sends to `to`.
  void mute(Server from, Server to) {
    cuts.add(new Wires.Cut(List.of(from.host), List.of(to.host)));
    world.wires.cut(cuts.getLast());
  }

  /// Mends what [#cut] or [#mute] did between these two.
  void mend(Server one, Server other) {
    var pair = List.of(one.host, other.host);
    cuts.stream()
        .filter(cut -> pair.containsAll(cut.from()) && pair.containsAll(cut.to()))
        .forEach(world.wires::mend);
  }
}
