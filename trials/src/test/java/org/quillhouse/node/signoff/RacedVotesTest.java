package org.quillhouse.node.signoff;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.signoff.feed.Feed;
import org.quillhouse.node.signoff.feed.SignOffKind;
import org.quillhouse.node.signoff.feed.SignOffRecord;
import org.quillhouse.node.signoff.feed.SignOffStore;
import org.quillhouse.node.signoff.feed.SignOffs;
import org.quillhouse.node.signoff.feed.SignedText;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;

/// An editor fills one story with embargoed releases, and has every node vote on them at once.
class RacedVotesTest {
  private static final Instant NOON = Instant.parse("2031-05-01T12:00:00Z");
  private static final Instant EMBARGO = NOON.plusSeconds(60);
  private static final long HEAP_BYTES = 2 << 20;
  private static final int NODES = 30;

  private final List<Edit.SignOff> saved = new ArrayList<>();

  /// Sees no other node's votes, as when all of them vote at the same moment.
  private final class Voter implements SignOffStore {
    private final List<Edit.SignOff> seen;

    Voter(List<Edit.SignOff> releases) {
      seen = new ArrayList<>(releases);
    }

    @Override
    public List<Edit.SignOff> read(String story) {
      return List.copyOf(seen);
    }

    @Override
    public void enter(String story, String statement) {
      save(statement);
      seen.add(saved.getLast());
    }

    @Override
    public void announce(String story) {}
  }

  @Test
  void theStorysSignOffsCanStillBeLoaded() throws InterruptedException, CoreBusyException {
    List<String> ids = fillWithReleases();
    List<Edit.SignOff> releases = List.copyOf(saved);

    for (int node = 0; node < NODES; node++) {
      new Feed(new Voter(releases)).letOut("live", new SignOffs(releases), ids, EMBARGO);
    }

    var history = new History();
    saved.forEach(history::apply);
    assertThat(history.sizeBytes()).as("bytes of the sign-offs").isLessThan(HEAP_BYTES / 8 * 3);
  }

  private List<String> fillWithReleases() {
    var words = new SignedText("AA", 0, 1, "00");
    var fields = new TreeMap<>(Map.of("embargo", EMBARGO.toString()));
    var ids = new ArrayList<String>();
    while (true) {
      Instant now = NOON.plusMillis(ids.size());
      var request = new SignOffRequest(SignOffKind.RELEASE, now, null, words, "");
      var signOffs = new SignOffs(saved);
      try {
        SignOffLimit.forHeap(HEAP_BYTES).check(request, "mallory", signOffs, now);
      } catch (HttpProblem _) {
        return ids;
      }
      SignOffRecord release =
          request.check(
              "live", "mallory", signOffs, new VersionedText.Range(fields, "x", null), now);
      save(release.encode());
      ids.add(release.id());
    }
  }

  private void save(String statement) {
    saved.add(new Edit.SignOff(new Author("(sign-off)", 1), saved.size(), null, statement));
  }
}
