package org.quillhouse.sync.node.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.quillhouse.sync.ChangeTime;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.protocol.DiskProgress;
import org.quillhouse.sync.protocol.NewcomerStage;
import org.quillhouse.sync.protocol.ValueCodecs;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.edit.Author;

/// What is where on a node's [Disk].
///
/// ```text
/// n FACT name                       what the node knows of itself and the cluster: see Fact
/// d shard bucket story              the story's digest, then a 1 for a quarantine, or else a 2 for a log
/// s position story 0 SECTION index  its edits, as batches in an order in which they apply
/// x position story 0 time           edits that were set aside (R5), kept for an operator to read
/// u time key                        the entries of a story that did not load (R4), likewise
/// p story                           no file of this node has the words of that purged story
/// r                                 the last rebuild of shards, kept by the process around the node
/// ```
///
/// A shard and a position (see [Shards]) take two bytes each.
public final class DiskLayout {
  /// The kinds of record that a node reads when it starts. Their order is part of the format.
  public enum Fact {
    PROGRESS,
    LOST_DISK,
    MEMBERS,
    PEER_PROGRESS,
    PLACEMENT,
    COMPLETE,
    EARLIER_INCARNATIONS,
    COPIED_FOLDER,
    JOINING,
    NEVER_VOTED,
    UNVERIFIED_FOLDER,
    PEER_CLOCKS,
    NEWCOMER_STAGE,
    JOINING_IN_DOUBT,
    WITNESSES,
    WITNESS_OF,
    COVERED,
    SEEN_WHOLE,
    JOINING_MAY_BE_CLEARED,
    PROGRESS_TRAIL,
    NOTED_ARCHIVING
  }

  /// How far a shard's completion record can be trusted (R16). The order is part of the format.
  public enum Trust {
    TRUSTED,
    RESTORED,
    UNVERIFIED
  }

  /// The parts of a stored story. Pages and the tail are its snapshot, and hold only saved edits.
  public enum Section {
    PAGE,
    TAIL,
    LOG,

    /// Not a batch, but the list of quarantined authors (R5). Most stories have none.
    QUARANTINED,

    /// Not a batch, but how far some authors are pledged (R5). The highest count for each holds.
    PLEDGED,

    /// Not a batch, but the [ChangeTime] of the last change. A restored or older story has none.
    CHANGED
  }

  /// Is told what a write means for the stories.
  public interface Observer {
    /// The digest is the same as before if only the form of the story has changed.
    void onStoryWritten(String story, long digest);

    void onShardDeleted(int shard);
  }

  private static final byte[] NOTHING = {};
  private static final List<Section> SECTIONS = List.of(Section.values());

  // What follows a digest, for each [StoryForm] but the quiet one.
  private static final byte MARK_OF_DISPUTED = 1;
  private static final byte MARK_OF_LOGGED = 2;

  /// The length of a [#bucketPrefix].
  private static final int BUCKET_BYTES = 4;

  /// What comes before and after the story's id in the key of a [#batch].
  private static final int POSITION_BYTES = 3;

  private static final int SUFFIX_BYTES = 2 + Integer.BYTES;

  private DiskLayout() {}

  /// What `init` puts on a founder's disk: with no stories yet, all its shards are complete (R11).
  public static List<Disk.Change> firstCompletions(
      String node, Shards shards, List<Member> founders) {
    return Placement.first(shards, founders).stream()
        .filter(placement -> placement.hasHome(node))
        .<Disk.Change>map(placement -> complete(placement.shard(), 0))
        .toList();
  }

  /// @param incarnation the one that became complete by catching up with two sources, or 0
  public static Disk.Put complete(int shard, long incarnation) {
    return completion(shard, Trust.TRUSTED, incarnation);
  }

  public static Disk.Put restored(int shard) {
    return completion(shard, Trust.RESTORED, 0);
  }

  public static Disk.Put unverified(int shard, long incarnation) {
    return completion(shard, Trust.UNVERIFIED, incarnation);
  }

  /// Records that this incarnation has asked to join the shard by the placement `number`.
  public static Disk.Put joining(int shard, int number, long incarnation, boolean wasEmpty) {
    return put(
        fact(Fact.JOINING, shard),
        out -> {
          out.writeVarint(number);
          out.writeVarint(incarnation);
          out.writeBoolean(wasEmpty);
        });
  }

  public static Disk.Put newcomerStage(int shard, NewcomerStage stage) {
    return put(fact(Fact.NEWCOMER_STAGE, shard), out -> out.writeVarint(stage.ordinal()));
  }

  /// The node's present witnesses come last, after any lists that have yet to witness that (R18).
  public static Disk.Put witnessLists(List<List<String>> lists) {
    return put(
        fact(Fact.WITNESSES),
        out ->
            ValueCodecs.writeList(
                out,
                lists,
                (_, names) -> ValueCodecs.writeList(out, names, ByteWriter::writeString)));
  }

