package org.quillhouse.sync.node.storage;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.protocol.DiskProgress;
import org.quillhouse.sync.protocol.NewcomerStage;
import org.quillhouse.sync.protocol.ValueCodecs;
import org.quillhouse.text.codec.ByteReader;

/// What a node reads of itself and the cluster when it starts. An empty disk gives the defaults.
public final class NodeMetadata {
  private DiskProgress progress = DiskProgress.NONE;
  private List<DiskProgress> earlierIncarnations = List.of();
  private final Map<DiskProgress, Integer> progressTrail = new HashMap<>();
  private boolean lostDisk;
  private boolean copiedFolder;
  private boolean unverifiedFolder;
  private List<Member> members = List.of();
  private final Map<String, DiskProgress> peerProgress = new TreeMap<>();
  private final Map<String, ClockPair> peerClocks = new TreeMap<>();
  private final Map<Integer, Placement> placements = new HashMap<>();
  private final Map<Integer, Long> completedIn = new HashMap<>();
  private final Map<Integer, DiskLayout.Trust> trust = new HashMap<>();
  private final Map<Integer, Integer> joining = new HashMap<>();
  private final Map<Integer, Long> proposedIn = new HashMap<>();
  private final Set<Integer> proposedEmpty = new HashSet<>();
  private final Set<Integer> neverVoted = new HashSet<>();
  private final Set<Integer> joiningInDoubt = new HashSet<>();
  private final Set<Integer> joiningMayBeCleared = new HashSet<>();
  private final Map<Integer, NewcomerStage> newcomerStages = new HashMap<>();
  private List<List<String>> witnessLists = List.of();
  private final Set<String> witnessOf = new HashSet<>();
  private final Set<Integer> covered = new HashSet<>();
  private final Map<Integer, Integer> seenWhole = new HashMap<>();
  private final Map<Integer, List<String>> notedArchivings = new HashMap<>();

  private NodeMetadata() {}

  public static NodeMetadata read(Iterator<Disk.Entry> entries) {
    var metadata = new NodeMetadata();
    entries.forEachRemaining(metadata::add);
    return metadata;
  }

  public DiskProgress progress() {
    return progress;
  }

  Map<DiskProgress, Integer> progressTrail() {
    return progressTrail;
  }

  public List<DiskProgress> earlierIncarnations() {
    return earlierIncarnations;
  }

  public boolean lostDisk() {
    return lostDisk;
  }

  public boolean copiedFolder() {
    return copiedFolder;
  }

  public boolean unverifiedFolder() {
    return unverifiedFolder;
  }

  public List<Member> members() {
    return members;
  }

  /// How far each peer's disk had got when this node last heard of it (R11).
  public Map<String, DiskProgress> peerProgress() {
    return Collections.unmodifiableMap(peerProgress);
  }

  public Map<String, ClockPair> peerClocks() {
    return Collections.unmodifiableMap(peerClocks);
  }

  /// Empty while the shard has its first placement.
  public Optional<Placement> placement(int shard) {
    return Optional.ofNullable(placements.get(shard));
  }

  public boolean isComplete(int shard) {
    return completedIn.containsKey(shard);
  }

  /// The incarnation that completed the shard, or 0.
  public long completedIn(int shard) {
    return completedIn.getOrDefault(shard, 0L);
  }

  /// For a shard that [#isComplete].
  public DiskLayout.Trust trustOf(int shard) {
    return Objects.requireNonNull(trust.get(shard));
  }

  /// The number of the placement by which this node asked to join the shard, or 0.
  public int proposed(int shard) {
    return joining.getOrDefault(shard, 0);
  }

  /// The incarnation that asked.
  public long proposedIn(int shard) {
    return proposedIn.getOrDefault(shard, 0L);
  }

  /// Whether it had nothing of the shard when it asked.
  public boolean proposedEmpty(int shard) {
    return proposedEmpty.contains(shard);
  }

  /// Whether this node joined the shard on this disk, and has cast no vote in it since (R13).
  public boolean hasNeverVoted(int shard) {
    return neverVoted.contains(shard);
  }

