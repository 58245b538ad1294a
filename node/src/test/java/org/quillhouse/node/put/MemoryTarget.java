package org.quillhouse.node.put;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.quillhouse.node.api.TextTag;
import org.quillhouse.node.api.VersionName;
import org.quillhouse.node.config.TextHash;
import org.quillhouse.node.http.Conditions;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.History;

/// A story and its turns in memory. As in a cluster, the first content under an id is the one
/// saved.
final class MemoryTarget implements WriteTarget {
  static final long CLUSTER = 1;

  final Replica story = new Replica();
  final List<WriteTurn> turns = new ArrayList<>();
  long nowMillis;
  Runnable duringPause = () -> {};
  private int writes;

  @Override
  public History read() {
    return story.history().frozen();
  }

  @Override
  public History offer(List<Edit> transaction) {
    if (story.history().count(transaction.getFirst().author()) == transaction.getFirst().number()) {
      transaction.forEach(story::apply);
    }
    return read();
  }

  @Override
  public Optional<WriteTurn> lastTurn() {
    return turns.reversed().stream().findFirst();
  }

  @Override
  public boolean takeTurn(Optional<WriteTurn> last, WriteTurn next) {
    return last.equals(lastTurn()) && turns.add(WriteTurn.parse(next.spelled()));
  }

  @Override
  public void pause() {
    nowMillis += 2_000;
    duringPause.run();
  }

  String tag() {
    return TextTag.of(TextHash.sha256(story.text()), Section.BODY, story.history().fieldChanges());
  }

  String version() {
    return VersionName.of(story.history().version());
  }

  Planner plannerFor(String user) {
    return new Planner(new Author(user, ++writes), 0, new PutMemory(0, _ -> {}));
  }

  Replacement put(String user, String text, String... ifMatch) {
    var conditions = new Conditions(List.of(ifMatch), List.of());
    return new Replacement(Section.BODY, text, conditions, false, plannerFor(user));
  }

  Patch patch(String user, String version, Splice... changes) {
    return new Patch(new PatchBody(version, List.of(changes)), plannerFor(user));
  }

  int statusOf(ScriptWrite write) {
    return statusOf(write, this);
  }

  int statusOf(ScriptWrite write, WriteTarget through) {
    try {
      new TurnTaker(through, CLUSTER, () -> Instant.ofEpochMilli(nowMillis)).land(write);
      return 200;
    } catch (HttpProblem refusal) {
      return refusal.status();
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}
