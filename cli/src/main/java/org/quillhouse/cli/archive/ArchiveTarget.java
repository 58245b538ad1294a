package org.quillhouse.cli.archive;

import java.io.IOException;
import java.util.List;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;

/// A running cluster, as an [Archiver] uses it. A call that fails throws a `SetupException`.
interface ArchiveTarget {
  /// All that was saved before the call. It is empty if there is no such story.
  History read(String story);

  /// Stops the story's edits for a while, and returns the epoch second of that freeze.
  long freeze(String story);

  /// Latest first, each archiving of this story's line, and of any id that could carry it on.
  List<Succession> successionsAround(String story);

  /// Archives `story`, by an order that is dated `notBeforeMillis` or later. It fails if another
  /// story of the line has been opened after `replaces`.
  Succession order(String story, String successor, String replaces, long notBeforeMillis);

  /// Lets people into a successor.
  void finish(String successor);

  /// Returns once these edits are saved.
  void write(String story, List<Edit> edits) throws InterruptedException, IOException;
}
