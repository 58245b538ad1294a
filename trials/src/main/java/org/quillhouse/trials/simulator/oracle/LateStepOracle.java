package org.quillhouse.trials.simulator.oracle;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.trials.simulator.world.Coverage;
import org.quillhouse.trials.simulator.world.Violation;

/// Judges edits that can come too late: after a key, after 30 s, or after an archiving (R22, R23).
/// It goes only by the disks. **An edit that two disks had not had by then is never published.**
public final class LateStepOracle {
  private static final class Watched {
    final Edit last;
    final Set<String> everOn = new HashSet<>();
    @Nullable String tooLate;

    Watched(Edit last) {
      this.last = last;
    }
  }

  private final String story;
  private final Oracle oracle;
  private final Coverage coverage;
  private final Map<Author, Watched> watched = new LinkedHashMap<>();

  public LateStepOracle(String story, Oracle oracle, Coverage coverage) {
    this.story = story;
    this.oracle = oracle;
    this.coverage = coverage;
  }

  /// @param last ends its author's latest edit, and further on than a cancellation would
  public void watch(Edit last) {
    watched.put(last.author(), new Watched(last));
  }

  public void onWritten(String node, DurableState disk) {
    DiskContents contents = disk.contentsOf(DiskLayout.storyPrefix(story));
    watched.forEach((author, it) -> {
      if (contents.count(author) >= it.last.end()) {
        it.everOn.add(node);
      }
    });
  }

  /// From now on the author's edit is too late, unless two disks have had it.
  public void close(Author author, String reason) {
    Watched edit = watched.get(author);
    if (edit != null && edit.everOn.size() < 2 && edit.tooLate == null) {
      edit.tooLate = reason;
      if (!edit.everOn.isEmpty()) {
        coverage.count("checked: an edit that one disk has stays out after " + reason);
      }
    }
  }

  /// The same for each edit that none of these nodes' disks has had.
  public void closeAllButThoseOn(Predicate<String> nodes, String reason) {
    watched.forEach((author, it) -> {
      if (it.everOn.stream().noneMatch(nodes)) {
        close(author, reason);
      }
    });
  }

  /// Where the author's latest edit ends.
  public int endOf(Author author) {
    return Objects.requireNonNull(watched.get(author)).last.end();
  }

  public boolean isPublished(Author author) {
    Watched edit = watched.get(author);
    return edit != null
        && oracle.reference(story).published.getOrDefault(author, 0) >= edit.last.end();
  }

  public void check() {
    watched.forEach((author, it) ->
        Violation.unless(
            it.tooLate == null || !isPublished(author),
            () -> "the edit of " + author + " has landed after " + it.tooLate));
  }
}
