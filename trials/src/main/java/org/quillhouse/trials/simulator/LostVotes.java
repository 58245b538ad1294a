package org.quillhouse.trials.simulator;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.Layout;
import org.quillhouse.text.Author;
import org.quillhouse.text.Edit;
import org.quillhouse.text.Version;

/// What the [Oracle] allows once a home has lost its disk or its seat, and with it perhaps the
/// deciding vote on a forgery (R5). Forged steps that were saved may then leave the disks, until a
/// witness hands them back. They may never come back with other content.
///
/// It allows that only for an author who is *in doubt*: one who has offered two contents, and whose
/// steps were lost with a home of that story while not both other homes had them.
final class LostVotes {
  private static final String VOTES_AGAIN =
      "a rollback that nobody could notice took a vote on a forgery";

  /// A disk that has been put back, and the one that it replaced.
  private record Rollback(Platter now, Platter was) {}

  private record Forgery(String story, Author author) {}

  private final Collection<Script> scripts;
  private final World world;
  private final Map<Integer, Placement> granted = new HashMap<>();
  private final Set<Forgery> lostInDispute = new HashSet<>();
  private final Map<Author, Set<List<Edit>>> offered = new HashMap<>();

  /// Each beginning of a forger's steps, and the nodes that have ever had it on disk.
  private final Map<List<Edit>, Set<String>> everHeld = new HashMap<>();

  private @Nullable Rollback unnoticed;
  private boolean wentAhead;

  LostVotes(Collection<Script> scripts, World world) {
    this.scripts = scripts;
    this.world = world;
  }

  void onForged(Edit edit) {
    for (int count = 1; count <= edit.end(); count++) {
      offered
          .computeIfAbsent(edit.author(), _ -> new HashSet<>())
          .add(Script.stepsOf(edit.slice(0, count)));
    }
  }

  void onMoved(Placement placement) {
    granted.merge(placement.shard(), placement, (was, is) -> is.number() < was.number() ? was : is);
    Platter former = world.cluster.server(Objects.requireNonNull(placement.replaced())).platter();
    scripts.stream()
        .filter(script -> Shards.of(script.story) == placement.shard())
        .forEach(script -> noteLoss(script, former, placement.names()));
  }

  void onDiskLost(Platter disk) {
    scripts.forEach(script -> noteLoss(script, disk, homesOf(script)));
  }

  void onRolledBack(Platter now, Platter was) {
    unnoticed = new Rollback(now, was);
  }

  /// The node that was rolled back may be vouching without having heard both other homes.
  void onSilence() {
    wentAhead = true;
    endIfFooled();
  }

  /// After a restart, a fit home takes all that is on its disk for its own votes, and any other
  /// none.
  void onCrash(Platter disk) {
    scripts.stream()
        .filter(script -> !disk.has(Layout.fitMark(Shards.of(script.story))))
        .forEach(script -> noteLoss(script, disk, homesOf(script)));
    if (unnoticed != null && unnoticed.now() == disk) {
      endIfFooled();
    }
  }

  void onDiskMadeGood() {
    unnoticed = null;
    wentAhead = false;
  }

  void onWritten(Platter disk, String node) {
    for (Script script : scripts) {
      Holding holding = disk.holding(script.prefix);
      for (Author author : forgersIn(holding)) {
        for (int count = 1; count <= holding.count(author); count++) {
          everHeld.computeIfAbsent(holding.steps(author, count), _ -> new HashSet<>()).add(node);
        }
      }
      if (!forgersIn(holding).isEmpty() && !homesOf(script).contains(node)) {
        // It votes until it hears that it has lost its seat.
        noteLoss(script, disk, homesOf(script));
      }
      byte[] mark = Layout.fitMark(Shards.of(script.story));
      if (unnoticed != null && unnoticed.was().has(mark) && !unnoticed.now().has(mark)) {
        unnoticed = null;
      }
    }
    if (wentAhead) {
      endIfFooled();
    }
  }

