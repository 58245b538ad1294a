package org.quillhouse.trials.faults.nemesis.laptop;

import java.util.List;
import org.quillhouse.trials.cluster.ClusterDirectory;
import org.quillhouse.trials.cluster.ClusterDirectory.Answer;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.faults.history.Guarantee;
import org.quillhouse.trials.faults.history.HistoryEntry;
import org.quillhouse.trials.faults.rig.Recorder;
import org.quillhouse.trials.faults.workload.BulkLaptops;
import org.quillhouse.trials.faults.workload.FaultContext;

/// A laptop dies for good while one paste of three million characters is on its way up. From the
/// paste until three seconds later, every home's own copy and every read must have all of it or
/// none, and reads must not wait for the rest. If all of it arrived before the kill, that shows
/// nothing, and it is done again with another story.
public final class InterruptedPaste {
  private static final String BEFORE = "The verdict is: ";
  private static final int PASTE_CHARACTERS = 3_000_000;
  private static final int TRIES = 5;

  private final FaultContext context;
  private final ClusterDirectory cluster;
  private final Recorder recorder;
  private final String whole;

  public InterruptedPaste(FaultContext context, ClusterDirectory cluster) {
    this.context = context;
    this.cluster = cluster;
    recorder = context.recorder();
    // Random, so that it does not shrink on the way.
    int[] letters = context.random().ints(PASTE_CHARACTERS, 0x4E00, 0x9000).toArray();
    whole = BEFORE + new String(letters, 0, letters.length);
  }

  public void run() {
    for (int i = 0; i < TRIES; i++) {
      if (cutShort(context.workload().stories().newId("verdict"))) {
        return;
      }
    }
    recorder.incident(Guarantee.WHOLE_EDITS, "no kill fell inside a paste, in " + TRIES + " tries");
  }

  /// Returns whether the laptop died with only a part of the paste sent.
  private boolean cutShort(String story) {
    List<Node> homes = cluster.homes(story);
    String reporter = context.workload().stories().newId("reporter");
    double earlierBytes = uploadsBytes(homes.getFirst());
    try (BulkLaptops bulkLaptops = context.workload().bulkLaptops()) {
      bulkLaptops.start(reporter, homes.subList(0, 1));
      bulkLaptops.open(reporter, story);
      bulkLaptops.type(reporter, story, 0, BEFORE);
      bulkLaptops.awaitSaved();
      bulkLaptops.type(reporter, story, -1, whole.substring(BEFORE.length()));
      bulkLaptops.await(
          Guarantee.NO_SILENT_LOSS,
          "the paste to begin",
          () ->
              uploadsBytes(homes.getFirst()) - earlierBytes > 1 << 20
                  || cluster.localText(homes.getFirst(), story).body().length() > BEFORE.length());
    }
    recorder.note("kill -9 a laptop in the middle of a paste");
    for (long endMicros = recorder.after(3); recorder.nowMicros() < endMicros; ) {
      for (Node home : homes) {
        check(home.name() + "'s own copy", cluster.localText(home, story));
        check("a read on " + home.name(), cluster.text(home, story));
      }
      recorder.sleep(0.1);
    }
    Answer last = cluster.text(homes.getFirst(), story);
    if (last.status() != 200) {
      recorder.incident(
          Guarantee.WHOLE_EDITS, "beside an unfinished paste, a read got " + last.status());
    }
    check("the last read", last);
    // The node keeps the parts for the laptop's return. A paste that is only slow to be saved has
    // left the uploads.
    boolean isCutShort =
        last.body().equals(BEFORE) && uploadsBytes(homes.getFirst()) - earlierBytes > 1 << 20;
    recorder.note(isCutShort ? "none of it was saved" : "all of it had arrived");
    return isCutShort;
  }

  private double uploadsBytes(Node node) {
    return cluster.metric(node, "quillhouse_uploads_bytes");
  }

  private void check(String what, Answer answer) {
    if (answer.status() == 200) {
      recorder.add(new HistoryEntry.Checked(Guarantee.WHOLE_EDITS, 1));
      if (!answer.body().equals(BEFORE) && !answer.body().equals(whole)) {
        int shown = answer.body().length() - BEFORE.length();
        recorder.incident(Guarantee.WHOLE_EDITS, what + " has " + shown + " characters of a paste");
      }
    }
  }
}