  /// Records that all three homes were complete under the placement `number` (R18).
  public static Disk.Put seenWhole(int shard, int number) {
    return put(fact(Fact.SEEN_WHOLE, shard), out -> out.writeVarint(number));
  }

  /// Records that this home knew the story to be archived, and had all its own votes (R23).
  public static Disk.Put notedArchiving(int shard, String story) {
    return put(fact(Fact.NOTED_ARCHIVING, story), out -> out.writeVarint(shard));
  }

  static Disk.Put progressTrail(int place, DiskProgress progress) {
    return put(fact(Fact.PROGRESS_TRAIL, place), out -> ValueCodecs.writeProgress(out, progress));
  }

  public static Disk.Put peerClocks(String peer, ClockPair pair) {
    return put(
        fact(Fact.PEER_CLOCKS, peer),
        out -> {
          out.writeLong(pair.ownMillis());
          ValueCodecs.writeClocks(out, pair.theirs());
        });
  }

  /// Records that this node has lost a disk at some time, so that it never counts as fresh (R11).
  public static Disk.Put lostDisk() {
    return new Disk.Put(fact(Fact.LOST_DISK), NOTHING);
  }

  public static byte[] completionKey(int shard) {
    return fact(Fact.COMPLETE, shard);
  }

  /// A disk with no entries under this prefix claims nothing, so it cannot be too old.
  public static byte[] factsPrefix() {
    return new byte[] {'n'};
  }

  /// What to write to a copied folder before its node starts (R16).
  public static Disk.Put copiedFolder() {
    return new Disk.Put(fact(Fact.COPIED_FOLDER), NOTHING);
  }

  /// The same for a folder that may be from a snapshot of its disk, which would not show.
  public static Disk.Put unverifiedFolder() {
    return new Disk.Put(fact(Fact.UNVERIFIED_FOLDER), NOTHING);
  }

  /// What to write to a store that has lost its latest writes. It keeps its stories, but claims no
  /// more than an empty disk does (R11).
  public static List<Disk.Change> lostWrites() {
    return List.of(
        lostDisk(),
        deleteAll(Fact.COMPLETE),
        deleteAll(Fact.JOINING),
        deleteAll(Fact.NEVER_VOTED),
        deleteAll(Fact.NEWCOMER_STAGE),
        deleteAll(Fact.WITNESS_OF),
        deleteAll(Fact.COVERED));
  }

  /// Moves a story's entries to where nothing reads or deletes them.
  public static List<Disk.Change> moveAside(List<Disk.Entry> entries, long epochMillis) {
    var changes = new ArrayList<Disk.Change>();
    for (Disk.Entry entry : entries) {
      ByteBuffer key = ByteBuffer.allocate(1 + Long.BYTES + entry.key().length);
      key.put((byte) 'u').putLong(epochMillis).put(entry.key());
      changes.add(new Disk.Put(key.array(), entry.value()));
      changes.add(new Disk.Delete(entry.key()));
    }
    return changes;
  }

  /// Takes away what an unfinished restore left.
  public static List<Disk.Change> noStories() {
    return List.of(
        new Disk.DeleteRange(new byte[] {'d'}, new byte[] {'d' + 1}),
        new Disk.DeleteRange(new byte[] {'s'}, new byte[] {'s' + 1}));
  }

  /// Deletes all that is stored of a story, but for its digest.
  public static Disk.Change noEditsOf(String story) {
    return new Disk.DeleteRange(storyPrefix(story), keyAfter(story));
  }

  /// A disk has entries under this prefix from the first time that its node runs.
  public static byte[] signOfLife() {
    return fact(Fact.PROGRESS);
  }

  /// Whether a peer's disk remembers more of `node` than that node's own has. Each is given by its
  /// entries under [#factsPrefix].
  public static boolean remembersMore(List<Disk.Entry> peer, String node, List<Disk.Entry> own) {
    DiskProgress remembered = NodeMetadata.read(peer.iterator()).peerProgress().get(node);
    return remembered != null
        && remembered.compareTo(NodeMetadata.read(own.iterator()).progress()) > 0;
  }

  public static byte[] storyPrefix(String story) {
    return keyOf('s', story, 0).array();
  }

  /// A key between the story's last and the next story's first.
  public static byte[] keyAfter(String story) {
    return keyOf('s', story, 1).put((byte) 0xff).array();
  }

  static byte[] firstStoryKey(Shards shards, int shard) {
    return prefix('s', shards.firstPositionOf(shard));
  }

  static String storyOfBatch(byte[] key) {
    return new String(key, POSITION_BYTES, key.length - POSITION_BYTES - SUFFIX_BYTES, UTF_8);
  }

