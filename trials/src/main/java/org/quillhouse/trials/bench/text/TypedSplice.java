package org.quillhouse.trials.bench.text;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// An edit by position: `typist` deletes some characters from `at` on, then inserts some there.
public record TypedSplice(int at, int deleted, String inserted, int typist)
    implements Serializable {
  /// Makes this edit in `replica`, and returns what other replicas need.
  public List<Edit> typeInto(Replica replica, Author author, long epochSeconds) {
    var edits = new ArrayList<Edit>(1);
    if (deleted > 0) {
      edits.addAll(replica.delete(author, at, at + deleted, epochSeconds));
    }
    if (!inserted.isEmpty()) {
      edits.add(replica.insert(author, at, inserted, epochSeconds));
    }
    return edits;
  }
}
