package org.quillhouse.node.put;

import java.util.List;
import java.util.Set;
import org.quillhouse.node.api.WriteCount;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.History;

/// One try of a script's request to change a text, or the fields.
sealed interface ScriptWrite permits Replacement, Patch, Acceptance, FieldWrite, StoryImport {
  /// What a request that is not refused needs.
  sealed interface Verdict {
    /// Nothing: an earlier try has made it, or it names no tag and finds what it wants.
    ///
    /// @param count for the tag of its answer
    record Done(WriteCount count) implements Verdict {}

    /// It changes nothing, but counts as a write.
    record Unchanged(WriteRecord record) implements Verdict {}

    /// @param plan the one transaction that does what it asks, with its record
    record Change(List<Edit> plan) implements Verdict {}
  }

  /// The id of its first step, which no other write has.
  Id opening();

  default Author author() {
    return opening().author();
  }

  /// The texts in which any key cancels this write.
  default Set<Section> replaces() {
    return Set.of();
  }

  /// A plan that is costly is made once, and later calls only judge again.
  ///
  /// @throws HttpProblem if the request may not change this story
  Verdict judge(History story, WriteLog log) throws InterruptedException;
}
