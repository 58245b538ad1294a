package org.quillhouse.node.signoff.feed;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.ledger.StatementStore;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.text.edit.Edit;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;

/// The embargoed sign-offs by the hour in which they are due, as an internal story for each hour.
/// It lets a cursor pass any number of them, and remember only how far it has read the embargo
/// schedule.
///
/// A sign-off is noted here before it is filed, so a reader that has passed it finds it here. For
/// any thread.
final class EmbargoSchedule {
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();
  private static final int MAX_HOURS_A_READ = 24;

  /// Every cursor has to read each hour, so one that was too large to load would stop the feed.
  private static final long MAX_HOUR_WEIGHT = 4 << 20;

  private static final ObjectReader READER =
      Json.MAPPER
          .readerFor(Note.class)
          .without(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);

  /// A place in the embargo schedule. With an empty id it comes before all that is due at that
  /// time.
  record Place(long epochMillis, String id) implements Comparable<Place> {
    private static final Comparator<Place> ORDER =
        Comparator.comparingLong(Place::epochMillis).thenComparing(Place::id);

    /// After all that is due by `time`, and before the rest.
    static Place at(Instant time) {
      return new Place(time.toEpochMilli() + 1, "");
    }

    @Override
    public int compareTo(Place other) {
      return ORDER.compare(this, other);
    }
  }

  record Note(Place due, String story, @Nullable String by) {}

  /// @param notes all that there are up to `reached`
  record Due(List<Note> notes, Place reached) {}

  private final StatementStore store;
  private final UnaryOperator<String> inLane;

  /// @param inLane makes the id of an internal story from its name
  EmbargoSchedule(StatementStore store, UnaryOperator<String> inLane) {
    this.inLane = inLane;
    this.store = store;
  }

  /// A user may hold no more of an hour than is left for the others. A sign-off that is noted has
  /// its room already, and its first attempt may go out, so a retry of it is never refused.
  ///
  /// @throws HttpProblem 422 if there is no room for `signOff`
  void checkRoom(SignOffRecord signOff, Instant embargo)
      throws InterruptedException, CoreBusyException {
    var due = new Place(embargo.toEpochMilli(), signOff.id());
    List<Edit.SignOff> notes = store.read(idOf(hourOf(due)));
    long left = MAX_HOUR_WEIGHT - notes.stream().mapToLong(Edit::weight).sum();
    if (left > MAX_HOUR_WEIGHT / 2) {
      return;
    }
    List<Edit.SignOff> own =
        notes.stream().filter(it -> signOff.by().equals(noteIn(it).by())).toList();
    if (own.stream().mapToLong(Edit::weight).sum() >= left
        && own.stream().noneMatch(it -> noteIn(it).due().equals(due))) {
      throw new HttpProblem(
          422,
          "You have too many embargoes in that hour. Choose another, or ask a colleague to sign off.");
    }
  }

  void note(SignOffRecord signOff, Instant embargo) throws InterruptedException, CoreBusyException {
    var note =
        new Note(new Place(embargo.toEpochMilli(), signOff.id()), signOff.story(), signOff.by());
    store.enter(idOf(hourOf(note.due())), Json.MAPPER.writeValueAsString(note));
  }

  /// The first `limit` that are due after `from` and up to `to`, or fewer if that is days apart.
  Due between(Place from, Place to, int limit) throws InterruptedException, CoreBusyException {
    long endHour = Math.min(hourOf(to) + 1, hourOf(from) + MAX_HOURS_A_READ);
    var notes = new ArrayList<Note>();
    for (long hour = hourOf(from); hour < endHour; hour++) {
      store.read(idOf(hour)).stream()
          .map(EmbargoSchedule::noteIn)
          .filter(note -> note.due().compareTo(from) > 0 && note.due().compareTo(to) <= 0)
          .distinct()
          .sorted(Comparator.comparing(Note::due))
          .forEach(notes::add);
      if (notes.size() >= limit) {
        return new Due(notes.subList(0, limit), notes.get(limit - 1).due());
      }
    }
    return new Due(notes, endHour > hourOf(to) ? to : new Place(endHour * HOUR_MILLIS, ""));
  }

  /// The sign-offs that are noted as due in the same hour as `time`.
  Set<String> idsInHourOf(Instant time) throws InterruptedException, CoreBusyException {
    return store.read(idOf(hourOf(new Place(time.toEpochMilli(), "")))).stream()
        .map(edit -> noteIn(edit).due().id())
        .collect(Collectors.toSet());
  }

  private static Note noteIn(Edit.SignOff edit) {
    return READER.readValue(edit.statement());
  }

  private static long hourOf(Place place) {
    return Math.floorDiv(place.epochMillis(), HOUR_MILLIS);
  }

  private String idOf(long hour) {
    return inLane.apply("embargo." + hour);
  }
}