  /// Whether the disk may have gone back to a snapshot since it asked to join (R16).
  public boolean isJoiningInDoubt(int shard) {
    return joiningInDoubt.contains(shard);
  }

  /// Whether the node has kept its witnesses since that doubt began (R18).
  public boolean mayJoiningBeCleared(int shard) {
    return joiningMayBeCleared.contains(shard);
  }

  /// What this node, as one of the shard's old homes, has recorded of its newest (R13).
  public NewcomerStage newcomerStage(int shard) {
    return newcomerStages.getOrDefault(shard, NewcomerStage.COMPLETE);
  }

  /// See [DiskLayout#witnessLists]. Empty if the node has never had witnesses.
  public List<List<String>> witnessLists() {
    return witnessLists;
  }

  /// Whether [#peerProgress] goes back to a time when that peer's disk was known to be current.
  public boolean isWitnessOf(String peer) {
    return witnessOf.contains(peer);
  }

  /// Whether both other homes have all that this home lost, or that its predecessor had (R19).
  public boolean isCovered(int shard) {
    return covered.contains(shard);
  }

  /// The number of the last placement under which this node saw three complete homes, or else 1.
  public int seenWhole(int shard) {
    return seenWhole.getOrDefault(shard, 1);
  }

  /// See [DiskLayout#notedArchiving].
  public List<String> notedArchivings(int shard) {
    return notedArchivings.getOrDefault(shard, List.of());
  }

  private void add(Disk.Entry entry) {
    var in = new ByteReader(entry.value());
    String name = DiskLayout.nameOf(entry.key());
    switch (DiskLayout.factOf(entry.key())) {
      case PROGRESS -> progress = ValueCodecs.readProgress(in);
      case PROGRESS_TRAIL -> progressTrail.put(ValueCodecs.readProgress(in), Integer.valueOf(name));
      case EARLIER_INCARNATIONS ->
          earlierIncarnations = ValueCodecs.readList(in, ValueCodecs::readProgress);
      case LOST_DISK -> lostDisk = true;
      case COPIED_FOLDER -> copiedFolder = true;
      case UNVERIFIED_FOLDER -> unverifiedFolder = true;
      case JOINING -> {
        joining.put(Integer.valueOf(name), in.readInt());
        proposedIn.put(Integer.valueOf(name), in.readVarint());
        if (in.readBoolean()) {
          proposedEmpty.add(Integer.valueOf(name));
        }
      }
      case NEVER_VOTED -> neverVoted.add(Integer.valueOf(name));
      case JOINING_IN_DOUBT -> joiningInDoubt.add(Integer.valueOf(name));
      case JOINING_MAY_BE_CLEARED -> joiningMayBeCleared.add(Integer.valueOf(name));
      case NEWCOMER_STAGE ->
          newcomerStages.put(Integer.valueOf(name), NewcomerStage.values()[in.readInt()]);
      case WITNESSES ->
          witnessLists =
              ValueCodecs.readList(in, _ -> ValueCodecs.readList(in, ByteReader::readString));
      case WITNESS_OF -> witnessOf.add(name);
      case COVERED -> covered.add(Integer.valueOf(name));
      case SEEN_WHOLE -> seenWhole.put(Integer.valueOf(name), in.readInt());
      case NOTED_ARCHIVING ->
          notedArchivings.computeIfAbsent(in.readInt(), _ -> new ArrayList<>()).add(name);
      case MEMBERS -> members = ValueCodecs.readList(in, ValueCodecs::readMember);
      case PEER_PROGRESS -> peerProgress.put(name, ValueCodecs.readProgress(in));
      case PEER_CLOCKS ->
          peerClocks.put(name, new ClockPair(in.readLong(), ValueCodecs.readClocks(in)));
      case PLACEMENT -> placements.put(Integer.valueOf(name), ValueCodecs.readPlacement(in));
      case COMPLETE -> {
        trust.put(Integer.valueOf(name), DiskLayout.Trust.values()[in.readInt()]);
        completedIn.put(Integer.valueOf(name), in.readVarint());
      }
    }
    in.expectEnd();
  }
}
