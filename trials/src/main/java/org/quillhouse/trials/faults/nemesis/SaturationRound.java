package org.quillhouse.trials.faults.nemesis;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.quillhouse.trials.cluster.ClusterDirectory;
import org.quillhouse.trials.cluster.ClusterDirectory.Answer;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.faults.history.Guarantee;
import org.quillhouse.trials.faults.rig.Machines;
import org.quillhouse.trials.faults.rig.Recorder;
import org.quillhouse.trials.faults.workload.BulkLaptops;
import org.quillhouse.trials.faults.workload.FaultContext;

/// Gives three nodes one processor between them, and more typists than they can hold.
///
/// They must shed load and stay ready. Every typist must have keys saved meanwhile, and all must be
/// saved 5 s after the typing stops. The desk's own load goes on, so the nodes get their processors
/// back at that moment.
final class SaturationRound {
  private static final int TYPISTS = 200;
  private static final int STORIES_A_TYPIST = 3;
  private static final double KEY_SECONDS = 0.05;
  private static final String GAP = "quillhouse_offer_gap_millis";

  private final FaultContext context;
  private final Machines machines;
  private final Recorder recorder;
  private final Map<String, String> typistOf = new HashMap<>();
  private final List<CompletableFuture<Answer>> probes = new ArrayList<>();
  private final List<CompletableFuture<Answer>> scrapes = new ArrayList<>();
  private final StringBuilder typed = new StringBuilder();

  SaturationRound(FaultContext context, Machines machines) {
    this.context = context;
    this.machines = machines;
    recorder = context.recorder();
  }

  void run(List<Node> victims) {
    try (BulkLaptops laptops = context.workload().bulkLaptops()) {
      openStories(laptops, victims);
      machines.confineToOneProcessor(victims);
      try {
        typeUntilShed(laptops, victims);
      } finally {
        machines.releaseProcessors(victims);
      }
      long deadlineMicros = recorder.after(5);
      laptops.awaitSaved();
      if (recorder.nowMicros() > deadlineMicros) {
        recorder.incident(Guarantee.FIVE_SECONDS, "the crowd's keys took over 5 s to be saved");
      }
      if (probes.stream().anyMatch(probe -> probe.join().status() != 200)) {
        recorder.incident(Guarantee.STAYS_UP, "a node that was only busy failed /ready");
      }
      recorder.note("the crowd is saved, after these refusals: " + laptops.refusals());
      var errorFinders = new HashMap<String, Function<String, Optional<String>>>();
      typistOf.keySet().forEach(story -> errorFinders.put(story, this::errorIn));
      laptops.check(errorFinders);
    }
  }

  private void openStories(BulkLaptops laptops, List<Node> victims) {
    for (int i = 0; i < TYPISTS; i++) {
      String typist = context.workload().stories().newId("stringer");
      laptops.start(typist, List.of(victims.get(i % victims.size())));
      for (int j = 0; j < STORIES_A_TYPIST; j++) {
        String story = context.workload().stories().newId("count");
        laptops.open(typist, story);
        typistOf.put(story, typist);
      }
    }
  }

  private void typeUntilShed(BulkLaptops laptops, List<Node> victims) {
    long endMicros = recorder.after(context.seconds());
    laptops.await(
        Guarantee.STAYS_UP,
        "a node to shed load, without which the round shows nothing",
        () -> {
          typeOneKeyEach(laptops, victims);
          return recorder.nowMicros() > endMicros && hasShed();
        });
    int keys = typed.length();
    laptops.await(
        Guarantee.NO_SILENT_LOSS,
        "every typist to have keys saved while the load lasts",
        () -> {
          typeOneKeyEach(laptops, victims);
          return typistOf.entrySet().stream()
              .allMatch(story -> laptops.saved(story.getValue(), story.getKey()) >= keys);
        });
  }

  private void typeOneKeyEach(BulkLaptops laptops, List<Node> victims) {
    String key = Character.toString('a' + typed.length() % 26);
    typed.append(key);
    typistOf.forEach((story, typist) -> laptops.type(typist, story, -1, key));
    if (typed.length() % 10 == 0) {
      Node node = context.any(victims);
      probes.add(machines.cluster().get(node, "/ready"));
      scrapes.add(machines.cluster().get(node, "/metrics"));
    }
    recorder.sleep(KEY_SECONDS);
    laptops.awaitReplies();
  }

  /// A gap of 1 ms only says that the node is batching, and holds no key back.
  private boolean hasShed() {
    return scrapes.stream()
        .filter(CompletableFuture::isDone)
        .anyMatch(scrape -> ClusterDirectory.sumOf(scrape.join().body(), GAP) > 1);
  }

  private Optional<String> errorIn(String text) {
    return text.contentEquals(typed)
        ? Optional.empty()
        : Optional.of(
            "its %,d characters are not the %,d typed".formatted(text.length(), typed.length()));
  }
}
