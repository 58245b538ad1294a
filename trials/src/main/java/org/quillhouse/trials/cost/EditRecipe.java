package org.quillhouse.trials.cost;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// A short program for many valid edits: some loops, each of a few moves. [EditGenerator] runs it.
///
/// The search changes recipes and not bytes. Nearly every change of a byte makes a batch invalid,
/// and what is costly is a pattern that repeats thousands of times.
record EditRecipe(List<Loop> loops) {
  private static final int MAX_LOOPS = 4;
  private static final int MAX_MOVES = 3;
  private static final int MAX_TIMES_BITS = 15;
  private static final int MAX_LENGTH_BITS = 17;

  enum Act {
    INSERT_RIGHT,
    INSERT_LEFT,
    DELETE,
    DELETE_BACKWARD,
    SET_FIELD,
    SET_NEW_FIELD,
    ANNOTATE,
    /// Sends the edit before again.
    REPEAT
  }

  /// Which of the user's authors makes the edit.
  enum Writer {
    FIRST,
    SECOND,
    HUNDREDS_IN_TURN,
    NEW
  }

  /// The parent of an insert, or the start of a delete.
  enum Aim {
    ROOT,
    FIRST,
    LATEST,
    EVERY_OTHER,
    ANYWHERE
  }

  enum Letters {
    PLAIN,
    EMOJI,
    ALTERNATING,
    RANDOM
  }

  /// What the edit's stamp names, if it has one.
  enum Sight {
    UNSTAMPED,
    NOTHING,
    LAST_WRITER,
    OLD_STEPS
  }

  record Move(Act act, Writer writer, Aim aim, int length, Letters letters, Sight sight) {
    /// By the first author, in plain letters and with no stamp.
    static Move plain(Act act, Aim aim, int length) {
      return new Move(act, Writer.FIRST, aim, length, Letters.PLAIN, Sight.UNSTAMPED);
    }

    static Move random(RandomGenerator random) {
      return new Move(
          pick(Act.values(), random),
          pick(Writer.values(), random),
          pick(Aim.values(), random),
          random.nextBoolean() ? 1 : powerOfTwo(MAX_LENGTH_BITS, random),
          pick(Letters.values(), random),
          pick(Sight.values(), random));
    }

    Move mutated(RandomGenerator random) {
      Move other = random(random);
      int part = random.nextInt(6);
      return new Move(
          (part == 0 ? other : this).act,
          (part == 1 ? other : this).writer,
          (part == 2 ? other : this).aim,
          (part == 3 ? other : this).length,
          (part == 4 ? other : this).letters,
          (part == 5 ? other : this).sight);
    }

    @Override
    public String toString() {
      return "%s %d %s by %s, aim %s, sight %s".formatted(act, length, letters, writer, aim, sight);
    }
  }

  record Loop(int times, List<Move> moves) {
    static Loop of(int times, Move... moves) {
      return new Loop(times, List.of(moves));
    }

    static Loop random(RandomGenerator random) {
      return of(1 << random.nextInt(MAX_TIMES_BITS - 5, MAX_TIMES_BITS + 1), Move.random(random));
    }

    Loop mutated(RandomGenerator random) {
      var changed = new ArrayList<>(moves);
      int at = random.nextInt(moves.size());
      switch (random.nextInt(6)) {
        case 0 -> {
          return new Loop(powerOfTwo(MAX_TIMES_BITS, random), moves);
        }
        case 1 -> changed.add(at, Move.random(random));
        case 2 -> changed.remove(at);
        default -> changed.set(at, moves.get(at).mutated(random));
      }
      boolean fits = !changed.isEmpty() && changed.size() <= MAX_MOVES;
      return fits ? new Loop(times, changed) : mutated(random);
    }

    @Override
    public String toString() {
      return times
          + " times "
          + moves.stream().map(Move::toString).collect(Collectors.joining("; "));
    }
  }

  static EditRecipe of(Loop... loops) {
    return new EditRecipe(List.of(loops));
  }

  /// Some text to aim at, and a loop or two.
  static EditRecipe random(RandomGenerator random) {
    Move text = Move.plain(Act.INSERT_RIGHT, Aim.ROOT, powerOfTwo(MAX_LENGTH_BITS, random));
    Stream<Loop> more = Stream.generate(() -> Loop.random(random)).limit(random.nextInt(1, 3));
    return new EditRecipe(Stream.concat(Stream.of(Loop.of(1, text)), more).toList());
  }

  /// With one change, which may be a loop taken from `donor`.
  EditRecipe mutated(EditRecipe donor, RandomGenerator random) {
    var changed = new ArrayList<>(loops);
    int at = random.nextInt(loops.size());
    int gap = random.nextInt(loops.size() + 1);
    switch (random.nextInt(8)) {
      case 0 -> changed.add(gap, Loop.random(random));
      case 1 -> changed.add(gap, donor.loops.get(random.nextInt(donor.loops.size())));
      case 2 -> changed.remove(at);
      default -> changed.set(at, loops.get(at).mutated(random));
    }
    boolean fits = !changed.isEmpty() && changed.size() <= MAX_LOOPS;
    return fits ? new EditRecipe(changed) : mutated(donor, random);
  }

  @Override
  public String toString() {
    return loops.stream().map(Loop::toString).collect(Collectors.joining("\n"));
  }

  private static <T> T pick(T[] choices, RandomGenerator random) {
    return choices[random.nextInt(choices.length)];
  }

  private static int powerOfTwo(int maxBits, RandomGenerator random) {
    return 1 << random.nextInt(maxBits + 1);
  }
}
