package org.quillhouse.trials.faults;

import java.util.List;
import org.quillhouse.sync.wire.Request;
import org.quillhouse.text.Author;
import org.quillhouse.text.Batch;
import org.quillhouse.text.Edit;
import org.quillhouse.text.Id;
import org.quillhouse.text.Side;
import org.quillhouse.trials.cluster.ClusterDirectory;
import org.quillhouse.trials.faults.check.Entry;
import org.quillhouse.trials.faults.check.Promise;

/// A sender whose second letter arrives before its first, and who never sends anything twice.
///
/// A real laptop sends again what is overdue, and so hides an edit that a node has dropped. Here
/// the node must save both, or say that it has not.
final class BackToFront {
  private static final String USER = "backward";

  private final Scene scene;
  private final ClusterDirectory cluster;
  private final Recorder recorder;
  private final String token;

  BackToFront(Scene scene) {
    this.scene = scene;
    cluster = scene.desk().cluster();
    recorder = scene.recorder();
    token = cluster.token(USER, "reporter");
  }

  void run() {
    for (long endMicros = recorder.after(scene.seconds()); recorder.nowMicros() < endMicros; ) {
      BareSocket.signIn(cluster, scene.any(cluster.nodes()), token).ifPresent(this::send);
      recorder.sleep(0.05);
    }
  }

  private void send(BareSocket socket) {
    try (socket) {
      Story story = scene.desk().stories().drawEdited(scene.random());
      if (!socket.open(story.id())) {
        return;
      }
      var author = new Author(USER, scene.random().nextLong() ^ recorder.nowMicros());
      var first = new Edit.Insert(author, 0, null, null, Side.RIGHT, story.deal(1));
      var second = new Edit.Insert(author, 1, null, new Id(author, 0), Side.RIGHT, story.deal(1));
      for (Edit.Insert edit : List.of(second, first)) {
        recorder.add(new Entry.Forged(story.id(), recorder.nowMicros(), List.of(edit.text())));
        socket.send(new Request.Offer(BareSocket.LINK, true, Batch.encode(List.of(edit))));
      }
      story.touched(recorder.nowMicros());
      recorder.add(new Entry.Checked(Promise.NO_SILENT_LOSS, 1));
      if (!socket.hearsOf(author, 2)) {
        recorder.incident(
            Promise.NO_SILENT_LOSS, story.id() + ": no word of an edit that came too early");
      }
    }
  }
}
