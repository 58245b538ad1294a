package org.quillhouse.sync.node.copying;

import java.util.Map;
import org.quillhouse.text.edit.Author;

/// Another node's subscription to this one, on which it offers its unsaved steps.
public interface CopySource {
  record RefusedStep(int number, long checksum) {}

  /// The node's name.
  String caller();

  /// For each author, the next step that the node has offered and this home, which is copying, has
  /// refused. Only [CopyRules] reads and writes it.
  Map<Author, RefusedStep> refusedSteps();

  /// Makes the node subscribe afresh, and so offer its steps again.
  void reopen();
}
