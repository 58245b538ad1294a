package org.quillhouse.node.signoff.feed;

import com.fasterxml.jackson.annotation.JsonValue;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/// What customers have been told to do with one item: a first release, and all that follows it.
///
/// @param latest the id of the sign-off that decides the state, and that the next should follow
/// @param until when the embargo ends, while the state is [State#EMBARGOED]
/// @param tooLate the sign-offs that were held, killed or replaced as their embargo ended, and that
///   all customers get all the same. After a rebuild, also those that some may have got.
public record WireItem(
    String uri, String latest, State state, @Nullable Instant until, List<String> tooLate) {
  /// Of sign-offs that were made unaware of each other, the one with the later state here wins.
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

  static WireItem of(SignOffRecord latest, Instant now, List<String> tooLate) {
    State state = stateOf(latest, now);
    Instant until = state == State.EMBARGOED ? latest.embargo().orElseThrow() : null;
    return new WireItem(Ninjs.uriOf(latest), latest.id(), state, until, tooLate);
  }

  static State stateOf(SignOffRecord latest, Instant now) {
    return switch (latest.kind()) {
      case RELEASE, UPDATE, CORRECTION ->
          latest.isEmbargoedAt(now) ? State.EMBARGOED : State.RELEASED;
      case HOLD -> State.HELD;
      case KILL -> State.KILLED;
    };
  }
}
