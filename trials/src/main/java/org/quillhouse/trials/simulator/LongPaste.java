package org.quillhouse.trials.simulator;

import java.util.List;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.actors.SimUser;
import org.quillhouse.trials.simulator.actors.World;
import org.quillhouse.trials.simulator.world.EventQueue;
import org.quillhouse.trials.simulator.world.SeededRandom;

/// One paste of five to ten pages, which guests are asked for just as it is saved. Its homes seal
/// it a page at a time, so a download can get ahead of them, and then fall behind.
final class LongPaste {
  private static final int LEAST_CHARACTERS = 300_000;
  private static final int MOST_READERS = 4;
  private static final int POLL_MILLIS = 2;

  private final World world;
  private final List<SimUser> users;
  private final SeededRandom random;
  private boolean over;

  LongPaste(World world, List<SimUser> users) {
    this.world = world;
    this.users = users;
    random = world.random.fork();
  }

  /// Pastes as soon as somebody has a story open.
  void start() {
    after(
        10,
        () ->
            random
                .pick(users)
                .paste(random.nextInt(LEAST_CHARACTERS, 2 * LEAST_CHARACTERS))
                .ifPresentOrElse(this::awaitSaving, this::start));
  }

  void stop() {
    over = true;
  }

  private void awaitSaving(String story) {
    if (world.oracle.reference(story).published.values().stream()
        .anyMatch(count -> count >= LEAST_CHARACTERS)) {
      world.coverage.count("checked: a long paste is read while it is sealed");
      world.cluster.servers().stream()
          .filter(it -> !world.cluster.placementOf(story).hasHome(it.name()))
          .limit(MOST_READERS)
          .forEach(it -> after(random.nextInt(4, 16), () -> readInFits(it, story)));
    } else {
      after(POLL_MILLIS, () -> awaitSaving(story));
    }
  }

  /// A node stands still for a moment in mid-download, as for a collection.
  private void readInFits(SimServer server, String story) {
    server.read(story, _ -> {});
    after(
        random.scaled(1, 25),
        () ->
            server
                .process()
                .filter(it -> it.isRunning())
                .ifPresent(process -> {
                  process.pause();
                  world.time.after(random.nextInt(20, 60) * EventQueue.MILLI, process::resume);
                }));
  }

  private void after(int millis, Runnable task) {
    world.time.after(
        millis * EventQueue.MILLI,
        () -> {
          if (!over) {
            task.run();
          }
        });
  }
}
