package org.quillhouse.node.api;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.quillhouse.node.http.FairThreads;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.StoryExistence;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.sync.node.feature.StoryReads;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.node.replica.HeapLoan;
import org.quillhouse.sync.quota.Quotas;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.TransactionAssembler;

/// Builds a story's text from its edits, for HTTP reads. It uses threads that carry no keystrokes,
/// and borrows from the node's heap budget. Short reads have their own threads, so they never wait
/// behind a long one, and users take turns on each.
///
/// Any thread may call this, and it blocks. A reader may throw a [HttpProblem], and may be run
/// twice.
public final class TextRenderer {
  private static final int SHORT_BYTES = 1 << 20;

  private static final int MAX_SHORT_LOAN_BYTES = 8 * SHORT_BYTES;

  private static final class LongReadException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private sealed interface LocalCopy {
    long unchangedSinceMillis();
  }

  private record InMemory(TextSnapshot text, long unchangedSinceMillis) implements LocalCopy {}

  private record Packed(ReadResult<List<byte[]>> batches, long unchangedSinceMillis)
      implements LocalCopy {}

  private final CoreLoop core;
  private final StoryReads reads;
  private final HeapBudget heapBudget;
  private final TextAnswers answers;
  private final FairThreads shortReads = new FairThreads("text-short", 2);
  private final FairThreads longReads = new FairThreads("text-long", 1);

  public TextRenderer(CoreLoop core, StoryReads reads, HeapBudget heapBudget) {
    this(core, reads, heapBudget, new TextAnswers(heapBudget));
  }

  private TextRenderer(
      CoreLoop core, StoryReads reads, HeapBudget heapBudget, TextAnswers answers) {
    this.core = core;
    this.reads = reads;
    this.heapBudget = heapBudget;
    this.answers = answers;
  }

  /// One whose reads never wait behind those of this one.
  public TextRenderer withOwnThreads() {
    return new TextRenderer(core, reads, heapBudget, answers);
  }

  /// For a reader to make its answer with.
  public TextAnswers answers() {
    return answers;
  }

  /// Reads all that was saved anywhere before this call (R10), unless there is no such story.
  public <T> Optional<T> saved(String user, String story, Function<TextSnapshot, T> reader)
      throws InterruptedException, CoreBusyException {
    ReadResult<TextSnapshot> result = core.await(answer -> reads.readTextFor(user, story, answer));
    Optional<TextSnapshot> found = contentOf(result).filter(StoryExistence::exists);
    return found.isEmpty() ? Optional.empty() : Optional.of(read(user, found.get(), reader));
  }

  /// The same, for a reader that needs the history too.
  public <T> Optional<T> savedHistory(
      String user, String story, BiFunction<History, TextSnapshot, T> reader)
      throws InterruptedException, CoreBusyException {
    ReadResult<History> result = core.await(answer -> reads.readHistoryFor(user, story, answer));
    History history = contentOf(result).orElseGet(History::new);
    TextSnapshot text = TextSnapshot.of(history);
    return StoryExistence.exists(text)
        ? Optional.of(read(user, text, it -> reader.apply(history, it)))
        : Optional.empty();
  }

  /// Reads this node's own replica, if it has one. That may hold edits that will never be saved.
  /// The reader also gets a time since which it has been the same.
  public <T> Optional<T> local(String story, BiFunction<TextSnapshot, Instant, T> datedReader)
      throws InterruptedException, CoreBusyException {
    LocalCopy copy = core.await(answer -> findLocal(story, answer));
    Instant unchangedSince = Instant.ofEpochMilli(copy.unchangedSinceMillis());
    Function<TextSnapshot, T> reader = text -> datedReader.apply(text, unchangedSince);
    return switch (copy) {
      case InMemory(TextSnapshot text, _) -> Optional.of(read(Quotas.NOBODY, text, reader));
      case Packed(var batches, _) -> unpack(contentOf(batches).orElse(List.of()), reader);
    };
  }

