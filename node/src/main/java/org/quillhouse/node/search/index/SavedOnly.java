package org.quillhouse.node.search.index;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.replica.UnsavedSteps;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Edit;

/// Leaves out of one reading of a story on disk the steps that are not known to be saved, so that
/// no list or search shows them. Only a log can have any, and only the core knows which they are.
/// An access record is never left out, since saved words may follow it. For one thread.
final class SavedOnly implements UnaryOperator<Iterator<Disk.Entry>> {
  private final Supplier<Optional<UnsavedSteps>> askCore;
  private long lacksSinceMillis = Long.MAX_VALUE;
  private boolean lacksMoreThanTyping;

  /// @param askCore gives nothing if any step of the log may be unsaved. It is asked at most once,
  ///   after the disk's view is fixed.
  SavedOnly(Supplier<Optional<UnsavedSteps>> askCore) {
    this.askCore = Suppliers.memoize(askCore::get);
  }

  @Override
  public Iterator<Disk.Entry> apply(Iterator<Disk.Entry> entries) {
    return Iterators.transform(
        entries,
        it -> DiskLayout.sectionOf(it.key()) == DiskLayout.Section.LOG ? savedPartOf(it) : it);
  }

  boolean isWhole() {
    return lacksSinceMillis == Long.MAX_VALUE;
  }

  /// The reading has all that was on the disk before this time.
  long lacksSinceMillis() {
    return lacksSinceMillis;
  }

  /// Whether what was left out may change the story's state or its fields.
  boolean lacksMoreThanTyping() {
    return lacksMoreThanTyping;
  }

  private Disk.Entry savedPartOf(Disk.Entry batch) {
    Optional<UnsavedSteps> unsaved = askCore.get();
    if (unsaved.filter(it -> it.from().isEmpty()).isPresent()) {
      return batch;
    }
    var saved = new ArrayList<Edit>();
    for (Edit edit : Batch.decode(batch.value(), Integer.MAX_VALUE)) {
      int end = unsaved.map(it -> it.from().getOrDefault(edit.author(), edit.end())).orElse(0);
      if (end >= edit.end() || AccessRecord.isOne(edit)) {
        saved.add(edit);
        continue;
      } else if (end > edit.number()) {
        saved.add(edit.slice(edit.number(), end));
      }
      lacksSinceMillis = unsaved.map(UnsavedSteps::sinceMillis).orElse(Long.MIN_VALUE);
      lacksMoreThanTyping |= !(edit instanceof Edit.Insert || edit instanceof Edit.Delete);
    }
    return new Disk.Entry(batch.key(), Batch.encode(saved));
  }
}
