package org.quillhouse.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.archive.Purges;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.backup.BackupRoutes.Wanted;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

@Timeout(60)
final class FollowerRoundsTest {
  private static final BackupOrigin ORIGIN = new BackupOrigin(1, 1, Path.of("/desk"));

  /// Two shards with the same homes. The story `large` comes only alone, and when it is let
  /// through.
  private static final class Desk implements BackupSource {
    final Set<String> changed = ConcurrentHashMap.newKeySet();
    final CountDownLatch line = new CountDownLatch(1);
    volatile List<Integer> moving = List.of();
    volatile List<Succession> archived = List.of();
    volatile Map<String, GossipMap.Entry> orders = Map.of();

    @Override
    public Optional<Map<String, GossipMap.Entry>> orders() {
      return Optional.of(orders);
    }

    @Override
    public void locate() {}

    @Override
    public int requestsAtOnce() {
      return 1;
    }

    @Override
    public List<List<Integer>> groups(String prefix) {
      return List.of(List.of(0, 1));
    }

    @Override
    public Optional<List<Succession>> archivedStories() {
      return Optional.of(archived);
    }

    @Override
    public Optional<Contents> contentsOf(List<Integer> group, String prefix) {
      List<Wanted> found =
          changed.stream()
              .filter(it -> it.startsWith(prefix))
              .sorted()
              .map(it -> new Wanted(it, null))
              .toList();
      return Optional.of(new Contents("home", found, 0, moving));
    }

    @Override
    public List<BackupEntry> fetch(String url, List<Wanted> wanted) {
      return wanted.stream()
          .map(Wanted::story)
          .map(it -> it.equals("large") ? BackupEntry.withheld(it) : copyOf(it))
          .toList();
    }

    @Override
    public Optional<BackupEntry> fetchAlone(String url, Wanted wanted) throws InterruptedException {
      line.await();
      return Optional.of(copyOf(wanted.story()));
    }

    @Override
    public Optional<BackupEntry> fetchFromDisks(String story) {
      return Optional.empty();
    }

    @Override
    public List<String> bestFirst(int shard) {
      return List.of("home");
    }

    private BackupEntry copyOf(String story) {
      changed.remove(story);
      Edit words = new Replica().insert(new Author("ana", 1), 0, story, 0);
      return new BackupEntry(story, List.of(Batch.encode(List.of(words))));
    }
  }

  private final Desk desk = new Desk();
  private final Path dir;
  @AutoClose private final FollowedFolder folder;
  @AutoClose private final FollowerRounds rounds;

  FollowerRoundsTest(@TempDir Path dir) throws Exception {
    this.dir = dir;
    folder = new FollowedFolder(dir, new Checksum(5), 1 << 20);
    folder.replace(it -> it.finish(List.of(), ORIGIN, new BackupMoment(Instant.EPOCH, 0)));
    rounds = new FollowerRounds(folder, desk, ORIGIN);
  }

  @Test
  void aLargeStoryHoldsUpNoOtherAndTheFolderSaysThatItLacksIt() throws Exception {
    desk.changed.add("large");
    rounds.next();
    desk.changed.add("small");

    assertThat(rounds.next()).get().asString().endsWith(": large");
    assertThat(restoredStories()).containsExactly("small");
    assertThat(moment().began()).isEqualTo(Instant.EPOCH);
    assertThat(moment().isUneven()).isTrue();

    catchUp();

    assertThat(restoredStories()).containsExactly("large", "small");
    assertThat(moment().began()).isAfter(Instant.EPOCH);
    assertThat(moment().isUneven()).isFalse();
  }

  @Test
  void anArchivingIsRecordedOnlyOnceItsSuccessorHasCome() throws Exception {
    desk.changed.add("large");
    desk.archived = List.of(new Succession("old", "large", "old", 7, "old", false));

    rounds.next();
    assertThat(restoredArchivings().orders()).isEmpty();

    catchUp();
    assertThat(restoredArchivings().names("old")).isTrue();
    assertThat(restoredArchivings().unfinished()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStoryIsPurgedOnlyOnceItsSuccessorHasCome(boolean isShardMoving) throws Exception {
    desk.changed.add("old");
    rounds.next();
    String successor = isShardMoving ? "moving" : "large";
    desk.changed.addAll(isShardMoving ? List.of() : List.of(successor));
    desk.moving = isShardMoving ? List.of(1) : List.of();
    desk.archived = List.of(new Succession("old", successor, "old", 7, "old", false));
    desk.orders = Purges.order("old", "old");

    rounds.next();
    folder.carryOutPurges();
    assertThat(restoredStories()).containsExactly("old");

    desk.moving = List.of();
    desk.changed.add(successor);
    catchUp();
    folder.carryOutPurges();
    assertThat(restoredStories()).containsExactly(successor);
  }

  @Test
  void whileShardsMoveInTurnTheFolderIsOnlyARoundBehind() throws Exception {
    desk.moving = List.of(0);
    desk.changed.add("first");
    rounds.next();
    BackupMoment first = moment();
    desk.moving = List.of(1);
    desk.changed.add("second");

    assertThat(rounds.next()).get().asString().contains("shard 1");

    assertThat(restoredStories()).containsExactly("first", "second");
    assertThat(first.began()).isEqualTo(Instant.EPOCH);
    assertThat(moment().began()).isEqualTo(first.partly());
  }

  private void catchUp() throws Exception {
    desk.line.countDown();
    while (rounds.next().isPresent()) {
      Thread.onSpinWait();
    }
  }

  private BackupMoment moment() {
    return folder.held().orElseThrow().moment();
  }

  private List<String> restoredStories() throws IOException {
    var stories = new ArrayList<String>();
    try (var backup = new OpenBackup(dir)) {
      backup.read(_ -> {}, it -> stories.add(it.story()));
    }
    return stories;
  }

  private RestoredArchivings restoredArchivings() throws IOException {
    var archivings = new RestoredArchivings();
    try (var backup = new OpenBackup(dir)) {
      backup.read(archivings::add, _ -> {});
    }
    return archivings;
  }
}