  /// For the core's thread. It is one question, because a turn of a starting node takes tens of
  /// milliseconds.
  private void findLocal(String story, Consumer<LocalCopy> answer) {
    Optional<TextSnapshot> text = reads.localText(story);
    if (text.isPresent()) {
      answer.accept(new InMemory(text.get(), reads.unchangedSinceMillis(story)));
    } else {
      // The time is asked second, so that it is never older than the text.
      reads.readLocal(
          story, it -> answer.accept(new Packed(it, reads.unchangedSinceMillis(story))));
    }
  }

  private <T> Optional<T> unpack(List<byte[]> batches, Function<TextSnapshot, T> reader)
      throws InterruptedException {
    long bytes = batches.stream().mapToLong(Batch::bytesToBuild).sum();
    if (batches.isEmpty()) {
      return Optional.empty();
    }
    // Counted while they wait for their thread too, since no other read shares them.
    try (var packed = new HeapLoan(heapBudget)) {
      borrow(packed, batches.stream().mapToLong(batch -> batch.length).sum());
      return Optional.of(run(Quotas.NOBODY, bytes, loan -> reader.apply(build(batches, loan))));
    }
  }

  private static TextSnapshot build(List<byte[]> batches, LongConsumer loan) {
    var history = new History();
    var assembler = new TransactionAssembler(history);
    for (byte[] batch : batches) {
      loan.accept(history.sizeBytes() + assembler.sizeBytes() + Batch.bytesToBuild(batch));
      history.applyPage(batch, Integer.MAX_VALUE, assembler);
    }
    long heldBytes = history.sizeBytes();
    return TextSnapshot.of(history).borrowingFrom(bytes -> loan.accept(heldBytes + bytes));
  }

  /// Empty if there is no such story.
  public static <T> Optional<T> contentOf(ReadResult<T> result) {
    return switch (result) {
      case ReadResult.Found<T> found -> Optional.of(found.content());
      case ReadResult.NoSuchStory<T> _ -> Optional.empty();
      case ReadResult.NotNow<T> _ ->
          throw HttpProblem.notNow("This node cannot be sure what is saved just now.");
    };
  }

  /// The snapshot keeps its story's history alive, also while it waits for its thread.
  private <T> T read(String user, TextSnapshot story, Function<TextSnapshot, T> reader)
      throws InterruptedException {
    try (var kept = new HeapLoan(heapBudget)) {
      if (!kept.tryKeep(story.frozenLogs(), story.keptBytes())) {
        throw shortOfMemory();
      }
      return run(user, story.bytesToRead(), loan -> reader.apply(story.borrowingFrom(loan)));
    }
  }

  /// A few stored bytes can make a long answer. So a read that began as a short one begins again
  /// among the long ones when it asks for more, which it does before it makes that answer.
  private <T> T run(String user, long bytes, Function<LongConsumer, T> work)
      throws InterruptedException {
    if (bytes <= SHORT_BYTES) {
      try {
        return shortReads.run(user, () -> withLoan(work, MAX_SHORT_LOAN_BYTES));
      } catch (LongReadException _) {
        // It is tried again below.
      }
    }
    return longReads.run(user, () -> withLoan(work, Long.MAX_VALUE));
  }

  private <T> T withLoan(Function<LongConsumer, T> work, long maxBytes) {
    try (var loan = new HeapLoan(heapBudget)) {
      return work.apply(bytes -> {
        if (bytes > maxBytes) {
          throw new LongReadException();
        }
        borrow(loan, bytes);
      });
    }
  }

  private static void borrow(HeapLoan loan, long bytes) {
    if (!loan.tryGrowTo(bytes)) {
      throw shortOfMemory();
    }
  }

  private static HttpProblem shortOfMemory() {
    return HttpProblem.notNow("This node is short of memory.");
  }
}
