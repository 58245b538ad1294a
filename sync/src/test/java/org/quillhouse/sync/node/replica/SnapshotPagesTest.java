package org.quillhouse.sync.node.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.node.replica.SnapshotPages.Page;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Side;

class SnapshotPagesTest {
  private static final Checksum CHECKSUM = new Checksum(1);
  private static final Author ANA = new Author("ana", 1);
  private static final Author BEN = new Author("ben", 1);
  private static final CausalStamp STAMP = new CausalStamp(0, List.of(), 0);
  private static final Edit VERDICT =
      new Edit.Insert(ANA, 0, STAMP, null, Side.RIGHT, "He is not guilty");

  private final StoryReplica replica = new StoryReplica(CHECKSUM);
  private final SnapshotPages pages = new SnapshotPages(replica);

  SnapshotPagesTest() {
    replica.addSaved(VERDICT);
  }

  @Test
  void aPageThatSkipsItsAuthorsStepsIsRefused() {
    pages.add(pageOf(VERDICT.slice(0, 6)));

    assertThatIllegalStateException().isThrownBy(() -> pages.add(pageOf(VERDICT.slice(10, 16))));
    assertThat(pages.size()).isOne();
  }

  @Test
  void aPageThatBuildsOnAnotherAuthorsStepsComesOnlyAfterThem() {
    Page stop = pageOf(new Edit.Insert(BEN, 0, STAMP, new Id(ANA, 15), Side.RIGHT, "."));

    pages.add(pageOf(VERDICT.slice(0, 15)));
    assertThat(pages.mayBeFollowedBy(stop)).isFalse();

    pages.add(pageOf(VERDICT.slice(15, 16)));
    assertThat(pages.mayBeFollowedBy(stop)).isTrue();
  }

  private static Page pageOf(Edit edit) {
    return Page.pack(List.of(edit));
  }
}
