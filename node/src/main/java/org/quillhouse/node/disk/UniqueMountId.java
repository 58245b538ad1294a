package org.quillhouse.node.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.Optional;

/// The number that Linux, from 6.8, gives a mount, and gives no other until it boots again. The id
/// in `/proc/self/mountinfo` will not do, since the next mount usually gets the same one.
final class UniqueMountId {
  // From <linux/stat.h> and <fcntl.h>, where they are the same for every processor.
  private static final int AT_FDCWD = -100;
  private static final int STATX_MNT_ID_UNIQUE = 0x4000;
  private static final int STATX_BYTES = 256;
  private static final int MASK_OFFSET = 0;
  private static final int MOUNT_ID_OFFSET = 144;

  private UniqueMountId() {}

  /// Empty if the kernel or the C library does not say.
  static Optional<String> of(Path folder) {
    return Linker.nativeLinker().defaultLookup().find("statx").flatMap(it -> ask(it, folder));
  }

  @SuppressWarnings("restricted")
  private static Optional<String> ask(MemorySegment function, Path folder) {
    MethodHandle statx =
        Linker.nativeLinker()
            .downcallHandle(
                function,
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT, ADDRESS));
    try (var arena = Arena.ofConfined()) {
      MemorySegment path = arena.allocateFrom(folder.toString());
      MemorySegment found = arena.allocate(STATX_BYTES, Long.BYTES);
      boolean isGiven =
          (int) statx.invokeExact(AT_FDCWD, path, 0, STATX_MNT_ID_UNIQUE, found) == 0
              && (found.get(JAVA_INT, MASK_OFFSET) & STATX_MNT_ID_UNIQUE) != 0;
      return Optional.of("id " + found.get(JAVA_LONG, MOUNT_ID_OFFSET)).filter(_ -> isGiven);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot ask for the mount of " + folder, e);
    }
  }
}
