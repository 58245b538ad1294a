package org.quillhouse.node.membership.zookeeper;

import java.io.IOException;
import java.nio.file.Path;
import org.quillhouse.node.config.ChecksummedJson;
import org.quillhouse.node.config.SetupException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The last transaction id (zxid) that ZooKeeper showed this node. A ZooKeeper server whose disk
/// was rolled back is detected by having less. Every node keeps one, so losing a file is harmless.
/// Any thread may read it; the membership thread sets it, and waits for the disk.
public final class LastZxidFile {
  private static final Logger LOG = LoggerFactory.getLogger(LastZxidFile.class);

  private record Stored(long zxid) {}

  private final Path file;
  private volatile long zxid;

  public LastZxidFile(Path data) {
    file = data.resolve("zookeeper.told");
    try {
      zxid = ChecksummedJson.read(file, Stored.class).zxid();
    } catch (SetupException _) {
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
        ChecksummedJson.write(file, new Stored(latestZxid));
      } catch (IOException e) {
        LOG.debug("Cannot write {}", file, e);
      }
    }
  }
}
