package org.quillhouse.trials.bench.text;

import java.io.Serializable;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.quillhouse.cli.EditingTrace;
import org.quillhouse.text.ByteBudget;
import org.quillhouse.text.HoldBack;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.AuthorTable;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.ApplyResult;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// Something to time, with all its input as bytes, so that a new JVM can run it without having run
/// the code that made the input.
sealed interface BenchCase extends Serializable {
  /// A replica, and the text that was read from it.
  record Outcome(Replica replica, String text) {}

  /// Does the untimed part of one run, and returns the timed part.
  Supplier<Outcome> prepare();

  /// What the text must come to, found some other way.
  String expectedText();

  /// Types a trace, an edit at a time, and reads the text.
  record Replay(String file, String expectedText) implements BenchCase {
    @Override
    public Supplier<Outcome> prepare() {
      EditingTrace trace = EditingTrace.read(Path.of(file));
      return () -> read(trace.replay());
    }
  }

  /// Loads a snapshot, reads the text, and makes one edit to show that it is ready.
  record Load(byte[] snapshot, String expectedText) implements BenchCase {
    @Override
    public Supplier<Outcome> prepare() {
      return () -> {
        Outcome outcome = read(Replica.load(List.of(snapshot)));
        outcome.replica().insert(BigStory.author(-1), outcome.replica().length() / 2, "x", 0);
        return outcome;
      };
    }
  }

  /// Decodes one batch into an open story, and reads the text.
  record Merge(byte[] snapshot, byte[] batch, String expectedText) implements BenchCase {
    @Override
    public Supplier<Outcome> prepare() {
      Replica replica = open(snapshot);
      return () -> {
        Batch.decode(batch, Integer.MAX_VALUE).forEach(replica::apply);
        return read(replica);
      };
    }
  }

  /// Decodes batches into an open story, holding back what comes early, and reads the text. Each
  /// edit is put in order and reported by position before the next, as an editor needs.
  record OneByOne(byte[] snapshot, List<byte[]> batches, boolean oneStream, String expectedText)
      implements BenchCase {
    private static final long HELD_BYTES = 64 << 20;

    OneByOne(byte[] snapshot, List<byte[]> batches, String expectedText) {
      this(snapshot, batches, false, expectedText);
    }

    /// The same with each author spelled out only once, as on a laptop's connection.
    OneByOne onOneStream() {
      var table = new AuthorTable();
      List<byte[]> stream =
          batches.stream()
              .map(batch -> Batch.encode(Batch.decode(batch, Integer.MAX_VALUE), table))
              .toList();
      return new OneByOne(snapshot, stream, true, expectedText);
    }

    @Override
    public Supplier<Outcome> prepare() {
      Replica replica = open(snapshot);
      var holdBack = new HoldBack(new ByteBudget(HELD_BYTES));
      var stream = new AuthorTable();
      return () -> {
        for (byte[] batch : batches) {
          AuthorTable table = oneStream ? stream : new AuthorTable();
          for (Edit edit : Batch.decode(batch, table, Integer.MAX_VALUE)) {
            ApplyResult result = show(replica, edit);
            if (result instanceof ApplyResult.Missing missing) {
              holdBack.hold(edit, missing.id());
            } else if (!holdBack.isEmpty()) {
              release(holdBack, edit, replica);
            }
          }
        }
        return read(replica);
      };
    }

    /// Applies the edits that waited for the one just `applied`, and those that waited for them.
    private static void release(HoldBack holdBack, Edit applied, Replica replica) {
      var ready = new ArrayDeque<>(holdBack.wake(applied.author(), applied.end()));
      while (!ready.isEmpty()) {
        Edit edit = ready.remove();
        if (show(replica, edit) instanceof ApplyResult.Missing missing) {
          holdBack.hold(edit, missing.id());
        } else {
          ready.addAll(holdBack.wake(edit.author(), edit.end()));
        }
      }
    }

    private static ApplyResult show(Replica replica, Edit edit) {
      return replica.apply(edit, (_, _, _) -> {});
    }
  }

  /// Types into an open story. Reading the text, which costs by its length, is left out.
  record Typing(byte[] snapshot, List<TypedSplice> keys, String expectedText) implements BenchCase {
    /// `count` keystrokes, each in a new place.
    static List<TypedSplice> scattered(SplittableRandom random, int length, int count) {
      return random.ints(count, 0, length).mapToObj(at -> new TypedSplice(at, 0, "x", 0)).toList();
    }

    @Override
    public Supplier<Outcome> prepare() {
      Replica replica = open(snapshot);
      Author author = BigStory.author(-1);
      return () -> {
        keys.forEach(key -> key.typeInto(replica, author, BigStory.EPOCH_SECONDS));
        return new Outcome(replica, replica.text(0, 1));
      };
    }

    @Override
    public String textOf(Outcome outcome) {
      return outcome.replica().text();
    }
  }

  /// The text to check, once the clock has stopped.
  default String textOf(Outcome outcome) {
    return outcome.text();
  }

  private static Replica open(byte[] snapshot) {
    return read(Replica.load(List.of(snapshot))).replica();
  }

  private static Outcome read(Replica replica) {
    return new Outcome(replica, replica.text());
  }
}
