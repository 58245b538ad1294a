package org.quillhouse.node.put;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.http.EmptyHttpHeaders;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.EmbargoClock;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.RawRequest;
import org.quillhouse.node.net.ClientAddress;
import org.quillhouse.sync.PutField;
import org.quillhouse.sync.node.access.AccessPolicy;
import org.quillhouse.sync.node.access.ArchivingSnapshot;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

class FieldWriteTest {
  private final MemoryTarget desk = new MemoryTarget();
  private int tries;

  @BeforeEach
  void fileUnderArts() {
    desk.statusOf(desk.put("robot", "Dead: 12"));
    assertThat(desk.statusOf(moveTo("arts"))).isEqualTo(200);
  }

  @Test
  void oneWhoseNodeDiedInItsTurnNeitherUndoesNorRefusesTheNext() throws InterruptedException {
    List<Edit> lost = moveTo("sport").planFor(desk.read());
    Author author = lost.getFirst().author();
    desk.offer(List.of(new Edit.Field(author, 0, null, PutField.NAME, "")));
    desk.takeTurn(desk.lastTurn(), new WriteTurn(MemoryTarget.CLUSTER, Long.MAX_VALUE, author));

    assertThat(desk.statusOf(moveTo("world"))).isEqualTo(200);

    assertThat(desk.offer(lost).fieldChanges())
        .extracting(Edit.Field::value)
        .contains("world")
        .doesNotContain("sport");
  }

  @Test
  void oneThatIsHeldUpReplacesNoValueThatCameMeanwhile() {
    FieldWrite late = moveTo("sport");
    late.notice(desk.read());
    desk.nowMillis += 60_000;
    desk.statusOf(moveTo("world"));

    assertThatThrownBy(() -> late.planFor(desk.read())).hasMessageContaining("held up");
  }

  private FieldWrite moveTo(String name) {
    var from = new ClientAddress("", "");
    var raw =
        new RawRequest("PATCH", "", EmptyHttpHeaders.INSTANCE, new byte[0], from, () -> true, 0);
    var policy = new AccessPolicy(ArchivingSnapshot.NONE);
    long arrivedMillis = desk.nowMillis;
    return new FieldWrite(
        new ApiRequest(Map.of(), Map.of(), raw, null, policy, () -> {}, StoryAccess.OPEN),
        new FieldChanges(Json.MAPPER.createObjectNode().put("desk", name)),
        new Author("eve", ++tries),
        () -> {
          if (desk.nowMillis - arrivedMillis >= 3_000) {
            throw HttpProblem.notNow("It may have been held up.");
          }
        },
        new EmbargoClock(() -> 0, () -> 0, () -> {}));
  }
}
