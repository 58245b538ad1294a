package org.quillhouse.trials.simulator;

import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.node.Disk;
import org.quillhouse.sync.node.Layout;

/// A node's disk for one [Life]. A write becomes durable, whole, at some moment before the node
/// hears so. A crash or a failure in between may leave it either way, which is all that a torn
/// write can mean under a log with checksums.
final class NodeDisk implements Disk {
  private final Server server;
  private final Life life;
  private final Platter platter;
  private final World world;
  private final Dice dice;
  private final Consumer<String> onFailure;
  private @Nullable List<Change> underWay;
  private boolean writing;
  private boolean failed;

  NodeDisk(Server server, Life life, World world, Consumer<String> onFailure) {
    this.server = server;
    this.life = life;
    this.platter = server.platter();
    this.world = world;
    this.dice = world.dice.fork();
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
      land();
      life.after(
          latencyMicros(),
          () -> {
            writing = false;
            whenDurable.run();
          });
      server.onWritten(changes);
    });
  }

  @Override
  public <T> void read(byte[] prefix, Function<Iterator<Entry>, T> decode, Consumer<T> then) {
    whenServed(() -> {
      if (server.diskIsCorrupt) {
        fail("a checksum is wrong");
        return;
      }
      T result = decode.apply(platter.read(prefix).iterator());
      life.after(latencyMicros(), () -> then.accept(result));
    });
  }

  /// The write under way has either got far enough, or is dropped.
  void interrupt() {
    if (dice.nextBoolean()) {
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
    life.run(() -> onFailure.accept(reason));
  }

  private void land() {
    if (underWay != null) {
      boolean destructive = platter.apply(underWay);
      underWay = null;
      server.neverFit.removeIf(shard -> platter.has(Layout.fitMark(shard)));
      world.time.note(() -> server + " has on disk " + world.oracle.describe(platter));
      world.oracle.checkWhole(platter, server + "'s disk");
      if (destructive) {
        world.oracle.checkDisks();
      }
    }
  }

  /// The disk goes on while its process is paused.
  private void whenServed(Runnable work) {
    world.time.after(
        server.diskIsStuck ? 50 * Timeline.MILLI : latencyMicros(),
        () -> {
          if (life.isDead() || failed) {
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
    return dice.scaled(20, Math.max(world.mix.diskMicros(), server.slowDiskMicros));
  }
}
