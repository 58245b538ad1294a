package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.PutField;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.edit.Side;
import org.quillhouse.trials.KnownBug;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;

/// A node offers a script's write as a laptop would, so here a laptop offers the same steps.
class LateWriteTest {
  private final UncheckedCluster cluster = new UncheckedCluster(3, 512 << 20);

  @Test
  @KnownBug("the text once the write's node is back")
  void anUnansweredWriteDoesNotLandBesideAKeyThatWasSavedSince() {
    OpenStory desk = cluster.laptop("ben", cluster.servers.getLast(), true).open("roll");
    desk.insert(0, "Dead: 1");
    cluster.pass(500);
    Server first = cluster.servers.getFirst();
    Laptop script = cluster.laptop("ana", first, true);
    OpenStory read = script.open("roll");
    var write = new Author("ana", 7);
    read.take(List.of(new Edit.Field(write, 0, new CausalStamp(0, List.of()), PutField.NAME, "")));
    cluster.pass(500);

    Runnable mend = cluster.cutOff(first);
    Id last = read.replica().idAt(6);
    String record = PutField.recordPrefix(Section.BODY) + "request text";
    read.take(
        List.of(
            new Edit.Field(write, 1, new CausalStamp(0, List.of(last), 2), PutField.NAME, record),
            new Edit.Insert(write, 2, null, last, Side.RIGHT, "3")));
    cluster.pass(500);
    script.machine.offline();
    desk.insert(0, "Unconfirmed. ");
    cluster.millisUntil(() -> desk.unsaved() == 0);
    assertThat(desk.replica().text()).isEqualTo("Unconfirmed. Dead: 1");
    mend.run();
    cluster.pass(10_000);

    assertThat(desk.replica().text())
        .as("the text once the write's node is back")
        .isEqualTo("Unconfirmed. Dead: 1");
  }
}
