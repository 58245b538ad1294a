package org.quillhouse.node.signoff;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Base64;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.Author;
import org.quillhouse.text.ByteWriter;
import org.quillhouse.text.Replica;
import org.quillhouse.text.Version;

class ProofTest {
  private static final Author ANA = new Author("ana", 1);
  private static final Author BEN = new Author("ben", 1);

  private final Replica story = new Replica();

  @Test
  void wordsThatNoScreenEverShowedCannotBeSignedOff() {
    story.insert(ANA, 0, "Found not", 0);
    story.insert(BEN, 9, " guilty", 0);

    assertThat(proof(9, 7, "Found not guilty").text()).isEqualTo("Found not guilty");
    assertThat(proof(5, 0, "Found").text()).isEqualTo("Found");
    assertThatThrownBy(() -> proof(5, 7, "Found guilty")).hasMessageContaining("refers to");
  }

  @Test
  void aVersionMustHaveAllThatItsDeletesRemove() {
    story.insert(ANA, 0, "Found not", 0);
    story.delete(BEN, 5, 9, 0);

    assertThat(proof(7, 2, "Found").text()).isEqualTo("Found");
    assertThatThrownBy(() -> proof(7, 3, "Found")).hasMessageContaining("refers to");
  }

  private Proof.Range proof(int anasSteps, int bensSteps, String text) {
    var out = new ByteWriter();
    Version.of(Map.of(ANA, anasSteps, BEN, bensSteps)).write(out);
    String version = Base64.getUrlEncoder().encodeToString(out.toBytes());
    var words = new Words(version, 0, text.length(), Words.sha256Of(text));
    return Proof.of(words, story.history().manuscript());
  }
}
