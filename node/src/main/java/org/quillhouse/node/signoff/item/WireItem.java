package org.quillhouse.node.signoff.item;

import com.fasterxml.jackson.annotation.JsonValue;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/// The state of one item: a first release, and all that follows it.
///
/// @param latest the id of the sign-off that decides the state, and that new words must follow
/// @param until when the embargo ends, while the state is [State#EMBARGOED]
/// @param tooLate the sign-offs that were held, killed or replaced as their embargo ended, and that
///   all customers get all the same. After a loss, also those that some may have got.
/// @param keptIn whether `latest` has words that were kept in after a restore or a loss of disks.
///   The item is then held, unless earlier words still stand.
public record WireItem(
    String uri,
    String latest,
    State state,
    @Nullable Instant until,
    List<String> tooLate,
    boolean keptIn) {
  public enum State {
    EMBARGOED,
    RELEASED,
    HELD,
    KILLED;

    @JsonValue
    public String word() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
