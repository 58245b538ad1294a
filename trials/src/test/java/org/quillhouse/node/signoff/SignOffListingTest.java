package org.quillhouse.node.signoff;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.node.signoff.FakeWire.NOON;
import static org.quillhouse.node.signoff.item.SignOffKind.KILL;
import static org.quillhouse.node.signoff.item.SignOffKind.RELEASE;

import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.signoff.FakeWire.Ask;
import org.quillhouse.node.signoff.FakeWire.Customer;
import org.quillhouse.node.signoff.item.SignOffKind;
import org.quillhouse.node.signoff.item.SignOffSummary;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.node.signoff.item.WireItem;

class SignOffListingTest {
  /// With refusals, embargoes, polls, and nodes that differ in their clocks.
  @Test
  void whatHasChangedAddsUpToTheWholeList() {
    for (int seed = 0; seed < 20; seed++) {
      var random = new Random(seed);
      var wire = new FakeWire();
      var summaries = new TreeMap<String, SignOffSummary>();
      var items = new HashMap<String, WireItem>();
      Customer customer = wire.customer();
      String cursor = "";
      for (int second = 0; second < 60; second++) {
        wire.now = NOON.plusSeconds(second + random.nextInt(3));
        for (int more = random.nextInt(3); more > 0; more--) {
          var known = List.copyOf(summaries.values());
          SignOffKind kind = SignOffKind.values()[random.nextInt(SignOffKind.values().length)];
          Ask ask =
              known.isEmpty() || random.nextInt(3) == 0
                  ? wire.release("live")
                  : wire.next(kind, known.get(random.nextInt(known.size())));
          Instant embargo = random.nextBoolean() ? wire.now.plusSeconds(random.nextInt(9)) : null;
          assertThat(wire.node().statusOf(ask.until(embargo))).isIn(200, 422);
        }
        if (random.nextInt(5) == 0) {
          customer.poll();
        }
        SignOffs signOffs = wire.signOffsOf("live");

        SignOffListing news = SignOffListing.select(signOffs, cursor).listAt(wire.now);
        news.signOffs().forEach(it -> summaries.put(it.id(), it));
        news.items().forEach(it -> items.put(it.uri(), it));
        cursor = news.cursor();

        SignOffListing whole = SignOffListing.select(signOffs, "").listAt(wire.now);
        assertThat(summaries.values()).as("seed %d", seed).hasSameElementsAs(whole.signOffs());
        assertThat(items.values()).as("seed %d", seed).hasSameElementsAs(whole.items());
      }
    }
  }

  @Test
  void aKillIsListedWithoutTheOtherItems() {
    var wire = new FakeWire();
    SignOffSummary first = wire.sign(wire.release("live"));
    SignOffs old = wire.signOffsOf("live");
    for (int i = 0; i < 10; i++) {
      wire.sign(wire.release("live"));
    }
    String cursor = SignOffListing.select(wire.signOffsOf("live"), "").listAt(NOON).cursor();
    wire.sign(wire.next(KILL, first));

    SignOffListing news = SignOffListing.select(wire.signOffsOf("live"), cursor).listAt(NOON);

    assertThat(news.partial()).isTrue();
    assertThat(news.signOffs()).extracting(SignOffSummary::kind).containsExactly(RELEASE, KILL);
    assertThat(news.items()).extracting(WireItem::state).containsExactly(WireItem.State.KILLED);
    assertThat(SignOffListing.select(old, cursor).partial()).as("as after a restore").isFalse();
  }
}
