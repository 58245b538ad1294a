package org.quillhouse.node.signoff;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Base64;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.signoff.item.SignedText;
import org.quillhouse.text.Replica;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.history.Version;

class VersionedTextTest {
  private static final Author ANA = new Author("ana", 1);
  private static final Author BEN = new Author("ben", 1);

  private final Replica story = new Replica();

  @Test
  void wordsThatNoScreenEverShowedCannotBeSignedOff() {
    type(ANA, "Found not");
    type(BEN, " guilty");

    assertThat(proof(9, 7, "Found not guilty").text()).isEqualTo("Found not guilty");
    assertThat(proof(5, 0, "Found").text()).isEqualTo("Found");
    assertThatThrownBy(() -> proof(5, 7, "Found guilty")).hasMessageContaining("refers to");
  }

  @Test
  void aVersionMustHaveAllThatItsDeletesRemove() {
    type(ANA, "Found not");
    for (int key = 0; key < 4; key++) {
      story.delete(BEN, 5, 6, 0);
    }

    assertThat(proof(7, 2, "Found").text()).isEqualTo("Found");
    assertThatThrownBy(() -> proof(7, 3, "Found")).hasMessageContaining("refers to");
  }

  @Test
  void aVersionMustHaveAllOfAPasteOrNone() {
    type(ANA, "Found");
    story.insert(BEN, 5, " guilty of nothing", 0);

    assertThat(proof(5, 18, "Found guilty of nothing").text()).endsWith("nothing");
    assertThatThrownBy(() -> proof(5, 7, "Found guilty")).hasMessageContaining("part of an edit");
  }

  @Test
  void wordsThatNoNodeCouldServeAreRefusedForGood() {
    story.insert(ANA, 0, "東".repeat(334), 0);

    assertThat(proof(334, 0, "東".repeat(333)).text()).hasSize(333);
    assertThatThrownBy(() -> proof(334, 0, "東".repeat(334))).hasMessageContaining("at most 1000");
  }

  @Test
  void aControlCharacterCountsAsTheSixBytesThatItTakesInNinjs() {
    story.insert(ANA, 0, "\n\t\r" + "\u0001".repeat(167), 0);

    assertThat(proof(170, 0, story.text(0, 169)).text()).hasSize(169);
    assertThatThrownBy(() -> proof(170, 0, story.text())).hasMessageContaining("at most 1000");
  }

  private void type(Author author, String keys) {
    keys.chars().forEach(key -> story.insert(author, story.length(), Character.toString(key), 0));
  }

  private VersionedText.Range proof(int anasSteps, int bensSteps, String text) {
    var out = new ByteWriter();
    Version.of(Map.of(ANA, anasSteps, BEN, bensSteps)).write(out);
    String version = Base64.getUrlEncoder().encodeToString(out.toBytes());
    var words = SignedText.plain(version, 0, text.length(), SignedText.sha256Of(text));
    return VersionedText.of(words, TextSnapshot.of(story.history()), 1_000);
  }
}
