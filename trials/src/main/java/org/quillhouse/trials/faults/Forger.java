package org.quillhouse.trials.faults;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.quillhouse.sync.wire.Request;
import org.quillhouse.text.Author;
import org.quillhouse.text.Batch;
import org.quillhouse.text.Edit;
import org.quillhouse.text.Side;
import org.quillhouse.trials.cluster.ClusterDirectory;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.faults.check.Entry;

/// Somebody with a good token who gives one id two contents, at a story's homes at once, while
/// honest people are typing in it. Whatever a node acknowledges to it counts as saved.
final class Forger {
  private static final String USER = "forger";
  private static final double REST_SECONDS = 0.05;

  private final Scene scene;
  private final ClusterDirectory cluster;
  private final Recorder recorder;
  private final String token;

  Forger(Scene scene) {
    this.scene = scene;
    cluster = scene.desk().cluster();
    recorder = scene.recorder();
    token = cluster.token(USER, "reporter");
  }

  void run() {
    scene.letRun(0.25);
    Stories stories = scene.desk().stories();
    var recent = new ArrayList<>(stories.editedSince(recorder.after(-scene.seconds() / 4)));
    recent.remove(stories.hot());
    long endMicros = recorder.after(scene.seconds());
    int forged = 0;
    for (; !recent.isEmpty() && recorder.nowMicros() < endMicros; forged++) {
      forge(scene.any(recent));
    }
    recorder.note(forged + " ids were given two contents");
  }

  private void forge(Story story) {
    var homes = new ArrayList<Node>(cluster.homes(story.id()));
    Collections.shuffle(homes, scene.random());
    List<BareSocket> sockets =
        homes.stream()
            .limit(2 + scene.random().nextInt(2))
            .flatMap(home -> BareSocket.signIn(cluster, home, token).stream())
            .toList();
    sockets.forEach(socket -> socket.open(story.id()));
    var author = new Author(USER, scene.random().nextLong() ^ recorder.nowMicros());
    List<String> contents = List.of(story.deal(1), story.deal(1));
    recorder.add(new Entry.Forged(story.id(), recorder.nowMicros(), contents));
    for (int i = 0; i < sockets.size(); i++) {
      var edit = new Edit.Insert(author, 0, null, null, Side.RIGHT, contents.get(i % 2));
      sockets.get(i).send(new Request.Offer(BareSocket.LINK, true, Batch.encode(List.of(edit))));
    }
    story.touched(recorder.nowMicros());
    recorder.sleep(REST_SECONDS);
    for (int i = 0; i < sockets.size(); i++) {
      if (sockets.get(i).wasToldSaved(author)) {
        recorder.add(new Entry.ForgerySaved(story.id(), recorder.nowMicros(), contents.get(i % 2)));
      }
    }
    sockets.forEach(BareSocket::close);
  }
}
