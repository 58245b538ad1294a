package org.quillhouse.sync.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.node.replica.StoryReplica;
import org.quillhouse.sync.node.replica.UserShareLimits;
import org.quillhouse.sync.quota.Limit;
import org.quillhouse.sync.quota.Quota;
import org.quillhouse.sync.quota.Quotas;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Side;

/// R17 during a partition: whatever the homes admit meanwhile must fit once they are reunited.
class SharesUnderPartitionTest {
  private static final Quotas QUOTAS =
      new Quotas(
          Map.of(Limit.BYTES_PER_STORY, 8L << 20, Limit.AUTHORS_PER_STORY, 1_000L),
          1 << 30,
          () -> 0,
          new Quota(1 << 30));

  private int made;

  @Test
  void authorsThatTwoStaleHomesLetInLeaveRoomForOthers() {
    assertRoomIsLeft(nonce -> typed(new Author("mallory", nonce), "x"));
  }

  @Test
  void soDoWideCharacters() {
    assertRoomIsLeft(nonce -> typed(new Author("mallory", nonce), "🙂".repeat(10_000)));
  }

  @Test
  void aKeyIsNotKeptWaitingByItsUsersUnsavedPaste() {
    var replica = new StoryReplica(new Checksum(1));
    var ana = new Author("ana", 1);
    var stamp = new CausalStamp(0, List.of(), 1_000_000);
    String half = "x".repeat(500_000);
    replica.addUnsaved(
        replica.measure(
            List.of(
                new Edit.Insert(ana, 0, stamp, null, Side.RIGHT, half),
                new Edit.Insert(ana, 500_000, null, null, Side.RIGHT, half))),
        0,
        true);

    assertThat(fits(replica, new Edit.Insert(ana, 1_000_000, null, null, Side.RIGHT, ".")))
        .isTrue();
  }

  private void assertRoomIsLeft(IntFunction<Edit> next) {
    var takenByStaleHomes = new ArrayList<Edit>();
    for (int home = 0; home < 2; home++) {
      var stale = new StoryReplica(new Checksum(1));
      for (Edit edit = next.apply(made++); fits(stale, edit); edit = next.apply(made++)) {
        stale.addUnsaved(edit, 0, true);
        takenByStaleHomes.add(edit);
      }
    }
    var replica = new StoryReplica(new Checksum(1));
    for (Edit edit = next.apply(made++); fits(replica, edit); edit = next.apply(made++)) {
      replica.addSaved(edit);
    }

    takenByStaleHomes.forEach(replica::addSaved);

    assertThat(fits(replica, typed(new Author("ben", 1), "Still here."))).isTrue();
  }

  private static boolean fits(StoryReplica replica, Edit edit) {
    return new UserShareLimits(replica, QUOTAS).judge(replica.measure(List.of(edit)), false)
        == null;
  }

  private static Edit typed(Author author, String text) {
    return new Edit.Insert(author, 0, null, null, Side.RIGHT, text);
  }
}
