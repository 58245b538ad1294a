package org.quillhouse.trials.faults.rig;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.quillhouse.trials.cluster.Folders;
import org.quillhouse.trials.cluster.Launcher;

/// Gives a folder a disk of its own, whose power can be cut: what was not fsynced is then gone.
///
/// Each disk is ext4 in a sparse file, mounted in this run's own mount namespace. A cut is the
/// shutdown that file systems offer their testers, which writes nothing more, not even the journal.
/// Different threads may work on different folders.
public final class Volumes implements AutoCloseable {
  public static final String NEEDS = "root, loop devices, mkfs.ext4 and fsfreeze";

  /// Leaves every folder on the disk that it is on.
  public static final Volumes NONE = new Volumes(null);

  private static final long SHUT_DOWN = 0x8004_587DL;
  private static final int WITHOUT_FLUSHING = 2;
  private static final String MOUNT = "mount -o loop,commit=600,noinit_itable \"$0\" \"$1\"";
  private static final String CREATE =
      """
      mkdir -p "$1"
      truncate --size 16G "$0"
      mkfs.ext4 -q -E lazy_itable_init=1,lazy_journal_init=1 -d "$1" "$0"
      %s
      rmdir "$1/lost+found"
      """
          .formatted(MOUNT);

  private final @Nullable Path images;
  private final Map<Path, Path> imageOf = new ConcurrentHashMap<>();

  /// Keeps the disks' files in `images`. This process must have a mount namespace to itself.
  public Volumes(@Nullable Path images) {
    this.images = images;
  }

  public static boolean arePossible() throws IOException {
    Path trial = Files.createTempDirectory("quillhouse-volume");
    try {
      String script = CREATE + "umount \"$1\"; command -v fsfreeze";
      return shell(script, trial.resolve("image"), trial.resolve("folder")).status() == 0;
    } finally {
      Folders.delete(trial);
    }
  }

  /// Moves a folder to a disk of its own, unless it has one.
  public void attach(Path folder) {
    if (images != null && !imageOf.containsKey(folder)) {
      Path image = images.resolve(folder.getFileName() + ".disk");
      shell(CREATE, image, folder).orThrow();
      imageOf.put(folder, image);
    }
  }

  /// Makes durable what the run itself has copied to a folder.
  public void flush(Path folder) {
    if (images != null) {
      run("sync --file-system \"$1\"", folder);
    }
  }

  /// Makes every write wait until [#release].
  public void stall(Path folder) {
    run("fsfreeze --freeze \"$1\"", folder);
  }

  public void release(Path folder) {
    run("fsfreeze --unfreeze \"$1\"", folder);
  }

  /// Drops all that the folder's killed processes had not fsynced.
  public void cutPower(Path folder) {
    try {
      // The same request would stop the machine's own disk.
      if (Files.getAttribute(folder, "unix:dev")
          .equals(Files.getAttribute(folder.resolve(".."), "unix:dev"))) {
        throw new IllegalStateException(folder + " has no disk of its own");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    shutDown(folder);
    run("umount \"$1\"; " + MOUNT, folder);
  }

  @Override
  public void close() {
    imageOf.keySet().forEach(folder -> run("umount --lazy \"$1\"", folder));
  }

  private void run(String script, Path folder) {
    shell(script, Objects.requireNonNull(imageOf.get(folder)), folder).orThrow();
  }

  private static Launcher.Result shell(String script, Path image, Path folder) {
    return Launcher.run(
        new ProcessBuilder("sh", "-ec", script, image.toString(), folder.toString()));
  }

  private static void shutDown(Path folder) {
    int status;
    try (var arena = Arena.ofConfined()) {
      int file =
          (int)
              libc("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT))
                  .invoke(arena.allocateFrom(folder.toString()), 0);
      status =
          (int)
              libc("ioctl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS))
                  .invoke(file, SHUT_DOWN, arena.allocateFrom(JAVA_INT, WITHOUT_FLUSHING));
      libc("close", FunctionDescriptor.ofVoid(JAVA_INT)).invoke(file);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call the C library", e);
    }
    if (status != 0) {
      throw new IllegalStateException("cannot shut down the disk of " + folder);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle libc(String name, FunctionDescriptor signature) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
  }
}
