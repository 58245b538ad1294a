package org.quillhouse.sync.node.env;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.protocol.Receipt;
import org.quillhouse.text.edit.Author;

final class ReceiptSignerTest {
  private static final Author ANA = new Author("ana", 1);
  private static final ReceiptKey OLD = new ReceiptKey(7, 5, "0a".repeat(32));
  private static final ReceiptKey NEW = new ReceiptKey(7, 5, "0b".repeat(32));

  @Test
  void aReceiptIsHonouredUntilItsKeyIsDropped() {
    var signer = new ReceiptSigner(OLD);
    Receipt old = receiptFrom(signer);
    signer.setKeys(List.of(NEW, OLD));
    Receipt fresh = receiptFrom(signer);
    assertThat(List.of(old, fresh)).allMatch(it -> signer.hasIssued(it, "story", 99));

    signer.setKeys(List.of(NEW));

    assertThat(List.of(old, fresh))
        .filteredOn(it -> signer.hasIssued(it, "story", 99))
        .containsExactly(fresh);
  }

  private static Receipt receiptFrom(ReceiptSigner signer) {
    return new Receipt(7, ANA, 3, signer.tag("story", ANA, 3, 99));
  }
}
