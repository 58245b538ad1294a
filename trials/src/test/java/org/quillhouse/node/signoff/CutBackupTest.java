package org.quillhouse.node.signoff;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.quillhouse.node.signoff.FakeWire.Ask;
import org.quillhouse.node.signoff.feed.FeedLine;
import org.quillhouse.node.signoff.item.SignOffKind;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.node.signoff.item.SignOffSummary;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.text.edit.Edit;

/// Two sign-offs of one item race in every order, and a backup copies the ledger at any write and
/// the feed's log at any other. The oracle is the cluster that was not lost: each sign-off that
/// comes back is as it was there, and every hold or kill that the backup has seen still stops its
/// item.
class CutBackupTest {
  private static final String STORY = "toll";
  private static final List<SignOffKind> KINDS =
      List.of(SignOffKind.UPDATE, SignOffKind.CORRECTION, SignOffKind.HOLD, SignOffKind.KILL);

  /// More than any sign-off makes.
  private static final int MOST_WRITES = 12;

  enum Loss {
    RESTORE,
    REBUILD
  }

  @ParameterizedTest
  @EnumSource
  void eachSignOffComesBackAsItWasOrNotAtAllAndEveryFiledStopHolds(Loss loss) throws Exception {
    List<String> findings = new CopyOnWriteArrayList<>();
    var cuts = new AtomicInteger();
    var races = new ArrayList<Callable<Race>>();
    for (SignOffKind one : KINDS) {
      for (SignOffKind other : KINDS) {
        for (boolean isEmbargoed : List.of(false, true)) {
          IntStream.range(0, MOST_WRITES)
              .forEach(write -> races.add(() -> new Race(one, other, isEmbargoed, write)));
        }
      }
    }

    // Side by side, since a ledger waits 200 ms for a claim that a cut has left unfinished.
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var judged = new ArrayList<Future<?>>();
      for (Future<Race> each : threads.invokeAll(races)) {
        Race race = each.get();
        judged.add(
            threads.submit(() -> {
              for (Map<String, List<Edit.SignOff>> backup : race.backups()) {
                cuts.incrementAndGet();
                race.judge(backup, loss, findings);
              }
            }));
      }
      for (Future<?> each : judged) {
        each.get();
      }
    }

    assertThat(cuts.get()).isGreaterThan(1_000);
    assertThat(findings.stream().limit(3))
        .as("%d findings in %s cuts", findings.size(), cuts)
        .isEmpty();
  }

  private static final class Race {
    private final FakeWire live = new FakeWire();
    private final List<Map<String, List<Edit.SignOff>>> moments = new ArrayList<>();
    private final SignOffSummary first;
    private final String name;
    private boolean hasRaced;

    /// @param isEmbargoed whether they come just after the item's embargo, before anybody has
    ///   polled
    /// @param write before which of `one`'s writes all of `other` happens
    Race(SignOffKind one, SignOffKind other, boolean isEmbargoed, int write) {
      name = "%s, with %s at write %d, embargo %s".formatted(one, other, write, isEmbargoed);
      Ask release = live.release(STORY).until(isEmbargoed ? FakeWire.EMBARGO : null);
      release.fields.put("slug", "TOLL");
      first = live.sign(release);
      live.now = FakeWire.EMBARGO.plusSeconds(1);
      Ask rival = live.next(other, first);
      watchedNode()
          .beforeWrite(
              write,
              () -> {
                hasRaced = true;
                watchedNode().statusOf(rival);
              })
          .statusOf(live.next(one, first));
      moments.add(live.snapshot());
    }

    private FakeWire.FakeNode watchedNode() {
      return live.node().beforeEachWrite(_ -> moments.add(live.snapshot()));
    }

    List<Map<String, List<Edit.SignOff>>> backups() {
      var backups = new ArrayList<Map<String, List<Edit.SignOff>>>();
      for (int ledger = 0; hasRaced && ledger < moments.size(); ledger++) {
        for (Map<String, List<Edit.SignOff>> log : moments.subList(ledger, moments.size())) {
          var backup = new TreeMap<>(log);
          String stored = SignOffs.storedAs(STORY);
          backup.put(stored, moments.get(ledger).getOrDefault(stored, List.of()));
          backups.add(backup);
        }
      }
      return backups.stream().distinct().toList();
    }

    void judge(Map<String, List<Edit.SignOff>> backup, Loss loss, List<String> findings) {
      FakeWire after = after(backup, loss);
      SignOffs was = live.signOffsOf(STORY);
      SignOffs is = after.signOffsOf(STORY);
      List<SignOffRecord> filed = FeedLine.requestsIn(backup.getOrDefault("_wire.0", List.of()));
      for (SignOffRecord request : filed) {
        String id = request.id();
        if (is.ids().contains(id) && !is.find(id).equals(was.find(id))) {
          findings.add("%s: %s was %s".formatted(name, is.find(id), was.find(id)));
        }
        boolean isNamed = after.dropped.stream().anyMatch(it -> it.id().equals(id));
        if (request.kind().hasWords()
            && was.ids().contains(id)
            && !is.ids().contains(id)
            && !isNamed) {
          findings.add("%s: %s is dropped in silence".formatted(name, request));
        }
      }
      // What follows a hold is refused in a race, so no hold is lifted here.
      if (filed.stream().anyMatch(it -> !it.kind().hasWords())) {
        checkIsStopped(after, filed, findings);
      }
    }

    /// A customer may have had any of the live cluster's words, and then starts again.
    private void checkIsStopped(FakeWire after, List<SignOffRecord> filed, List<String> findings) {
      boolean isKilled = filed.stream().anyMatch(it -> it.kind() == SignOffKind.KILL);
      SignOffs was = live.signOffsOf(STORY);
      int highestWords =
          was.summaries(was.ids()).stream()
              .filter(it -> it.kind().hasWords())
              .mapToInt(SignOffSummary::revision)
              .max()
              .orElseThrow();
      SignOffSummary last = after.customer().poll().getLast();
      if (last.kind() != (isKilled ? SignOffKind.KILL : SignOffKind.HOLD)
          || last.revision() <= highestWords
          || !after.itemOf(first).latest().equals(last.id())) {
        findings.add("%s: the last word is %s".formatted(name, last));
      }
    }

    private FakeWire after(Map<String, List<Edit.SignOff>> backup, Loss loss) {
      var wire = new FakeWire();
      wire.now = live.now.plusSeconds(60);
      // So that its nodes do not write under the live ones' names.
      for (int node = 0; node < 10; node++) {
        var _ = wire.node();
      }
      switch (loss) {
        case RESTORE -> wire.restore(backup);
        case REBUILD -> {
          backup.keySet().forEach(story -> wire.stories.put(story, List.of()));
          wire.rebuildFrom(backup, "_");
          wire.repair();
        }
      }
      return wire;
    }
  }
}
