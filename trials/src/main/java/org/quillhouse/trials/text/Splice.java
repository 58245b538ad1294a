package org.quillhouse.trials.text;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import org.quillhouse.text.Author;
import org.quillhouse.text.Edit;
import org.quillhouse.text.Replica;

/// An edit by position: `typist` deletes some characters from `at` on, then inserts some there.
public record Splice(int at, int deleted, String inserted, int typist) implements Serializable {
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
