package org.quillhouse.trials.faults.nemesis;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quillhouse.node.disk.DataFolder;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.faults.history.Guarantee;
import org.quillhouse.trials.faults.history.HistoryEntry;
import org.quillhouse.trials.faults.rig.Machines;
import org.quillhouse.trials.faults.rig.Parallel;
import org.quillhouse.trials.faults.rig.Recorder;
import org.quillhouse.trials.faults.rig.TrackedStory;
import org.quillhouse.trials.faults.workload.FaultContext;
import org.quillhouse.trials.faults.workload.HttpReaders;
import org.quillhouse.trials.faults.workload.Workload;

/// Two racks are disabled, so that whatever is acknowledged from then on is on one disk only. Then
/// everything dies. The disks are inspected, and those two racks must show all that was saved,
/// without the third and without any laptop.
final class TwoRackOutage {
  private final FaultContext context;
  private final Machines machines;
  private final Workload workload;
  private final Recorder recorder;

  TwoRackOutage(FaultContext context, Machines machines) {
    this.context = context;
    this.machines = machines;
    workload = context.workload();
    recorder = context.recorder();
  }

  void after(Consumer<List<Node>> disable, List<List<Node>> racks) {
    run(disable, () -> {}, _ -> {}, racks);
  }

  /// No rack is disabled first, but every node and laptop loses what it had not fsynced.
  ///
  /// The two racks cannot tell that from a snapshot (R16). They must answer "not now" until the
  /// operator says that their disks are current, and must then have everything.
  void byPowerCut(List<List<Node>> racks) {
    run(
        _ -> {},
        () -> {
          machines.cutPower(machines.all());
          IntStream.range(0, workload.groupCount()).forEach(workload::cutPower);
          machines.allBut(racks.getFirst()).forEach(this::checkSeal);
        },
        this::trustDisks,
        racks);
  }

  /// The operator's word would hide this, and a blackout that broke the seals would need it too.
  private void checkSeal(Node node) {
    if (!DataFolder.isSealed(node.data())) {
      recorder.incident(Guarantee.HEALS, node.name() + " looks like a copy after a power cut");
    }
  }

  private void trustDisks(List<Node> nodes) {
    machines.awaitReady(nodes);
    Node asked = nodes.getFirst();
    String story = workload.stories().hot().id();
    int status = HttpReaders.read(machines.cluster(), asked, story, recorder).status();
    if (status != 503) {
      recorder.incident(
          Guarantee.FRESH_READS, asked.name() + " said " + status + " on a disk that may be old");
    }
    machines.operate(
        Stream.concat(Stream.of("recover", "--trust-copy"), nodes.stream().map(Node::name))
            .toArray(String[]::new));
  }

  private void run(
      Consumer<List<Node>> disable,
      Runnable whenDead,
      Consumer<List<Node>> whenBack,
      List<List<Node>> racks) {
    context.letRun(0.5);
    Map<TrackedStory, List<Node>> sample = new ConcurrentHashMap<>();
    Stream.concat(
            Stream.of(workload.stories().hot()),
            workload.stories().editedSince(0).stream().limit(machines.all().size() - 1))
        .forEach(story -> sample.put(story, machines.cluster().homes(story.id())));
    long sinceMicros = recorder.after(-context.seconds());
    List<Node> disabled = machines.allBut(racks.getFirst());
    disable.accept(disabled);
    context.letRun(0.5);
    machines.kill(machines.all());
    workload.killAll();
    whenDead.run();
    Parallel.forEach(
        sample.keySet(),
        Runtime.getRuntime().availableProcessors(),
        story -> inspect(story, sample.getOrDefault(story, List.of())));
    machines.startAndAwait(disabled);
    whenBack.accept(disabled);
    List<String> recent =
        workload.stories().editedSince(sinceMicros).stream().map(TrackedStory::id).toList();
    recorder.note("reading %,d stories from two racks, with no laptop".formatted(recent.size()));
    new DurabilityAudit(machines.cluster(), disabled, recorder).read(recent);
    machines.startAndAwait(racks.getFirst());
    workload.startAndAwait();
    context.letRun(0.25);
  }

  private void inspect(TrackedStory story, List<Node> homes) {
    Map<String, String> texts = new ConcurrentHashMap<>();
    for (Node home : homes) {
      machines.cluster().inspect(home, story.id()).ifPresent(text -> texts.put(home.name(), text));
    }
    recorder.add(new HistoryEntry.Disks(story.id(), recorder.nowMicros(), texts));
  }
}
