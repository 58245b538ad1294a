package org.quillhouse.sync.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.protocol.Vote;
import org.quillhouse.sync.quota.Quota;
import org.quillhouse.sync.quota.Quotas;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.edit.ApplyResult;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Side;

/// The work that is left for the one turn in which a large transaction is admitted or saved. It is
/// counted in reads of the parts, and in calls to the rest of the node.
class LargeTransactionTest implements StoryReplica.Listener {
  private static final int PARTS = 20_000;
  private static final Author MALLORY = new Author("mallory", 1);
  private static final Checksum CHECKSUM = new Checksum(1);

  private final StoryReplica replica = new StoryReplica(CHECKSUM);
  private final List<String> heard = new ArrayList<>();
  private int reads;

  @Test
  void admittingReadsEachPartTwiceEvenIfThePartsBuildOnEachOther() {
    MeasuredParts parts = upload(replica, transaction("x"));
    var limits =
        new UserShareLimits(replica, new Quotas(Map.of(), 1 << 30, () -> 0, new Quota(1 << 30)));
    long sum = transaction("x").stream().mapToLong(CHECKSUM::of).sum();
    var sendersContent = new Vote(MALLORY, PARTS, sum);

    assertThat(replica.firstDifference(parts)).isEqualTo(-1);
    assertThat(replica.leadsTo(sendersContent, parts)).isTrue();
    assertThat(limits.judge(parts, false)).isNull();
    assertThat(replica.addUnsaved(parts, 0, true)).isInstanceOf(ApplyResult.Applied.class);

    assertThat(reads).isLessThan(2 * PARTS + 100);
    replica.checkInvariants();
  }

  @Test
  void theRestOfTheNodeHearsOnceThatItIsAppliedAndOnceThatItIsSaved() {
    replica.listen(this);
    replica.addUnsaved(upload(replica, transaction("x")), 0, true);
    replica.save(replica.get(MALLORY), PARTS);
    var guest = new StoryReplica(CHECKSUM);
    guest.listen(this);
    transaction("x").forEach(guest::addSaved);

    assertThat(heard)
        .containsExactly("applied 20000", "saved 20000", "applied 20000", "saved 20000");
    assertThat(guest.digest()).isEqualTo(replica.digest());
    assertThat(replica.unsavedBytes()).isZero();
  }

  @Test
  void oneThatIsOfferedAgainHasBeenComparedByTheTimeThatItIsWhole() {
    replica.addUnsaved(upload(replica, transaction("x")), 0, true);
    assertThat(replica.firstDifference(upload(replica, transaction("x")))).isEqualTo(-1);
    assertThat(reads).isLessThan(100);

    replica.save(replica.get(MALLORY), PARTS);
    assertThat(replica.firstDifference(upload(replica, transaction("x")))).isEqualTo(-1);
    assertThat(reads).isLessThan(100);

    assertThat(replica.firstDifference(upload(replica, transaction("y")))).isEqualTo(PARTS - 1);
    assertThat(reads).isLessThan(100);
  }

  @Test
  void aComparisonWithSavedStepsDoesNotCountForAReplicaThatHasOthersUnsaved() {
    transaction("x").forEach(replica::addSaved);
    MeasuredParts parts = upload(replica, transaction("x"));
    var reloaded = new StoryReplica(CHECKSUM);
    reloaded.addUnsaved(reloaded.measure(transaction("y")), 0, true);

    assertThat(reloaded.firstDifference(parts)).isZero();
  }

  @Override
  public void onApplied(MeasuredParts parts) {
    heard.add("applied " + parts.edits().size());
  }

  @Override
  public void onSaved(List<Edit> parts, AuthorProgress.@Nullable Unsaved was) {
    heard.add("saved " + parts.size());
  }

  @Override
  public void onSetAside(List<Edit> edits) {}

  @Override
  public void onQuarantined() {}

  /// Each letter goes beside an earlier one of the same transaction.
  private static List<Edit> transaction(String lastLetter) {
    var parts = new ArrayList<Edit>();
    var stamp = new CausalStamp(0, List.of(), PARTS);
    parts.add(new Edit.Insert(MALLORY, 0, stamp, null, Side.RIGHT, "x"));
    for (int step = 1; step < PARTS; step++) {
      String letter = step == PARTS - 1 ? lastLetter : "x";
      parts.add(new Edit.Insert(MALLORY, step, null, new Id(MALLORY, step / 2), Side.LEFT, letter));
    }
    return parts;
  }

  /// Gathers `edits` as a node does, and counts the reads from then on.
  private MeasuredParts upload(StoryReplica to, List<Edit> edits) {
    var arrived = new ArrayList<Edit>();
    MeasuredParts parts =
        to.measure(
            new AbstractList<>() {
              @Override
              public Edit get(int index) {
                reads++;
                return arrived.get(index);
              }

              @Override
              public int size() {
                return arrived.size();
              }
            });
    while (arrived.size() < edits.size()) {
      arrived.addAll(edits.subList(arrived.size(), arrived.size() + 1_000));
      parts.catchUp();
      to.compareWithSaved(parts);
    }
    reads = 0;
    return parts;
  }
}
