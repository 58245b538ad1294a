package org.quillhouse.node.signoff.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.signoff.SignOffRequest;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.trials.KnownBug;

/// A kill that is saved while one customer's poll is letting its item out, as in `FeedTest`.
class LateKillTest {
  private static final Instant NOON = Instant.parse("2031-05-01T12:00:00Z");
  private static final Instant EMBARGO = NOON.plusSeconds(60);

  private interface Interlude {
    void happen() throws InterruptedException, CoreBusyException;
  }

  private final Map<String, List<Edit.SignOff>> stories = new ConcurrentHashMap<>();
  private int servers;

  @Test
  void anItemThatOneCustomerGotGoesToTheOthers() throws Exception {
    SignOffRecord release = release();
    SignOffRecord kill = killOf(release);
    var first = new Customer();
    var second = new Customer();

    // The first write proposes that the release goes out, and the second chooses that.
    first.poll(
        new Feed(
            new Server(() -> {
              feed().publish(kill);
              second.poll(feed());
            })));
    second.poll(feed());

    assertThat(first.got).contains(release.id());
    assertThat(second.got).contains(kill.id());
    assertThat(second.got).as("what the second customer got").contains(release.id());
  }

  @Test
  void anItemWhoseNodeDiedAsItWentOutIsWhatTheEditorIsToldThatItIs() throws Exception {
    SignOffRecord release = release();
    SignOffRecord kill = killOf(release);
    var customer = new Customer();
    customer.poll(
        new Feed(
            new Server(() -> {
              throw HttpProblem.notNow("dead");
            })));

    feed().publish(kill);
    List<String> tooLate = feed().signOffsOf("rates").items(EMBARGO).getFirst().tooLate();
    customer.poll(feed());

    assertThat(tooLate).containsExactly(release.id());
    assertThat(customer.got).contains(release.id(), kill.id());
  }

  @Test
  void aKillThatWasSavedUnderEmbargoHoldsThoughItsNodeDiedBeforeItCouldVote() throws Exception {
    SignOffRecord release = release();
    SignOffRecord kill = killOf(release);
    var customer = new Customer();

    feed().publish(kill);
    customer.poll(feed());

    assertThat(customer.got).containsExactly(kill.id());
  }

  /// Promise 19, if "killed" means that a node has the request. It is held up before its first
  /// write.
  @Test
  @KnownBug("an item that was killed under embargo")
  void anItemThatIsKilledUnderEmbargoIsNeverListed() throws Exception {
    SignOffRecord release = release();
    SignOffRecord kill = killOf(release);
    var customer = new Customer();

    customer.poll(feed());
    feed().publish(kill);

    assertThat(kill.takenAt()).isBefore(EMBARGO);
    assertThat(customer.got)
        .as("an item that was killed under embargo")
        .doesNotContain(release.id());
  }

  private SignOffRecord release() throws InterruptedException, CoreBusyException {
    var fields = new TreeMap<>(Map.of("embargo", EMBARGO.toString()));
    var words = new SignedText("AA", 0, 1, "00");
    var release =
        new SignOffRecord(
            1,
            "rates",
            "ana",
            NOON,
            SignOffKind.RELEASE,
            null,
            null,
            1,
            words,
            fields,
            "",
            null,
            null);
    feed().publish(release);
    return release;
  }

  private SignOffRecord killOf(SignOffRecord release)
      throws InterruptedException, CoreBusyException {
    return new SignOffRequest(SignOffKind.KILL, NOON, release.id(), null, "")
        .check("rates", "eve", feed().signOffsOf("rates"), null, NOON);
  }

  private Feed feed() {
    return new Feed(new Server(() -> {}));
  }

  private static final class Customer {
    final List<String> got = new ArrayList<>();
    private FeedCursor cursor = Feed.beginning(NOON);

    void poll(Feed feed) throws InterruptedException, CoreBusyException {
      Feed.Page page;
      do {
        page = feed.after(cursor, EMBARGO.plusSeconds(1));
        page.items().forEach(item -> got.add(item.id()));
        cursor = FeedCursor.parse(page.cursor());
      } while (page.more());
    }
  }

  private final class Server implements SignOffStore {
    private final Author author = new Author("(sign-off)", ++servers);
    private final Interlude beforeSecondWrite;
    private int writes;

    Server(Interlude beforeSecondWrite) {
      this.beforeSecondWrite = beforeSecondWrite;
    }

    @Override
    public List<Edit.SignOff> read(String story) {
      return List.copyOf(stories.getOrDefault(story, List.of()));
    }

    @Override
    public void enter(String story, String statement)
        throws InterruptedException, CoreBusyException {
      if (++writes == 2) {
        beforeSecondWrite.happen();
      }
      List<Edit.SignOff> edits = stories.computeIfAbsent(story, _ -> new CopyOnWriteArrayList<>());
      int number = (int) edits.stream().filter(edit -> edit.author().equals(author)).count();
      edits.add(new Edit.SignOff(author, number, null, statement));
    }

    @Override
    public void announce(String story) {}
  }
}
