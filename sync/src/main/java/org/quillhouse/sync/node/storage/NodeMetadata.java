package org.quillhouse.sync.node.storage;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.protocol.DiskProgress;
import org.quillhouse.sync.protocol.ValueCodecs;
import org.quillhouse.text.codec.ByteReader;

/// What a node reads of itself and the cluster when it starts. An empty disk gives the defaults.
public final class NodeMetadata {
  public DiskProgress progress = DiskProgress.NONE;
  public List<DiskProgress> earlierIncarnations = List.of();
  public boolean lostDisk;
  public boolean copiedFolder;
  public List<Member> members = List.of();
  public final Map<String, DiskProgress> peerProgress = new TreeMap<>();
  public final Map<Integer, Placement> placements = new HashMap<>();
  public final Set<Integer> complete = new HashSet<>();
  public final Set<Integer> restored = new HashSet<>();

  /// For each shard that this node has asked to join, the number of the placement that it proposed.
  public final Map<Integer, Integer> joining = new HashMap<>();

  public static NodeMetadata read(Iterator<Disk.Entry> entries) {
    var metadata = new NodeMetadata();
    entries.forEachRemaining(metadata::add);
    return metadata;
  }

  private void add(Disk.Entry entry) {
    var in = new ByteReader(entry.value());
    String name = DiskLayout.nameOf(entry.key());
    switch (DiskLayout.factOf(entry.key())) {
      case PROGRESS -> progress = ValueCodecs.readProgress(in);
      case EARLIER_INCARNATIONS ->
          earlierIncarnations = ValueCodecs.readList(in, ValueCodecs::readProgress);
      case LOST_DISK -> lostDisk = true;
      case COPIED_FOLDER -> copiedFolder = true;
      case JOINING -> joining.put(Integer.valueOf(name), in.readInt());
      case MEMBERS -> members = ValueCodecs.readList(in, ValueCodecs::readMember);
      case PEER_PROGRESS -> peerProgress.put(name, ValueCodecs.readProgress(in));
      case PLACEMENT -> placements.put(Integer.valueOf(name), ValueCodecs.readPlacement(in));
      case COMPLETE -> {
        complete.add(Integer.valueOf(name));
        if (entry.value().length > 0 && in.readByte() == DiskLayout.RESTORED_MARK[0]) {
          restored.add(Integer.valueOf(name));
        }
      }
    }
    in.expectEnd();
  }
}
