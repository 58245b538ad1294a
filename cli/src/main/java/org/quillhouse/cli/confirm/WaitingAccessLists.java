package org.quillhouse.cli.confirm;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.cli.common.Plurals;
import org.quillhouse.node.access.ListConfirmationRoutes;
import org.quillhouse.node.access.ListConfirmationRoutes.Asked;
import org.quillhouse.node.access.ListConfirmationRoutes.OnDisk;
import org.quillhouse.node.access.ListConfirmationRoutes.Outcome;
import org.quillhouse.node.access.ListConfirmationRoutes.Shown;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.search.SearchService;
import org.quillhouse.sync.node.access.AccessList;

/// The access lists from before a loss, and those that laptops claim to have had (R21).
///
/// @param ignoredUsers whose claims are taken for lies
record WaitingAccessLists(Set<String> ignoredUsers) implements Waiting {
  /// A node that has just started may first walk the names of all its stories.
  private static final Duration WALK_TIME = Duration.ofMinutes(1);

  /// For shards and stories that cannot be read, as while nodes are still catching up.
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  private static final Duration RETRY_TIME = Duration.ofMillis(250);
  private static final int STORIES_A_LINE = 16 * ListConfirmationRoutes.MAX_STORIES;
  private static final int MAX_REASONS = 10;

  /// @param unknownShards how many lack two homes that answer, so that more stories may wait
  private record Found(Set<String> stories, long unknownShards) {}

  @Override
  public Optional<Proposal> propose(AdminClient admin, ClusterFolder folder) {
    Found found = find(admin);
    var tags = new TreeMap<String, String>();
    found.stories().forEach(it -> tags.put(it, ""));
    Outcome shown = askAbout(admin, ListConfirmationRoutes.PROPOSALS, tags);
    var troubles = new ArrayList<>(reasonsOf(shown));
    if (found.unknownShards() > 0) {
      troubles.add(
          "%s without two homes in sync may have more lists that wait"
              .formatted(Plurals.shards(found.unknownShards())));
    }
    if (shown.done().isEmpty() && troubles.isEmpty()) {
      return Optional.empty();
    }
    List<String> lines = new ArrayList<>(linesOf(shown.done()));
    troubles.forEach(it -> lines.add("Left out: " + it));
    return Optional.of(
        new Proposal(
            lines,
            shown.done().isEmpty()
                ? List.of()
                : List.of(
                    "May everybody named above still use those stories? A removal that no laptop has yet brought back is not in these lists."),
            () -> putInForce(admin, shown.done(), troubles)));
  }

  private static Found find(AdminClient admin) {
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    Found found = findOnce(admin);
    while (found.unknownShards() > 0 && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(RETRY_TIME.toNanos());
      found = findOnce(admin);
    }
    return found;
  }

  /// A saved record is on two of its three homes, so any two show every story that waits.
  private static Found findOnce(AdminClient admin) {
    List<CompletableFuture<Optional<OnDisk>>> asked =
        admin.members().stream()
            .map(it -> admin.request(it.url() + ListConfirmationRoutes.WAITING).timeout(WALK_TIME))
            .map(it -> admin.ask(it.build(), OnDisk.class))
            .toList();
    List<OnDisk> disks = asked.stream().flatMap(it -> it.join().stream()).toList();
    if (disks.isEmpty()) {
      throw new SetupException("no node says which access lists wait: " + admin.lastTrouble());
    }
    var homes = new HashMap<Integer, Integer>();
    var stories = new TreeSet<String>();
    for (OnDisk disk : disks) {
      disk.vouchedFor().forEach(it -> homes.merge(it, 1, Integer::sum));
      stories.addAll(disk.stories());
    }
    return new Found(
        stories,
        IntStream.range(0, disks.getFirst().shards())
            .filter(it -> homes.getOrDefault(it, 0) < 2)
            .count());
  }

  /// Asks in batches. A story that fails gets one more try, since a single timeout should not have
  /// the admin read thousands of lines again.
  private Outcome askAbout(AdminClient admin, String path, Map<String, String> tags) {
    Outcome first = askOnce(admin, path, tags);
    var left = new TreeMap<>(tags);
    left.keySet().retainAll(first.failures().keySet());
    Outcome second = askOnce(admin, path, left);
    return new Outcome(
        Stream.concat(first.done().stream(), second.done().stream())
            .sorted(Comparator.comparing(Shown::story))
            .toList(),
        second.failures());
  }

