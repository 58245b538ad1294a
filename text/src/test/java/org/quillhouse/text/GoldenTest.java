package org.quillhouse.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.codec.AuthorTable;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;

/// Holds the encoding to the bytes that are on people's disks. A change that fails here needs a new
/// format number, not new golden files.
class GoldenTest {
  private static final Path FOLDER =
      Path.of(System.getProperty("quillhouse.root"), "text/src/test/resources/golden");

  private final ReplicaGroup group = ReplicaGroup.withText("");
  private final ReplicaGroup.Person ana = group.person("ana");
  private final ReplicaGroup.Person zoe = group.person("zoë😀");

  /// A story with every kind of edit, as the batches that it was typed in.
  final List<List<Edit>> typed = new ArrayList<>();

  GoldenTest() {
    ana.clock = 100;
    typed.add(List.of(ana.type(0, "Hi")));
    typed.add(List.of(ana.type(2, "!")));
    typed.add(List.of(zoe.receive(ana).type(3, " Verdict: guilty"), zoe.type(0, "\uFEFF")));
    typed.add(List.of(ana.type(3, "\r\n字😀"), ana.type(1, "e")));
    ana.receive(zoe).clock = 90;
    typed.add(List.of(ana.type(19, "not "), ana.setField("headline", "Not “guilty”")));
    typed.add(zoe.receive(ana).delete(1, 7));
    for (int end = zoe.replica.length(), key = 0; key < 3; key++) {
      typed.add(zoe.delete(end - key - 1, end - key));
    }
    typed.add(List.of(zoe.type(zoe.replica.length(), "lty.".repeat(150))));
    zoe.clock += 5;
    typed.add(List.of(zoe.signOff("approved")));
  }

  @Test
  void liveTypingIsWrittenAndReadByteForByte() throws IOException {
    List<byte[]> stream = read("transactions.hex");
    var writer = new AuthorTable();
    var reader = new AuthorTable();

    assertThat(typed.stream().map(edits -> Batch.encode(edits, writer)))
        .containsExactlyElementsOf(stream);
    assertThat(stream.stream().map(bytes -> Batch.decode(bytes, reader, 1000))).isEqualTo(typed);
  }

  @Test
  void aStoryWithoutTransactionsIsReadFromEitherForm() throws IOException {
    var replica = new Replica();
    var reader = new AuthorTable();
    var writer = new AuthorTable();
    for (byte[] batch : read("stream.hex")) {
      List<Edit> edits = Batch.decode(batch, reader, 1000);
      assertThat(Batch.encode(edits, writer)).isEqualTo(batch);
      edits.forEach(replica::apply);
    }
    List<Edit> joined = ReplicaGroup.everything(replica);

    assertThat(replica.text()).isEqualTo(zoe.replica.text());
    assertThat(Batch.encode(joined)).isEqualTo(read("rows.hex").getFirst());
    // Deflate's output differs between libraries, so the packed form is only read.
    assertThat(Batch.decode(read("packed.hex").getFirst(), 2000)).isEqualTo(joined);
    assertThat(Replica.load(read("packed.hex")).text())
        .isEqualTo(new ByteReader(read("text.hex").getFirst()).readString());
  }

  @Test
  void annotationsAreWrittenAndReadByteForByte() throws IOException {
    List<Edit> annotations =
        List.of(
            new Edit.Annotation(ana.author, 0, null, false, "é"),
            new Edit.Annotation(ana.author, 1, new CausalStamp(100, List.of()), true, "ok"));
    byte[] bytes = read("annotations.hex").getFirst();

    assertThat(Batch.encode(annotations)).isEqualTo(bytes);
    assertThat(Batch.decode(bytes, 100)).isEqualTo(annotations);
  }

  @Test
  void aVersionIsWrittenByteForByte() throws IOException {
    var out = new ByteWriter();
    zoe.replica.history().version().write(out);

    assertThat(out.toBytes()).isEqualTo(read("version.hex").getFirst());
  }

  @Test
  void badBatchesAreRefused() throws IOException {
    for (byte[] bytes : read("malformed.hex")) {
      assertThatThrownBy(() -> Batch.decode(bytes, 1 << 20), HexFormat.of().formatHex(bytes))
          .isInstanceOf(MalformedException.class);
    }
  }

  /// A node passes on these very bytes, so the browser's decoder is held to the same file.
  @Test
  void oddBatchesAreReadOrRefusedAsRecorded() throws IOException {
    for (var cases = read("odd.hex").iterator(); cases.hasNext(); ) {
      byte[] batch = cases.next();
      byte[] rows = cases.next();
      if (rows.length == 1) {
        assertThatThrownBy(() -> Batch.decode(batch, 1 << 20))
            .isInstanceOf(MalformedException.class);
      } else {
        assertThat(Batch.encode(Batch.decode(batch, 1 << 20))).isEqualTo(rows);
      }
    }
  }

  /// One item a line, in hex. Spaces mean nothing, and `#` starts a comment.
  static List<byte[]> read(String file) throws IOException {
    return Files.readAllLines(FOLDER.resolve(file)).stream()
        .map(line -> line.replaceAll("#.*|\\s", ""))
        .filter(line -> !line.isEmpty())
        .map(HexFormat.of()::parseHex)
        .toList();
  }
}
