package org.quillhouse.node.put;

import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.quillhouse.node.archive.ArchivedStories;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.ReadResult;
import org.quillhouse.sync.quota.Limit;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;

/// Takes the steps of one [PutAttempt] on the node's own history of the story. It is for a history
/// that is too heavy for [InProcessPut], whose laptop has a copy of its own.
///
/// There are two ways because this one polls for what is saved, and walks the whole history each
/// time that it needs the text. It has a thread of its own for that.
final class SharedHistoryPut {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Duration PAUSE = Duration.ofMillis(250);
  private static final Duration POLL = Duration.ofMillis(40);

  private final CoreLoop core;
  private final Node node;
  private final ArchivedStories archived;
  private final ApiRequest request;
  private final PutAttempt attempt;
  private final MemoryLoans.Loan loan;
  private final Author author;
  private final long deadlineNanos = System.nanoTime() + PutAttempt.TIMEOUT.toNanos();
  private String whyWaiting = "too few of its homes answer";

  SharedHistoryPut(
      CoreLoop core,
      Node node,
      ArchivedStories archived,
      ApiRequest request,
      PutAttempt attempt,
      MemoryLoans.Loan loan) {
    this.core = core;
    this.node = node;
    this.archived = archived;
    this.request = request;
    this.attempt = attempt;
    this.loan = loan;
    author = new Author(request.user(), RANDOM.nextLong());
  }

  /// Blocks until the attempt has ended, and its thread with it.
  PutAttempt.Outcome run() throws InterruptedException {
    try (ExecutorService thread =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name("put").daemon().factory())) {
      return thread.submit(this::takeSteps).get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }

  private PutAttempt.Outcome takeSteps() throws InterruptedException {
    while (true) {
      History story = read();
      switch (attempt.nextIn(story)) {
        case PutAttempt.LookAgain _ -> {}
        case PutAttempt.Wait _ -> {
          whyWaiting = "an earlier PUT of this user may be unfinished";
          Thread.sleep(PAUSE);
        }
        case PutAttempt.Write write -> save(fieldChanges(story, write.values()));
        case PutAttempt.Send send -> save(send.edits());
        case PutAttempt.Outcome outcome -> {
          return outcome;
        }
      }
    }
  }

  /// All of this author's earlier steps are in `story`, since each was saved before it was read.
  private List<Edit> fieldChanges(History story, List<String> values) {
    var edits = new ArrayList<Edit>();
    for (String value : values) {
      Edit.Field next =
          story.nextField(author, PutAttempt.FIELD, value, Instant.now().getEpochSecond());
      edits.add(
          new Edit.Field(author, next.number() + edits.size(), next.stamp(), next.name(), value));
    }
    return edits;
  }

  /// Offering an edit twice does no harm, so each try offers all that is not yet saved.
  private void save(List<Edit> edits) throws InterruptedException {
    List<Edit> unsaved = edits;
    while (!unsaved.isEmpty()) {
      Optional<OfferSession.Refusal> refusal;
      try (var session = new OfferSession(core, node::acceptLaptop, request)) {
        session.offer(unsaved, this::checkIsWanted);
        do {
          refusal = session.listenFor(POLL);
          History story = read();
          unsaved = unsaved.stream().filter(it -> story.count(it.author()) < it.end()).toList();
        } while (refusal.isEmpty() && !unsaved.isEmpty());
      }
      if (refusal.isPresent() && !unsaved.isEmpty()) {
        awaitRetry(refusal.get());
      }
    }
  }

  private void awaitRetry(OfferSession.Refusal refusal) throws InterruptedException {
    whyWaiting = refusal.reason();
    if (!refusal.retryable()) {
      throw new HttpProblem(403, "Refused: " + refusal.reason() + ".");
    } else if (refusal.reason().equals(Limit.WRITTEN_BYTES_PER_DAY.refusal())) {
      // The other quotas recover within seconds, and are waited for.
      throw InProcessPut.notSaved(whyWaiting);
    }
    Thread.sleep(PAUSE);
  }

  /// Gives all that was saved before this call (R10).
  private History read() throws InterruptedException {
    String id = request.name("story");
    while (true) {
      checkIsWanted();
      try {
        ReadResult<History> result = core.await(it -> node.readHistoryFor(request.user(), id, it));
        if (result instanceof ReadResult.Found<History>(History story)) {
          // The read may have brought the news of a revocation or an archiving.
          request.checkTokenAgain().run();
          archived.refuseIfArchived(id);
          loan.keep(story.sizeBytes());
          return story;
        }
      } catch (CoreBusyException _) {
        whyWaiting = "this node is too busy";
      }
      Thread.sleep(PAUSE);
    }
  }

  private void checkIsWanted() {
    if (System.nanoTime() - deadlineNanos >= 0) {
      throw InProcessPut.notSaved(whyWaiting);
    } else if (request.isAbandoned() && !attempt.owesItsEdits()) {
      // The caller may have repeated it elsewhere, and gone on to a newer text.
      throw InProcessPut.notSaved("the caller hung up");
    }
  }
}
