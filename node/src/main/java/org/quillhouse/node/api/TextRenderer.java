package org.quillhouse.node.api;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.StoryExistence;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.sync.node.feature.StoryReads;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.node.replica.HeapLoan;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.TransactionAssembler;

/// Builds a story's text from its edits, for HTTP reads. It uses threads that carry no keystrokes,
/// and borrows from the node's heap budget. Stories of up to 1 MB have their own thread, so they
/// never wait behind a long one.
///
/// Any thread may call this, and it blocks. A reader may throw a [HttpProblem].
public final class TextRenderer {
  private static final int SHORT_BYTES = 1 << 20;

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
  private final ExecutorService shortStories = thread("text-short");
  private final ExecutorService longStories = thread("text-long");

  public TextRenderer(CoreLoop core, StoryReads reads, HeapBudget heapBudget) {
    this.core = core;
    this.reads = reads;
    this.heapBudget = heapBudget;
    answers = new TextAnswers(heapBudget);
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
    return found.isEmpty() ? Optional.empty() : Optional.of(read(found.get(), reader));
  }

  /// The same, for a reader that needs the history too.
  public <T> Optional<T> savedHistory(
      String user, String story, BiFunction<History, TextSnapshot, T> reader)
      throws InterruptedException, CoreBusyException {
    ReadResult<History> result = core.await(answer -> reads.readHistoryFor(user, story, answer));
    History history = contentOf(result).orElseGet(History::new);
    TextSnapshot text = TextSnapshot.of(history);
    return StoryExistence.exists(text)
        ? Optional.of(read(text, it -> reader.apply(history, it)))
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
      case InMemory(TextSnapshot text, _) -> Optional.of(read(text, reader));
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
      return Optional.of(run(bytes, loan -> reader.apply(build(batches, loan))));
    }
  }

  private static TextSnapshot build(List<byte[]> batches, HeapLoan loan) {
    var history = new History();
    var assembler = new TransactionAssembler(history);
    for (byte[] batch : batches) {
      borrow(loan, history.sizeBytes() + assembler.sizeBytes() + Batch.bytesToBuild(batch));
      history.applyPage(batch, Integer.MAX_VALUE, assembler);
    }
    long heldBytes = history.sizeBytes();
    return TextSnapshot.of(history).borrowingFrom(bytes -> borrow(loan, heldBytes + bytes));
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
  private <T> T read(TextSnapshot story, Function<TextSnapshot, T> reader)
      throws InterruptedException {
    try (var kept = new HeapLoan(heapBudget)) {
      if (!kept.tryKeep(story.frozenLogs(), story.keptBytes())) {
        throw shortOfMemory();
      }
      return run(
          story.bytesToRead(),
          loan -> reader.apply(story.borrowingFrom(bytes -> borrow(loan, bytes))));
    }
  }

  private <T> T run(long bytes, Function<HeapLoan, T> work) throws InterruptedException {
    try {
      return (bytes <= SHORT_BYTES ? shortStories : longStories).submit(() -> withLoan(work)).get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof HttpProblem problem
          ? problem
          : new IllegalStateException("could not build a story's text", e);
    }
  }

  private <T> T withLoan(Function<HeapLoan, T> work) {
    try (var loan = new HeapLoan(heapBudget)) {
      return work.apply(loan);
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

  private static ExecutorService thread(String name) {
    return Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).daemon().factory());
  }
}
