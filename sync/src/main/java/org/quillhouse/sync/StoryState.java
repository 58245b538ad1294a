package org.quillhouse.sync;

import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import org.quillhouse.text.edit.Edit;

/// Where a story stands in the newsroom, which is apart from what the wire shows of it.
///
/// Any reporter may set the field `state` to `ready`, and any other value means a draft. Spiking is
/// for editors, so it is a privileged annotation (R9): `spike` makes a spike, and `unspike
/// NONCE:STEP:USER` lifts the spike with that id. A story is spiked while it has a spike that
/// nobody has lifted, whatever the field says. The browser's `story-state.ts` has the same rules.
public enum StoryState {
  DRAFT,
  READY,
  SPIKED;

  public static final String FIELD = "state";

  private static final String SPIKE = "spike";
  private static final String UNSPIKE = "unspike ";

  /// As the HTTP API spells it.
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }

  public static boolean mayBeChangedBy(Edit edit) {
    return switch (edit) {
      case Edit.Field field -> field.name().equals(FIELD);
      case Edit.Annotation annotation -> isSpike(annotation) || isUnspike(annotation);
      case Edit.Insert _, Edit.Delete _, Edit.SignOff _ -> false;
    };
  }

  private static boolean isSpike(Edit.Annotation annotation) {
    return annotation.privileged() && annotation.body().equals(SPIKE);
  }

  private static boolean isUnspike(Edit.Annotation annotation) {
    return annotation.privileged() && annotation.body().startsWith(UNSPIKE);
  }

  /// Works out one story's state. Its edits may come in any order, and more than once.
  public static final class Reader {
    private final Set<String> spikes = new HashSet<>();
    private final Set<String> lifted = new HashSet<>();

    public void add(Edit edit) {
      if (edit instanceof Edit.Annotation annotation) {
        if (isSpike(annotation)) {
          spikes.add(
              "%016x:%s:%s".formatted(edit.author().nonce(), edit.number(), edit.author().user()));
        } else if (isUnspike(annotation)) {
          lifted.add(annotation.body().substring(UNSPIKE.length()));
        }
      }
    }

    /// @param field the value of the story's field [#FIELD]
    public StoryState state(String field) {
      if (!lifted.containsAll(spikes)) {
        return SPIKED;
      }
      return field.equals("ready") ? READY : DRAFT;
    }
  }
}
