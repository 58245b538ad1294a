package org.quillhouse.sync.node.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.sync.node.replica.CrowdedStory.CHECKSUM;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.Backups;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.storage.PackedStories;
import org.quillhouse.sync.protocol.PackedStory;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Transactions;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.TransactionAssembler;
import org.quillhouse.text.history.Version;

/// Every form in which a story is stored or sent gives back what was saved.
class RoundTripTest {
  static IntStream seeds() {
    return IntStream.range(0, 20);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aCrowdedStoryComesBackFromEveryForm(int seed) {
    var story = CrowdedStory.drawn(new Random(seed));

    assertThatAllReadersTake(story.pages.batches(), story);
    assertThatNothingSplitsATransaction(story.pages.batches());
  }

  @Test
  void soDoesOneThatWasStoredWithPastesBetweenThePagesOfAnother() {
    var story = new CrowdedStory();
    Edit first = story.paste(0, 100);
    story.crowdTypes();
    int at = story.written.text().indexOf("bb") + 1;
    Edit second = story.paste(at, 100);
    story.crowdTypes();
    Edit third = story.paste(story.written.text().indexOf("bt") + 2, 100);
    List<Edit> keys =
        story.written.history().lacking(Version.EMPTY, Integer.MAX_VALUE).stream()
            .filter(it -> it.length() == 1)
            .toList();

    assertThatAllReadersTake(
        List.of(
            Batch.pack(keys),
            Batch.pack(List.of(first.slice(0, 50))),
            Batch.pack(List.of(second.slice(0, 50))),
            Batch.pack(List.of(third)),
            Batch.pack(List.of(first.slice(50, 100))),
            Batch.pack(List.of(second.slice(50, 100)))),
        story);
  }

  @Test
  void keysThatAHistoryJoinsDoNotPutOffSealing() {
    var story = new CrowdedStory();
    for (int i = 0; i < 4; i++) {
      story.backlog(0, 5_000, 1);
    }
    story.paste(0, 2 * SnapshotPages.PAGE_WEIGHT);

    assertThat(story.pages.maySeal()).isTrue();
  }

  @Test
  void aTailOfAnyWeightMatchesItsDigest() {
    var story = new CrowdedStory();
    for (int i = 0; i < 5; i++) {
      story.paste(0, 3_500_000);
    }

    assertThatDigestMatches(story.pages.batches(), story);
  }

  private static void assertThatAllReadersTake(List<byte[]> batches, CrowdedStory story) {
    String text = story.written.text();
    assertThat(Replica.load(batches).text().equals(text)).as("inspected").isTrue();
    assertThatDigestMatches(batches, story);

    // All but the last entry, which is the digest.
    List<Disk.Change> restored =
        Backups.entriesOf(Shards.DEFAULT, "count", batches, CrowdedStory.CHECKSUM_KEY);
    LoadedReplica afterRestore =
        load(
            restored.subList(0, restored.size() - 1).stream()
                .map(it -> ((Disk.Put) it).value())
                .toList());
    assertThatNothingSplitsATransaction(afterRestore.pages().batches());

    for (LoadedReplica source : List.of(load(batches), afterRestore)) {
      assertThat(source.replica().digest()).isEqualTo(story.home.digest());
      var node = new StoryReplica(CHECKSUM);
      var laptop = new History();
      var assembler = new TransactionAssembler(laptop);
      // The line breaks after one chunk, then after two more, and so on.
      for (int most = 1; !laptop.version().equals(story.home.saved().version()); most++) {
        assertThat(most).isLessThan(100);
        for (byte[] chunk : download(source, laptop.version().union(assembler.reach()), most)) {
          laptop.applyPage(chunk, Protocol.MAX_BATCH_WEIGHT, assembler);
        }
        for (byte[] chunk : download(source, node.received(), most)) {
          assertThat(Batch.decode(chunk, Protocol.MAX_BATCH_WEIGHT)).allMatch(node::addSaved);
        }
      }
      assertThat(new Replica(laptop).text().equals(text)).as("downloaded").isTrue();
      assertThat(node.digest()).isEqualTo(story.home.digest());
      assertThat(assembler.sizeBytes() + node.arrivingBytes()).isZero();
    }
    assertThatAGuestTakes(List.of(load(batches), afterRestore), story);
  }

  /// The sources cut their pages differently, and the guest changes between them as lines break.
  private static void assertThatAGuestTakes(List<LoadedReplica> sources, CrowdedStory story) {
    var guest = new StoryReplica(CHECKSUM);
    var pages = new SnapshotPages(guest);
    for (int most = 1; !guest.saved().version().equals(story.home.saved().version()); most++) {
      assertThat(most).isLessThan(100);
      for (Reply.Chunk chunk : chunksOf(sources.get(most % 2), guest.received(), most)) {
        if (!chunk.page() || !pages.load(chunk.batch(), chunk.tags())) {
          assertThat(Batch.decode(chunk.batch(), Protocol.MAX_BATCH_WEIGHT))
              .allMatch(guest::addSaved);
        }
        guest.checkInvariants();
      }
      while (most % 3 > 0 && !pages.endsAtPage()) {
        pages.add(SnapshotPages.Page.pack(pages.tail()));
      }
    }
    assertThat(guest.digest()).isEqualTo(story.home.digest());
    assertThat(guest.saved().weight()).isEqualTo(story.home.saved().weight());
    assertThat(Replica.load(pages.batches()).text().equals(story.written.text())).isTrue();
  }

  private static void assertThatDigestMatches(List<byte[]> batches, CrowdedStory story) {
    var packed = new PackedStory("count", story.home.digest(), Optional.empty(), batches);
    assertThat(PackedStories.matchesDigest(packed, CHECKSUM)).isTrue();
  }

  private static void assertThatNothingSplitsATransaction(List<byte[]> batches) {
    List<Edit> edits =
        batches.stream().flatMap(it -> Batch.decode(it, Integer.MAX_VALUE).stream()).toList();
    for (int from = 0, to; from < edits.size(); from = to) {
      to = Transactions.endIndex(edits, from);
      assertThat(Transactions.isWhole(edits.subList(from, to))).isTrue();
    }
  }

  private static LoadedReplica load(List<byte[]> batches) {
    var entries =
        PackedStories.changes(
                Shards.DEFAULT, new PackedStory("count", 0, Optional.empty(), batches))
            .stream()
            .limit(batches.size())
            .map(it -> new Disk.Entry(((Disk.Put) it).key(), ((Disk.Put) it).value()));
    var reservation = new HeapReservation(new HeapBudget(1L << 30));
    return LoadedReplica.read(entries.iterator(), CHECKSUM, reservation, 0).orElseThrow();
  }

  private static List<byte[]> download(LoadedReplica source, Version has, int mostChunks) {
    return chunksOf(source, has, mostChunks).stream().map(Reply.Chunk::batch).toList();
  }

  private static List<Reply.Chunk> chunksOf(LoadedReplica source, Version has, int mostChunks) {
    var catchUp = new CatchUp(source.replica().saved(), source.pages(), has, null);
    var chunks = new ArrayList<Reply.Chunk>();
    while (!catchUp.isDone() && chunks.size() < mostChunks) {
      chunks.add(catchUp.next(1));
    }
    return chunks;
  }
}
