package org.quillhouse.sync.node.saving;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.KnownSteps;
import org.quillhouse.text.history.Version;

/// How far one laptop's subscription is known to have the same steps of its user's authors as this
/// node. No acknowledgement goes further (R8): a clone of the laptop may have used the same ids for
/// other words, and a count alone would tell this one that its own were saved.
///
/// It starts from the version of the Open, which leaves out what the laptop has yet to get
/// acknowledged, and rises with each edit that the node has compared with its own replica.
public final class VerifiedSteps {
  private static final class Count {
    final Author author;
    int steps;

    Count(Author author) {
      this.author = author;
    }
  }

  private Map<Author, Count> counts = new LinkedHashMap<>();

  /// Saves a typist's key the look-up.
  private @Nullable Count latest;

  private boolean hasSkipped;

  public void onOpened(String user, Version has) {
    has.stream()
        .filter(steps -> steps.getKey().user().equals(user))
        .forEach(steps -> raiseTo(steps.getKey(), steps.getValue()));
  }

  /// Forgets the authors that this node has no steps of, since a laptop could make up any number.
  public void keepOnly(KnownSteps known) {
    counts.keySet().removeIf(author -> known.count(author) == 0);
    // A map's table never shrinks.
    counts = new LinkedHashMap<>(counts);
    latest = null;
  }

  public void clear() {
    counts = new LinkedHashMap<>();
    latest = null;
  }

  public int size() {
    return counts.size();
  }

  public List<Author> authors() {
    return List.copyOf(counts.keySet());
  }

  public int count(Author author) {
    Count known = find(author);
    return known == null ? 0 : known.steps;
  }

  /// The node's replica now has `last`, and all that the subscription offered before it.
  void onCompared(Edit last) {
    raiseTo(last.author(), last.end());
  }

  public void raiseTo(Author author, int count) {
    Count known = find(author);
    if (known == null) {
      known = new Count(author);
      counts.put(author, known);
    }
    known.steps = Math.max(known.steps, count);
  }

  /// The node's replica no longer has the later steps, and others may take their place.
  public void lowerTo(Author author, int count) {
    Count known = find(author);
    if (known != null) {
      known.steps = Math.min(known.steps, count);
    }
  }

  /// Something that the subscription offered was refused or held, and so has not been verified.
  public void onSkipped() {
    hasSkipped = true;
  }

  /// Whether steps before `edit` may have been offered and not verified. Otherwise the laptop
  /// answers for whatever precedes its offers.
  boolean followsUnverified(Edit edit) {
    return hasSkipped && edit.number() > count(edit.author());
  }

  private @Nullable Count find(Author author) {
    if (latest == null || !latest.author.equals(author)) {
      latest = counts.get(author);
    }
    return latest;
  }
}
