package org.quillhouse.cli.backup;

import java.nio.file.Path;
import org.quillhouse.node.config.ClusterFolder;

/// The cluster that made a backup.
///
/// @param firstClusterId is shared by a cluster and all that are restored from it
/// @param issuer names this very cluster, as its receipt key does
/// @param folder the operator's folder
public record BackupOrigin(long firstClusterId, long issuer, Path folder) {
  public static BackupOrigin of(ClusterFolder folder) {
    return new BackupOrigin(folder.firstClusterId(), folder.secret().issuer(), folder.path());
  }
}
