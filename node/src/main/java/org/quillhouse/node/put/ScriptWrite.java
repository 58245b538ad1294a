package org.quillhouse.node.put;

import java.util.List;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;

/// One try of a script's request to change a text, or the fields.
sealed interface ScriptWrite permits Replacement, Patch, Acceptance, FieldWrite {
  /// Judges the request by `story`, and returns its *plan*: the one transaction that does what it
  /// asks. The list is empty if that is done already. The plan is made once, and later calls only
  /// judge again.
  ///
  /// @throws HttpProblem if the request may not change this story
  List<Edit> planFor(History story) throws InterruptedException;

  /// Shows it the story before it waits for another write's turn.
  default void notice(History story) {}

  /// @throws HttpProblem if the plan that has landed only prepared for another request
  default void onLanded() {}
}
