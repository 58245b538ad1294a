package org.quillhouse.trials.bench.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;

/// The hardest story that the desk must carry, as edits by position. All of it is ASCII.
///
/// It is *typed*, not pasted: 150 people add 2M characters in about 185,000 bursts. Half of the
/// bursts jump to a random place, and a tenth are deletes. Meanwhile a reporter who has only `base`
/// makes 40,000 keystrokes offline in the same way.
///
/// @param base the text that both sides start from
/// @param bursts the desk's edits, in order, with typists numbered from 0
/// @param offline the reporter's keystrokes, in order, against a copy of `base`
public record BigStory(String base, List<TypedSplice> bursts, List<TypedSplice> offline) {
  public static final int TYPISTS = 150;
  public static final int CHARACTERS = 2_000_000;
  public static final int OFFLINE_KEYS = 40_000;

  /// When the typing starts.
  public static final long EPOCH_SECONDS = 1_800_000_000L;

  private static final int BASE_CHARACTERS = 20_000;
  private static final double MEAN_BURST = 11.5;

  /// What 150 typists at 4.5 keys a second come to.
  private static final int BURSTS_A_SECOND = 56;

  public static BigStory generate(long seed) {
    return generate(seed, CHARACTERS);
  }

  /// The same shape with another number of characters typed.
  public static BigStory generate(long seed, int characters) {
    var random = new SplittableRandom(seed);
    var prose = new ProseGenerator(random);
    String base = prose.next(BASE_CHARACTERS);
    return new BigStory(
        base,
        bursts(random, prose, characters),
        keystrokes(random, prose, BASE_CHARACTERS, OFFLINE_KEYS));
  }

  /// One person's `count` keystrokes into a text that starts with `startLength` characters.
  public static List<TypedSplice> keystrokes(
      RandomGenerator random, ProseGenerator prose, int startLength, int count) {
    var keys = new ArrayList<TypedSplice>(count);
    for (int length = startLength, caret = 0; keys.size() < count; ) {
      if (random.nextBoolean()) {
        caret = random.nextInt(length + 1);
      }
      boolean deletes = random.nextInt(10) == 0;
      for (int left = burstLength(random); left > 0 && keys.size() < count; left--) {
        if (!deletes) {
          keys.add(new TypedSplice(caret++, 0, prose.next(1), 0));
          length++;
        } else if (caret > 0) {
          keys.add(new TypedSplice(--caret, 1, "", 0));
          length--;
        }
      }
    }
    return keys;
  }

  /// The same, with each key at a random place.
  public static List<TypedSplice> scatteredKeystrokes(
      RandomGenerator random, ProseGenerator prose, int startLength, int count) {
    var keys = new ArrayList<TypedSplice>(count);
    for (int length = startLength; keys.size() < count; ) {
      keys.add(
          length > 0 && random.nextInt(10) == 0
              ? new TypedSplice(random.nextInt(length--), 1, "", 0)
              : new TypedSplice(random.nextInt(++length), 0, prose.next(1), 0));
    }
    return keys;
  }

  /// The author that stands for a typist. Those of the desk are 0 to 149.
  public static Author author(int typist) {
    return new Author("typist-" + typist, new SplittableRandom(typist).nextLong());
  }

  /// A replica of `base` alone. All such replicas hold the same edit.
  public Replica start() {
    var replica = new Replica();
    replica.insert(author(TYPISTS), 0, base, EPOCH_SECONDS);
    return replica;
  }

  /// A replica into which the desk has typed all its bursts.
  public Replica typed() {
    var authors = new Author[TYPISTS];
    Arrays.setAll(authors, BigStory::author);
    Replica replica = start();
    long done = 0;
    for (TypedSplice burst : bursts) {
      burst.typeInto(replica, authors[burst.typist()], EPOCH_SECONDS + done++ / BURSTS_A_SECOND);
    }
    return replica;
  }

  private static List<TypedSplice> bursts(
      RandomGenerator random, ProseGenerator prose, int characters) {
    var bursts = new ArrayList<TypedSplice>();
    int[] carets = random.ints(TYPISTS, 0, BASE_CHARACTERS).toArray();
    for (int length = BASE_CHARACTERS, typed = 0; typed < characters; ) {
      int typist = random.nextInt(TYPISTS);
      int caret = random.nextBoolean() ? random.nextInt(length + 1) : carets[typist];
      int change =
          random.nextInt(10) == 0
              ? -Math.min(burstLength(random), caret)
              : Math.min(burstLength(random), characters - typed);
      int at = Math.min(caret, caret + change);
      if (change != 0) {
        bursts.add(new TypedSplice(at, caret - at, prose.next(Math.max(change, 0)), typist));
      }
      for (int other = 0; other < TYPISTS; other++) {
        if (carets[other] > at) {
          carets[other] = Math.max(at, carets[other] + change);
        }
      }
      carets[typist] = caret + change;
      length += change;
      typed += Math.max(change, 0);
    }
    return bursts;
  }

  private static int burstLength(RandomGenerator random) {
    return 1 + (int) (MEAN_BURST * random.nextExponential());
  }
}
