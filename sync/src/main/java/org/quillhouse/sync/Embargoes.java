package org.quillhouse.sync;

import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.history.History;

/// The field `embargo`, which only an editor may shorten or clear.
///
/// An edit does not say what role its author had. So before a node takes a change from somebody
/// below an editor, it saves a *note* in the story that names the change. A noted change is passed
/// over if it would shorten an embargo that was then in force.
///
/// An editor's change that was made on a condition names the change that it follows, in a note that
/// is the next step of the same transaction. It is passed over if another that counts has come
/// between them.
///
/// A value that is neither empty nor a time never replaces a time, and stops every release for as
/// long as it is the latest. The editor writes one while a date is half typed. The browser's
/// `laptop/embargo.ts` has the same rules.
public final class Embargoes {
  public static final String FIELD = "embargo";
  public static final String RULE = "only an editor may shorten or clear an embargo";

  /// Says that somebody has typed half of a date. It is never the field's value.
  public static final String HALF_TYPED = "half typed";

  /// Takes that back, and says nothing of the embargo itself.
  private static final String GIVEN_UP = "given up";

  /// The field whose changes are the notes.
  static final String NOTES = "embargo-note";

  public static final String NOTE_USER = "(embargo)";
  private static final Pattern NOTE = Pattern.compile("([0-9]{1,15}) (.*)", Pattern.DOTALL);

  private static final String FOLLOWS = "follows ";

  private Embargoes() {}

  /// The field to set beside a change, so that it counts only as the next after `latest`.
  public static Map<String, String> conditionOn(Edit latest) {
    return Map.of(NOTES, FOLLOWS + StoryState.idOf(latest));
  }

  /// The note that somebody below an editor has offered `change`.
  public static Edit.Field noteOn(Edit change, long nonce, long epochMillis) {
    String value = epochMillis + " " + StoryState.idOf(change);
    return new Edit.Field(new Author(NOTE_USER, nonce), 0, null, NOTES, value);
  }

  /// A story's fields, with the embargo that counts.
  public static SortedMap<String, String> fieldsOf(History story) {
    return corrected(story.fields(), story.fieldChanges());
  }

  /// The same, without those that are empty.
  public static SortedMap<String, String> fieldsOf(TextSnapshot story) {
    SortedMap<String, String> fields = corrected(story.fields(), story.fieldChanges());
    fields.remove(FIELD, "");
    return fields;
  }

  /// The value that counts.
  ///
  /// @param changes of all fields, with the winners last
  public static String standingAmong(List<Edit.Field> changes) {
    return outcomeOf(changes).standing();
  }

  /// Whether the latest change that counts is neither a time nor empty.
  public static boolean isUnfinishedAmong(List<Edit.Field> changes) {
    return outcomeOf(changes).isUnfinished();
  }

  private record Outcome(String standing, boolean isUnfinished) {}

  private static Outcome outcomeOf(List<Edit.Field> changes) {
    Map<String, Long> noted = notedAmong(changes);
    String standing = "";
    boolean isNoTime = false;
    boolean isHalfTyped = false;
    Map<Id, String> conditions = conditionsAmong(changes);
    // The last change that counted, and those after it.
    var current = new HashSet<String>();
    for (Edit.Field change : changes) {
      if (isChange(change)) {
        Long millis = noted.get(StoryState.idOf(change));
        String next = change.value();
        String follows = conditions.get(new Id(change.author(), change.number()));
        // Only an editor's change has a true condition, and a false one could undo an embargo
        // later.
        if (millis == null
            ? follows == null || current.contains(follows)
            : !isShortened(standing, next, millis)) {
          current = new HashSet<>();
          isHalfTyped = next.equals(HALF_TYPED);
          if (!isHalfTyped && !next.equals(GIVEN_UP)) {
            isNoTime = !isTime(next) && !next.isEmpty();
            standing = isNoTime && isTime(standing) ? standing : next;
          }
        }
        current.add(StoryState.idOf(change));
      }
    }
    return new Outcome(standing, isNoTime || isHalfTyped);
  }

  /// What each change that has a condition must follow.
  private static Map<Id, String> conditionsAmong(List<Edit.Field> changes) {
    var conditions = new HashMap<Id, String>();
    // What began each author's latest write. An author's changes are in order.
    var writes = new HashMap<Author, Edit>();
    for (Edit.Field step : changes) {
      if (PutField.isStep(step) && step.transactionSteps() > 0) {
        writes.put(step.author(), step);
      } else if (step.name().equals(NOTES) && step.value().startsWith(FOLLOWS)) {
        Edit first = writes.get(step.author());
        if (first != null && step.number() < first.number() + first.transactionSteps()) {
          conditions.put(
              new Id(step.author(), step.number() - 1), step.value().substring(FOLLOWS.length()));
        }
      }
    }
    return conditions;
  }

  /// When each noted change was first offered, by its [StoryState#idOf].
  public static Map<String, Long> notedAmong(List<Edit.Field> changes) {
    var noted = new HashMap<String, Long>();
    for (Edit.Field change : changes) {
      if (change.name().equals(NOTES) && change.author().user().equals(NOTE_USER)) {
        Matcher note = NOTE.matcher(change.value());
        if (note.matches()) {
          noted.merge(note.group(2), Long.parseLong(note.group(1)), Math::min);
        }
      }
    }
    return noted;
  }

  public static boolean isChange(Edit edit) {
    return edit instanceof Edit.Field field && field.name().equals(FIELD);
  }

  private static SortedMap<String, String> corrected(
      Map<String, String> latest, List<Edit.Field> changes) {
    var fields = new TreeMap<>(latest);
    fields.remove(NOTES);
    String standing = standingAmong(changes);
    if (!standing.isEmpty() || fields.containsKey(FIELD)) {
      fields.put(FIELD, standing);
    }
    return fields;
  }

  /// Whether `next` would let words out sooner than `present`, which is still in force.
  public static boolean isShortened(String present, String next, long epochMillis) {
    return endOf(present).isAfter(endOf(next))
        && endOf(present).isAfter(Instant.ofEpochMilli(epochMillis));
  }

  /// [Instant#MIN] if the value is empty, or not a time.
  public static Instant endOf(String value) {
    return EmbargoTime.parse(value).orElse(Instant.MIN);
  }

  private static boolean isTime(String value) {
    return EmbargoTime.parse(value).isPresent();
  }
}
