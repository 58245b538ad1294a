package org.quillhouse.node.signoff.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// Many customers poll one node as an embargo ends.
class VoteWriterTest {
  private static final Instant EMBARGO = Instant.parse("2031-05-01T12:00:00Z");
  private static final String STORY = "rates";
  private static final int CUSTOMERS = 32;

  private static final SignOffRecord RELEASE =
      new SignOffRecord(
          1,
          STORY,
          "ana",
          EMBARGO.minusSeconds(60),
          SignOffKind.RELEASE,
          null,
          null,
          1,
          new SignedText("AA", 0, 1, "00"),
          new TreeMap<>(Map.of("embargo", EMBARGO.toString())),
          "",
          null,
          null);

  private final class Store implements SignOffStore {
    @Override
    public List<Edit.SignOff> read(String story) throws InterruptedException {
      List<Edit.SignOff> edits = List.copyOf(saved);
      firstReads.countDown();
      firstReads.await();
      return edits;
    }

    @Override
    public synchronized void enter(String story, String statement) {
      if (isDown) {
        throw HttpProblem.notNow("two homes are down");
      }
      saved.add(new Edit.SignOff(new Author("(sign-off)", 1), saved.size(), null, statement));
    }

    @Override
    public void announce(String story) {}
  }

  private final List<Edit.SignOff> saved = new CopyOnWriteArrayList<>();
  private final Store store = new Store();
  private final Feed feed = new Feed(store);
  private CountDownLatch firstReads = new CountDownLatch(0);
  private boolean isDown;

  @BeforeEach
  void release() {
    store.enter(STORY, RELEASE.encode());
  }

  @Test
  void customersWhoPollAtOnceDoNotFillTheStoryWithCopiesOfAVote() throws Exception {
    firstReads = new CountDownLatch(CUSTOMERS);
    var polls = new ArrayList<FutureTask<Boolean>>();
    for (int i = 0; i < CUSTOMERS; i++) {
      polls.add(new FutureTask<>(this::isLetOut));
      Thread.startVirtualThread(polls.getLast());
    }

    for (FutureTask<Boolean> poll : polls) {
      assertThat(poll.get()).isTrue();
    }
    assertThat(saved).extracting(Edit.SignOff::statement).doesNotHaveDuplicates();
  }

  @Test
  void aVoteThatWasNotSavedIsWrittenAgain() throws Exception {
    isDown = true;
    assertThatThrownBy(this::isLetOut).isInstanceOf(HttpProblem.class);

    isDown = false;

    assertThat(isLetOut()).isTrue();
  }

  private boolean isLetOut() throws InterruptedException, CoreBusyException {
    var known = new SignOffs(List.of(saved.getFirst()));
    return feed.letOut(STORY, known, List.of(RELEASE.id()), EMBARGO).isOut(RELEASE.id());
  }
}