  /// All of a story's edits, saved or not, from the entries under its [#storyPrefix].
  public static List<byte[]> batches(Iterator<Disk.Entry> entries) {
    var batches = new ArrayList<byte[]>();
    entries.forEachRemaining(entry -> {
      if (holdsEdits(entry.key())) {
        batches.add(entry.value());
      }
    });
    return batches;
  }

  /// The authors that are quarantined in a story, from the entries under its [#storyPrefix].
  public static List<Author> quarantined(List<Disk.Entry> entries) {
    return entries.stream()
        .filter(entry -> sectionOf(entry.key()) == Section.QUARANTINED)
        .map(entry -> ValueCodecs.readList(new ByteReader(entry.value()), ByteReader::readAuthor))
        .flatMap(List::stream)
        .toList();
  }

  public static Disk.Put changeTime(String story, ChangeTime time) {
    return put(batch(story, Section.CHANGED, 0), out -> ValueCodecs.writeTime(out, time));
  }

  /// What an entry under a [#storyPrefix] holds, if that is a [#changeTime].
  public static Optional<ChangeTime> changeTimeIn(Disk.Entry entry) {
    return sectionOf(entry.key()) == Section.CHANGED
        ? Optional.of(ValueCodecs.readTime(new ByteReader(entry.value())))
        : Optional.empty();
  }

  /// Whether the value of this key, under a [#storyPrefix], is a batch.
  public static boolean holdsEdits(byte[] key) {
    return sectionOf(key).compareTo(Section.QUARANTINED) < 0;
  }

  public static byte[] allDigestsPrefix() {
    return new byte[] {'d'};
  }

  public static byte[] digestsPrefix(int shard) {
    return prefix('d', shard);
  }

  /// Each story's digest, from the entries under a [#digestsPrefix].
  public static Map<String, Long> digests(Iterator<Disk.Entry> entries) {
    var digests = new LinkedHashMap<String, Long>();
    entries.forEachRemaining(entry -> digests.put(storyOf(entry), digestOf(entry)));
    return digests;
  }

  public static void explain(List<Disk.Change> changes, Observer observer) {
    for (Disk.Change change : changes) {
      if (change instanceof StoryWrite write) {
        observer.onStoryWritten(write.keys().story(), write.digest());
      } else if (change instanceof Disk.Put(byte[] key, byte[] value) && key[0] == 'd') {
        var entry = new Disk.Entry(key, value);
        observer.onStoryWritten(storyOf(entry), digestOf(entry));
      } else if (change instanceof Disk.DeleteRange(byte[] from, byte[] _) && from[0] == 'd') {
        observer.onShardDeleted(shardOf(from));
      }
    }
  }

  public static byte[] batch(String story, Section section, int index) {
    return keyOf('s', story, 1 + Integer.BYTES).put((byte) section.ordinal()).putInt(index).array();
  }

  public static Section sectionOf(byte[] batchKey) {
    return Section.values()[batchKey[batchKey.length - 1 - Integer.BYTES]];
  }

  /// The section and the index of a [#batch], as one number that sorts as the keys do.
  static long placeOf(byte[] batchKey) {
    var end = ByteBuffer.wrap(batchKey, batchKey.length - 1 - Integer.BYTES, 1 + Integer.BYTES);
    return (long) Byte.toUnsignedInt(end.get()) << Integer.SIZE
        | Integer.toUnsignedLong(end.getInt());
  }

  static byte[] keyAt(String story, long place) {
    return keyOf('s', story, 1 + Integer.BYTES)
        .put((byte) (place >> Integer.SIZE))
        .putInt((int) place)
        .array();
  }

  static Optional<Section> sectionAt(long place) {
    long section = place >>> Integer.SIZE;
    return section < SECTIONS.size() ? Optional.of(SECTIONS.get((int) section)) : Optional.empty();
  }

  static boolean areOfOneStory(byte[] batchKey, byte[] other) {
    int end = batchKey.length - SUFFIX_BYTES;
    return other.length == batchKey.length && Arrays.equals(batchKey, 0, end, other, 0, end);
  }

  public static byte[] setAside(String story, long epochMillis) {
    return keyOf('x', story, Long.BYTES).putLong(epochMillis).array();
  }

  /// The story of a key that has some of its contents: stored, set aside or moved aside.
  public static Optional<String> storyIn(byte[] key) {
    if (key[0] != 's' && key[0] != 'x' && key[0] != 'u') {
      return Optional.empty();
    }
    int from = storyKeyAt(key) + POSITION_BYTES;
    int to = from;
    while (key[to] != 0) {
      to++;
    }
    return Optional.of(new String(key, from, to - from, UTF_8));
  }

