package org.quillhouse.sync.laptop.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.HexFile;
import org.quillhouse.sync.protocol.Receipt;
import org.quillhouse.sync.protocol.ValueCodecs;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.TransactionAssembler;

class ReceiptsTest {
  @Test
  void theSameReceiptsAreKeptAndWrittenAsInTheBrowser() throws IOException {
    var history = new History();
    var assembler = new TransactionAssembler(history);
    var receipts = new Receipts(history::count);

    for (Iterator<byte[]> lines = HexFile.read("receipts.hex").iterator(); lines.hasNext(); ) {
      var head = new ByteReader(lines.next());
      var ends = history.applyPage(lines.next(), Integer.MAX_VALUE, assembler);
      receipts.expect(
          Receipt.allOf(head.readLong(), ends, ValueCodecs.readList(head, ByteReader::readLong)));

      assertThat(receipts.all()).isEqualTo(receiptsIn(lines.next()));
      assertThat(receipts.takeUnwritten()).isEqualTo(receiptsIn(lines.next()));
    }
    assertThat(receipts.all()).hasSize(4);
  }

  @Test
  void theSameAreKeptIfNobodyAsksUntilTheEnd() throws IOException {
    var history = new History();
    var assembler = new TransactionAssembler(history);
    var receipts = new Receipts(history::count);
    List<Receipt> last = List.of();
    for (Iterator<byte[]> lines = HexFile.read("receipts.hex").iterator(); lines.hasNext(); ) {
      var head = new ByteReader(lines.next());
      var ends = history.applyPage(lines.next(), Integer.MAX_VALUE, assembler);
      receipts.expect(
          Receipt.allOf(head.readLong(), ends, ValueCodecs.readList(head, ByteReader::readLong)));
      last = receiptsIn(lines.next());
      lines.next();
    }

    assertThat(receipts.all()).hasSize(4).containsExactlyInAnyOrderElementsOf(last);
  }

  private static List<Receipt> receiptsIn(byte[] line) {
    return ValueCodecs.readList(new ByteReader(line), Receipt::read);
  }
}
