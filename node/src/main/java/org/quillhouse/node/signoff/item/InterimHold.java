package org.quillhouse.node.signoff.item;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.quillhouse.node.signoff.item.WireEntry.Taken;

/// The hold that stops wrong words while their correction waits for an admin after a loss. An
/// item's revisions jump at a loss, and this takes the last number that was jumped over. So it
/// outranks all that a customer can have, and all that waits outranks it. One is enough for each
/// jump. Like a [StandInHold], it is derived whenever it is asked for, and is in no ledger.
public final class InterimHold {
  private static final String SUFFIX = "-wait";

  private InterimHold() {}

  /// The id of the correction that this one would come before, if it is spelled like such a hold's.
  public static Optional<String> comesBefore(String id) {
    return id.endsWith(SUFFIX)
        ? Optional.of(id.substring(0, id.length() - SUFFIX.length()))
        : Optional.empty();
  }

  /// Empty unless `words` are the first sign-off since a jump that stops earlier words.
  ///
  /// @param stopsWords whether a sign-off is out, and corrects, holds or kills
  static Optional<Taken> before(Taken words, ItemHistory item, Predicate<Taken> stopsWords) {
    if (!words.kind().hasWords() || !stopsWords.test(words)) {
      return Optional.empty();
    }
    int free = words.revision() - 1;
    Optional<Taken> earlier = replacedBy(words, item);
    while (earlier.isPresent() && earlier.get().revision() == free) {
      free--;
      earlier = earlier.filter(stopsWords.negate()).flatMap(it -> replacedBy(it, item));
    }
    if (earlier.isEmpty() || earlier.get().revision() > free) {
      return Optional.empty();
    }
    SignOffRecord hold = words.signOff().asWordlessHold(words.id() + SUFFIX, free);
    return Optional.of(Taken.of(hold, Fate.OUT, List.of(), List.of(), List.of()));
  }

  private static Optional<Taken> replacedBy(Taken later, ItemHistory item) {
    return later.replaces().stream()
        .flatMap(it -> item.find(it).stream())
        .max(Comparator.comparingInt(Taken::revision));
  }
}
