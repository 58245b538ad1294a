package org.quillhouse.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.archive.Purges;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.sync.node.replica.HeldEdits;
import org.quillhouse.sync.node.replica.StoryReplica;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// A story gets one word in each round, and the round's number is its moment.
final class FollowedFolderTest {
  private static final Author ANA = new Author("ana", 1);
  private static final Checksum CHECKSUM = new Checksum(5);
  private static final int NEVER_MERGED = 1 << 20;

  private final Path dir;
  private final Path file;
  private final Replica story = new Replica();
  private final List<String> texts = new ArrayList<>();
  private final StoryReplica home = new StoryReplica(CHECKSUM);

  FollowedFolderTest(@TempDir Path dir) {
    this.dir = dir;
    file = dir.resolve(FollowedFolder.FILE);
  }

  @Test
  void cutAtAnyByteItHasTheTextOfTheMomentThatItNames() throws Exception {
    long first;
    try (var folder = new FollowedFolder(dir, CHECKSUM, NEVER_MERGED)) {
      folder.replace(this::nextWord);
      first = Files.size(file);
      folder.append(this::nextWord);
      folder.append(this::nextWord);
    }
    byte[] whole = Files.readAllBytes(file);
    var rounds = new LinkedHashSet<Integer>();
    for (int length = whole.length; length >= first; length--) {
      Files.write(file, Arrays.copyOf(whole, length));
      rounds.add(checkedRound(dir));
      try (var backup = new OpenBackup(dir)) {
        backup.read(_ -> {}, _ -> {});
        assertThat(backup.isCutShortByDamage()).isFalse();
      }
    }
    assertThat(rounds).containsExactly(2, 1, 0);
  }

  @Test
  void aRoundThatFailsLeavesNothingAndARestartKnowsWhatIsHeld() throws Exception {
    try (var folder = new FollowedFolder(dir, CHECKSUM, NEVER_MERGED)) {
      folder.replace(writer -> finish(writer, 0));
      folder.append(this::nextWord);
      assertThatThrownBy(() ->
              folder.append(writer -> {
                writer.add(new BackupEntry("junk", List.of(new byte[200_000])));
                throw new SetupException("no answer");
              }))
          .isInstanceOf(SetupException.class);
    }
    try (var folder = new FollowedFolder(dir, CHECKSUM, NEVER_MERGED)) {
      HeldEdits held = folder.held().orElseThrow().editsOf("count", 1_000);
      folder.append(this::nextWord);

      assertThat(held.restOf(home).orElseThrow()).extracting(Edit::number).containsExactly(2);
      var clone = new StoryReplica(CHECKSUM);
      clone.addSaved(new Replica().insert(ANA, 0, "9 9 ", 0));
      assertThat(held.restOf(clone)).as("other edits under the same ids").isEmpty();
    }
    assertThat(checkedRound(dir)).isEqualTo(1);
  }

  @Test
  void mergingKeepsItSmallAndLosesNoRound() throws Exception {
    try (var folder = new FollowedFolder(dir, CHECKSUM, 500)) {
      folder.replace(this::nextWord);
      for (int round = 1; round <= 60; round++) {
        folder.append(this::nextWord);
        if (round % 3 == 0) {
          folder.finishMerge();
        }
        assertThat(checkedRound(dir)).isEqualTo(round);
      }
    }
    assertThat(Files.size(file)).isLessThan(2_500);
  }

  @Test
  void theLatestOfEachOrderOutlastsRoundsMergesAndRestarts() throws Exception {
    var first = Map.of("asked", new GossipMap.Entry(0, "why"));
    for (int round = 0; round < 20; round++) {
      var news = Map.of("confirmed", new GossipMap.Entry(round, ""));
      try (var folder = new FollowedFolder(dir, CHECKSUM, 500)) {
        if (round == 0) {
          folder.replace(writer -> {
            writer.addOrders(first);
            nextWord(writer);
          });
        }
        assertThat(folder.held().orElseThrow().newsIn(first)).isEmpty();
        assertThat(folder.held().orElseThrow().newsIn(news)).isEqualTo(news);
        folder.append(writer -> {
          writer.addOrders(news);
          nextWord(writer);
        });
        folder.finishMerge();
      }
      try (var backup = new OpenBackup(dir)) {
        assertThat(backup.read(_ -> {}, _ -> {}).orders())
            .hasSize(2)
            .containsAllEntriesOf(first)
            .containsAllEntriesOf(news);
      }
    }
  }

  @Test
  void aPurgeTakesAStoryOutOfEveryFileAndKeepsItOutThoughANodeSendsItAgain() throws Exception {
    try (var folder = new FollowedFolder(dir, CHECKSUM, NEVER_MERGED)) {
      folder.replace(this::nextWord);
      folder.replace(this::nextWord);
      folder.append(writer -> {
        writer.addOrders(Purges.order("count", "count"));
        finish(writer, 2);
      });
    }
    try (var folder = new FollowedFolder(dir, CHECKSUM, NEVER_MERGED)) {
      folder.carryOutPurges();
      folder.append(this::nextWord);
    }
    for (Path copy : List.of(dir, dir.resolve("until-0"))) {
      assertThat(Files.readString(copy.resolve(FollowedFolder.FILE), StandardCharsets.ISO_8859_1))
          .doesNotContain("ana");
      try (var backup = new OpenBackup(copy)) {
        assertThat(backup.read(_ -> {}, _ -> {}).stories()).isZero();
      }
    }
  }

