package org.quillhouse.node.api;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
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

  /// The newest snapshot of a story, shared by all readers who are still waiting. If each kept its
  /// own, they could keep alive many histories that the node has since evicted and loaded again.
  private record Latest(TextSnapshot story, long asked, int readers) {
    Latest with(int moreReaders) {
      return new Latest(story, asked, readers + moreReaders);
    }
  }

  private final CoreLoop core;
  private final StoryReads reads;
  private final HeapBudget heapBudget;
  private final TextAnswers answers;
  private final WaitingReads longReads;
  private final ExecutorService shortStories = thread("text-short");
  private final ExecutorService longStories = thread("text-long");
  private final Map<String, Latest> latest = new ConcurrentHashMap<>();
  private final AtomicLong asks = new AtomicLong();

  public TextRenderer(CoreLoop core, StoryReads reads, HeapBudget heapBudget) {
    this.core = core;
    this.reads = reads;
    this.heapBudget = heapBudget;
    answers = new TextAnswers(heapBudget);
    longReads = new WaitingReads(heapBudget);
  }

  /// For a reader to make its answer with.
  public TextAnswers answers() {
    return answers;
  }

  /// Reads all that was saved anywhere before this call (R10), unless there is no such story.
  public <T> Optional<T> saved(String user, String story, Function<TextSnapshot, T> reader)
      throws InterruptedException, CoreBusyException {
    OptionalLong bytes = joinReadersOf(user, story);
    if (bytes.isEmpty()) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          run(
              bytes.getAsLong(),
              story,
              requireNonNull(latest.get(story)).story().keptBytes(),
              loan -> reader.apply(borrowing(requireNonNull(latest.get(story)).story(), loan))));
    } finally {
      latest.computeIfPresent(story, (_, it) -> it.readers() == 1 ? null : it.with(-1));
    }
  }

  /// Reads this node's own replica, if it has one. That may hold edits that will never be saved.
  public <T> Optional<T> local(String story, Function<TextSnapshot, T> reader)
      throws InterruptedException, CoreBusyException {
    Optional<TextSnapshot> inMemory = core.ask(() -> reads.localText(story));
    if (inMemory.isPresent()) {
      TextSnapshot copy = inMemory.get();
      return Optional.of(
          run(
              copy.bytesToRead(),
              story,
              copy.keptBytes(),
              loan -> reader.apply(borrowing(copy, loan))));
    }
    ReadResult<List<byte[]>> result = core.await(answer -> reads.readLocal(story, answer));
    List<byte[]> batches = contentOf(result).orElse(List.of());
    long bytes = batches.stream().mapToLong(Batch::bytesToBuild).sum();
    if (batches.isEmpty()) {
      return Optional.empty();
    }
    // Counted while they wait for their thread too, since no other read shares them.
    try (var packed = new HeapLoan(heapBudget)) {
      borrow(packed, batches.stream().mapToLong(batch -> batch.length).sum());
      return Optional.of(run(bytes, new Object(), 0, loan -> reader.apply(build(batches, loan))));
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

  /// Returns the size of the work of reading, unless there is no such story.
  private OptionalLong joinReadersOf(String user, String story)
      throws InterruptedException, CoreBusyException {
    long asked = asks.incrementAndGet();
    ReadResult<TextSnapshot> result = core.await(answer -> reads.readTextFor(user, story, answer));
    Optional<TextSnapshot> found = contentOf(result).filter(StoryExistence::exists);
    if (found.isEmpty()) {
      return OptionalLong.empty();
    }
    latest.merge(
        story,
        new Latest(found.get(), asked, 1),
        (had, mine) -> had.asked() > asked ? had.with(1) : mine.with(had.readers()));
    return OptionalLong.of(found.get().bytesToRead());
  }

  /// See [WaitingReads#join] for `source` and `keptBytes`.
  private <T> T run(long bytes, Object source, long keptBytes, Function<HeapLoan, T> work)
      throws InterruptedException {
    if (bytes <= SHORT_BYTES) {
      return runOn(shortStories, work);
    }
    Runnable leave = longReads.join(source, keptBytes);
    try {
      return runOn(longStories, work);
    } finally {
      leave.run();
    }
  }

  private <T> T runOn(ExecutorService thread, Function<HeapLoan, T> work)
      throws InterruptedException {
    try {
      return thread.submit(() -> withLoan(work)).get();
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

  /// A story that leaves memory is not freed while it is read, so it is counted a second time. One
  /// that is too large for that must be read all the same.
  private static TextSnapshot borrowing(TextSnapshot story, HeapLoan loan) {
    long keptBytes = story.keptBytes();
    return story.borrowingFrom(bytes -> {
      if (!loan.tryGrowTo(keptBytes + bytes)) {
        borrow(loan, bytes);
      }
    });
  }

  private static void borrow(HeapLoan loan, long bytes) {
    if (!loan.tryGrowTo(bytes)) {
      throw HttpProblem.notNow("This node is short of memory.");
    }
  }

  private static ExecutorService thread(String name) {
    return Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).daemon().factory());
  }
}
