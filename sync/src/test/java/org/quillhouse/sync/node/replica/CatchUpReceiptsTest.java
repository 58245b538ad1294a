package org.quillhouse.sync.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.node.env.ReceiptKey;
import org.quillhouse.sync.node.env.ReceiptSigner;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.Version;

final class CatchUpReceiptsTest {
  private static final Author ANA = new Author("ana", 1);

  @Test
  void whereverTheLineBreaksTheLaptopHasAReceiptForAllThatItShows() {
    var signer = new ReceiptSigner(ReceiptKey.seeded(1, 1));
    var home = new StoryReplica(signer.checksum());
    var writer = new Replica();
    for (int turn = 0; turn < 3; turn++) {
      home.addSaved(writer.insert(ANA, writer.length(), "Not guilty. ", 0));
      home.addSaved(writer.insert(ANA, 0, "a".repeat(200_000), 0));
    }
    home.addSaved(writer.insert(ANA, 0, "Verdict: ", 0));
    writer.replace(ANA, Section.BODY, "b".repeat(200_000), 0).forEach(home::addSaved);
    var pages = new SnapshotPages(home);
    while (pages.maySeal()) {
      pages.seal();
    }
    var catchUp =
        new CatchUp(home.saved(), pages, Version.EMPTY, new ReceiptIssuer("verdict", home, signer));

    var tags = new HashSet<Long>();
    int received = 0;
    while (!catchUp.isDone()) {
      Reply.Chunk chunk = catchUp.next(1);
      tags.addAll(chunk.tags());
      received = Batch.decode(chunk.batch(), Integer.MAX_VALUE).getLast().end();

      int shown = home.saved().wholeStepsWithin(ANA, received);
      long sum =
          home.saved().editsOf(ANA, 0, shown).stream().mapToLong(signer.checksum()::of).sum();
      assertThat(tags)
          .as("a receipt for %d steps", shown)
          .contains(signer.tag("verdict", ANA, shown, sum));
    }
    assertThat(received).isGreaterThan(600_000);
  }
}
