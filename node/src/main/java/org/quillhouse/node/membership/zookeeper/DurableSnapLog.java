package org.quillhouse.node.membership.zookeeper;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.quillhouse.node.config.DurableFiles;

/// A member's log and snapshots, with every snapshot fsynced and then renamed into place.
///
/// ZooKeeper does that only for one that a leader has sent, and a new leader even writes over its
/// own. It cannot load a log without a snapshot, so a power cut would empty the member.
final class DurableSnapLog extends FileTxnSnapLog {
  DurableSnapLog(Path folder) throws IOException {
    super(folder.toFile(), folder.toFile());
  }

  @Override
  public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessions, boolean syncSnap)
      throws IOException {
    File snapshot = super.save(tree, sessions, true);
    DurableFiles.syncFolder(getSnapDir().toPath());
    return snapshot;
  }
}
