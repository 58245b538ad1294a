package org.quillhouse.sync.node.feature;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.quillhouse.sync.Names;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;

/// Lets nodes keep their own records, as *statements* in internal stories. A statement is an edit,
/// so it is saved, repaired, moved and backed up like any other (R5), and is never changed.
///
/// A read finds every statement whose append was confirmed before it. Different nodes' statements
/// have no order: agreement is built on top. Each call is answered exactly once, within 2.5 s. For
/// the core's thread.
public interface StatementLog {
  /// The author of every statement.
  String USER = Names.STATEMENT_USER;

  /// Gives the [#statementsIn] a story, with all that was saved anywhere before this call (R10).
  void read(String story, Consumer<ReadResult<List<Edit.SignOff>>> asker);

  /// Adds a statement, and says whether it is saved. If not, it still may become so. The caller has
  /// checked that `statement` is true, and fits an [Edit.SignOff].
  void append(String story, String statement, Consumer<Boolean> isSaved);

  /// The same for a statement that is the first step of its own author. Any nodes may add the same
  /// one, and it is saved once.
  void add(String story, Edit.SignOff statement, Consumer<Boolean> isSaved);

  /// Starts several appends together, so that they share their round trips and fsyncs.
  default void appendAll(String story, List<String> statements, Consumer<Boolean> areAllSaved) {
    if (statements.isEmpty()) {
      areAllSaved.accept(true);
    }
    var answers = new ArrayList<Boolean>();
    for (String statement : statements) {
      append(
          story,
          statement,
          isSaved -> {
            answers.add(isSaved);
            if (answers.size() == statements.size()) {
              areAllSaved.accept(!answers.contains(false));
            }
          });
    }
  }

  /// The statements that nodes have made, each author's in order. Any thread may call this.
  static List<Edit.SignOff> statementsIn(History history) {
    return history.signOffs().stream()
        .filter(edit -> edit.author().user().equals(USER))
        .map(Edit.SignOff.class::cast)
        .toList();
  }
}
