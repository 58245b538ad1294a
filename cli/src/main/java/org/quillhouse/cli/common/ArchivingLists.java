package org.quillhouse.cli.common;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.quillhouse.node.archive.ArchiveRoutes;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.net.peer.ArchivingTable.Part;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Shards;

/// Reads what any node that answers knows to be archived, latest first. An archiving is on disks in
/// two racks, so an answer is empty unless nodes in two racks give one: silence does not mean
/// "none".
///
/// It goes part by part, and fetches each version of a part once, from one node. So asking again
/// costs only what has changed. For one thread.
public final class ArchivingLists {
  private final AdminClient admin;
  private final Map<Part, List<Succession>> fetched = new HashMap<>();

  public ArchivingLists(AdminClient admin) {
    this.admin = admin;
  }

  /// The archivings of this story's line, among some others.
  public Optional<List<Succession>> around(String story) {
    return admin
        .fromTwoRacks(
            pathOf(Shards.positionOf(story)), ArchiveRoutes.Page.class, /* waitsForAll= */ true)
        .map(it -> latestFirst(it.values().stream().map(ArchiveRoutes.Page::successions).toList()));
  }

  public Optional<List<Succession>> all() {
    return read(/* waitsForAll= */ true, _ -> false);
  }

  /// For a caller that asks again and again. Once nodes in two racks have answered, the others get
  /// only a moment.
  ///
  /// @param isHeld says which to leave out, and once it has said so of one, it always must
  public Optional<List<Succession>> allBut(Predicate<Succession> isHeld) {
    return read(/* waitsForAll= */ false, isHeld);
  }

  private Optional<List<Succession>> read(boolean waitsForAll, Predicate<Succession> isHeld) {
    Optional<Map<Member, Part[]>> answers =
        admin.fromTwoRacks(ArchiveRoutes.PARTS, Part[].class, waitsForAll);
    if (answers.isEmpty()) {
      return Optional.empty();
    }
    var holders = new HashMap<Part, List<Member>>();
    answers
        .get()
        .forEach((node, parts) ->
            List.of(parts)
                .forEach(it -> holders.computeIfAbsent(it, _ -> new ArrayList<>()).add(node)));
    fetched.keySet().retainAll(holders.keySet());
    for (Map.Entry<Part, List<Member>> part : holders.entrySet()) {
      if (!fetched.containsKey(part.getKey())
          && part.getValue().stream().noneMatch(node -> fetch(part.getKey(), node))) {
        return Optional.empty();
      }
    }
    fetched.replaceAll((_, some) -> some.stream().filter(isHeld.negate()).toList());
    return Optional.of(latestFirst(fetched.values()));
  }

  /// It fails if the part has changed since it was listed, since the node may have lost its disk.
  private boolean fetch(Part part, Member node) {
    admin
        .ask(
            admin.request(node.url() + pathOf(part.firstPosition())).build(),
            ArchiveRoutes.Page.class)
        .join()
        .filter(page -> page.part().equals(part))
        .ifPresent(page -> fetched.put(part, page.successions()));
    return fetched.containsKey(part);
  }

  private static String pathOf(int position) {
    return ArchiveRoutes.PARTS + "/" + position;
  }

  /// A successor is finished if any node knows that it is.
  private static List<Succession> latestFirst(Collection<List<Succession>> answers) {
    List<Succession> all = answers.stream().flatMap(List::stream).toList();
    Set<String> finished =
        all.stream()
            .filter(it -> !it.unfinished())
            .map(Succession::successor)
            .collect(Collectors.toSet());
    return all.stream()
        .map(it -> it.unfinished() && finished.contains(it.successor()) ? it.asFinished() : it)
        .distinct()
        .sorted(Comparator.comparingLong(Succession::epochSeconds).reversed())
        .toList();
  }
}
