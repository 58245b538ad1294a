package org.quillhouse.node.membership;

import static java.util.Comparator.comparing;
import static java.util.Comparator.naturalOrder;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.quillhouse.node.config.NodeAddress;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.Triples;

/// Every node that has ever been in the cluster, with its standing. It is a state-based CRDT.
///
/// A roster only grows: entries are never removed, a standing only advances, and the mark of a
/// ZooKeeper host is never removed. So any two copies merge, in any order, and an old one (from a
/// backup, or from the configuration that `init` wrote) can never bring a retired node back. The
/// price is that a retired node's name cannot be used again.
public record Roster(List<Entry> entries) {

  /// In the order in which a node passes through them.
  public enum Standing {
    /// A founder that has not been seen yet. It keeps its shards however long it takes to start.
    AWAITED,
    SERVING,
    /// Its shards are moving to others.
    RETIRING,
    RETIRED
  }

  /// @param keeper whether it runs a member of ZooKeeper, until it begins to retire
  /// @param triple the number of its triple, as in [Triples]
  public record Entry(Member member, Standing standing, boolean keeper, int triple) {
    public Entry {
      if (!Names.isValid(member.name()) || !Names.isValid(member.rack()) || standing == null) {
        throw new IllegalArgumentException("a node needs a valid name, a rack and a standing");
      }
      Objects.checkIndex(triple, Shards.MAX_COUNT);
      NodeAddress.of(member.url());
    }

    private Entry merge(Entry other) {
      // The members differ only if two nodes were given one name. All must then pick the same.
      return new Entry(
          BinaryOperator.minBy(comparing(Member::toString)).apply(member, other.member),
          BinaryOperator.<Standing>maxBy(naturalOrder()).apply(standing, other.standing),
          keeper || other.keeper,
          Math.max(triple, other.triple));
    }

    private boolean stays() {
      return standing == Standing.AWAITED || standing == Standing.SERVING;
    }
  }

  public Roster {
    var byName = new TreeMap<String, Entry>();
    entries.forEach(entry -> byName.merge(entry.member().name(), entry, Entry::merge));
    entries = List.copyOf(byName.values());
  }

  /// What a node knows from its configuration alone.
  static Roster of(NodeConfig config) {
    var entries = new ArrayList<Entry>();
    for (Member member : config.members()) {
      boolean awaited = config.founders().contains(member) && !member.equals(config.self());
      Standing standing = awaited ? Standing.AWAITED : Standing.SERVING;
      int triple = Objects.requireNonNull(config.triples().get(member.name()));
      entries.add(new Entry(member, standing, config.zooKeeperHosts().contains(member), triple));
    }
    return new Roster(entries);
  }

  public Roster merge(Roster other) {
    return new Roster(Stream.concat(entries.stream(), other.entries.stream()).toList());
  }

  /// Whether `other` has nothing to add to this one.
  public boolean includes(Roster other) {
    return merge(other).equals(this);
  }

  /// This roster, with `member` advanced to `standing` if it has not got that far.
  public Roster with(Member member, Standing standing) {
    return merge(new Roster(List.of(new Entry(member, standing, false, 0))));
  }

  public Roster withZooKeeperHost(Member member) {
    return merge(new Roster(List.of(new Entry(member, Standing.SERVING, true, 0))));
  }

  public Optional<Entry> find(String name) {
    return entries.stream().filter(entry -> entry.member().name().equals(name)).findAny();
  }

  public boolean is(String name, Standing standing) {
    return find(name).filter(entry -> entry.standing() == standing).isPresent();
  }

  /// Those who are in the cluster, dead or alive, the retiring included.
  public List<Member> members() {
    return select(entry -> entry.standing() != Standing.RETIRED);
  }

  /// Those who may be given shards.
  public List<Member> staying() {
    return select(Entry::stays);
  }

  /// The triples of those who are [#staying].
  public Triples triples() {
    return new Triples(
        entries.stream()
            .filter(Entry::stays)
            .collect(Collectors.toMap(Entry::member, Entry::triple)));
  }

  /// Those who run ZooKeeper. If two in a rack were marked at the same time, the first by name
  /// does, so that no rack has half of the votes.
  public List<Member> zooKeeperHosts() {
    var racks = new HashSet<String>();
    return select(entry -> entry.keeper() && entry.stays() && racks.add(entry.member().rack()));
  }

  /// Whether `node` should mark itself as a host of ZooKeeper: its rack has had one and has none
  /// now, and it is the first there that stays and is running.
  boolean leavesZooKeeperTo(Member node, Set<String> othersRunning) {
    Predicate<Member> inRack = other -> other.rack().equals(node.rack());
    return select(Entry::keeper).stream().anyMatch(inRack)
        && zooKeeperHosts().stream().noneMatch(inRack)
        && staying().stream()
            .filter(inRack)
            .filter(other -> other.equals(node) || othersRunning.contains(other.name()))
            .findFirst()
            .equals(Optional.of(node));
  }

  private List<Member> select(Predicate<Entry> wanted) {
    return entries.stream().filter(wanted).map(Entry::member).toList();
  }
}
