package org.quillhouse.sync.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.node.env.ReceiptKey;
import org.quillhouse.sync.node.env.ReceiptSigner;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.history.Version;

final class CatchUpProgressTest {
  private static final Author ANA = new Author("ana", 1);

  @Test
  void eachChunkOfAPasteThatIsNotYetSealedSaysThatLessRemains() {
    var signer = new ReceiptSigner(ReceiptKey.seeded(1, 1));
    var home = new StoryReplica(signer.checksum());
    var writer = new Replica();
    home.addSaved(writer.insert(ANA, 0, "Markets", 0));
    Version before = home.saved().version();
    home.addSaved(writer.insert(ANA, 7, "Prices fell again. ".repeat(50_000), 0));
    var receipts = new ReceiptIssuer("markets", home, signer);
    var catchUp = new CatchUp(home.saved(), new SnapshotPages(home), before, receipts);

    var remaining = new ArrayList<Long>();
    while (!catchUp.isDone()) {
      remaining.add(catchUp.next(1).remainingWeight());
    }

    assertThat(remaining)
        .hasSizeGreaterThan(5)
        .doesNotHaveDuplicates()
        .isSortedAccordingTo(Comparator.reverseOrder())
        .endsWith(0L);
  }
}
