package org.quillhouse.trials.faults;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.faults.check.Entry;

/// Two racks are disabled, so that whatever is acknowledged from then on is on one disk only. Then
/// everything dies. The disks are inspected, and those two racks must show all that was saved,
/// without the third and without any laptop.
final class Blackout {
  private final Scene scene;
  private final Machines machines;
  private final Desk desk;
  private final Recorder recorder;

  Blackout(Scene scene, Machines machines) {
    this.scene = scene;
    this.machines = machines;
    desk = scene.desk();
    recorder = scene.recorder();
  }

  void after(Consumer<List<Node>> disable, List<List<Node>> racks) {
    run(disable, () -> {}, racks);
  }

  /// No rack is disabled first, but every node and laptop loses what it had not fsynced.
  void byPowerCut(List<List<Node>> racks) {
    run(
        _ -> {},
        () -> {
          machines.cutPower(machines.all());
          IntStream.range(0, desk.groupCount()).forEach(desk::cutPower);
        },
        racks);
  }

  private void run(Consumer<List<Node>> disable, Runnable whenDead, List<List<Node>> racks) {
    scene.letRun(0.5);
    Map<Story, List<Node>> sample = new ConcurrentHashMap<>();
    Stream.concat(
            Stream.of(desk.stories().hot()),
            desk.stories().editedSince(0).stream().limit(machines.all().size() - 1))
        .forEach(story -> sample.put(story, machines.cluster().homes(story.id())));
    long sinceMicros = recorder.after(-scene.seconds());
    List<Node> disabled = machines.allBut(racks.getFirst());
    disable.accept(disabled);
    scene.letRun(0.5);
    machines.kill(machines.all());
    desk.killAll();
    whenDead.run();
    Together.forEach(
        sample.keySet(),
        Runtime.getRuntime().availableProcessors(),
        story -> inspect(story, sample.getOrDefault(story, List.of())));
    machines.startAndAwait(disabled);
    List<String> recent = desk.stories().editedSince(sinceMicros).stream().map(Story::id).toList();
    recorder.note("reading %,d stories from two racks, with no laptop".formatted(recent.size()));
    new Audit(machines.cluster(), disabled, recorder).read(recent);
    machines.startAndAwait(racks.getFirst());
    desk.startAndAwait();
    scene.letRun(0.25);
  }

  private void inspect(Story story, List<Node> homes) {
    Map<String, String> texts = new ConcurrentHashMap<>();
    for (Node home : homes) {
      machines.cluster().inspect(home, story.id()).ifPresent(text -> texts.put(home.name(), text));
    }
    recorder.add(new Entry.Disks(story.id(), recorder.nowMicros(), texts));
  }
}