  boolean hasDoubt(String story) {
    return !inDoubt(story).isEmpty();
  }

  /// Whether two versions pass `test`, if need be without the steps that may be in doubt.
  boolean passOrExplain(
      String story, Version one, Version other, BiPredicate<Version, Version> test) {
    return test.test(one, other)
        || allowIf(
            test.test(withoutDoubt(story, one), withoutDoubt(story, other)),
            "the cluster ended up without forged steps that had been saved");
  }

  /// Whether these are forged steps that may be in doubt, in a content that two nodes once had.
  boolean explain(Script script, Author author, int count) {
    return allowIf(
        inDoubt(script.story).contains(author)
            && everHeld.keySet().stream()
                .filter(this::wasOnTwoDisks)
                .filter(steps -> steps.size() == count && steps.getFirst().author().equals(author))
                .anyMatch(steps ->
                    steps.stream().allMatch(step -> script.agrees(step, script.count(author)))),
        "saved forged steps were on fewer than two disks");
  }

  boolean explainStranding(String story, String reason) {
    return allowIf(
        inDoubt(story).stream().anyMatch(it -> reason.contains(it.user() + " are in doubt")),
        "a laptop was stranded");
  }

  private boolean allowIf(boolean allowed, String what) {
    if (allowed) {
      world.sightings.count(Campaign.ALLOWED + "after a lost vote, " + what);
    }
    return allowed;
  }

  private void noteLoss(Script script, Platter lost, List<String> homes) {
    Holding gone = lost.holding(script.prefix);
    for (Author author : forgersIn(gone)) {
      List<Edit> steps = gone.steps(author, gone.count(author));
      long copies =
          homes.stream()
              .map(world.cluster::server)
              .filter(home -> !home.isGone() && home.platter() != lost)
              .filter(home ->
                  home.platter().holding(script.prefix).steps(author, steps.size()).equals(steps))
              .count();
      if (copies < 2) {
        lostInDispute.add(new Forgery(script.story, author));
      }
    }
  }

  private List<String> homesOf(Script script) {
    Placement latest = granted.get(Shards.of(script.story));
    return (latest != null ? latest : world.cluster.placementOf(script.story)).names();
  }

  private List<Author> inDoubt(String story) {
    return lostInDispute.stream()
        .filter(forgery -> forgery.story().equals(story))
        .map(Forgery::author)
        .filter(this::hadTwoContents)
        .toList();
  }

  private boolean hadTwoContents(Author author) {
    var lengths = new HashSet<Integer>();
    return offered.getOrDefault(author, Set.of()).stream()
        .anyMatch(steps -> !lengths.add(steps.size()));
  }

  private Version withoutDoubt(String story, Version version) {
    var counts = new HashMap<>(version.counts());
    inDoubt(story).forEach(counts::remove);
    return Version.of(counts);
  }

  /// A node that cannot know that it was rolled back has taken other content than it had saved.
  private void endIfFooled() {
    if (unnoticed == null) {
      return;
    }
    for (Script script : scripts) {
      Holding now = unnoticed.now().holding(script.prefix);
      Holding was = unnoticed.was().holding(script.prefix);
      for (Author author : forgersIn(now)) {
        int both = Math.min(now.count(author), was.count(author));
        int same = 0;
        while (same < both && now.steps(author, same + 1).equals(was.steps(author, same + 1))) {
          same++;
        }
        if (same < both && wasOnTwoDisks(was.steps(author, same + 1))) {
          throw new Simulation.OutsideThePromises(VOTES_AGAIN);
        }
      }
    }
  }

  private boolean wasOnTwoDisks(List<Edit> steps) {
    return everHeld.getOrDefault(steps, Set.of()).size() >= 2;
  }

  private static List<Author> forgersIn(Holding holding) {
    return holding.authors().stream().filter(Intruder::isForger).toList();
  }
}
