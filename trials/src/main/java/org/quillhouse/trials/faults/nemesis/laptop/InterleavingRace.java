package org.quillhouse.trials.faults.nemesis.laptop;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.quillhouse.trials.faults.rig.Parallel;
import org.quillhouse.trials.faults.rig.TrackedStory;
import org.quillhouse.trials.faults.workload.FaultContext;
import org.quillhouse.trials.faults.workload.Journalist;

/// Provokes the race in which a sequence CRDT is most likely to split a run. Random typing seldom
/// does.
///
/// One person pauses in mid-word, and a second types straight after their last letter. When both
/// letters are known to the first and to a third, those two type between them at the same moment.
/// The hot story's watchers do this in threes, over and over.
final class InterleavingRace {
  private static final int MAX_TRIOS = 12;
  private static final double LOOK_SECONDS = 0.02;

  private final FaultContext context;
  private final TrackedStory story;
  private final long endMicros;

  InterleavingRace(FaultContext context) {
    this.context = context;
    story = context.workload().stories().hot();
    endMicros = context.recorder().after(context.seconds());
  }

  void run() {
    List<Journalist> idle = context.workload().hotWatchers();
    List<List<Journalist>> trios =
        IntStream.range(0, Math.min(MAX_TRIOS, idle.size() / 3))
            .mapToObj(i -> idle.subList(3 * i, 3 * i + 3))
            .toList();
    Parallel.forEach(
        trios,
        MAX_TRIOS,
        trio -> {
          for (int turn = 0;
              context.recorder().nowMicros() < endMicros && !story.isFull();
              turn++) {
            race(trio.get(turn % 3), trio.get((turn + 1) % 3), trio.get((turn + 2) % 3));
          }
        });
  }

  private void race(Journalist writer, Journalist second, Journalist third) {
    String letter = story.nextCharacters(1);
    String follower = story.nextCharacters(1);
    // Near the start, since `after` reads the story up to what it looks for.
    int at =
        context
            .random()
            .nextInt(1 + Math.min(1000, context.workload().shape().hotCharacters() / 2));
    writer.send("type", "story", story.id(), "text", letter, "at", at).join();
    if (sees(second, letter)) {
      typeAfter(second, letter, follower).join();
      if (sees(writer, follower) && sees(third, follower)) {
        CompletableFuture.allOf(
                typeAfter(writer, letter, story.nextCharacters(1)),
                typeAfter(third, letter, story.nextCharacters(1)))
            .join();
      }
    }
  }

  private CompletableFuture<?> typeAfter(Journalist one, String letter, String text) {
    return one.send("type", "story", story.id(), "text", text, "after", letter);
  }

  private boolean sees(Journalist one, String letter) {
    do {
      context.recorder().sleep(LOOK_SECONDS);
      if (!one.send("caret", "story", story.id(), "after", letter).join().has("error")) {
        return true;
      }
    } while (context.recorder().nowMicros() < endMicros);
    return false;
  }
}
