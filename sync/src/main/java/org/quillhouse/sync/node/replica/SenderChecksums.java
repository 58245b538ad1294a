package org.quillhouse.sync.node.replica;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.protocol.Vote;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;

/// For each of the edits that another node has passed on, that node's checksum of the author's
/// steps up to the edit's end.
///
/// An edit's number says how many steps come before it, but not which. A home takes the edit only
/// if it then has the same checksum, so it never joins one laptop's steps to a clone's (R5).
public final class SenderChecksums {
  private final Map<Id, Vote> byLastStep = new HashMap<>();

  /// Has no checksums, as for a laptop's edits. `VerifiedSteps` does this job for those.
  public SenderChecksums() {}

  /// Works back through one author's consecutive `edits` from the sender's checksum at their end.
  public SenderChecksums(List<Edit> edits, long sumAtEnd, Checksum checksum) {
    long sum = sumAtEnd;
    for (Edit edit : edits.reversed()) {
      add(new Vote(edit.author(), edit.end(), sum));
      sum -= checksum.of(edit);
    }
  }

  public void add(Vote content) {
    byLastStep.put(new Id(content.author(), content.count() - 1), content);
  }

  /// Takes out what the sender has up to the end of `edit`, or returns null if that is not here.
  public @Nullable Vote remove(Edit edit) {
    return byLastStep.isEmpty() ? null : byLastStep.remove(new Id(edit.author(), edit.end() - 1));
  }
}
