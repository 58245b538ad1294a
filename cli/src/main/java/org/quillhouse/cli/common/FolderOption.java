package org.quillhouse.cli.common;

import java.nio.file.Path;
import org.quillhouse.node.config.ClusterFolder;
import picocli.CommandLine.Option;

/// The `--dir` of every command that talks to a running cluster.
public final class FolderOption {
  public static final Path DEFAULT = Path.of(".quillhouse");

  @Option(names = "--dir", paramLabel = "DIR", description = "From init or up (.quillhouse).")
  Path dir = DEFAULT;

  public ClusterFolder folder() {
    var folder = new ClusterFolder(dir);
    folder.writeMissingId();
    return folder;
  }
}
