package org.quillhouse.node.put;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.ledger.Ledgers;
import org.quillhouse.node.ledger.StatementStore;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.ninjs.NinjsReader;
import org.quillhouse.sync.PutField;
import org.quillhouse.sync.Receiver;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.sync.node.env.LossStamp;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.sync.node.feature.StoryReads;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;

/// What an import asks of its node, which here saves each offer at once.
class NodeWriteTargetTest {
  private static final long HEAP_BYTES = 512L << 20;

  private final CoreLoop core = new CoreLoop(Throwable::printStackTrace);
  private final MemoryTarget desk = new MemoryTarget();
  private final SavedSignals signals = new SavedSignals();
  private int quorumReads;
  private boolean leavesMemory;
  private boolean isCancelledFirst;

  @AfterEach
  void stop() {
    core.stop();
  }

  @Test
  void anImportAsksTheHomesOnlyWhetherItsIdIsFreeAndWhetherItHasARival()
      throws InterruptedException {
    assertThat(create()).isTrue();

    assertThat(desk.story.text()).isEqualTo("Dead: 12");
    assertThat(quorumReads).isEqualTo(2);
  }

  @Test
  void anImportWhoseStoryHasLeftMemoryAsksTheHomesWhatWasSaved() throws InterruptedException {
    leavesMemory = true;

    assertThat(create()).isTrue();
    assertThat(quorumReads).isEqualTo(4);
  }

  @Test
  void anImportThatIsCancelledAfterItsLastReadIsNotCalledSaved() {
    isCancelledFirst = true;

    assertThatThrownBy(this::create)
        .isInstanceOfSatisfying(HttpProblem.class, it -> assertThat(it.status()).isEqualTo(503));
    assertThat(desk.story.text()).isEmpty();
  }

  private boolean create() throws InterruptedException {
    var ports =
        new NodeWriteTarget.Ports(
            core,
            stub(StoryReads.class, this::read),
            _ -> new Session(),
            new WriteCounts(new Ledgers(stub(StatementStore.class, (_, _) -> List.of())), 1),
            (_, _) -> Optional.empty(),
            signals);
    var caller = new WriteCaller("toll", "robot", "", () -> {}, () -> false, /* isWeighed= */ true);
    var item = Json.MAPPER.readTree("{\"bodies\":[{\"value\":\"Dead: 12\"}]}");
    var write =
        new StoryImport(
            NinjsReader.read(item, _ -> {}).story(), StoryAccess.OPEN, desk.plannerFor("robot"));
    try (var loan = new MemoryLoans(new HeapBudget(HEAP_BYTES), HEAP_BYTES, () -> 0).open("")) {
      return ports.turnsAt(Part.BODY, caller, loan, _ -> {}).create(write);
    }
  }

  @SuppressWarnings("unchecked")
  private @Nullable Object read(String method, Object[] arguments) {
    return switch (method) {
      case "lastLossOf" -> LossStamp.NONE;
      case "savedInMemory" -> Optional.of(desk.read()).filter(_ -> !leavesMemory);
      case "readHistoryFor" -> {
        quorumReads++;
        ((Consumer<ReadResult<History>>) arguments[2]).accept(new ReadResult.Found<>(desk.read()));
        yield null;
      }
      default -> throw new UnsupportedOperationException(method);
    };
  }

  private interface Answers {
    @Nullable Object to(String method, Object[] arguments);
  }

  private static <T> T stub(Class<T> type, Answers answers) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> answers.to(method.getName(), arguments)));
  }

  private final class Session implements Receiver {
    @Override
    public void onMessage(byte[] message) {
      if (RequestCodec.decode(message) instanceof Request.Offer offer) {
        List<Edit> edits = Batch.decode(offer.batch(), Integer.MAX_VALUE);
        if (isCancelledFirst && PutField.isImport(edits.getFirst())) {
          desk.offer(List.of(PutField.cancellationOf(PutField.writeDecidedBy(edits.getFirst()))));
        }
        Edit last = edits.getLast();
        boolean isRepeated = !isCancelledFirst && desk.read().count(last.author()) >= last.end();
        desk.offer(edits);
        if (!isRepeated) {
          signals.onSaved("toll", edits);
        }
      }
    }

    @Override
    public void onClosed() {}
  }
}
