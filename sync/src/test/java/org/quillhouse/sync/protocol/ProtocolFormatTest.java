package org.quillhouse.sync.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.Formats;
import org.quillhouse.sync.GoldenFormat;

class ProtocolFormatTest {
  private final GoldenFormat golden = new GoldenFormat("protocol", Formats.NODE_PROTOCOL);

  @Test
  void noMessageChangesWithoutANewNumber() throws IOException {
    golden.check(messages());

    // Not even a new number may change the messages by which two builds agree on one.
    assertThat(GoldenFormat.read("negotiation.txt")).hasSize(3).isSubsetOf(messages());
  }

  @Test
  void everyMessageOfAnOpenTabFromTheLastReleaseKeepsItsBytes() throws IOException {
    assertThat(GoldenFormat.read("laptop-protocol-" + Formats.PROTOCOL.oldest() + ".txt"))
        .isNotEmpty()
        .isSubsetOf(messages());
  }

  private static List<String> messages() {
    var lines =
        new ArrayList<>(
            GoldenFormat.linesOf(Request.class, RequestCodec::encode, RequestCodec::decode));
    lines.addAll(GoldenFormat.linesOf(Reply.class, ReplyCodec::encode, ReplyCodec::decode));
    return lines;
  }
}