  @Test
  void aMergeDoesNotPassOverAPartThatWasDamagedOnTheDisk() throws Exception {
    try (var folder = new FollowedFolder(dir, CHECKSUM, 500)) {
      folder.replace(this::nextWord);
      folder.append(this::nextWord);
      try (var disk = new RandomAccessFile(file.toFile(), "rw")) {
        disk.seek(disk.length() - 20);
        disk.writeLong(-1);
      }

      assertThatThrownBy(
              () -> {
                for (int round = 0; round < 10; round++) {
                  folder.append(this::nextWord);
                  folder.finishMerge();
                }
              })
          .hasMessageContaining("damaged");
    }

    assertThat(checkedRound(dir)).isZero();
  }

  @Test
  void aFlippedBitInAnEarlyPartCostsOneStoryOrIsReported() throws Exception {
    long from;
    long to;
    try (var folder = new FollowedFolder(dir, CHECKSUM, NEVER_MERGED)) {
      folder.replace(this::nextWord);
      from = Files.size(file);
      folder.append(this::nextWord);
      to = Files.size(file);
      folder.append(writer -> {
        writer.add(new BackupEntry("later", List.of()));
        finish(writer, 2);
      });
    }
    byte[] whole = Files.readAllBytes(file);
    var outcomes = new TreeSet<String>();

    for (int at = (int) from; at < to; at++) {
      byte[] flipped = whole.clone();
      flipped[at] ^= 1;
      Files.write(file, flipped);
      var stories = new TreeSet<String>();
      try (var backup = new OpenBackup(dir)) {
        backup.read(_ -> {}, it -> stories.add(it.story() + (it.isMarkedDamaged() ? "!" : "")));
        outcomes.add(stories + (backup.isCutShortByDamage() ? " cut short" : ""));
      }
    }

    assertThat(outcomes).containsOnly("[count, later]", "[count!, later]", "[count] cut short");
  }

  @Test
  void aNewWholeCopyKeepsTheOneBefore() throws Exception {
    try (var folder = new FollowedFolder(dir, CHECKSUM, NEVER_MERGED)) {
      folder.replace(this::nextWord);
      folder.replace(writer -> finish(writer, 1));
    }
    assertThat(checkedRound(dir.resolve("until-0"))).isZero();
    assertThat(ReceiptKeysFile.beside(dir.resolve("until-0"))).isEqualTo(Path.of(dir + ".keys"));
  }

  /// As when the story is archived during the first copy.
  @Test
  void laterEditsContinueTheLastOfTwoCopies() throws Exception {
    Edit zero = story.insert(ANA, 0, "0 ", 0);
    Edit more = story.insert(ANA, 2, "and a half ", 0);
    List.of(zero, more).forEach(home::addSaved);
    texts.add(story.text());
    try (var folder = new FollowedFolder(dir, CHECKSUM, 500)) {
      folder.replace(writer -> {
        writer.add(new BackupEntry("count", List.of(Batch.encode(List.of(zero)))));
        writer.addAgain(new BackupEntry("count", List.of(Batch.encode(List.of(zero, more)))));
        finish(writer, 0);
      });
      for (int round = 1; round <= 6; round++) {
        folder.append(this::nextWord);
        assertThat(checkedRound(dir)).isEqualTo(round);
        folder.finishMerge();
      }
    }
  }

  @Test
  void aStoryWhoseLaterEditsDoNotApplyCostsNoOtherAndIsWantedAgain() throws Exception {
    var other = new Replica();
    other.insert(ANA, 0, "Not ", 0);
    var orphan = List.of(Batch.encode(List.of(other.insert(ANA, 4, "guilty", 0))));
    try (var folder = new FollowedFolder(dir, CHECKSUM, 1)) {
      folder.replace(this::nextWord);
      folder.append(writer -> {
        writer.add(new BackupEntry("ruined", orphan, Optional.empty(), 0, true));
        nextWord(writer);
      });
      folder.finishMerge();

      assertThat(folder.held().orElseThrow().damaged()).containsExactly("ruined");
    }
    var isSound = new TreeMap<String, Boolean>();
    try (var backup = new OpenBackup(dir)) {
      backup.read(_ -> {}, it -> isSound.put(it.story(), StoryOnDisk.isSound(it)));
    }
    assertThat(isSound).isEqualTo(Map.of("count", true, "ruined", false));
  }

  private void nextWord(BackupWriter writer) throws IOException {
    int round = texts.size();
    Edit edit = story.insert(ANA, story.length(), round + " ", round);
    home.addSaved(edit);
    texts.add(story.text());
    writer.add(
        new BackupEntry(
            "count", List.of(Batch.encode(List.of(edit))), Optional.empty(), 0, round > 0));
    finish(writer, round);
  }

  private static void finish(BackupWriter writer, int round) throws IOException {
    writer.finish(
        List.of(),
        new BackupOrigin(1, 1, Path.of("/desk")),
        new BackupMoment(Instant.ofEpochSecond(round), 0));
  }

  private int checkedRound(Path folder) throws IOException {
    var restored = new Replica();
    try (var backup = new OpenBackup(folder)) {
      BackupReader.Summary summary =
          backup.read(_ -> {}, it -> it.edits().forEach(restored::apply));
      int round = (int) summary.moment().orElseThrow().began().getEpochSecond();
      assertThat(restored.text()).isEqualTo(texts.get(round));
      assertThat(summary.stories()).isOne();
      return round;
    }
  }
}