  private Outcome askOnce(AdminClient admin, String path, Map<String, String> tags) {
    var all = new Outcome(new ArrayList<>(), new TreeMap<>());
    int count = 0;
    for (List<Map.Entry<String, String>> batch :
        tags.entrySet().stream()
            .gather(Gatherers.windowFixed(ListConfirmationRoutes.MAX_STORIES))
            .toList()) {
      var asked =
          new Asked(
              batch.stream().collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)),
              ignoredUsers);
      Outcome outcome = admin.askAny("POST", path, asked, Outcome.class);
      all.done().addAll(outcome.done());
      all.failures().putAll(outcome.failures());
      count += batch.size();
      if (count % STORIES_A_LINE == 0) {
        System.err.printf("Been through %d of %d access lists.%n", count, tags.size());
      }
    }
    return all;
  }

  private String putInForce(AdminClient admin, List<Shown> shown, List<String> earlierTroubles) {
    Outcome outcome =
        askAbout(
            admin,
            ListConfirmationRoutes.CONFIRMATIONS,
            shown.stream().collect(Collectors.toMap(Shown::story, Shown::tag)));
    if (shown.stream().anyMatch(it -> !it.isClosed())) {
      // Somebody may have lost access, and edits and searches go by the old list for this long.
      LockSupport.parkNanos(SearchService.MAX_AGE.toNanos());
    }
    // Each node looks at its disk again, so that `status` is right as soon as this returns.
    findOnce(admin);
    String done =
        "Confirmed the access lists of %s"
            .formatted(Plurals.stories(shown.size() - outcome.failures().size()));
    List<String> troubles =
        Stream.concat(reasonsOf(outcome).stream(), earlierTroubles.stream()).toList();
    if (!troubles.isEmpty()) {
      throw new SetupException(done + ", but not all: " + String.join("; ", troubles));
    }
    return done + ".";
  }

  private static List<String> reasonsOf(Outcome outcome) {
    int more = outcome.failures().size() - MAX_REASONS;
    return Stream.concat(
            outcome.failures().entrySet().stream()
                .limit(MAX_REASONS)
                .map(it -> it.getKey() + ": " + it.getValue()),
            more > 0 ? Stream.of("and " + Plurals.stories(more) + " more") : Stream.empty())
        .toList();
  }

  private List<String> linesOf(List<Shown> all) {
    var lines = new ArrayList<String>();
    addSection(
        lines,
        "These stories will get these access lists. Nobody gets more than every old list gave them.",
        all.stream().map(it -> it.story() + ": " + describe(it.list())).toList());
    addSection(
        lines,
        "A later list took this access back, so it is left out.",
        rowsOf(all, Shown::takenBack));
    addSection(
        lines,
        "Lost lists gave these grants, which are left out because they may have been taken back since. Give again those that are still right.",
        rowsOf(all, Shown::lostGrants));
    addSection(
        lines,
        "These users' laptops claim lists that they cannot prove. The lists above go by them. If one is made up, add --ignore-claims-by USER.",
        claims(all, false));
    addSection(lines, "These users' claims are ignored.", claims(all, true));
    return lines;
  }

  private static List<String> rowsOf(List<Shown> all, Function<Shown, AccessList> part) {
    return all.stream()
        .filter(it -> !part.apply(it).equals(AccessList.EMPTY))
        .map(it -> it.story() + ": " + describe(part.apply(it)))
        .toList();
  }

  private List<String> claims(List<Shown> all, boolean areIgnored) {
    var lines = new ArrayList<String>();
    for (Shown shown : all) {
      List<String> users =
          shown.claimants().stream().filter(it -> ignoredUsers.contains(it) == areIgnored).toList();
      if (!users.isEmpty()) {
        lines.add(shown.story() + ": " + String.join(", ", users));
      }
    }
    return lines;
  }

  private static void addSection(List<String> lines, String heading, Collection<String> rows) {
    if (!rows.isEmpty()) {
      lines.add(heading);
      rows.forEach(it -> lines.add("  " + printable(it)));
    }
  }

  private static String describe(@Nullable AccessList list) {
    if (list == null) {
      return "open to all staff";
    }
    var names = new ArrayList<String>();
    list.users().forEach((name, level) -> names.add(name + " (" + level + ")"));
    list.groups().forEach((name, level) -> names.add("the group " + name + " (" + level + ")"));
    return names.isEmpty() ? "admins only" : String.join(", ", names);
  }

  /// A claimed list can have any names, which must not move the cursor or start a line of their
  /// own.
  private static String printable(String row) {
    return row.replaceAll("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]", "?");
  }
}
