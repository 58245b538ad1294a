package org.quillhouse.sync.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.ClusterIdentity;
import org.quillhouse.sync.FormatRange;
import org.quillhouse.sync.HexFile;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.UserRole;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.history.Version;

/// Holds the messages between a laptop and a node to the bytes that browsers already speak. A
/// change that fails here needs a new protocol number, not new golden files.
class GoldenMessagesTest {
  private static final byte[] EMPTY_BATCH = {1, 0};

  @Test
  void requestsAreWrittenAndReadByteForByte() throws IOException {
    Version version = Version.of(Map.of(new Author("ana", -1), 2, new Author("ana", 1), 128));
    List<Request> requests =
        List.of(
            new Request.Hello(new FormatRange(1, 2), "a.b.c"),
            new Request.Ping(300),
            new Request.Open(1, "budget", version),
            new Request.Close(128),
            new Request.More(1),
            new Request.Offer(1, false, EMPTY_BATCH),
            new Request.Offer(1, true, EMPTY_BATCH),
            new Request.Upload(1, 7),
            new Request.Here(1, new byte[] {1, 2, 3}),
            new Request.Watch(1, "budget", "n1"),
            new Request.ShowReceipts(
                1, true, List.of(new Receipt(7, new Author("ana", -1), 300, 9))),
            new Request.Return(1, EMPTY_BATCH));
    List<byte[]> golden = HexFile.read("requests.hex");

    assertThat(requests.stream().map(RequestCodec::encode)).containsExactlyElementsOf(golden);
    assertThat(golden.stream().map(RequestCodec::decode).map(RequestCodec::encode))
        .containsExactlyElementsOf(golden);
  }

  @Test
  void repliesAreWrittenAndReadByteForByte() throws IOException {
    List<Presence> company =
        List.of(new Presence(7, 2, "ana", new byte[] {1}), new Presence(-2, 3, "ben", new byte[0]));
    List<Id> steps = List.of(new Id(new Author("ana", -1), 300));
    List<Reply> replies =
        List.of(
            new Reply.Welcome(
                1,
                "n1",
                "zoë",
                UserRole.EDITOR,
                List.of(new Member("n1", "a", "http://h:1")),
                ClusterIdentity.NONE),
            new Reply.Rejected(false, "expired"),
            new Reply.Incompatible(new FormatRange(2, 3)),
            new Reply.Pong(0),
            new Reply.Homes(1, List.of("n1", "n2")),
            new Reply.Chunk(1, 1L << 33, true, EMPTY_BATCH, List.of()),
            new Reply.Live(1, List.of(new Author("ana", -1))),
            new Reply.Edits(128, EMPTY_BATCH, List.of(9L, -9L)),
            new Reply.Saved(1, List.of(new Reply.Ack(Long.MIN_VALUE + 1, 300))),
            new Reply.Refused(1, true, "busy"),
            new Reply.Reopen(1),
            new Reply.Elsewhere(1),
            new Reply.SignedOff(1),
            new Reply.Presences(1, company),
            new Reply.Nearer(1, "n2"),
            new Reply.Uploaded(1, 7, 300, 2),
            new Reply.Forked(1, 7, 300),
            new Reply.Archived(1, "a.2", false),
            new Reply.Members(List.of(new Member("n1", "a", "http://h:1"))),
            new Reply.Busy(300),
            new Reply.Suspected(1),
            new Reply.Lacks(1, steps),
            new Reply.Fetch(1, steps),
            new Reply.Returned(1, steps, List.of(new Author("ana", -1))));
    List<byte[]> golden = HexFile.read("replies.hex");

    assertThat(replies.stream().map(ReplyCodec::encode)).containsExactlyElementsOf(golden);
    assertThat(golden.stream().map(ReplyCodec::decode).map(ReplyCodec::encode))
        .containsExactlyElementsOf(golden);
  }
}
