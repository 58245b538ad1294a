package org.quillhouse.trials.bench.text;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.quillhouse.sync.node.replica.SnapshotPages;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;

/// Makes the [BenchCase]s of `bench text`. Every update is a batch that stands alone, as the rival
/// libraries' are.
final class BenchCases {
  private static final int TALLY_ROUNDS = 20;
  private static final int TALLY_KEYS = 20;
  private static final int FIRST_IDEOGRAPH = 0x4E00;
  private static final int IDEOGRAPHS = 20_000;
  private static final int KEYS_A_SECOND = 4;
  private static final long NOW = BigStory.EPOCH_SECONDS;

  private BenchCases() {}

  /// The big story and the offline reporter, meeting in every way.
  record Reconnect(
      BenchCase asBatch,
      BenchCase oneByOne,
      BenchCase intoReporter,
      BenchCase live,
      BenchCase.Load load,
      long pagesBytes) {}

  static Reconnect reconnect(BigStory story) {
    Replica desk = story.typed();
    Replica reporter = story.start();
    Version base = reporter.history().version();
    byte[] start = reporter.snapshot();
    List<byte[]> keys = type(story.offline(), reporter);
    byte[] deskBefore = desk.snapshot();
    byte[] reporterBefore = reporter.snapshot();
    List<Edit> fromDesk = desk.history().lacking(base, Integer.MAX_VALUE);
    List<Edit> fromReporter = reporter.history().lacking(base, Integer.MAX_VALUE);
    BenchCase live = new BenchCase.OneByOne(start, eachAlone(fromDesk), desk.text());
    fromReporter.forEach(desk::apply);
    fromDesk.forEach(reporter::apply);
    // Each side is checked against what the other got.
    return new Reconnect(
        new BenchCase.Merge(deskBefore, Batch.pack(fromReporter), reporter.text()),
        new BenchCase.OneByOne(deskBefore, keys, reporter.text()),
        new BenchCase.Merge(reporterBefore, Batch.pack(fromDesk), desk.text()),
        live,
        new BenchCase.Load(desk.snapshot(), desk.text()),
        pagesBytes(desk.history()));
  }

  /// What a node sends to a laptop that has nothing.
  private static long pagesBytes(History history) {
    long bytes = 0;
    for (Version sent = Version.EMPTY; !sent.covers(history.version()); ) {
      List<Edit> page = history.lacking(sent, SnapshotPages.PAGE_WEIGHT);
      bytes += Batch.pack(page).length;
      sent = sent.with(page);
    }
    return bytes;
  }

  /// Everyone types a run into the same gap, a key each in turn, and all catch up between rounds.
  static BenchCase.OneByOne tally(long seed) {
    var random = new Random(seed);
    Replica start = brackets();
    byte[] snapshot = start.snapshot();
    List<Replica> desks =
        IntStream.range(0, BigStory.TYPISTS)
            .mapToObj(_ -> Replica.load(List.of(snapshot)))
            .toList();
    var keys = new ArrayList<Edit>();
    for (int round = 0; round < TALLY_ROUNDS; round++) {
      List<Integer> typists = shuffled(BigStory.TYPISTS, random);
      int before = keys.size();
      for (int key = 0; key < TALLY_KEYS; key++) {
        for (int typist : typists) {
          Replica desk = desks.get(typist);
          String letter = ideograph(round * BigStory.TYPISTS + typist);
          keys.add(desk.insert(BigStory.author(typist), desk.length() - 1, letter, NOW + round));
        }
      }
      desks.forEach(desk -> keys.subList(before, keys.size()).forEach(desk::apply));
    }
    String text = desks.getFirst().text();
    for (int at = 1; at < text.length() - 1; at += TALLY_KEYS) {
      if (!text.startsWith(text.substring(at, at + 1).repeat(TALLY_KEYS), at)) {
        throw new IllegalStateException("a run on the tally line was split");
      }
    }
    return new BenchCase.OneByOne(snapshot, eachAlone(keys), text);
  }

  /// Each of `authors` puts one character into the same gap, and they arrive in a random order.
  static BenchCase oneGap(int authors, long seed) {
    byte[] snapshot = brackets().snapshot();
    var inserts = new ArrayList<Edit.Insert>();
    for (int typist : shuffled(authors, new Random(seed))) {
      Replica replica = Replica.load(List.of(snapshot));
      inserts.add(replica.insert(BigStory.author(typist), 1, ideograph(typist), NOW));
    }
    List<byte[]> batches = eachAlone(inserts);
    inserts.sort(Comparator.comparing(Edit::author));
    var text = new StringBuilder("[");
    inserts.forEach(insert -> text.append(insert.text()));
    return new BenchCase.OneByOne(snapshot, batches, text + "]");
  }

  /// One person's `keys`, delivered last first.
  static BenchCase reversed(List<TypedSplice> keys) {
    var replica = new Replica();
    byte[] empty = replica.snapshot();
    List<byte[]> batches = new ArrayList<>(type(keys, replica).reversed());
    return new BenchCase.OneByOne(empty, batches, replica.text());
  }

  /// The same number of keystrokes into a story of any size: in bursts, and each in a new place.
  record Typing(BenchCase inBursts, BenchCase scattered) {}

  static Typing typing(int characters, long seed) {
    Replica story = BigStory.generate(seed, characters).typed();
    byte[] snapshot = story.snapshot();
    var random = new SplittableRandom(seed);
    int count = BigStory.OFFLINE_KEYS;
    return new Typing(
        typing(
            snapshot,
            BigStory.keystrokes(random, new ProseGenerator(random), story.length(), count)),
        typing(snapshot, BenchCase.Typing.scattered(random, story.length(), count)));
  }

  private static BenchCase typing(byte[] snapshot, List<TypedSplice> keys) {
    Replica typist = Replica.load(List.of(snapshot));
    var batches = new ArrayList<>(List.of(snapshot));
    batches.addAll(type(keys, typist));
    return new BenchCase.Typing(snapshot, keys, Replica.load(batches).text());
  }

  private static List<byte[]> type(List<TypedSplice> keys, Replica replica) {
    Author reporter = BigStory.author(-1);
    var batches = new ArrayList<byte[]>();
    for (TypedSplice key : keys) {
      batches.add(
          Batch.encode(key.typeInto(replica, reporter, NOW + batches.size() / KEYS_A_SECOND)));
    }
    return batches;
  }

  private static List<byte[]> eachAlone(List<? extends Edit> edits) {
    return edits.stream().map(edit -> Batch.encode(List.of(edit))).toList();
  }

  private static Replica brackets() {
    var replica = new Replica();
    replica.insert(BigStory.author(-1), 0, "[]", NOW);
    return replica;
  }

  private static String ideograph(int number) {
    return Character.toString(FIRST_IDEOGRAPH + number % IDEOGRAPHS);
  }

  private static List<Integer> shuffled(int count, Random random) {
    var numbers = new ArrayList<>(IntStream.range(0, count).boxed().toList());
    Collections.shuffle(numbers, random);
    return numbers;
  }
}
