package org.quillhouse.trials.faults.nemesis.laptop;

import java.util.List;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Side;
import org.quillhouse.trials.cluster.ClusterDirectory;
import org.quillhouse.trials.faults.history.Guarantee;
import org.quillhouse.trials.faults.history.HistoryEntry;
import org.quillhouse.trials.faults.rig.BareSocket;
import org.quillhouse.trials.faults.rig.Recorder;
import org.quillhouse.trials.faults.rig.TrackedStory;
import org.quillhouse.trials.faults.workload.FaultContext;

/// A sender whose second letter arrives before its first, and who never sends anything twice.
///
/// A real laptop sends again what is overdue, and so hides an edit that a node has dropped. Here
/// the node must save both, or say that it has not.
final class OutOfOrderSender {
  private static final String USER = "backward";

  private final FaultContext context;
  private final ClusterDirectory cluster;
  private final Recorder recorder;
  private final String token;

  OutOfOrderSender(FaultContext context) {
    this.context = context;
    cluster = context.workload().cluster();
    recorder = context.recorder();
    token = cluster.token(USER, "reporter");
  }

  void run() {
    for (long endMicros = recorder.after(context.seconds()); recorder.nowMicros() < endMicros; ) {
      BareSocket.signIn(cluster, context.any(cluster.nodes()), token).ifPresent(this::send);
      recorder.sleep(0.05);
    }
  }

  private void send(BareSocket socket) {
    try (socket) {
      TrackedStory story = context.workload().stories().drawEdited(context.random());
      if (!socket.open(story.id())) {
        return;
      }
      var author = new Author(USER, context.random().nextLong() ^ recorder.nowMicros());
      var first = new Edit.Insert(author, 0, null, null, Side.RIGHT, story.nextCharacters(1));
      var second =
          new Edit.Insert(author, 1, null, new Id(author, 0), Side.RIGHT, story.nextCharacters(1));
      for (Edit.Insert edit : List.of(second, first)) {
        recorder.add(
            new HistoryEntry.Forged(story.id(), recorder.nowMicros(), List.of(edit.text())));
        socket.send(
            new Request.Offer(BareSocket.SUBSCRIPTION_ID, true, Batch.encode(List.of(edit))));
      }
      story.touched(recorder.nowMicros());
      recorder.add(new HistoryEntry.Checked(Guarantee.NO_SILENT_LOSS, 1));
      if (!socket.awaitVerdict(author, 2)) {
        recorder.incident(
            Guarantee.NO_SILENT_LOSS,
            story.id() + ": an edit that came too early was neither saved nor refused");
      }
    }
  }
}
