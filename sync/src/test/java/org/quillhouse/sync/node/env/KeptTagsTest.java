package org.quillhouse.sync.node.env;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.node.replica.CatchUp;
import org.quillhouse.sync.node.replica.ReceiptIssuer;
import org.quillhouse.sync.node.replica.SnapshotPages;
import org.quillhouse.sync.node.replica.StoryReplica;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.history.Version;

class KeptTagsTest {
  private final ReceiptSigner signer = new ReceiptSigner(ReceiptKey.seeded(1, 1));
  private final StoryReplica home = new StoryReplica(signer.checksum());
  private final SnapshotPages pages = new SnapshotPages(home);

  @Test
  void aPageThatWasSentBeforeTheKeyChangedIsSignedAgainWithTheNewKey() {
    home.addSaved(new Replica().insert(new Author("ana", 1), 0, "a".repeat(200_000), 0));
    pages.seal();
    ReceiptKey next = ReceiptKey.seeded(1, 2);
    List<Long> before = firstTags(signer);

    signer.setKeys(List.of(next));

    assertThat(firstTags(signer))
        .isNotEqualTo(before)
        .isEqualTo(firstTags(new ReceiptSigner(next)));
  }

  private List<Long> firstTags(ReceiptSigner by) {
    var receipts = new ReceiptIssuer("verdict", home, by);
    return new CatchUp(home.saved(), pages, Version.EMPTY, receipts).next(1).tags();
  }
}
