package org.quillhouse.sync.laptop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.laptop.LaptopFixture.Call;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.text.codec.AuthorTable;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Edit;

/// Every node is healthy, and answers a request as soon as that has come up the laptop's slow line.
class LaptopOnSlowLineTest {
  private static final int PASTE_LENGTH = 150_000;

  private final LaptopFixture fixture = new LaptopFixture(1);
  private final OpenStory story = fixture.open(fixture.start(false), "budget");
  private final Map<Call, ScriptedNode> nodes = new HashMap<>();
  private int bytesPerMilli = 1_000;
  private long catchUpMillis;
  private long sentBytes;

  @ParameterizedTest
  @CsvSource({"16, 0", "12, 2", "4, 4"})
  void aPasteIsNotSentOverAndOver(int lineBytesPerMilli, int mostMoves) {
    pass(2_000);
    bytesPerMilli = lineBytesPerMilli;

    paste();
    for (int seconds = 0; seconds < 120 && story.unsaved() > 0; seconds++) {
      pass(1_000);
    }

    assertThat(story.unsaved()).isZero();
    assertThat(fixture.links()).hasSizeLessThanOrEqualTo(1 + mostMoves);
    assertThat(sentBytes).isLessThan(PASTE_LENGTH);
  }

  @Test
  void aCatchUpOfWhichNothingIsHeardForFourSecondsEnds() {
    pass(2_000);
    catchUpMillis = 4_000;

    fixture.calls.getFirst().say(new Reply.Reopen(1));
    pass(25_000);

    assertThat(nodes.values()).anyMatch(node -> node.hasCaughtUp && !node.call.closed);
  }

  /// The line is fast, but is cut as each catch-up begins, and the connection that it cut stays
  /// dead.
  @ParameterizedTest
  @ValueSource(ints = {10_000, 20_000, 30_000, 45_000})
  void cutsDuringCatchUpsDoNotDelayTheOneAfterTheHeal(int troubleMillis) {
    pass(2_000);
    catchUpMillis = 1_000_000;
    fixture.calls.getFirst().say(new Reply.Reopen(1));
    pass(troubleMillis);

    catchUpMillis = 1;
    pass(4_500);

    assertThat(nodes.values()).anyMatch(node -> node.hasCaughtUp && !node.call.closed);
  }

  @Test
  void aNodeThatDiesDuringTheSlowestPasteIsLeftWithinFiveSeconds() {
    pass(2_000);
    bytesPerMilli = 1;
    paste();
    pass(60_000);
    assertThat(story.unsaved()).isPositive();
    int links = fixture.links().size();

    nodes.values().stream()
        .filter(node -> node.call.node.equals(fixture.links().getLast()))
        .forEach(node -> node.silentUntilMillis = Long.MAX_VALUE);
    bytesPerMilli = 1_000;
    pass(4_500);

    assertThat(fixture.links()).hasSizeGreaterThan(links);
  }

  @Test
  void afterASlowPasteADeadNodeIsLeftAsSoonAsEver() {
    pass(2_000);
    bytesPerMilli = 16;
    paste();
    pass(15_000);
    assertThat(story.unsaved()).isZero();
    assertThat(fixture.links()).containsExactly("a1");

    Objects.requireNonNull(nodes.get(fixture.calls.getFirst())).silentUntilMillis = Long.MAX_VALUE;
    pass(2_900);

    assertThat(fixture.links()).startsWith("a1", "b2");
  }

  private void paste() {
    var text = new StringBuilder();
    fixture.random.ints(PASTE_LENGTH, 'a', 'z').forEach(text::appendCodePoint);
    story.insert(0, text.toString());
  }

  private void pass(long millis) {
    for (long passed = 0; passed < millis; passed++) {
      fixture.pass(1);
      for (Call call : List.copyOf(fixture.calls)) {
        if (!call.closed) {
          nodes.computeIfAbsent(call, ScriptedNode::new).tick();
        }
      }
    }
  }

  private final class ScriptedNode {
    final Call call;
    final ArrayDeque<Integer> opened = new ArrayDeque<>();
    long silentUntilMillis;
    boolean hasCaughtUp;
    private int next;
    private int lackingBytes = -1;
    private int pasteEnd;

    ScriptedNode(Call call) {
      this.call = call;
      next = call.welcomed ? call.heard.size() : 0;
      if (call.welcomed) {
        call.answerPing();
      }
    }

    void tick() {
      if (fixture.nowMillis() < silentUntilMillis) {
        return;
      }
      while (!opened.isEmpty()) {
        hasCaughtUp = catchUpMillis > 0;
        call.say(new Reply.Live(opened.remove(), List.of()));
      }
      if (fixture.nowMillis() % 400 == 0 && call.welcomed) {
        call.say(new Reply.Pong(0));
      }
      if (next < call.heard.size() && !call.closed) {
        if (lackingBytes < 0) {
          lackingBytes = RequestCodec.encode(call.heard.get(next)).length;
          sentBytes += lackingBytes;
        }
        lackingBytes -= bytesPerMilli;
        if (lackingBytes < 0) {
          answer(call.heard.get(next++));
        }
      }
    }

    private void answer(Request request) {
      if (request instanceof Request.Hello) {
        call.welcome();
      } else if (request instanceof Request.Ping(long id)) {
        call.say(new Reply.Pong(id));
      } else if (request instanceof Request.Open open) {
        opened.add(open.subscriptionId());
        silentUntilMillis = fixture.nowMillis() + catchUpMillis;
      } else if (request instanceof Request.Offer(int id, _, byte[] batch)) {
        List<Edit> edits = Batch.decode(batch, new AuthorTable(), 1 << 20);
        pasteEnd = Math.max(pasteEnd, edits.getFirst().transactionSteps());
        long nonce = edits.getLast().author().nonce();
        int count = edits.getLast().end();
        call.say(
            count < pasteEnd
                ? new Reply.Uploaded(id, nonce, count, 0)
                : new Reply.Saved(id, List.of(new Reply.Ack(nonce, count))));
      }
    }
  }
}
