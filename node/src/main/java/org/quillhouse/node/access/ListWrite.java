package org.quillhouse.node.access;

import java.util.List;
import org.quillhouse.node.config.TextHash;
import org.quillhouse.node.http.Conditions;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.sync.node.access.AccessList;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.sync.node.env.LossStamp;

/// A PUT or a DELETE of a story's list. It replaces the list whose tag it has. With no tag it may
/// only set a story's first list, since a late copy has the same bytes as a new request.
///
/// @param wanted is empty to open the story
record ListWrite(String user, Conditions conditions, List<AccessList> wanted) {
  /// None from before a loss fits after it, and it does not give the records' ids away.
  static String tagOf(StoryAccess access) {
    return tagOf(access.standing().stream().map(AccessRecord::id).toList(), access.loss());
  }

  /// False if an earlier try has made it, or it names no tag and finds what it wants. One with the
  /// present tag needs a record even for the same list, so that no earlier request can follow it.
  ///
  /// @param shown what a GET gives of `present`
  /// @throws HttpProblem if it may not replace `present`
  boolean needsRecord(StoryAccess present, AccessList shown) {
    if (conditions.failsIfMatch(tagOf(present))) {
      if (!present.isClosed()
          && present.standing().size() == 1
          && hasMade(present.standing().getFirst())) {
        return false;
      }
      throw new HttpProblem(412, "The list has been changed meanwhile. Look at it again.");
    } else if (conditions.namesATag()) {
      return true;
    } else if (!present.isClosed()
        && wanted.equals(present.isRestricted() ? List.of(shown) : List.of())) {
      return false;
    } else if (present.isRestricted() || !present.standing().isEmpty()) {
      throw new HttpProblem(
          428, "This story has had a list before. GET the list, and send its ETag in If-Match.");
    }
    return true;
  }

  private boolean hasMade(AccessRecord record) {
    return record.by().equals(user)
        && record.lists().equals(wanted)
        && conditions.ifMatch().contains(tagOf(record.replaces(), record.stamp()));
  }

  private static String tagOf(List<Long> ids, LossStamp loss) {
    List<Long> requests = ids.stream().map(AccessRecord::requestOf).distinct().toList();
    return '"' + TextHash.sha256(requests + " " + loss.restore() + " " + loss.rebuild()) + '"';
  }
}
