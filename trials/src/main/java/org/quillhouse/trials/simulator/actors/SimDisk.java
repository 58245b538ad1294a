package org.quillhouse.trials.simulator.actors;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.trials.simulator.oracle.DurableState;
import org.quillhouse.trials.simulator.world.EventQueue;
import org.quillhouse.trials.simulator.world.SeededRandom;
import org.quillhouse.trials.simulator.world.SimProcess;
import org.quillhouse.trials.simulator.world.Violation;

/// A node's disk for one [SimProcess]. A write becomes durable, whole, at some moment before the
/// node hears so. A crash or a failure in between may leave it either way, which is all that a torn
/// write can mean under a log with checksums.
final class SimDisk implements Disk {
  private final SimServer server;
  private final SimProcess process;
  private final DurableState durableState;
  private final World world;
  private final SeededRandom random;
  private final Consumer<String> onFailure;
  private @Nullable List<Change> underWay;
  private boolean writing;
  private boolean failed;

  SimDisk(SimServer server, SimProcess process, World world, Consumer<String> onFailure) {
    this.server = server;
    this.process = process;
    this.durableState = server.durableState();
    this.world = world;
    this.random = world.random.fork();
    this.onFailure = onFailure;
  }

  @Override
  public void write(List<Change> changes, Runnable whenDurable) {
    Violation.unless(!writing, () -> server + " has two writes under way");
    writing = true;
    underWay = changes;
    whenServed(() -> {
      if (server.diskIsFull) {
        fail("no space is left");
        return;
      }
      if (server.failsNextWrite) {
        server.failsNextWrite = false;
        fail("an fsync failed");
        return;
      }
      land();
      process.after(
          latencyMicros(),
          () -> {
            writing = false;
            whenDurable.run();
          });
      server.onWritten(changes);
    });
  }

  @Override
  public <T> void read(Function<View, T> work, Consumer<T> then) {
    readInBulk(work, then);
  }

  @Override
  public <T> void readInBulk(Function<View, T> work, Consumer<T> then) {
    if (server.readsHang) {
      return;
    }
    whenServed(() -> {
      if (server.diskIsCorrupt) {
        fail("a checksum is wrong");
        return;
      }
      T result = work.apply(durableState);
      process.after(latencyMicros(), () -> then.accept(result));
    });
  }

  /// The write under way has either got far enough, or is dropped.
  void interrupt() {
    if (random.nextBoolean()) {
      land();
    }
    underWay = null;
  }

  boolean hasFailed() {
    return failed;
  }

  private void fail(String reason) {
    failed = true;
    interrupt();
    process.run(() -> onFailure.accept(reason));
  }

  private void land() {
    if (underWay != null) {
      boolean destructive = durableState.apply(underWay);
      underWay = null;
      server.noteCompleteShards();
      world.time.note(() -> server + " has on disk " + world.oracle.describe(durableState));
      world.oracle.checkWhole(durableState, server + "'s disk");
      if (destructive) {
        world.oracle.checkDisks();
      }
    }
  }

  /// The disk goes on while its process is paused.
  private void whenServed(Runnable work) {
    world.time.after(
        server.diskIsStuck ? 50 * EventQueue.MILLI : latencyMicros(),
        () -> {
          if (process.isDead() || failed) {
            return;
          }
          if (server.diskIsStuck) {
            whenServed(work);
          } else {
            work.run();
          }
        });
  }

  private long latencyMicros() {
    return random.scaled(20, Math.max(world.shape.diskMicros(), server.slowDiskMicros));
  }
}
