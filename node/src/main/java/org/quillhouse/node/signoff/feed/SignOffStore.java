package org.quillhouse.node.signoff.feed;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.text.edit.Edit;

/// The cluster's internal stories, as far as sign-offs need them. Each call blocks, and throws a
/// [org.quillhouse.node.http.HttpProblem] with status 503 if it cannot reach a quorum.
public interface SignOffStore {
  /// All that nodes entered in the story and that was saved anywhere before this call (R10), each
  /// author's in order. None if there is no such story.
  List<Edit.SignOff> read(String story) throws InterruptedException, CoreBusyException;

  /// Returns once a sign-off edit that says `statement` is saved. If it throws, that still may be.
  void enter(String story, String statement) throws InterruptedException, CoreBusyException;

  /// The same for several statements, which may be saved in any order.
  default void enterAll(String story, List<String> statements)
      throws InterruptedException, CoreBusyException {
    for (String statement : statements) {
      enter(story, statement);
    }
  }

  /// Starts to enter `statement`, and need not wait to see whether it is saved.
  default void enterUnconfirmed(String story, String statement)
      throws InterruptedException, CoreBusyException {
    enter(story, statement);
  }

  /// Counts a new story of this many characters among the user's daily writes, if there is a limit
  /// on those. Throws 503 if the user is past it.
  default void chargeStory(String user, int characters)
      throws InterruptedException, CoreBusyException {}

  /// The names of each story's homes, if they are known. They are those of its sign-offs too.
  default Map<String, Set<String>> homesOf(Set<String> stories)
      throws InterruptedException, CoreBusyException {
    return Map.of();
  }

  /// Tells the pages that have `story` open to ask for its sign-offs again. It waits for nothing.
  void announce(String story);
}
