package org.quillhouse.trials.bench.harness;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.quillhouse.trials.cluster.Launcher;

/// Which code was measured, and on what. No figure means anything without it.
///
/// @param commit ends in `-dirty` if the checkout had changes
/// @param machines the operator's description
/// @param parts how many processes ran the laptops
/// @param paths the test of the network before the first run, if there was one
public record Setup(
    String commit, String machines, boolean tls, int parts, PathCheck.@Nullable Result paths) {
  static Setup of(Testbed testbed) {
    return of(
        testbed.options(),
        testbed.isPinned(),
        testbed.cluster().ca() != null,
        testbed.barrier(),
        testbed.paths());
  }

  /// For a benchmark that has measured only a rival, which always has TLS.
  static Setup withoutCluster(BenchOptions options, Barrier barrier) {
    return of(options, /* isPinned= */ false, /* tls= */ true, barrier, null);
  }

  private static Setup of(
      BenchOptions options,
      boolean isPinned,
      boolean tls,
      Barrier barrier,
      PathCheck.@Nullable Result paths) {
    String here =
        "one machine of " + CoreSplit.count() + " cores" + (isPinned ? ", nodes pinned" : "");
    return new Setup(
        Objects.requireNonNullElseGet(
            options.commit,
            () ->
                Launcher.commit(Objects.requireNonNullElseGet(options.nodesFrom, Launcher::root))),
        Objects.requireNonNullElse(options.machines, options.dir == null ? here : "not described"),
        tls,
        barrier.parts(),
        paths);
  }
}
