package org.quillhouse.trials.cost;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Side;
import org.quillhouse.trials.cost.EditRecipe.Act;
import org.quillhouse.trials.cost.EditRecipe.Aim;
import org.quillhouse.trials.cost.EditRecipe.Loop;
import org.quillhouse.trials.cost.EditRecipe.Move;

/// Runs an [EditRecipe]. Its edits are all valid, all by one user, and in an order in which they
/// apply.
final class EditGenerator {
  static final String USER = "mallory";

  private static final int AUTHORS_IN_TURN = 600;
  private static final int MAX_NOTE_LENGTH = 4_000;
  private static final int EMOJI = 0x1F642;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Edit> edits = new ArrayList<>();
  private final List<Author> authors = new ArrayList<>();
  private final Map<Author, Integer> counts = new HashMap<>();

  /// The runs of steps that are all characters.
  private final List<IdRange> runs = new ArrayList<>();

  private long weight;
  private int swept;

  private EditGenerator() {}

  /// Each loop stops early once it has used half of what is left of `maxWeight`, but for the last,
  /// which may use it all.
  static List<Edit> run(EditRecipe recipe, int maxWeight) {
    var generator = new EditGenerator();
    generator.add(Move.plain(Act.INSERT_RIGHT, Aim.ROOT, 1));
    for (int i = 0; i < recipe.loops().size(); i++) {
      Loop loop = recipe.loops().get(i);
      long limit = i + 1 == recipe.loops().size() ? maxWeight : (generator.weight + maxWeight) / 2;
      for (int done = 0; done < loop.times() && generator.weight < limit; done++) {
        loop.moves().forEach(generator::add);
      }
    }
    return generator.edits;
  }

  private void add(Move move) {
    Author author = writer(move);
    int number = counts.getOrDefault(author, 0);
    if (number > Id.MAX_STEPS / 2) {
      return;
    }
    CausalStamp stamp = stamp(move, author);
    int noteLength = Math.min(move.length() - 1, MAX_NOTE_LENGTH);
    Edit edit =
        switch (move.act()) {
          case INSERT_RIGHT, INSERT_LEFT -> insert(move, author, number, stamp);
          case DELETE, DELETE_BACKWARD ->
              new Edit.Delete(
                  author,
                  number,
                  stamp,
                  target(move.aim(), move.length()),
                  move.act() != Act.DELETE);
          case SET_FIELD -> new Edit.Field(author, number, stamp, "slug", text(move, noteLength));
          case SET_NEW_FIELD ->
              new Edit.Field(author, number, stamp, "f" + edits.size(), text(move, noteLength));
          case ANNOTATE ->
              new Edit.Annotation(author, number, stamp, false, text(move, noteLength));
          case REPEAT -> edits.getLast();
        };
    if (counts.put(edit.author(), edit.end()) == null) {
      authors.add(edit.author());
    }
    edits.add(edit);
    weight += edit.weight();
  }

  private Edit insert(Move move, Author author, int number, @Nullable CausalStamp stamp) {
    IdRange at = move.aim() == Aim.ROOT ? null : target(move.aim(), 1);
    Id parent = at == null ? null : new Id(at.author(), at.from());
    Side side = at != null && move.act() == Act.INSERT_LEFT ? Side.LEFT : Side.RIGHT;
    var insert = new Edit.Insert(author, number, stamp, parent, side, text(move, move.length()));
    boolean goesOn =
        !runs.isEmpty() && runs.getLast().author().equals(author) && runs.getLast().to() == number;
    runs.add(new IdRange(author, goesOn ? runs.removeLast().from() : number, insert.end()));
    return insert;
  }

  /// New authors sort before the old, which is the costly end of a tie to join.
  private Author writer(Move move) {
    long index =
        switch (move.writer()) {
          case FIRST -> 0;
          case SECOND -> 1;
          case HUNDREDS_IN_TURN -> 2 + edits.size() % AUTHORS_IN_TURN;
          case NEW -> 2 + AUTHORS_IN_TURN + edits.size();
        };
    return new Author(USER, Integer.MAX_VALUE - index);
  }

  /// Up to `length` characters of one run.
  private IdRange target(Aim aim, int length) {
    IdRange run =
        switch (aim) {
          case ROOT, FIRST, EVERY_OTHER -> runs.getFirst();
          case LATEST -> runs.getLast();
          case ANYWHERE -> runs.get(random.nextInt(runs.size()));
        };
    int offset =
        switch (aim) {
          case ROOT, FIRST -> 0;
          case LATEST -> Math.max(0, run.length() - length);
          case EVERY_OTHER -> 2 * swept++ % run.length();
          case ANYWHERE -> random.nextInt(run.length());
        };
    int from = run.from() + offset;
    return new IdRange(run.author(), from, Math.min(run.to(), from + length));
  }

  private @Nullable CausalStamp stamp(Move move, Author author) {
    List<Id> saw =
        switch (move.sight()) {
          case UNSTAMPED, NOTHING -> List.of();
          case LAST_WRITER -> List.of(new Id(edits.getLast().author(), edits.getLast().end() - 1));
          case OLD_STEPS ->
              authors.stream().limit(CausalStamp.MAX_SAW).map(other -> new Id(other, 0)).toList();
        };
    return move.sight() == EditRecipe.Sight.UNSTAMPED
        ? null
        : new CausalStamp(0, saw.stream().filter(id -> !id.author().equals(author)).toList());
  }

  private String text(Move move, int length) {
    var text = new StringBuilder();
    for (int i = 0; i < length; i++) {
      text.appendCodePoint(
          switch (move.letters()) {
            case PLAIN -> 'x';
            case EMOJI -> EMOJI;
            case ALTERNATING -> i % 2 == 0 ? 'x' : EMOJI;
            case RANDOM -> random.nextInt(0x4E00, 0x9FFF);
          });
    }
    return text.toString();
  }
}
