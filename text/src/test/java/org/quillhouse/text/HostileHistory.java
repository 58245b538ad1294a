package org.quillhouse.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.edit.ApplyResult;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Preconditions;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.edit.Side;
import org.quillhouse.text.history.History;

/// Valid edits that no editor would make: any parent, either side, the same character deleted
/// again. Each history leans its own way, towards long ties, deep chains or scattered cuts.
public final class HostileHistory {
  private static final List<String> USERS = List.of("ana", "ben", "\uFFFF", "😀", "é");
  private static final List<String> LETTERS =
      List.of("a", "b", "\r", "\n", "é", "\uFEFF", "字", "😀");

  private final Random random;
  private final List<Author> authors = new ArrayList<>();
  private final List<Id> characters = new ArrayList<>();
  private final List<Edit> edits = new ArrayList<>();
  private final History history = new History();
  private final int hotSpots;
  private final int letters;
  private final int longest;

  /// `count` edits in an order in which they apply.
  public static List<Edit> generate(Random random, int count) {
    var generator = new HostileHistory(random);
    while (generator.edits.size() < count) {
      generator.add(generator.next());
    }
    return generator.edits;
  }

  static String text(Random random, int length) {
    return text(random, length, LETTERS.size());
  }

  /// The same steps, with some edits cut in two.
  public static List<Edit> recut(Random random, List<Edit> edits) {
    var cut = new ArrayList<Edit>();
    for (Edit edit : edits) {
      int at = edit.number() + random.nextInt(edit.length());
      if (at > edit.number()) {
        cut.add(edit.slice(edit.number(), at));
      }
      cut.add(edit.slice(at, edit.end()));
    }
    return cut;
  }

  private HostileHistory(Random random) {
    this.random = random;
    hotSpots = 1 << random.nextInt(10);
    longest = random.nextInt(20) == 0 ? 6000 : 600;
    letters = 1 + random.nextInt(LETTERS.size());
    for (int i = 1 << random.nextInt(7); i > 0; i--) {
      authors.add(new Author(pick(USERS), random.nextLong()));
    }
  }

  private Edit next() {
    boolean goesOn = !edits.isEmpty() && random.nextInt(3) == 0;
    Author author = goesOn ? edits.getLast().author() : pick(authors);
    int number = history.count(author);
    CausalStamp stamp = random.nextInt(4) == 0 ? stamp(author) : null;
    int kind = characters.isEmpty() ? 0 : random.nextInt(40);
    if (kind == 1) {
      return new Edit.Field(author, number, stamp, pick(USERS), text(random, random.nextInt(4)));
    } else if (kind == 2) {
      return new Edit.SignOff(author, number, stamp, text(random, random.nextInt(4)));
    } else if (kind == 28) {
      String body = text(random, random.nextInt(4));
      return new Edit.Annotation(author, number, stamp, random.nextBoolean(), body);
    } else if (kind > 28) {
      return new Edit.Delete(author, number, stamp, target(author), random.nextBoolean());
    }
    String text = text(random, 1 + random.nextInt(random.nextInt(50) == 0 ? longest : 4), letters);
    if (kind == 0) {
      Section root = characters.isEmpty() ? Section.BODY : pick(List.of(Section.values()));
      return new Edit.Insert(author, number, stamp, null, root, Side.RIGHT, text);
    } else if (kind < 10 && number > 0 && history.areCharacters(author, number - 1, number)) {
      return new Edit.Insert(author, number, stamp, new Id(author, number - 1), Side.RIGHT, text);
    }
    return new Edit.Insert(author, number, stamp, character(), pick(List.of(Side.values())), text);
  }

  private CausalStamp stamp(Author author) {
    List<Id> saw =
        random
            .ints(random.nextInt(4), 0, authors.size())
            .mapToObj(authors::get)
            .filter(other -> !other.equals(author) && history.count(other) > 0)
            .map(other -> new Id(other, random.nextInt(history.count(other))))
            .toList();
    return new CausalStamp(ReplicaGroup.NOON + random.nextInt(1000), saw);
  }

  private IdRange target(Author author) {
    Id beside = besideLastDelete(author);
    Id start = beside != null ? beside : character();
    int end = start.number() + 1;
    for (int more = random.nextInt(1 << random.nextInt(random.nextInt(4) == 0 ? 12 : 5));
        more > 0 && history.areCharacters(start.author(), end, end + 1);
        more--) {
      end++;
    }
    return new IdRange(start.author(), start.number(), end);
  }

  private @Nullable Id besideLastDelete(Author author) {
    int count = history.count(author);
    if (count > 0
        && history.editsOf(author, count - 1, count).getFirst() instanceof Edit.Delete last) {
      int number = Math.max(0, last.target().from() + random.nextInt(-2, 2));
      if (history.areCharacters(last.target().author(), number, number + 1)) {
        return new Id(last.target().author(), number);
      }
    }
    return null;
  }

  private Id character() {
    int few = random.nextInt(Math.min(hotSpots, characters.size()));
    return switch (random.nextInt(3)) {
      case 0 -> characters.get(few);
      case 1 -> characters.get(characters.size() - 1 - few);
      default -> pick(characters);
    };
  }

  private void add(Edit edit) {
    Preconditions.checkState(
        history.apply(edit) instanceof ApplyResult.Applied, "a valid edit was refused");
    edits.add(edit);
    for (int number = edit.number(); edit instanceof Edit.Insert && number < edit.end(); number++) {
      characters.add(new Id(edit.author(), number));
    }
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static String text(Random random, int length, int letters) {
    return random.ints(length, 0, letters).mapToObj(LETTERS::get).collect(Collectors.joining());
  }
}
