package org.quillhouse.sync.node;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.wire.Parts;
import org.quillhouse.sync.wire.Progress;
import org.quillhouse.text.ByteReader;

/// What a node reads of itself and the cluster when it starts. An empty disk gives the defaults.
final class Facts {
  Progress progress = Progress.NONE;
  List<Progress> earlierRuns = List.of();
  boolean lostDisk;
  boolean copiedFolder;
  List<Member> members = List.of();
  final Map<String, Progress> peerProgress = new TreeMap<>();
  final Map<Integer, Placement> placements = new HashMap<>();
  final Set<Integer> fit = new HashSet<>();
  final Set<Integer> copied = new HashSet<>();

  /// For each shard that this node has asked to join, the number of the placement that it proposed.
  final Map<Integer, Integer> joining = new HashMap<>();

  static Facts read(Iterator<Disk.Entry> entries) {
    var facts = new Facts();
    entries.forEachRemaining(facts::add);
    return facts;
  }

  private void add(Disk.Entry entry) {
    var in = new ByteReader(entry.value());
    String name = Layout.nameOf(entry.key());
    switch (Layout.factOf(entry.key())) {
      case PROGRESS -> progress = Parts.readProgress(in);
      case EARLIER_RUNS -> earlierRuns = Parts.readList(in, Parts::readProgress);
      case LOST_DISK -> lostDisk = true;
      case COPIED_FOLDER -> copiedFolder = true;
      case JOINING -> joining.put(Integer.valueOf(name), in.readInt());
      case MEMBERS -> members = Parts.readList(in, Parts::readMember);
      case PEER_PROGRESS -> peerProgress.put(name, Parts.readProgress(in));
      case PLACEMENT -> placements.put(Integer.valueOf(name), Parts.readPlacement(in));
      case FIT -> {
        fit.add(Integer.valueOf(name));
        if (entry.value().length > 0 && in.readByte() == Layout.COPIED_MARK[0]) {
          copied.add(Integer.valueOf(name));
        }
      }
    }
    in.expectEnd();
  }
}
