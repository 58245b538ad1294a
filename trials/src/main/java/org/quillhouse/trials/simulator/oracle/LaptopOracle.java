package org.quillhouse.trials.simulator.oracle;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.text.Caret;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;
import org.quillhouse.trials.simulator.world.SeededRandom;
import org.quillhouse.trials.simulator.world.Violation;

/// Makes one laptop's edits to one story, and checks the laptop against them across restarts: it
/// must show what was typed, keep what it reported saved, and never use an id twice.
public final class LaptopOracle {
  private static final int[] LETTERS =
      "abcdefghijklmnopqrstuvwxyz     \né語😀".codePoints().toArray();

  private static final List<String> FIELDS = List.of("title", "headline", "note");

  /// Edit number `n` ends at `ends[n - 1]`.
  private final List<Id> ends = new ArrayList<>();

  private final ReferenceText reference;
  private final String owner;
  private long saved;
  private long lastSinceRestart;
  private @Nullable Id lastTyped;

  public LaptopOracle(ReferenceText reference, String owner) {
    this.reference = reference;
    this.owner = owner;
  }

  /// A copy for a backup. No edit counts as saved in it, since a restored laptop may lack any of
  /// them until it has caught up.
  public LaptopOracle copy() {
    var copy = new LaptopOracle(reference, owner);
    copy.ends.addAll(ends);
    return copy;
  }

  public void onRestart() {
    lastSinceRestart = 0;
    lastTyped = null;
  }

  public boolean awaitsSaving() {
    return saved < lastSinceRestart;
  }

  public void onSaved(long edit) {
    Violation.unless(
        edit <= ends.size(), () -> owner + " reports an edit saved that it never made");
    for (; saved < edit; saved++) {
      Id end = ends.get((int) saved);
      Violation.unless(
          reference.published.getOrDefault(end.author(), 0) > end.number(),
          () -> owner + " reports " + end + " saved, which no node has said");
    }
  }

  /// A laptop always sees its own acknowledged edits, and nobody's but its user's that are unsaved.
  public void check(Replica replica, String user) {
    History history = replica.history();
    for (Id end : ends.subList(0, (int) saved)) {
      Violation.unless(
          history.count(end.author()) > end.number(),
          () -> owner + " has lost its saved edit " + end);
    }
    history
        .version()
        .counts()
        .forEach((author, count) ->
            Violation.unless(
                author.user().equals(user) || count <= reference.published.getOrDefault(author, 0),
                () -> owner + " has unsaved edits of " + author));
    reference.check(replica, owner);
  }

  /// Mostly goes on where it left off, or joins the crowd at the end of the story.
  public void type(OpenStory story, int characters, SeededRandom random) {
    Replica replica = story.replica();
    int at = random.oneIn(3) ? random.nextInt(replica.length() + 1) : replica.length();
    if (lastTyped != null && !random.oneIn(4)) {
      at = replica.positionOf(new Caret(lastTyped));
    }
    Id typedAfter = at > 0 && replica.idAt(at - 1).equals(lastTyped) ? lastTyped : null;
    var text = new StringBuilder();
    IntStream.range(0, characters)
        .forEach(_ -> text.appendCodePoint(LETTERS[random.nextInt(LETTERS.length)]));
    Version seen = replica.history().version();
    int length = replica.length();
    record(story.insert(at, text.toString()), replica, seen, typedAfter);
    Violation.unless(
        replica.length() == length + characters
            && replica.text(at, at + characters).contentEquals(text),
        () -> owner + " does not show what was typed where it was typed");
    lastTyped = replica.idAt(at + characters - 1);
  }

  public void erase(OpenStory story, int most, SeededRandom random) {
    Replica replica = story.replica();
    if (replica.length() == 0) {
      return;
    }
    int from = random.nextBoolean() ? replica.length() - 1 : random.nextInt(replica.length());
    int to = Math.min(replica.length(), from + random.scaled(1, most));
    var aimedAt = new HashSet<Id>();
    IntStream.range(from, to).forEach(at -> aimedAt.add(replica.idAt(at)));
    Version seen = replica.history().version();
    var named = new HashSet<Id>();
    for (Edit edit : record(story.delete(from, to), replica, seen, null)) {
      IdRange target = ((Edit.Delete) edit).target();
      IntStream.range(target.from(), target.to())
          .forEach(n -> named.add(new Id(target.author(), n)));
    }
    Violation.unless(
        named.equals(aimedAt), () -> owner + " deletes other characters than it aimed at");
    lastTyped = null;
  }

  public void retitle(OpenStory story, SeededRandom random) {
    Version seen = story.replica().history().version();
    // One draw picks both the value and whether it goes to a plain field or to shared text.
    int take = random.nextInt(100);
    String name = FIELDS.get(take % FIELDS.size());
    record(story.setField(name, "take " + take), story.replica(), seen, null);
  }

  /// A crash may have taken unsaved edits with it, and then their numbers come round again.
  private List<Edit> record(long number, Replica replica, Version seen, @Nullable Id typedAfter) {
    Violation.unless(
        Math.max(saved, lastSinceRestart) < number && number <= ends.size() + 1,
        () ->
            owner
                + " numbers an edit "
                + number
                + " after "
                + ends.size()
                + ", of which "
                + saved
                + " are saved");
    List<Edit> edits = replica.history().lacking(seen, Integer.MAX_VALUE);
    for (Edit edit : edits) {
      Violation.unless(
          edit.number() == reference.count(edit.author()),
          () -> owner + " uses an id of " + edit.author() + " twice");
      reference.add(edit, seen, typedAfter);
    }
    reference.addAction(
        edits.getFirst().author(), edits.getFirst().number(), edits.getLast().end());
    ends.subList((int) number - 1, ends.size()).clear();
    ends.add(new Id(edits.getLast().author(), edits.getLast().end() - 1));
    lastSinceRestart = number;
    return edits;
  }
}
