package org.quillhouse.node.membership.zookeeper;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.quillhouse.node.config.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// How far ZooKeeper had got when it last answered this node, by which a member's old disk is found
/// out. Every node is such a witness, so one may forget. Any thread may read it; the membership
/// thread sets it, and waits for the disk.
public final class LastZxidFile {
  private static final Logger LOG = LoggerFactory.getLogger(LastZxidFile.class);

  private final Path file;
  private volatile long zxid;

  public LastZxidFile(Path data) {
    file = data.resolve("zookeeper.told");
    try {
      zxid = Long.parseLong(Files.readString(file).strip());
    } catch (IOException | NumberFormatException _) {
      zxid = 0;
    }
  }

  long zxid() {
    return zxid;
  }

  /// It may go back: a ZooKeeper that has lost all its disks counts from the start again.
  public void set(long latestZxid) {
    if (latestZxid != zxid) {
      zxid = latestZxid;
      try {
        DurableFiles.write(file, latestZxid + "\n");
      } catch (IOException e) {
        LOG.debug("Cannot write {}", file, e);
      }
    }
  }
}
