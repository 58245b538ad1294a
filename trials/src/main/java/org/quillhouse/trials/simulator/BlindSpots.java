package org.quillhouse.trials.simulator;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.quillhouse.text.Author;

/// The one case in which the design lets a read be old, step by step: a home was rolled back
/// unnoticed, a second cannot be heard, and the third never got the step.
///
/// Time is counted in looks, of which there are ten a second while a rollback is not made good.
final class BlindSpots {
  private record Key(String story, Author author) {}

  /// The author's steps from `from` on were hidden, and were last seen to be at `look`.
  private record Spot(int from, int look) {}

  private final Map<Key, Spot> spots = new HashMap<>();
  private int look;

  int now() {
    return look;
  }

  /// Notes the published steps that lie on one disk alone, if that is one of `unheard`.
  void look(Collection<Script> scripts, List<Platter> disks, Collection<Platter> unheard) {
    look++;
    for (Script script : unheard.isEmpty() ? List.<Script>of() : scripts) {
      script.published.forEach((author, published) -> {
        ToIntFunction<Platter> count = disk -> disk.holding(script.prefix).count(author);
        List<Platter> ranked =
            disks.stream().sorted(Comparator.comparingInt(count).reversed()).toList();
        int elsewhere = count.applyAsInt(ranked.get(1));
        if (elsewhere < published && unheard.contains(ranked.getFirst())) {
          spots.merge(
              new Key(script.story, author),
              new Spot(elsewhere, look),
              (was, is) -> was.look() == look - 1 ? new Spot(was.from(), look) : is);
        }
      });
    }
  }

  /// Whether a read that was asked for at the look `asked` may stop at `count` of this author.
  boolean hides(String story, Author author, int count, int asked) {
    Spot spot = spots.get(new Key(story, author));
    return spot != null && spot.look() >= asked && count >= spot.from();
  }
}
