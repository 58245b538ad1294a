package org.quillhouse.sync.node.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.node.replica.HeapReservation;
import org.quillhouse.sync.node.replica.LoadedReplica;
import org.quillhouse.sync.node.replica.StoryReplica;
import org.quillhouse.sync.node.storage.DiskLayout.Section;
import org.quillhouse.sync.node.storage.StoryMerge.NoWrite;
import org.quillhouse.sync.protocol.ClusterReply;
import org.quillhouse.sync.protocol.Completeness;
import org.quillhouse.sync.protocol.ReplyCodec;
import org.quillhouse.sync.protocol.StoredStory;
import org.quillhouse.sync.protocol.ValueCodecs;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.Version;

/// One disk gets what another has of a story, as bytes (R12).
class StoryMergeTest {
  private static final String STORY = "verdict";
  private static final Shards SHARDS = new Shards(16);
  private static final Checksum CHECKSUM = new Checksum(7);
  private static final Author ANA = new Author("ana", 1);
  private static final Author BEN = new Author("ben", 1);
  private static final List<Edit> NONE = List.of();

  static LongStream seeds() {
    return LongStream.range(0, 200);
  }

  /// Each disk has some beginning of each of two authors' typing, of which some is in its snapshot.
  @ParameterizedTest
  @MethodSource("seeds")
  void theDiskEndsWithAllThatEitherHadAndCallsSavedOnlyWhatOneDid(long seed) {
    var random = new SplittableRandom(seed);
    MemoryDisk own = someOf(random);
    MemoryDisk source = someOf(random);
    StoryReplica had = own.load();
    StoryReplica theirs = source.load();
    Version savedHere = had.saved().version();
    Version savedThere = theirs.saved().version();
    boolean lacksAny = Stream.of(ANA, BEN).anyMatch(it -> had.count(it) < theirs.count(it));

    StoryMerge.Outcome outcome = own.take(source, true);

    if (!lacksAny) {
      assertThat(outcome).isEqualTo(NoWrite.NOTHING_NEW);
    } else if (!savedHere.covers(savedThere) && !savedThere.covers(savedHere)) {
      assertThat(outcome).isEqualTo(NoWrite.MUST_BE_LOADED);
    } else {
      StoryReplica merged = own.load();
      assertThat(merged.saved().version()).isEqualTo(savedHere.union(savedThere));
      assertThat(List.of(ANA, BEN))
          .allMatch(it -> merged.count(it) == Math.max(had.count(it), theirs.count(it)));
      assertThat(PackedStories.digestOf(own, SHARDS, STORY)).isEqualTo(merged.digest());
    }
  }

  /// The two disks got the authors' keys in different orders, and cut their pages elsewhere. In one
  /// seed of three, one disk has another letter for one id.
  @ParameterizedTest
  @MethodSource("seeds")
  void onlyWhatTheDiskLacksIsSentAndItEndsWithAllThatEitherHad(long seed) {
    var random = new SplittableRandom(seed);
    String words = "The jury finds him not guilty";
    int forged = random.nextInt(3 * words.length());
    String rival =
        forged < words.length()
            ? new StringBuilder(words).replace(forged, forged + 1, "#").toString()
            : words;
    MemoryDisk source = pagedPartOf(random, words);
    MemoryDisk own = pagedPartOf(random, rival);
    MemoryDisk twin = own.copy();
    Version has = own.load().saved().version();

    StoredStory sent = StoredStories.readLacking(source, SHARDS, STORY, has, 0, Integer.MAX_VALUE);
    var outcome = own.apply(new StoryMerge(SHARDS, CHECKSUM, true).onto(own, sent, _ -> true));

    assertThat(sent.parts().stream().flatMap(it -> Batch.decode(it.bytes(), 1 << 20).stream()))
        .allMatch(edit -> edit.number() >= has.count(edit.author()));
    StoryReplica had = twin.load();
    StoryReplica theirs = source.load();
    StoryReplica merged = own.load();
    assertThat(PackedStories.digestOf(own, SHARDS, STORY)).isEqualTo(merged.digest());
    if (forged < Math.min(had.count(ANA), theirs.count(ANA))) {
      assertThat(outcome).isIn(NoWrite.MUST_COME_WHOLE, NoWrite.MUST_BE_LOADED);
    } else if (outcome instanceof StoryMerge.Write) {
      assertThat(merged.saved().version()).isEqualTo(has.union(theirs.saved().version()));
      assertThat(List.of(ANA, BEN))
          .allMatch(it -> merged.count(it) == Math.max(had.count(it), theirs.count(it)));
    } else {
      assertThat(outcome).as("what a whole copy comes to").isEqualTo(twin.take(source, true));
    }
  }

