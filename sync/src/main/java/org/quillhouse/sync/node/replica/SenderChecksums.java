package org.quillhouse.sync.node.replica;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.protocol.Vote;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;

/// For each of the edits that another node has passed on, that node's checksum of the author's
/// steps up to the edit's end.
///
/// An edit's number says how many steps come before it, but not which. A home takes the edit only
/// if it then has the same checksum, so it never joins one laptop's steps to a clone's (R5).
public final class SenderChecksums {
  // A keystroke comes alone, and needs no map.
  private @Nullable Vote latest;
  private @Nullable Map<Id, Vote> earlierByLastStep;

  /// Has no checksums, as for a laptop's edits. `VerifiedSteps` does this job for those.
  public SenderChecksums() {}

  public SenderChecksums(List<Edit> edits, List<Long> checksums) {
    if (edits.size() != checksums.size()) {
      throw new MalformedException("not one checksum for each edit");
    }
    for (int i = 0; i < edits.size(); i++) {
      add(new Vote(edits.get(i).author(), edits.get(i).end(), checksums.get(i)));
    }
  }

  public void add(Vote content) {
    if (latest != null) {
      earlierByLastStep = earlierByLastStep == null ? new HashMap<>() : earlierByLastStep;
      earlierByLastStep.put(lastStepOf(latest), latest);
    }
    latest = content;
  }

  /// Takes out what the sender has up to the end of `edit`, or returns null if that is not here.
  public @Nullable Vote remove(Edit edit) {
    Vote content =
        earlierByLastStep == null
            ? null
            : earlierByLastStep.remove(new Id(edit.author(), edit.end() - 1));
    if (latest != null && latest.count() == edit.end() && latest.author().equals(edit.author())) {
      content = latest;
      latest = null;
    }
    return content;
  }

  private static Id lastStepOf(Vote content) {
    return new Id(content.author(), content.count() - 1);
  }
}
