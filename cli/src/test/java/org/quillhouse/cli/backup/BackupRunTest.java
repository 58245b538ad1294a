package org.quillhouse.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.backup.BackupRoutes.Wanted;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;

/// A backup at the moments that real processes seldom hit. `BackupTest` runs the real thing.
final class BackupRunTest {
  private static final Succession TRIAL = new Succession("trial", "trial.2", "trial", 7);

  private static final byte[] SOUND =
      Batch.encode(List.of(new Replica().insert(new Author("ana", 1), 0, "Guilty", 0)));

  /// Two shards. The second has only `_wire.1`, once that exists.
  private static class Desk implements BackupSource {
    final Set<String> stories = new ConcurrentSkipListSet<>(List.of("_wire.0", "trial"));

    volatile long rebuild;

    /// The last is repeated.
    final ArrayDeque<Optional<List<Succession>>> archived =
        new ArrayDeque<>(List.of(Optional.of(List.of(TRIAL))));

    @Override
    public Optional<Map<String, GossipMap.Entry>> orders() {
      return Optional.of(Map.of());
    }

    @Override
    public void locate() {}

    @Override
    public int requestsAtOnce() {
      return 4;
    }

    @Override
    public List<List<Integer>> groups(String prefix) {
      return List.of(List.of(0), List.of(1));
    }

    @Override
    public Optional<List<Succession>> archivedStories() {
      return archived.size() > 1 ? archived.remove() : archived.getFirst();
    }

    @Override
    public Optional<Contents> contentsOf(List<Integer> group, String prefix) {
      List<Wanted> found =
          stories.stream()
              .filter(it -> it.startsWith(prefix) && it.equals("_wire.1") == group.contains(1))
              .map(it -> new Wanted(it, null))
              .toList();
      return Optional.of(new Contents("home", found, rebuild));
    }

    @Override
    public List<BackupEntry> fetch(String url, List<Wanted> wanted) {
      return wanted.stream().map(it -> new BackupEntry(it.story(), List.of(SOUND))).toList();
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

  private final Path path;
  private final List<Succession> archived = new ArrayList<>();
  private final List<String> copied = new ArrayList<>();

  BackupRunTest(@TempDir Path dir) {
    path = dir.resolve("backup");
  }

  @Test
  void silenceIsNotTakenToMeanThatNothingIsArchived() throws Exception {
    var desk = new Desk();
    desk.archived.addFirst(Optional.empty());

    backUp(desk);

    assertThat(archived).containsExactly(TRIAL);
  }

  @Test
  void norIsTheAnswerOfNodesThatHadNotCaughtUp() throws Exception {
    var desk = new Desk();
    desk.archived.addFirst(Optional.of(List.of()));

    backUp(desk);

    assertThat(archived).containsExactly(TRIAL);
  }

  @Test
  void bothStoriesOfAnArchivingMeanwhileAreCopiedAgainUntilNoneIsNew() throws Exception {
    var desk = new Desk();
    var first = new Succession("budget", "budget.2", "budget", 8);
    var second = new Succession("budget.2", "budget.3", "budget", 9);
    desk.archived.add(Optional.of(List.of(TRIAL, first)));
    desk.archived.add(Optional.of(List.of(TRIAL, first, second)));

    backUp(desk);

    assertThat(archived).containsExactly(TRIAL, first, second);
    assertThat(copied).endsWith("budget", "budget.2", "budget.2", "budget.3");
  }

  @Test
  void aVolumeThatIsBegunAfterTheOneBeforeWasCopiedIsLeftOut() throws Exception {
    var firstIsCopied = new CountDownLatch(1);
    var listings = new AtomicInteger();
    backUp(
        new Desk() {
          @Override
          public List<BackupEntry> fetch(String url, List<Wanted> wanted) {
            if (wanted.getFirst().story().equals("_wire.0")) {
              stories.add("_wire.1");
              firstIsCopied.countDown();
            }
            return super.fetch(url, wanted);
          }

          @Override
          public Optional<Contents> contentsOf(List<Integer> group, String prefix) {
            if (prefix.equals("_wire.") && group.contains(1) && listings.incrementAndGet() > 1) {
              try {
                firstIsCopied.await();
              } catch (InterruptedException e) {
                throw new IllegalStateException(e);
              }
            }
            return super.contentsOf(group, prefix);
          }
        });

    assertThat(copied).containsExactly("_wire.0", "trial");
  }

  /// The file would have a kill in its story, and not in the feed.
  @Test
  void aBackupFailsIfShardsAreRebuiltBetweenAStorysSignOffsAndTheFeed() {
    var desk =
        new Desk() {
          @Override
          public List<BackupEntry> fetch(String url, List<Wanted> wanted) {
            if (stories.remove("_signoffs:trial")) {
              stories.remove("_wire.0");
              rebuild = 7;
            }
            return super.fetch(url, wanted);
          }
        };
    desk.stories.add("_signoffs:trial");

    assertThatThrownBy(() -> backUp(desk)).hasMessageContaining("rebuilt during the backup");
    assertThat(path).doesNotExist();
  }

  @Test
  void aStoryThatIsDamagedOrNeverComesCostsNoOtherAndReplacesNoWholeBackup() throws Exception {
    backUp(new Desk());
    byte[] whole = Files.readAllBytes(path);
    byte[] garbage = {9, 9, 9};
    var desk =
        new Desk() {
          @Override
          public List<BackupEntry> fetch(String url, List<Wanted> wanted) {
            return switch (wanted.getFirst().story()) {
              case "absent" -> List.of();
              case "ruined" -> List.of(new BackupEntry("ruined", List.of(garbage)));
              default -> super.fetch(url, wanted.subList(0, 1));
            };
          }
        };
    desk.stories.addAll(List.of("absent", "ruined"));

    BackupRun.Written written =
        new BackupRun(desk, Duration.ZERO).writeTo(path, new BackupOrigin(1, 1, path));

    assertThat(written.damaged()).containsExactly("absent", "ruined");
    assertThat(path).hasBinaryContent(whole);
    var entries = new TreeMap<String, BackupEntry>();
    BackupFile.read(Path.of(path + ".partial"), _ -> {}, it -> entries.put(it.story(), it));
    assertThat(entries).containsOnlyKeys("_wire.0", "absent", "ruined", "trial");
    assertThat(entries.values())
        .filteredOn(it -> !StoryOnDisk.isSound(it))
        .extracting(BackupEntry::story)
        .containsExactly("absent", "ruined");
    assertThat(entries.values()).flatMap(BackupEntry::batches).contains(garbage);
  }

  private void backUp(Desk desk) throws IOException, InterruptedException {
    new BackupRun(desk, Duration.ofMinutes(1))
        .writeTo(path, new BackupOrigin(1, 1, path.resolveSibling("cluster")));
    BackupFile.read(path, archived::add, entry -> copied.add(entry.story()));
  }
}
