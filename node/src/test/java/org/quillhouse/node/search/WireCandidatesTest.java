package org.quillhouse.node.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.node.search.index.StoryCount;
import org.quillhouse.node.search.index.WireFilter;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.node.signoff.item.WireItem.State;
import org.quillhouse.sync.Shards;
import org.quillhouse.text.codec.MalformedException;

@Timeout(120)
final class WireCandidatesTest {
  private static final Shards SHARDS = new Shards(16);

  /// One with no state is damaged.
  private final Map<String, List<State>> ledgers = new ConcurrentHashMap<>();

  private final AtomicInteger reads = new AtomicInteger();
  @TempDir Path data;
  private GossipMap orders;
  private WireCandidates candidates;

  @BeforeEach
  void begin() {
    orders = new GossipMap("n1", data, () -> {}, _ -> {});
    candidates =
        new WireCandidates(
            SHARDS,
            shard -> ledgers.keySet().stream().filter(it -> SHARDS.of(it) == shard),
            this::read,
            orders::archivings);
  }

  /// The largest round is more than it remembers one by one.
  @Test
  void everyStoryInAStateIsNamedAndFewOthersAre() {
    var random = new Random(1);
    for (int writes : List.of(500, 3, 0, 30_000, 40)) {
      for (int left = writes; left > 0; left--) {
        write("story" + random.nextInt(100_000), State.values()[random.nextInt(4)]);
      }
      for (State state : State.values()) {
        IntPredicate passes = of(WireFilter.valueOf(state.name()));
        assertThat(
                ledgers.entrySet().stream()
                    .filter(it -> it.getValue().contains(state))
                    .map(it -> StoryCount.digestOf(SignOffs.storyOf(it.getKey()))))
            .allMatch(passes::test);
        assertThat(
                IntStream.range(0, 10_000)
                    .map(it -> StoryCount.digestOf("old" + it))
                    .filter(passes))
            .hasSizeLessThan(50);
      }
    }
  }

  @Test
  void aLedgerIsReadAgainOnlyOnceItIsWritten() {
    write("a", State.RELEASED);
    write("b", State.RELEASED);
    of(WireFilter.HELD);
    write("b", State.HELD);

    of(WireFilter.HELD);
    of(WireFilter.KILLED);

    assertThat(reads).hasValue(3);
  }

  @Test
  void aSuccessorAndAStoryWithADamagedLedgerAreAlwaysNamed() throws IOException {
    of(WireFilter.KILLED);
    write("damaged");
    GossipMap.write(data, new Succession("a", "a.2", "a", 1).asOrder());
    orders.load();

    assertThat(Stream.of("damaged", "a.2").map(StoryCount::digestOf))
        .allMatch(of(WireFilter.KILLED)::test);
  }

  private void write(String story, State... states) {
    ledgers.put(SignOffs.storedAs(story), List.of(states));
    candidates.onWritten(SignOffs.storedAs(story));
  }

  private List<State> read(String ledger) {
    reads.incrementAndGet();
    List<State> states = ledgers.getOrDefault(ledger, List.of());
    if (states.isEmpty()) {
      throw new MalformedException("damaged");
    }
    return states;
  }

  /// It gives none while it is still reading.
  private IntPredicate of(WireFilter filter) {
    return Stream.generate(() -> candidates.of(filter))
        .flatMap(it -> it.stream())
        .findFirst()
        .orElseThrow();
  }
}
