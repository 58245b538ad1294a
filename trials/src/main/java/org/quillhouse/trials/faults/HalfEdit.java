package org.quillhouse.trials.faults;

import java.util.List;
import org.quillhouse.trials.cluster.ClusterDirectory;
import org.quillhouse.trials.cluster.ClusterDirectory.Answer;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.faults.check.Entry;
import org.quillhouse.trials.faults.check.Promise;

/// A laptop dies for good while one paste of three million characters is on its way up. From the
/// paste until three seconds later, every home's own copy and every read must have all of it or
/// none, and reads must not wait for the rest.
final class HalfEdit {
  private static final String BEFORE = "The verdict is: ";
  private static final int PASTE_CHARACTERS = 3_000_000;

  private final Scene scene;
  private final ClusterDirectory cluster;
  private final Recorder recorder;
  private final String story;
  private final String whole;

  HalfEdit(Scene scene, ClusterDirectory cluster) {
    this.scene = scene;
    this.cluster = cluster;
    recorder = scene.recorder();
    story = scene.desk().stories().newId("verdict");
    // Random, so that it does not shrink on the way.
    int[] letters = scene.random().ints(PASTE_CHARACTERS, 0x4E00, 0x9000).toArray();
    whole = BEFORE + new String(letters, 0, letters.length);
  }

  void run() {
    List<Node> homes = cluster.homes(story);
    String reporter = scene.desk().stories().newId("reporter");
    try (Annex annex = scene.desk().annex()) {
      annex.start(reporter, homes.subList(0, 1));
      annex.open(reporter, story);
      annex.type(reporter, story, 0, BEFORE);
      annex.awaitSaved();
      annex.type(reporter, story, -1, whole.substring(BEFORE.length()));
      annex.await(
          Promise.NO_SILENT_LOSS,
          "the paste to begin",
          () ->
              cluster.metric(homes.getFirst(), "quillhouse_uploads_bytes") > 1 << 20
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
          Promise.WHOLE_EDITS, "beside an unfinished paste, a read got " + last.status());
    }
    recorder.note(last.body().equals(whole) ? "all of it had arrived" : "none of it was saved");
  }

  private void check(String what, Answer answer) {
    if (answer.status() == 200) {
      recorder.add(new Entry.Checked(Promise.WHOLE_EDITS, 1));
      if (!answer.body().equals(BEFORE) && !answer.body().equals(whole)) {
        int shown = answer.body().length() - BEFORE.length();
        recorder.incident(Promise.WHOLE_EDITS, what + " has " + shown + " characters of a paste");
      }
    }
  }
}
