package org.quillhouse.sync.node.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.node.env.Meters;
import org.quillhouse.sync.node.replica.StoryReplica;
import org.quillhouse.sync.protocol.Completeness;
import org.quillhouse.sync.protocol.ReplicationReply.Report;
import org.quillhouse.sync.protocol.Vote;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.Version;

/// R10 on one node: a read waits for two homes, and for all that they have.
class ReadQuorumTest {
  private static final Checksum CHECKSUM = new Checksum(7);
  private static final Author ANA = new Author("ana", 1);

  private final StoryReplica replica = new StoryReplica(CHECKSUM);
  private final ReadQuorum readQuorum = new ReadQuorum(replica, new Meters());
  private final Replica laptop = new Replica();
  private final Edit verdict = laptop.insert(ANA, 0, "not guilty", 0);
  private final List<String> answered = new ArrayList<>();

  @Test
  void oneHomeIsNotEnoughHoweverOftenItReports() {
    read("first", 1);

    hear(0, report(1));
    hear(0, report(1));
    assertThat(answered).isEmpty();

    hear(2, report(1));
    assertThat(answered).containsExactly("first");
  }

  @Test
  void reportsFromBeforeTheReadDoNotCount() {
    read("first", 1);
    read("second", 2);

    hear(0, report(1));
    hear(1, report(2));

    assertThat(answered).containsExactly("first");
  }

  @Test
  void aHomeThatIsNotInSyncDoesNotCount() {
    read("first", 1);

    hear(0, report(1));
    hear(
        1,
        new Report(
            1,
            1,
            0,
            Completeness.COMPLETE,
            false,
            0,
            Version.EMPTY,
            List.of(),
            List.of(),
            List.of()));

    assertThat(answered).isEmpty();
  }

  /// It may have been acknowledged on another node, by votes that have yet to get here.
  @Test
  void aReadWaitsForAnEditThatAHomeHasOnlyVotedFor() {
    read("first", 1);
    hear(0, report(1));
    hear(1, report(1, Version.EMPTY, List.of(new Vote(ANA, verdict.end(), CHECKSUM.of(verdict)))));

    replica.addUnsaved(verdict, 0, false);
    readQuorum.check();
    assertThat(answered).isEmpty();

    save(verdict);
    assertThat(answered).containsExactly("first");
  }

  @Test
  void aReadDoesNotChaseEditsThatWereSavedAfterItsReports() {
    Edit later = laptop.insert(ANA, 10, ", says court", 0);
    read("first", 1);
    for (int home = 0; home < 2; home++) {
      hear(home, report(1, Version.EMPTY.with(List.of(verdict)), List.of()));
      hear(home, report(2, Version.EMPTY.with(List.of(verdict, later)), List.of()));
    }
    assertThat(answered).isEmpty();

    save(verdict);

    assertThat(answered).containsExactly("first");
  }

  @Test
  void aChangeOfHomesVoidsTheirReports() {
    read("first", 1);
    hear(0, report(1));

    readQuorum.forgetReports();
    hear(1, report(1));

    assertThat(answered).isEmpty();
  }

  @Test
  void aWithdrawnReadIsNeverAnswered() {
    readQuorum.withdraw(read("first", 1));
    read("second", 1);

    hear(0, report(1));
    hear(1, report(1));

    assertThat(answered).containsExactly("second");
  }

  private ReadQuorum.Ticket read(String name, long probe) {
    return readQuorum.await(probe, () -> answered.add(name));
  }

  private void hear(int home, Report report) {
    readQuorum.hear(home, report);
    readQuorum.check();
  }

  private void save(Edit edit) {
    replica.addSaved(edit);
    readQuorum.check();
  }

  private static Report report(long probe) {
    return report(probe, Version.EMPTY, List.of());
  }

  private static Report report(long probe, Version saved, List<Vote> unsaved) {
    return new Report(
        1, probe, 0, Completeness.COMPLETE, true, 0, saved, unsaved, List.of(), List.of());
  }
}