  @Test
  void nothingIsDoneWithoutRoomForTheDisksOwnCopy() {
    List<Edit> words = typed(ANA, "Guilty");
    MemoryDisk own = disk(words.subList(0, 2), NONE);
    StoredStory sent = disk(words, NONE).read().getFirst();

    assertThat(new StoryMerge(SHARDS, CHECKSUM, true).onto(own, sent, _ -> false))
        .isEqualTo(NoWrite.NOT_NOW);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aDamagedMessageIsRefusedOrGivesTheSameStory(long seed) {
    var random = new SplittableRandom(seed);
    MemoryDisk source = disk(typed(ANA, "Not guilty"), typed(BEN, "on all counts"));
    byte[] message =
        ReplyCodec.encode(
            new ClusterReply.Range(1, 1, Completeness.COMPLETE, Optional.empty(), source.read()));
    message[random.nextInt(message.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    var own = new MemoryDisk();

    try {
      if (ReplyCodec.decode(message) instanceof ClusterReply.Range range) {
        range.stories().stream()
            .filter(it -> it.story().equals(STORY))
            .forEach(
                it -> own.apply(new StoryMerge(SHARDS, CHECKSUM, true).onto(own, it, _ -> true)));
      }
    } catch (MalformedException _) {
      // The connection would end.
    }

    assertThat(own.load().digest()).isIn(0L, source.load().digest());
  }

  @Test
  void aRivalIsLeftToTheStoryInMemory() {
    MemoryDisk own = disk(NONE, typed(ANA, "Guilty"));

    assertThat(own.take(disk(typed(ANA, "Not guilty"), NONE), true))
        .isEqualTo(NoWrite.MUST_BE_LOADED);
    assertThat(own.take(disk(NONE, typed(ANA, "Not")), true)).isEqualTo(NoWrite.MUST_BE_LOADED);
  }

  @Test
  void aQuarantineOnEitherDiskIsLeftToTheStoryInMemory() {
    List<Edit> words = typed(ANA, "Guilty");

    assertThat(new MemoryDisk().take(disk(NONE, words).quarantine(BEN), true))
        .isEqualTo(NoWrite.MUST_BE_LOADED);
    assertThat(disk(NONE, words.subList(0, 1)).quarantine(ANA).take(disk(NONE, words), true))
        .isEqualTo(NoWrite.MUST_BE_LOADED);
  }

  @Test
  void aHomeThatMayTakeNothingUnsavedTakesASnapshotButNoLog() {
    List<Edit> words = typed(ANA, "Guilty");
    MemoryDisk own = disk(NONE, words.subList(0, 1));

    assertThat(new MemoryDisk().take(disk(NONE, words), false)).isEqualTo(NoWrite.MUST_BE_LOADED);
    assertThat(own.take(disk(NONE, words), false)).isEqualTo(NoWrite.MUST_BE_LOADED);
    assertThat(own.take(disk(words, NONE), false)).isInstanceOf(StoryMerge.Write.class);
  }

  @Test
  void theDiskKeepsItsOwnPledgesAndTakesNoneOfTheSources() {
    List<Edit> words = typed(ANA, "Guilty");
    MemoryDisk own = disk(NONE, words.subList(0, 2)).pledge(ANA, 2);

    own.take(disk(NONE, words).pledge(ANA, 6), true);

    assertThat(own.load().count(ANA)).isEqualTo(6);
    assertThat(own.load().get(ANA).pledged()).isEqualTo(2);
  }

  @Test
  void aStoryIsReadInStretchesThatAddUpToIt() {
    MemoryDisk source = disk(typed(ANA, "Not guilty"), typed(BEN, "on all counts"));
    var parts = new ArrayList<StoredStory.Part>();

    StoredStory stretch;
    long from = 0;
    do {
      stretch = StoredStories.readLacking(source, SHARDS, STORY, Version.EMPTY, from, 1);
      from = stretch.nextPlace();
      assertThat(stretch.parts()).hasSize(1);
      parts.addAll(stretch.parts());
    } while (stretch.extent() == StoredStory.Extent.UNFINISHED);

    assertThat(parts).isEqualTo(source.read().getFirst().parts());
  }

  private static MemoryDisk someOf(SplittableRandom random) {
    var snapshot = new ArrayList<Edit>();
    var log = new ArrayList<Edit>();
    for (List<Edit> keys : List.of(typed(ANA, "Guilty"), typed(BEN, "exempt"))) {
      int applied = random.nextInt(1, keys.size() + 1);
      int saved = random.nextInt(applied + 1);
      snapshot.addAll(keys.subList(0, saved));
      log.addAll(keys.subList(saved, applied));
    }
    return disk(snapshot, log);
  }

  private static MemoryDisk pagedPartOf(SplittableRandom random, String anasWords) {
    var disk = new MemoryDisk();
    var unwritten =
        List.of(
            new ArrayDeque<>(typed(ANA, anasWords)),
            new ArrayDeque<>(typed(BEN, "on all of the counts")));
    for (Section section : List.of(Section.PAGE, Section.TAIL, Section.LOG)) {
      int batches = section == Section.TAIL ? 1 : random.nextInt(section == Section.PAGE ? 8 : 3);
      for (int index = 0; index < batches; index++) {
        var batch = new ArrayList<Edit>();
        for (int keys = random.nextInt(1, 8); keys > 0; keys--) {
          Optional.ofNullable(unwritten.get(random.nextInt(2)).poll()).ifPresent(batch::add);
        }
        disk.put(section, index, Batch.pack(batch));
      }
    }
    return disk.withDigest();
  }

  private static List<Edit> typed(Author author, String words) {
    var replica = new Replica();
    var keys = new ArrayList<Edit>();
    for (int at = 0; at < words.length(); at++) {
      keys.add(replica.insert(author, at, words.substring(at, at + 1), 0));
    }
    return keys;
  }

  private static MemoryDisk disk(List<Edit> snapshot, List<Edit> log) {
    var disk = new MemoryDisk();
    if (!snapshot.isEmpty()) {
      disk.put(Section.TAIL, 0, Batch.encode(snapshot));
    }
    for (int index = 0; 3 * index < log.size(); index++) {
      List<Edit> some = log.subList(3 * index, Math.min(3 * index + 3, log.size()));
      disk.put(Section.LOG, index, Batch.encode(some));
    }
    return disk.withDigest();
  }

  private static final class MemoryDisk implements Disk.View {
    private final TreeMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);

    void put(Section section, int index, byte[] value) {
      entries.put(DiskLayout.batch(STORY, section, index), value);
    }

    MemoryDisk copy() {
      var copy = new MemoryDisk();
      copy.entries.putAll(entries);
      return copy;
    }

    MemoryDisk withDigest() {
      Disk.Put digest = DiskLayout.digest(SHARDS, STORY, load().digest());
      entries.put(digest.key(), digest.value());
      return this;
    }

    MemoryDisk quarantine(Author author) {
      var out = new ByteWriter();
      ValueCodecs.writeList(out, List.of(author), ByteWriter::writeAuthor);
      put(Section.QUARANTINED, 0, out.toBytes());
      return withDigest();
    }

    MemoryDisk pledge(Author author, int count) {
      var out = new ByteWriter();
      Version.of(Map.of(author, count)).write(out);
      put(Section.PLEDGED, 0, out.toBytes());
      return this;
    }

    List<StoredStory> read() {
      return StoredStories.read(this, SHARDS, List.of(STORY), Integer.MAX_VALUE);
    }

    StoryMerge.Outcome take(MemoryDisk source, boolean takesUnsaved) {
      return apply(
          new StoryMerge(SHARDS, CHECKSUM, takesUnsaved)
              .onto(this, source.read().getFirst(), _ -> true));
    }

    StoryMerge.Outcome apply(StoryMerge.Outcome outcome) {
      if (outcome instanceof StoryMerge.Write write) {
        for (Disk.Change change : write.changes()) {
          switch (change) {
            case Disk.Puts puts -> throw new AssertionError("a merge makes no " + puts);
            case Disk.Put(byte[] key, byte[] value) -> entries.put(key, value);
            case Disk.Delete(byte[] key) -> entries.remove(key);
            case Disk.DeleteRange(byte[] from, byte[] to) -> entries.subMap(from, to).clear();
          }
        }
      }
      return outcome;
    }

    StoryReplica load() {
      var reservation = new HeapReservation(new HeapBudget(1 << 30));
      return read(
              DiskLayout.storyPrefix(STORY), it -> LoadedReplica.read(it, CHECKSUM, reservation, 0))
          .orElseThrow()
          .replica();
    }

    @Override
    public <T> T read(byte[] from, byte[] to, Function<Iterator<Disk.Entry>, T> decode) {
      return decode.apply(
          entries.subMap(from, to).entrySet().stream()
              .map(it -> new Disk.Entry(it.getKey(), it.getValue()))
              .iterator());
    }

    @Override
    public <T> T read(byte[] prefix, Function<Iterator<Disk.Entry>, T> decode) {
      return read(prefix, DiskLayout.keyAfter(STORY), decode);
    }

    @Override
    public Optional<byte[]> get(byte[] key) {
      return Optional.ofNullable(entries.get(key));
    }
  }
}
