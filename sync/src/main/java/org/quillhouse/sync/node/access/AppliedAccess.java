package org.quillhouse.sync.node.access;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.node.env.LossStamp;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;

/// The [AccessRecord]s that a story in memory has applied, saved or not. For the node's thread.
public final class AppliedAccess {
  private final String story;
  private final History saved;
  private final Map<AccessRecord, Edit> edits = new LinkedHashMap<>();
  private final Supplier<LossStamp> lastLoss;
  private StoryAccess applied;
  private boolean hasBeenCurrent;

  public AppliedAccess(
      String story, History saved, List<Edit> unsaved, Supplier<LossStamp> lastLoss) {
    this.lastLoss = lastLoss;
    this.story = story;
    this.saved = saved;
    if (!story.startsWith(Names.INTERNAL)) {
      saved.signOffs().forEach(this::keep);
      unsaved.forEach(this::keep);
    }
    applied = StoryAccess.of(story, edits.keySet(), lastLoss.get());
  }

  /// Says whether the edit is a record, and is new here.
  public boolean onApplied(Edit edit) {
    if (!keep(edit)) {
      return false;
    }
    applied = StoryAccess.of(story, edits.keySet(), lastLoss.get());
    return true;
  }

  /// Some shard has had a loss, which may be this story's.
  public void onLoss() {
    applied = StoryAccess.of(story, edits.keySet(), lastLoss.get());
  }

  /// The story has had a read quorum (R10).
  public void onCurrent() {
    hasBeenCurrent = true;
  }

  /// If so, this has every record that was acknowledged before any of the saved edits was made.
  public boolean hasBeenCurrent() {
    return hasBeenCurrent;
  }

  public boolean hasRecords() {
    return !edits.isEmpty();
  }

  public StoryAccess applied() {
    return applied;
  }

  public boolean areAllSaved() {
    return edits.values().stream().allMatch(it -> saved.count(it.author()) > 0);
  }

  /// The standing records, as a standalone batch.
  public byte[] batch() {
    return Batch.encode(
        applied.standing().stream().map(it -> Objects.requireNonNull(edits.get(it))).toList());
  }

  /// An internal story may hold copies of another's records.
  private boolean keep(Edit edit) {
    if (!AccessRecord.isOne(edit) || story.startsWith(Names.INTERNAL)) {
      return false;
    }
    return edits.put(AccessRecord.in(edit), edit) == null;
  }
}
