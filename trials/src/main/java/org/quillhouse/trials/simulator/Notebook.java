package org.quillhouse.trials.simulator;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.text.Caret;
import org.quillhouse.text.Edit;
import org.quillhouse.text.History;
import org.quillhouse.text.Id;
import org.quillhouse.text.IdRange;
import org.quillhouse.text.Replica;
import org.quillhouse.text.Version;

/// What one laptop has done to one story and been told of it, across restarts, and so what it owes
/// its user.
final class Notebook {
  private static final int[] LETTERS =
      "abcdefghijklmnopqrstuvwxyz     \né語😀".codePoints().toArray();

  private static final List<String> FIELDS = List.of("title", "headline", "note");

  /// Edit number `n` ends at `ends[n - 1]`.
  private final List<Id> ends = new ArrayList<>();

  private final Script script;
  private final String owner;
  private long saved;
  private long lastOfThisLife;
  private @Nullable Id lastTyped;

  Notebook(Script script, String owner) {
    this.script = script;
    this.owner = owner;
  }

  /// For a backup, which is owed nothing: it is old until it has caught up.
  Notebook copy() {
    var copy = new Notebook(script, owner);
    copy.ends.addAll(ends);
    return copy;
  }

  void onRestart() {
    lastOfThisLife = 0;
    lastTyped = null;
  }

  boolean awaitsSaving() {
    return saved < lastOfThisLife;
  }

  void onSaved(long edit) {
    Violation.unless(
        edit <= ends.size(), () -> owner + " reports an edit saved that it never made");
    for (; saved < edit; saved++) {
      Id end = ends.get((int) saved);
      Violation.unless(
          script.published.getOrDefault(end.author(), 0) > end.number(),
          () -> owner + " reports " + end + " saved, which no node has said");
    }
  }

  /// A laptop always sees its own acknowledged edits, and nobody's but its user's that are unsaved.
  void check(Replica replica, String user) {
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
                author.user().equals(user) || count <= script.published.getOrDefault(author, 0),
                () -> owner + " has unsaved edits of " + author));
    script.check(replica, owner);
  }

  /// Mostly goes on where it left off, or joins the crowd at the end of the story.
  void type(OpenStory story, int characters, Dice dice) {
    Replica replica = story.replica();
    int at = dice.oneIn(3) ? dice.nextInt(replica.length() + 1) : replica.length();
    if (lastTyped != null && !dice.oneIn(4)) {
      at = replica.positionOf(new Caret(lastTyped));
    }
    Id typedAfter = at > 0 && replica.idAt(at - 1).equals(lastTyped) ? lastTyped : null;
    var text = new StringBuilder();
    IntStream.range(0, characters)
        .forEach(_ -> text.appendCodePoint(LETTERS[dice.nextInt(LETTERS.length)]));
    Version seen = replica.history().version();
    int length = replica.length();
    record(story.insert(at, text.toString()), replica, seen, typedAfter);
    Violation.unless(
        replica.length() == length + characters
            && replica.text(at, at + characters).contentEquals(text),
        () -> owner + " does not show what was typed where it was typed");
    lastTyped = replica.idAt(at + characters - 1);
  }

  void erase(OpenStory story, int most, Dice dice) {
    Replica replica = story.replica();
    if (replica.length() == 0) {
      return;
    }
    int from = dice.nextBoolean() ? replica.length() - 1 : dice.nextInt(replica.length());
    int to = Math.min(replica.length(), from + dice.scaled(1, most));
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

  void retitle(OpenStory story, Dice dice) {
    Version seen = story.replica().history().version();
    // One draw picks both the value and whether it goes to a plain field or to shared text.
    int take = dice.nextInt(100);
    String name = FIELDS.get(take % FIELDS.size());
    record(story.setField(name, "take " + take), story.replica(), seen, null);
  }

  /// A crash may have taken unsaved edits with it, and then their numbers come round again.
  private List<Edit> record(long number, Replica replica, Version seen, @Nullable Id typedAfter) {
    Violation.unless(
        Math.max(saved, lastOfThisLife) < number && number <= ends.size() + 1,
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
          edit.number() == script.count(edit.author()),
          () -> owner + " uses an id of " + edit.author() + " twice");
      script.add(edit, seen, typedAfter);
    }
    script.addAction(edits.getFirst().author(), edits.getFirst().number(), edits.getLast().end());
    ends.subList((int) number - 1, ends.size()).clear();
    ends.add(new Id(edits.getLast().author(), edits.getLast().end() - 1));
    lastOfThisLife = number;
    return edits;
  }
}
