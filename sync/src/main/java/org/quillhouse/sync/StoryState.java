package org.quillhouse.sync;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.history.History;

/// Where a story stands in the newsroom, which is apart from what the wire shows of it.
///
/// Any reporter may hand a story in, by setting the field `state` to `ready`. That hand-in stands
/// until its author sets the field again, or anybody sets it to `draft NONCE:STEP:USER` with its
/// id. Spiking is for editors, so it is a privileged annotation (R9): `spike` makes a spike, and
/// `unspike NONCE:STEP:USER` lifts the spike with that id. A story is spiked while a spike stands,
/// and else ready while a hand-in does. The browser's `story-state.ts` has the same rules.
public enum StoryState {
  DRAFT,
  READY,
  SPIKED;

  public static final String FIELD = "state";

  public static final String SPIKE = "spike";
  private static final String UNSPIKE = "unspike ";
  private static final String TAKE_BACK = "draft ";

  /// A longer value names no hand-in.
  private static final int MAX_TAKE_BACK_CHARS = 40 + Author.MAX_USER_BYTES;

  /// As the HTTP API spells it.
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }

  /// O(non-text edits).
  public static StoryState of(History story) {
    var reader = new Reader();
    story.fieldChanges().forEach(reader::add);
    story.nonTextEdits.annotations().forEach(reader::add);
    return reader.state();
  }

  /// Whether the edit may change the state, or otherwise which desks' lists have the story.
  public static boolean mayBeChangedBy(Edit edit) {
    return switch (edit) {
      case Edit.Field field -> field.name().equals(FIELD) || DeskFields.isOne(field.name());
      case Edit.Annotation annotation -> isSpike(annotation) || isUnspike(annotation);
      // An access record, which changes whose lists have the story.
      case Edit.SignOff _ -> true;
      case Edit.Insert _, Edit.Delete _ -> false;
    };
  }

  public static boolean isHandIn(Edit.Field field) {
    return field.name().equals(FIELD) && field.value().equals("ready");
  }

  /// The value of the field that takes a hand-in back.
  public static String takeBack(Id handIn) {
    return TAKE_BACK + spell(handIn);
  }

  /// Whose hand-in this change of the state takes back, if anybody's.
  public static Optional<String> userTakenBackBy(Edit.Field change) {
    String[] parts = change.value().split(":", 3);
    return change.value().startsWith(TAKE_BACK)
            && change.value().length() <= MAX_TAKE_BACK_CHARS
            && parts.length == 3
        ? Optional.of(parts[2])
        : Optional.empty();
  }

  private static boolean isSpike(Edit.Annotation annotation) {
    return annotation.privileged() && annotation.body().equals(SPIKE);
  }

  private static boolean isUnspike(Edit.Annotation annotation) {
    return annotation.privileged() && annotation.body().startsWith(UNSPIKE);
  }

  /// As comments and states name a step.
  public static String idOf(Edit edit) {
    return spell(new Id(edit.author(), edit.number()));
  }

  /// As annotations write an id.
  public static String spell(Id step) {
    return "%016x:%s:%s".formatted(step.author().nonce(), step.number(), step.author().user());
  }

  /// Works out one story's state. Its edits may come in any order, and more than once.
  public static final class Reader {
    private record Setting(int number, @Nullable String handIn) {}

    private final Set<String> spikes = new HashSet<>();
    private final Set<String> lifted = new HashSet<>();
    private final Map<Author, Setting> latest = new HashMap<>();
    private final Set<String> takenBack = new HashSet<>();

    public void add(Edit edit) {
      if (edit instanceof Edit.Annotation annotation) {
        if (isSpike(annotation)) {
          spikes.add(idOf(edit));
        } else if (isUnspike(annotation)) {
          lifted.add(annotation.body().substring(UNSPIKE.length()));
        }
      } else if (edit instanceof Edit.Field field && field.name().equals(FIELD)) {
        String value = field.value();
        var setting = new Setting(edit.number(), isHandIn(field) ? idOf(edit) : null);
        latest.merge(edit.author(), setting, (a, b) -> a.number() > b.number() ? a : b);
        if (value.startsWith(TAKE_BACK) && value.length() <= MAX_TAKE_BACK_CHARS) {
          takenBack.add(value.substring(TAKE_BACK.length()));
        }
      }
    }

    /// Whether `field` is a hand-in that has been neither replaced nor taken back.
    public boolean stands(Edit.Field field) {
      Setting last = latest.get(field.author());
      return isHandIn(field)
          && last != null
          && last.number() == field.number()
          && !takenBack.contains(idOf(field));
    }

    public StoryState state() {
      if (!lifted.containsAll(spikes)) {
        return SPIKED;
      }
      boolean isHandedIn =
          latest.values().stream()
              .anyMatch(it -> it.handIn() != null && !takenBack.contains(it.handIn()));
      return isHandedIn ? READY : DRAFT;
    }
  }
}