  /// Whether [#storyIn] may give an internal story, or one at any of these positions. It allocates
  /// nothing.
  public static boolean mayBeInternalOrAt(byte[] key, BitSet positions) {
    return key[0] == 's'
        ? key[POSITION_BYTES] == Names.INTERNAL.charAt(0)
            || positions.get((key[1] & 0xff) << 8 | (key[2] & 0xff))
        : key[0] == 'x' || key[0] == 'u';
  }

  /// Whether the value of a key that has a [#storyIn] it is a batch.
  public static boolean isBatch(byte[] key) {
    return key[0] == 'x' || holdsEdits(key);
  }

  /// Of all the entries that were set aside or moved aside.
  public static List<byte[]> asidePrefixes() {
    return List.of(new byte[] {'u'}, new byte[] {'x'});
  }

  public static byte[] purgedKey(String story) {
    return join(new byte[] {'p'}, story);
  }

  private static int storyKeyAt(byte[] key) {
    return key[0] == 'u' ? 1 + Long.BYTES : 0;
  }

  public static byte[] bucketPrefix(int shard, int bucket) {
    return ByteBuffer.allocate(BUCKET_BYTES).put(digestsPrefix(shard)).put((byte) bucket).array();
  }

  public static Disk.Put digest(Shards shards, String story, long digest) {
    return new Disk.Put(digestKey(shards, story), digestValue(digest, StoryForm.QUIET));
  }

  public static byte[] digestKey(Shards shards, String story) {
    return join(bucketPrefix(shards.of(story), shards.bucketOf(story)), story);
  }

  public static byte[] digestValue(long digest, StoryForm form) {
    var out = new ByteWriter(Long.BYTES + (form == StoryForm.QUIET ? 0 : 1));
    writeDigest(out, digest, form);
    return out.toBytes();
  }

  static void writeDigest(ByteWriter out, long digest, StoryForm form) {
    out.writeLong(digest);
    if (form != StoryForm.QUIET) {
      out.writeByte(form == StoryForm.LOGGED ? MARK_OF_LOGGED : MARK_OF_DISPUTED);
    }
  }

  static StoryForm formOf(Disk.Entry digest) {
    if (digest.value().length == Long.BYTES) {
      return StoryForm.QUIET;
    }
    return digest.value()[Long.BYTES] == MARK_OF_LOGGED ? StoryForm.LOGGED : StoryForm.DISPUTED;
  }

  static int shardOf(byte[] digestKey) {
    return ByteBuffer.wrap(digestKey).getShort(1);
  }

  public static String storyOf(Disk.Entry digest) {
    return new String(digest.key(), BUCKET_BYTES, digest.key().length - BUCKET_BYTES, UTF_8);
  }

  static long digestOf(Disk.Entry digest) {
    return ByteBuffer.wrap(digest.value()).getLong();
  }

  public static List<Disk.Change> deleteShard(Shards shards, int shard) {
    return List.of(
        new Disk.DeleteRange(digestsPrefix(shard), digestsPrefix(shard + 1)),
        new Disk.DeleteRange(firstStoryKey(shards, shard), firstStoryKey(shards, shard + 1)));
  }

  public static byte[] fact(Fact fact) {
    return fact(fact, "");
  }

  public static byte[] fact(Fact fact, int shard) {
    return fact(fact, Integer.toString(shard));
  }

  public static byte[] fact(Fact fact, String name) {
    return join(new byte[] {'n', (byte) fact.ordinal()}, name);
  }

  static Fact factOf(byte[] key) {
    return Fact.values()[key[1]];
  }

  static String nameOf(byte[] factKey) {
    return new String(factKey, 2, factKey.length - 2, UTF_8);
  }

  public static Disk.Put put(byte[] key, Consumer<ByteWriter> value) {
    var out = new ByteWriter();
    value.accept(out);
    return new Disk.Put(key, out.toBytes());
  }

  private static Disk.Put completion(int shard, Trust trust, long incarnation) {
    return put(
        completionKey(shard),
        out -> {
          out.writeVarint(trust.ordinal());
          out.writeVarint(incarnation);
        });
  }

  private static Disk.Change deleteAll(Fact fact) {
    return new Disk.DeleteRange(fact(fact), new byte[] {'n', (byte) (fact.ordinal() + 1)});
  }

  private static byte[] prefix(char space, int number) {
    return new byte[] {(byte) space, (byte) (number >> 8), (byte) number};
  }

  private static ByteBuffer keyOf(char space, String story, int moreBytes) {
    byte[] name = story.getBytes(UTF_8);
    return ByteBuffer.allocate(4 + name.length + moreBytes)
        .put(prefix(space, Shards.positionOf(story)))
        .put(name)
        .put((byte) 0);
  }

  static byte[] join(byte[] prefix, String name) {
    byte[] suffix = name.getBytes(UTF_8);
    byte[] key = Arrays.copyOf(prefix, prefix.length + suffix.length);
    System.arraycopy(suffix, 0, key, prefix.length, suffix.length);
    return key;
  }
}
