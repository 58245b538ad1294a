package org.quillhouse.node.signoff;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.node.signoff.item.SignOffKind.CORRECTION;
import static org.quillhouse.node.signoff.item.SignOffKind.HOLD;
import static org.quillhouse.node.signoff.item.SignOffKind.KILL;
import static org.quillhouse.node.signoff.item.SignOffKind.RELEASE;
import static org.quillhouse.node.signoff.item.SignOffKind.UPDATE;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.signoff.FakeWire.Ask;
import org.quillhouse.node.signoff.FakeWire.Customer;
import org.quillhouse.node.signoff.FakeWire.FakeNode;
import org.quillhouse.node.signoff.feed.FeedRepair;
import org.quillhouse.node.signoff.item.SignOffSummary;
import org.quillhouse.node.signoff.item.SignOffs;
import org.slf4j.LoggerFactory;

/// Editors and customers act on one story at random. Any node may die before any write, or stall
/// there while others go on. A [WireOracle] sees only the answers.
class CrossedSignOffsTest {
  private static final int SEEDS = Integer.getInteger("seeds", 200);
  private static final String STORY = "rates";

  enum Loss {
    NONE,
    RESTORE,
    REBUILD,
    RETURNED_DISK
  }

  @BeforeAll
  static void silenceTheRepairs() {
    ((Logger) LoggerFactory.getLogger(FeedRepair.class)).setLevel(Level.OFF);
  }

  /// The seeds run side by side, since most of their time is spent waiting for dead nodes' claims.
  @ParameterizedTest
  @EnumSource
  void theDeskAndItsCustomersAgreeOnWhatWentOut(Loss loss) {
    Stream<String> failures =
        IntStream.range(0, SEEDS)
            .boxed()
            .gather(Gatherers.mapConcurrent(100, seed -> new Run(seed).play(loss)))
            .flatMap(List::stream);

    assertThat(failures.limit(5)).isEmpty();
  }

  private static final class Run {
    private final FakeWire wire = new FakeWire();
    private final WireOracle oracle = new WireOracle();
    private final List<Ask> asked = new ArrayList<>();
    private final List<SignOffSummary> seen = new ArrayList<>();
    private final int seed;
    private final SplittableRandom random;
    private Customer customer = wire.customer();
    private int depth;

    Run(int seed) {
      this.seed = seed;
      random = new SplittableRandom(seed);
    }

    List<String> play(Loss loss) {
      act(5);
      var older = wire.snapshot();
      act(5);
      var old = wire.snapshot();
      act(5);
      var whole = wire.snapshot();
      if (loss != Loss.NONE) {
        wire.rebuildFrom(pick(List.of(older, old, whole)), SignOffs.PREFIX);
        wire.rebuildFrom(loss == Loss.RESTORE ? whole : pick(List.of(older, old, whole)), "_wire");
        recover(loss == Loss.RESTORE);
      }
      act(10);
      if (loss == Loss.RETURNED_DISK) {
        wire.bringBack(whole);
        recover(false);
        act(5);
      }
      wire.now = wire.now.plusSeconds(3_600);
      oracle.onListed(customer.poll(), wire.now);
      look();
      oracle.checkNothingStoppedWasServed();
      if (loss == Loss.NONE) {
        oracle.checkRevisionsAndDelivery();
      }
      if (loss == Loss.NONE || loss == Loss.RETURNED_DISK) {
        oracle.checkKillsAreLast();
      }
      return oracle.findings().stream().map(it -> "seed " + seed + ": " + it).toList();
    }

    private void recover(boolean isRestore) {
      if (isRestore) {
        wire.restore(wire.snapshot());
        customer = wire.customer();
      } else {
        wire.repair(customer);
      }
      asked.clear();
      seen.clear();
      look();
    }

    private void act(int times) {
      for (int i = 0; i < times; i++) {
        switch (random.nextInt(9)) {
          case 0 -> wire.now = wire.now.plusSeconds(pick(List.of(30, 60, 400)));
          case 1, 2 -> poll();
          case 3 -> look();
          case 4 -> send(asked.isEmpty() ? newAsk() : pick(asked));
          default -> send(newAsk());
        }
      }
    }

    private Ask newAsk() {
      Ask ask =
          seen.isEmpty() || random.nextInt(8) == 0 || seen.getLast().kind() == KILL
              ? wire.release(STORY)
              : wire.next(
                  pick(List.of(UPDATE, UPDATE, CORRECTION, CORRECTION, RELEASE, HOLD, KILL)),
                  random.nextInt(4) == 0 ? pick(seen) : seen.getLast());
      asked.add(ask);
      return ask.until(random.nextBoolean() ? wire.now.plusSeconds(60) : null);
    }

    private void send(Ask ask) {
      try {
        SignOffSummary signOff = unreliableNode().sign(ask);
        seen.add(signOff);
        oracle.onShownToEditor(signOff);
      } catch (HttpProblem problem) {
        if (problem.status() == 422 && ask.request.kind().hasWords()) {
          oracle.onRefused(ask.id());
        }
      }
    }

    private void poll() {
      List<SignOffSummary> items = customer.pollThrough(this::unreliableNode);
      oracle.onListed(items, wire.now);
      if (!asked.isEmpty()) {
        String id = pick(asked).id();
        if (wire.fetch(STORY, id) == 200) {
          oracle.onFetched(id);
        }
      }
    }

    private void look() {
      SignOffs signOffs = wire.signOffsOf(STORY);
      signOffs.summaries(signOffs.ids()).forEach(oracle::onShownToEditor);
      signOffs
          .itemsWithWords(wire.now)
          .forEach(item -> seen.add(signOffs.summaryOf(item.latest())));
    }

    private FakeNode unreliableNode() {
      FakeNode node = wire.node();
      if (depth < 2 && random.nextInt(3) == 0) {
        node.beforeWrite(
            random.nextInt(5),
            () -> {
              depth++;
              act(2);
              depth--;
            });
      }
      return random.nextInt(6) == 0 ? node.dyingAtWrite(random.nextInt(6)) : node;
    }

    private <T> T pick(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }
  }
}
