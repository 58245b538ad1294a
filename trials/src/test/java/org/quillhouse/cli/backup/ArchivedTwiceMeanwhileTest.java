package org.quillhouse.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.backup.BackupRoutes.Wanted;
import org.quillhouse.trials.KnownBug;

/// A story is archived after a backup has begun, and its shard is then copied.
final class ArchivedTwiceMeanwhileTest {
  private static final Instant BEGAN = Instant.parse("2031-05-01T12:00:00Z");

  /// One shard. Nothing is archived until its stories have been fetched.
  private static final class Desk implements BackupSource {
    private final List<Succession> archivedAtTheEnd;
    private volatile boolean isCopied;

    Desk(Succession... archivedAtTheEnd) {
      this.archivedAtTheEnd = List.of(archivedAtTheEnd);
    }

    @Override
    public void locate() {}

    @Override
    public List<List<Integer>> groups() {
      return List.of(List.of(0));
    }

    @Override
    public Optional<List<Succession>> archivedStories() {
      return Optional.of(isCopied ? archivedAtTheEnd : List.of());
    }

    @Override
    public Optional<Contents> contentsOf(List<Integer> group, String prefix) {
      List<Wanted> found =
          Stream.of("budget", "budget.2")
              .filter(it -> it.startsWith(prefix))
              .map(it -> new Wanted(it, null))
              .toList();
      return Optional.of(new Contents("home", found, 0));
    }

    @Override
    public List<BackupEntry> fetch(String url, List<Wanted> wanted) {
      isCopied = true;
      return wanted.stream().map(it -> new BackupEntry(it.story(), List.of(new byte[1]))).toList();
    }

    @Override
    public Optional<BackupEntry> fetchFromDisks(String story) {
      return Optional.empty();
    }

    @Override
    public List<String> bestFirst(int shard) {
      return List.of("home");
    }
  }

  @TempDir Path dir;

  @Test
  void aSuccessorInTheFileIsTiedToItsStory() throws Exception {
    expectNoLooseSuccessor(new Desk(archiving("budget", "budget.2")));
  }

  /// These are the orders that `archive --again` leaves. Neither has `budget.2` as its successor.
  @Test
  @KnownBug("stories that no archiving names")
  void soItIsIfTheStoryIsThenArchivedAgain() throws Exception {
    expectNoLooseSuccessor(
        new Desk(archiving("budget.2", "budget.3"), archiving("budget", "budget.3")));
  }

  private void expectNoLooseSuccessor(Desk desk) throws IOException, InterruptedException {
    Path path = dir.resolve("backup");
    new BackupRun(desk, Duration.ofMinutes(1)).writeTo(path, BEGAN, 1);

    var named = new ArrayList<String>();
    var copied = new ArrayList<String>();
    BackupFile.read(
        path,
        it -> named.addAll(List.of(it.story(), it.successor())),
        entry -> copied.add(entry.story()));
    assertThat(copied).contains("budget");
    copied.removeAll(named);
    assertThat(copied).as("stories that no archiving names").doesNotContain("budget.2");
  }

  private static Succession archiving(String story, String successor) {
    return new Succession(story, successor, "budget", BEGAN.getEpochSecond() + 60);
  }
}
