package org.quillhouse.node.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.quillhouse.node.config.DurableFiles;

/// Detects that a folder is not the very one that the node last used, but a copy, which may be out
/// of date (R16).
///
/// The bytes of a copy are the same, so the evidence is what no copying tool can set: the time at
/// which the kernel last changed an inode, its ctime.
///
/// - The file `seal` names an empty *anchor* file, with its inode number and ctime. A copy has
///   another anchor. Each start makes a new one, so the seal of an earlier start is no good either.
/// - A tool such as rsync skips those two if they are unchanged, and puts back only the logs. It
///   then sets their mtime, which the owner's own appends leave equal to their ctime.
///
/// A snapshot of the whole device keeps all of this, and is left to [MountIdentity]. Only the
/// process that holds the data folder's lock may call these methods.
public final class FolderCopyDetector {
  private static final String FILE = "seal";
  private static final String ANCHOR = "seal-anchor-";

  /// A file system need not set the two times of one write from one reading of its clock.
  private static final Duration SAME_WRITE = Duration.ofMillis(100);

  private final Path folder;
  private final Pattern logNames;

  /// `logNames` matches the files under `folder` that are written to, and never renamed.
  public FolderCopyDetector(Path folder, String logNames) {
    this.folder = folder;
    this.logNames = Pattern.compile(logNames);
  }

  /// Whether the folder is the original. Call it before anything has touched the logs.
  ///
  /// @throws IOException if it cannot look, which is no evidence of a copy
  public boolean isIntact() throws IOException {
    String sealed = new String(FileTrees.readUnlessDamaged(folder.resolve(FILE)), UTF_8);
    if (sealed.isEmpty()) {
      return false;
    }
    for (Path anchor : anchors()) {
      if (sealed.equals(describe(anchor))) {
        return !hasLogRestoredSince(changeTime(anchor));
      }
    }
    return false;
  }

  /// Invalidates the seal, so that every start treats the folder as a copy until [#renew].
  public void remove() throws IOException {
    if (Files.exists(folder.resolve(FILE))) {
      DurableFiles.write(folder.resolve(FILE), "");
    }
  }

  /// The old anchor goes last, so that a crash at any point leaves an intact seal intact.
  public void renew() throws IOException {
    List<Path> earlier = anchors();
    Path anchor = folder.resolve(ANCHOR + UUID.randomUUID());
    DurableFiles.createEmpty(anchor);
    DurableFiles.write(folder.resolve(FILE), describe(anchor));
    for (Path old : earlier) {
      Files.delete(old);
    }
  }

  private List<Path> anchors() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(file -> nameOf(file).startsWith(ANCHOR)).toList();
    }
  }

  private boolean hasLogRestoredSince(FileTime sealed) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path log : files.filter(file -> logNames.matcher(nameOf(file)).matches()).toList()) {
        FileTime changed = changeTime(log);
        Duration gap =
            Duration.between(Files.getLastModifiedTime(log).toInstant(), changed.toInstant());
        if (changed.compareTo(sealed) > 0 && gap.abs().compareTo(SAME_WRITE) > 0) {
          return true;
        }
      }
      return false;
    }
  }

  private static String describe(Path anchor) throws IOException {
    return "%s %s %s\n"
        .formatted(nameOf(anchor), Files.getAttribute(anchor, "unix:ino"), changeTime(anchor));
  }

  private static FileTime changeTime(Path file) throws IOException {
    return (FileTime) Files.getAttribute(file, "unix:ctime");
  }

  private static String nameOf(Path file) {
    return String.valueOf(file.getFileName());
  }
}
