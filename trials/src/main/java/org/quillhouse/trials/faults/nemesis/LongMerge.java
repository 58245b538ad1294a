package org.quillhouse.trials.faults.nemesis;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.faults.history.Guarantee;
import org.quillhouse.trials.faults.rig.Machines;
import org.quillhouse.trials.faults.rig.Recorder;
import org.quillhouse.trials.faults.workload.BulkLaptops;
import org.quillhouse.trials.faults.workload.FaultContext;

/// A reporter returns with 40,000 edits to a story that has gained two million characters, and the
/// home that takes them dies in the middle. Five seconds after the reporter's return all must be
/// saved and the laptops must match, and five seconds after that home listens again, it must match
/// too.
///
/// The story begins as a row of marks. After each, the desk types five bursts and the reporter a
/// letter; the reporter also adds a second letter, or deletes the mark. So the text is known, but
/// for which of the two runs comes first after each mark.
final class LongMerge {
  private static final int MARKS = 20_000;
  private static final int BURSTS = 5;
  private static final int BURST_CHARACTERS = 20;

  private final FaultContext context;
  private final Machines machines;
  private final Recorder recorder;
  private final String story;
  private final String editor;
  private final String reporter;

  /// What the editor types at the end during the merge.
  private final StringBuilder tail = new StringBuilder("\n");

  LongMerge(FaultContext context, Machines machines) {
    this.context = context;
    this.machines = machines;
    recorder = context.recorder();
    story = context.workload().stories().newId("trial");
    editor = context.workload().stories().newId("editor");
    reporter = context.workload().stories().newId("reporter");
  }

  void run() {
    List<Node> homes = machines.cluster().homes(story);
    List<Node> victim = homes.subList(0, 1);
    try (BulkLaptops bulkLaptops = context.workload().bulkLaptops()) {
      bulkLaptops.start(editor, homes.reversed());
      bulkLaptops.open(editor, story);
      bulkLaptops.type(editor, story, 0, join(MARKS, LongMerge::mark) + tail);
      bulkLaptops.awaitSaved();
      bulkLaptops.start(reporter, homes);
      bulkLaptops.open(reporter, story);
      bulkLaptops.call(reporter, "offline");
      writeAtTheDesk(bulkLaptops);
      writeOnTheTrain(bulkLaptops);

      long returnedMicros = recorder.nowMicros();
      bulkLaptops.call(reporter, "online");
      bulkLaptops.await(
          Guarantee.NO_SILENT_LOSS, "the merge to begin", () -> typeOnUntilSaved(bulkLaptops, 1));
      machines.kill(victim);
      long saved = bulkLaptops.saved(reporter, story);
      recorder.note("%,d of the reporter's edits were saved by then".formatted(saved));
      if (saved == 2 * MARKS) {
        System.out.println("NOT TESTED, for want of a quicker kill: a death in long-merge");
      }
      bulkLaptops.await(
          Guarantee.NO_SILENT_LOSS, "the merge", () -> typeOnUntilSaved(bulkLaptops, 2 * MARKS));
      bulkLaptops.checkTime(
          "the reporter's edits were saved", returnedMicros, recorder.nowMicros());
      bulkLaptops.awaitSaved();
      bulkLaptops.awaitLaptopsMatch(story);
      bulkLaptops.checkTime(
          "the laptops matched", returnedMicros, bulkLaptops.lastChangeOnLaptopsMicros());
      machines.startAndAwait(victim);
      long listeningMicros = recorder.nowMicros();
      // A read before then would prompt the repair that must happen unasked.
      recorder.sleep(BulkLaptops.LIMIT_SECONDS);
      bulkLaptops.check(Map.of(story, this::errorIn));
      for (Node home : homes) {
        bulkLaptops.checkTime(
            home.name() + " matched", listeningMicros, bulkLaptops.lastChangeMicros(home, story));
      }
    }
  }

  /// Both work from the end to the start, so that no edit moves the next one's position.
  private void writeAtTheDesk(BulkLaptops bulkLaptops) {
    for (int burst = 0; burst < BURSTS; burst++) {
      for (int i = MARKS - 1; i >= 0; i--) {
        bulkLaptops.type(editor, story, (i + 1) * (1 + burst * BURST_CHARACTERS), burst(i, burst));
      }
      bulkLaptops.awaitSaved();
    }
  }

  private void writeOnTheTrain(BulkLaptops bulkLaptops) {
    for (int i = MARKS - 1; i >= 0; i--) {
      bulkLaptops.type(reporter, story, i + 1, letter(i, 0));
      if (keepsItsMark(i)) {
        bulkLaptops.type(reporter, story, i + 2, letter(i, 1));
      } else {
        bulkLaptops.delete(reporter, story, i);
      }
    }
    bulkLaptops.awaitReplies();
  }

  private boolean typeOnUntilSaved(BulkLaptops bulkLaptops, int edits) {
    String word = tail.length() + " ";
    bulkLaptops.type(editor, story, -1, word);
    tail.append(word);
    return bulkLaptops.saved(reporter, story) >= edits;
  }

  private Optional<String> errorIn(String text) {
    int at = 0;
    for (int i = 0; i < MARKS; i++) {
      int gap = i;
      String mark = keepsItsMark(i) ? mark(i) : "";
      String desks = join(BURSTS, burst -> burst(gap, burst));
      String reporters = join(keepsItsMark(i) ? 2 : 1, letter -> letter(gap, letter));
      if (!text.startsWith(mark + desks + reporters, at)
          && !text.startsWith(mark + reporters + desks, at)) {
        return Optional.of("it goes wrong at mark " + i);
      }
      at += mark.length() + desks.length() + reporters.length();
    }
    return text.substring(at).contentEquals(tail)
        ? Optional.empty()
        : Optional.of("it goes wrong after the last mark");
  }

  private static boolean keepsItsMark(int gap) {
    return gap % 2 == 0;
  }

  private static String mark(int gap) {
    return Character.toString(0x4E00 + gap);
  }

  private static String letter(int gap, int number) {
    return Character.toString(0x2_0000 + 2 * gap + number);
  }

  private static String burst(int gap, int number) {
    return "gap %06d, burst %d ".formatted(gap, number);
  }

  private static String join(int count, IntFunction<String> part) {
    return IntStream.range(0, count).mapToObj(part).collect(Collectors.joining());
  }
}
