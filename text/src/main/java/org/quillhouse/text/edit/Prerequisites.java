package org.quillhouse.text.edit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Rule R3: an edit applies after its author's earlier steps and all that it refers to, and it is
/// valid if every step that it uses as a parent or deletes did insert a character. Nothing else
/// counts, so all replicas agree.
public final class Prerequisites {
  private static final ApplyResult DUPLICATE = new ApplyResult.Duplicate();

  private Prerequisites() {}

  /// Changes nothing: `Applied` means that its edit, which is the part not yet known, may be
  /// applied.
  public static ApplyResult check(Edit offered, KnownSteps known) {
    int have = known.count(offered.author());
    if (offered.number() > have) {
      return new ApplyResult.Missing(new Id(offered.author(), offered.number() - 1));
    }
    if (offered.number() < have && offered.end() <= have) {
      return DUPLICATE;
    }
    Edit edit = offered.number() == have ? offered : offered.slice(have, offered.end());
    CausalStamp stamp = edit.stamp();
    if (stamp != null) {
      for (int i = 0; i < stamp.saw().size(); i++) {
        Id seen = stamp.saw().get(i);
        if (known.count(seen.author()) <= seen.number()) {
          return new ApplyResult.Missing(seen);
        }
      }
    }
    ApplyResult obstacle =
        switch (edit) {
          case Edit.Insert insert -> {
            Id parent = insert.parent();
            yield parent == null
                ? null
                : obstacle(known, parent.author(), parent.number(), parent.number() + 1);
          }
          case Edit.Delete delete -> {
            IdRange target = delete.target();
            yield obstacle(known, target.author(), target.from(), target.to());
          }
          case Edit.Field _, Edit.SignOff _, Edit.Annotation _ -> null;
        };
    return obstacle != null ? obstacle : new ApplyResult.Applied(edit);
  }

  /// How many steps of each author must be there before `edits`, which are in an order in which
  /// they apply.
  public static Map<Author, Integer> needsOf(List<Edit> edits) {
    var needs = new HashMap<Author, Integer>();
    var counts = new HashMap<Author, Integer>();
    var known =
        new KnownSteps() {
          @Override
          public int count(Author author) {
            return counts.getOrDefault(author, 0);
          }

          @Override
          public boolean areCharacters(Author author, int from, int to) {
            return true;
          }
        };
    for (Edit edit : edits) {
      while (check(edit, known) instanceof ApplyResult.Missing(Id step)) {
        needs.put(step.author(), step.number() + 1);
        counts.put(step.author(), step.number() + 1);
      }
      counts.merge(edit.author(), edit.end(), Math::max);
    }
    return needs;
  }

  /// The latest steps that `edit` needs, apart from the one before it.
  public static List<Id> referencesOf(Edit edit) {
    CausalStamp stamp = edit.stamp();
    var steps = new ArrayList<Id>(stamp == null ? List.of() : stamp.saw());
    Id target =
        switch (edit) {
          case Edit.Insert insert -> insert.parent();
          case Edit.Delete delete -> new Id(delete.target().author(), delete.target().to() - 1);
          case Edit.Field _, Edit.SignOff _, Edit.Annotation _ -> null;
        };
    if (target != null) {
      steps.add(target);
    }
    return steps;
  }

  /// Whether any of [#referencesOf] is another author's. It allocates nothing.
  public static boolean refersToOthers(Edit edit) {
    CausalStamp stamp = edit.stamp();
    return (stamp != null && !stamp.saw().isEmpty())
        || switch (edit) {
          case Edit.Insert insert -> {
            Id parent = insert.parent();
            yield parent != null && !parent.author().equals(edit.author());
          }
          case Edit.Delete delete -> !delete.target().author().equals(edit.author());
          case Edit.Field _, Edit.SignOff _, Edit.Annotation _ -> false;
        };
  }

  private static @Nullable ApplyResult obstacle(KnownSteps known, Author author, int from, int to) {
    if (known.count(author) < to) {
      return new ApplyResult.Missing(new Id(author, to - 1));
    }
    return known.areCharacters(author, from, to)
        ? null
        : new ApplyResult.Invalid("it refers to a step of " + author + " that is not a character");
  }
}
