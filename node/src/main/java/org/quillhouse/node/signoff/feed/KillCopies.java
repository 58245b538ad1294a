package org.quillhouse.node.signoff.feed;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.sync.Names;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Names the kills of each volume of a [FeedLog] a second time, in an internal story on other
/// homes. A poll reads that only while it cannot read the volume.
///
/// A copy only makes a kill come sooner. Its ledger still decides whether it is listed, and the
/// reader still gets the whole volume later. So a copy may be lost, or not be found after a move.
/// For any thread.
record KillCopies(SignOffStore store, FeedLanes lanes) {
  private static final Logger LOG = LoggerFactory.getLogger(KillCopies.class);

  /// With two sets of homes, one of so many ids is all but sure to be on the other.
  private static final int CANDIDATES = 32;

  /// Says whether it has made a copy. The kill is saved without one, so it throws no refusal.
  boolean tryToCopy(SignOffRecord kill, String volume) throws InterruptedException {
    try {
      Map<String, Set<String>> homes = store.homesOf(Set.of(kill.story(), volume));
      // Without its own homes a kill cannot be listed anyway.
      Optional<String> place =
          Objects.equals(homes.get(kill.story()), homes.get(volume))
              ? Optional.empty()
              : placeFor(volume);
      if (place.isPresent()) {
        lanes.quickToFail().enter(place.get(), kill.story() + " " + kill.id());
      }
      return place.isPresent();
    } catch (HttpProblem | CoreBusyException e) {
      LOG.debug("The kill {} may have no copy: {}", kill.id(), e.getMessage());
      return false;
    }
  }

  /// The kills of a volume, or none if their copies cannot be read either.
  List<LaneCursor.Entry> of(String volume) throws InterruptedException, CoreBusyException {
    Optional<String> place = placeFor(volume);
    if (place.isEmpty()) {
      return List.of();
    }
    return FeedLanes.unlessDown(() -> lanes.quickToFail().read(place.get())).stream()
        .flatMap(List::stream)
        .map(it -> it.statement().split(" ", 2))
        .map(it -> new LaneCursor.Entry(it[0], it[1], LaneCursor.Entry.NOT_FROM_LOG))
        .toList();
  }

  /// The first id that two homes can serve without any of the volume's.
  private Optional<String> placeFor(String volume) throws InterruptedException, CoreBusyException {
    VolumeName name = VolumeName.of(volume);
    List<String> ids =
        IntStream.range(0, CANDIDATES)
            .mapToObj(i -> Names.INTERNAL + "kills." + name.lane() + "." + name.number() + "." + i)
            .toList();
    Map<String, Set<String>> homes =
        store.homesOf(Stream.concat(Stream.of(volume), ids.stream()).collect(Collectors.toSet()));
    Set<String> lost = homes.getOrDefault(volume, Set.of());
    return ids.stream()
        .filter(id -> isMostlyOutside(homes.getOrDefault(id, Set.of()), lost))
        .findFirst();
  }

  private static boolean isMostlyOutside(Set<String> homes, Set<String> lost) {
    return 2 * homes.stream().filter(lost::contains).count() < homes.size();
  }
}
