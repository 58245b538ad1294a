package org.quillhouse.text;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.ApplyResult;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.PageLoaderTest;
import org.quillhouse.text.history.Version;

/// Feeds the decoders whatever Jazzer invents, starting from the golden files. The build gives it a
/// few seconds. For longer: `./mvnw -pl text test -Dfuzz.duration=1h`.
class DecoderFuzzTest {
  private static final int MAX_WEIGHT = 10_000;

  static Stream<byte[]> goldenBytes() throws IOException {
    var seeds = new ArrayList<byte[]>();
    for (String name :
        List.of("stream", "transactions", "rows", "packed", "version", "malformed")) {
      seeds.addAll(GoldenTest.read(name + ".hex"));
    }
    return seeds.stream();
  }

  @MethodSource("goldenBytes")
  @FuzzTest
  void anyBytesAreRefusedOrGiveAStoryThatHoldsTogether(byte[] bytes) {
    checkVersion(bytes);
    PageLoaderTest.checkAgainstEditByEdit(List.of(), bytes);
    List<Edit> edits;
    try {
      edits = Batch.decode(bytes, MAX_WEIGHT);
    } catch (MalformedException expected) {
      return;
    }
    assertThat(Batch.decode(Batch.pack(edits), MAX_WEIGHT)).isEqualTo(edits);
    var replica = new Replica();
    NaiveText model = NaiveText.of(List.of());
    for (Edit edit : edits) {
      if (replica.apply(edit) instanceof ApplyResult.Applied applied) {
        model.apply(applied.edit());
      }
    }
    replica.checkInvariants();
    assertThat(replica.text()).isEqualTo(model.text());
  }

  private static void checkVersion(byte[] bytes) {
    Version version;
    try {
      version = Version.read(new ByteReader(bytes));
    } catch (MalformedException expected) {
      return;
    }
    assertThat(Version.of(version.counts())).isEqualTo(version);
  }
}
