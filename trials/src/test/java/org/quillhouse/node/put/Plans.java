package org.quillhouse.node.put;

import java.util.List;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;

/// Plans a change of the body of a story in which no script's write has left the text as it was.
final class Plans {
  private Plans() {}

  static List<Edit> of(ScriptWrite write, History story) {
    try {
      var log = WriteLog.of(story, Part.BODY, write.author().user(), 0, _ -> List.of());
      return ((ScriptWrite.Verdict.Change) write.judge(story, log)).plan();
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}
