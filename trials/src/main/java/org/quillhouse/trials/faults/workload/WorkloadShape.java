package org.quillhouse.trials.faults.workload;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// How big the desk is. The defaults are the agency's, and fewer laptops keep its proportions.
public final class WorkloadShape {
  private static final int FULL_SIZE = 4200;
  private static final int LAPTOPS_A_PROCESS = 350;
  private static final int MOST_REAL_WATCHERS = 150;

  @Option(names = "--seed", description = "Decides the faults and the typing (default: 1).")
  long seed = 1;

  @Option(names = "--laptops", description = "How many laptops (default: 4200).")
  int laptops = FULL_SIZE;

  @Option(
      names = "--hot-characters",
      description = "The hot story's length at the start (default: 500000, about 2 MB).")
  int hotCharacters = 500_000;

  @Option(names = "--pace", description = "Multiplies everybody's typing speed (default: 1).")
  double pace = 1;

  @Option(
      names = "--hot-typists",
      description = "How many of them type in the hot story (default: 150 of 4200).")
  private @Nullable Integer hotTypists;

  public long seed() {
    return seed;
  }

  public int laptops() {
    return laptops;
  }

  public int hotCharacters() {
    return hotCharacters;
  }

  /// How many edits one laptop makes to the hot story while it is offline: 40,000 at full size.
  public int offlineEdits() {
    return hotCharacters * 2 / 25;
  }

  /// By default never so few that they do not get in each other's way.
  int hotTypists() {
    return hotTypists != null ? hotTypists : Math.max(share(150), Math.min(12, laptops / 4));
  }

  int hotWatchers() {
    return share(1200);
  }

  /// How many of the hot story's watchers are light laptops.
  int lightWatchers() {
    return Math.max(0, hotWatchers() - MOST_REAL_WATCHERS);
  }

  int realLaptops() {
    return laptops - lightWatchers();
  }

  int reporters() {
    return share(2000);
  }

  int editors() {
    return Math.max(2, share(8));
  }

  int stories() {
    return share(20_000);
  }

  int readsPerSecond() {
    return Math.max(20, share(100));
  }

  /// At least two, so that one can be killed while another goes on.
  int realProcesses() {
    return Math.max(2, Math.ceilDiv(realLaptops(), LAPTOPS_A_PROCESS));
  }

  int lightProcesses() {
    return Math.ceilDiv(lightWatchers(), LAPTOPS_A_PROCESS);
  }

  private int share(int atFullSize) {
    return Math.max(1, (int) ((long) atFullSize * laptops / FULL_SIZE));
  }
}
