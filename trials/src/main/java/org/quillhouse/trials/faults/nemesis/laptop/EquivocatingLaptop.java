package org.quillhouse.trials.faults.nemesis.laptop;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Side;
import org.quillhouse.trials.cluster.ClusterDirectory;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.faults.history.HistoryEntry;
import org.quillhouse.trials.faults.rig.BareSocket;
import org.quillhouse.trials.faults.rig.Recorder;
import org.quillhouse.trials.faults.rig.StoryPool;
import org.quillhouse.trials.faults.rig.TrackedStory;
import org.quillhouse.trials.faults.workload.FaultContext;

/// Somebody with a good token who gives one id two contents, at a story's homes at once, while
/// honest people are typing in it. Whatever a node acknowledges to it counts as saved.
final class EquivocatingLaptop {
  private static final String USER = "forger";
  private static final double ACK_WAIT_SECONDS = 0.05;

  private final FaultContext context;
  private final ClusterDirectory cluster;
  private final Recorder recorder;
  private final String token;

  EquivocatingLaptop(FaultContext context) {
    this.context = context;
    cluster = context.workload().cluster();
    recorder = context.recorder();
    token = cluster.token(USER, "reporter");
  }

  void run() {
    context.letRun(0.25);
    StoryPool stories = context.workload().stories();
    var recent = new ArrayList<>(stories.editedSince(recorder.after(-context.seconds() / 4)));
    recent.remove(stories.hot());
    long endMicros = recorder.after(context.seconds());
    int count = 0;
    for (; !recent.isEmpty() && recorder.nowMicros() < endMicros; count++) {
      equivocate(context.any(recent));
    }
    recorder.note(count + " ids were given two contents");
  }

  private void equivocate(TrackedStory story) {
    var homes = new ArrayList<Node>(cluster.homes(story.id()));
    Collections.shuffle(homes, context.random());
    List<BareSocket> sockets =
        homes.stream()
            .limit(2 + context.random().nextInt(2))
            .flatMap(home -> BareSocket.signIn(cluster, home, token).stream())
            .toList();
    sockets.forEach(socket -> socket.open(story.id()));
    var author = new Author(USER, context.random().nextLong() ^ recorder.nowMicros());
    List<String> contents = List.of(story.nextCharacters(1), story.nextCharacters(1));
    recorder.add(new HistoryEntry.Forged(story.id(), recorder.nowMicros(), contents));
    for (int i = 0; i < sockets.size(); i++) {
      var edit = new Edit.Insert(author, 0, null, null, Side.RIGHT, contents.get(i % 2));
      sockets
          .get(i)
          .send(new Request.Offer(BareSocket.SUBSCRIPTION_ID, true, Batch.encode(List.of(edit))));
    }
    story.touched(recorder.nowMicros());
    recorder.sleep(ACK_WAIT_SECONDS);
    for (int i = 0; i < sockets.size(); i++) {
      if (sockets.get(i).wasToldSaved(author)) {
        recorder.add(
            new HistoryEntry.ForgerySaved(story.id(), recorder.nowMicros(), contents.get(i % 2)));
      }
    }
    sockets.forEach(BareSocket::close);
  }
}
