package org.quillhouse.trials.faults.history;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// One laptop's edits to one story, by the numbers that it gave them, which its `saved` events
/// refer to.
///
/// A killed laptop may lose its last edits and give their numbers to new ones. Those edits may or
/// may not have reached a node, so they are forgotten here, and may be saved or lost.
public final class EditNumbering {
  private static final long ON_DISK_AFTER_MICROS = 250_000;

  private final String name;
  private final Findings findings;
  private final NavigableMap<Long, RecordedEdit> unsaved = new TreeMap<>();
  private long savedNumber;
  private @Nullable RecordedEdit last;
  private @Nullable RecordedEdit lastInsert;

  public EditNumbering(String name, Findings findings) {
    this.name = name;
    this.findings = findings;
  }

  public void add(RecordedEdit edit) {
    if (last != null && last.life == edit.life) {
      if (edit.number != last.number + 1) {
        findings.broken(Guarantee.EXACTLY_ONCE, name + ": " + edit + " follows " + last);
      }
    } else if (last != null) {
      checkNumberingAfterRestart(edit);
    }
    if (edit.inserts) {
      if (lastInsert != null
          && lastInsert.life == edit.life
          && lastInsert.lastCodePoint() == edit.left) {
        edit.continues = lastInsert;
      }
      lastInsert = edit;
    }
    if (edit.number <= savedNumber) {
      findings.broken(Guarantee.LAPTOP_DISK, name + ": " + edit + " has a number already saved");
    }
    unsaved.put(edit.number, edit);
    last = edit;
  }

  private void checkNumberingAfterRestart(RecordedEdit first) {
    findings.checked(Guarantee.LAPTOP_DISK, 1);
    var forgotten = unsaved.tailMap(first.number, true);
    forgotten.values().stream()
        .filter(EditNumbering::reachedTheDisk)
        .findFirst()
        .ifPresent(edit -> findings.broken(Guarantee.LAPTOP_DISK, name + ": forgot " + edit));
    forgotten.clear();
  }

  public void saved(long number, long atMicros) {
    savedNumber = Math.max(savedNumber, number);
    var saved = unsaved.headMap(number, true);
    saved.values().forEach(edit -> edit.savedMicros = atMicros);
    findings.checked(Guarantee.NO_SILENT_LOSS, saved.size());
    saved.clear();
  }

  public void wentOffline() {
    unsaved.values().forEach(edit -> edit.wentOffline = true);
  }

  /// Called at the end of a quiet period, by when every edit of a running laptop must be saved.
  public void settled() {
    RecordedEdit overdue = null;
    for (RecordedEdit edit : unsaved.values()) {
      // An edit from before a restart may have been acknowledged just as its laptop was killed.
      if (overdue == null && edit.life.killedMicros == RecordedEdit.NEVER && !edit.shouldBeSaved) {
        overdue = edit;
      }
      edit.shouldBeSaved = reachedTheDisk(edit);
    }
    if (overdue != null) {
      findings.broken(Guarantee.NO_SILENT_LOSS, name + ": " + overdue + " is still unsaved");
    }
  }

  private static boolean reachedTheDisk(RecordedEdit edit) {
    return edit.repliedMicros <= edit.life.killedMicros - ON_DISK_AFTER_MICROS;
  }
}
