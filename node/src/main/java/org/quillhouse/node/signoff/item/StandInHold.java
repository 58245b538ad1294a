package org.quillhouse.node.signoff.item;

import java.util.List;
import java.util.Optional;
import org.quillhouse.node.signoff.item.WireEntry.Taken;

/// The hold that a customer gets in place of a correction that it is not given, if a loss has left
/// it unknown whether that customer has the wrong words. It has the correction's revision, and no
/// words, fields or reason. It is derived whenever it is asked for, and is in no ledger.
public final class StandInHold {
  private static final String SUFFIX = "-hold";

  private StandInHold() {}

  /// The id of the sign-off for which this one would stand in, if it is spelled like a stand-in's.
  public static Optional<String> standsInFor(String id) {
    return id.endsWith(SUFFIX)
        ? Optional.of(id.substring(0, id.length() - SUFFIX.length()))
        : Optional.empty();
  }

  /// Whether this is the id of a hold that no editor has sent: one of these, or an [InterimHold].
  public static boolean isDerived(String id) {
    return standsInFor(id).or(() -> InterimHold.comesBefore(id)).isPresent();
  }

  static String idFor(String words) {
    return words + SUFFIX;
  }

  static Taken of(Taken words) {
    SignOffRecord hold = words.signOff().asWordlessHold(idFor(words.id()), words.revision());
    return Taken.of(hold, Fate.OUT, List.of(), List.of(), List.of());
  }
}
