package org.quillhouse.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.quillhouse.text.edit.Section.BODY;
import static org.quillhouse.text.edit.Section.HEADLINE;
import static org.quillhouse.text.edit.Section.NOTE;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.edit.Side;

class SectionTest {
  private final ReplicaGroup group = ReplicaGroup.withText("Body.");
  private final ReplicaGroup.Person ana = group.person("ana");
  private final ReplicaGroup.Person ben = group.person("ben");

  @Test
  void twoPeopleTypeInTheHeadlineAtOnceAndTheBodyStaysAsItWas() {
    type(ana, HEADLINE, 0, "Train derails, 12");
    ben.receive(ana);

    type(ana, HEADLINE, 17, " dead");
    type(ben, HEADLINE, 0, "URGENT: ");
    type(ben, NOTE, 0, "More to come");

    assertThat(group.agreedText()).isEqualTo("Body.");
    assertThat(TextSnapshot.of(ana.replica.history()).fields())
        .isEqualTo(Map.of("headline", "URGENT: Train derails, 12 dead", "note", "More to come"));
  }

  @Test
  void aHeadlineThatWasSetOfflineDoesNotReplaceANewerOne() {
    type(ana, HEADLINE, 0, "Train derails");
    ben.receive(ana).replica.replace(ben.author, HEADLINE, "Toll rises to 30", ben.clock);
    ana.replica.replace(ana.author, HEADLINE, "12 dead", ana.clock);

    group.agreedText();

    assertThat(ana.replica.text(HEADLINE))
        .isIn("12 deadToll rises to 30", "Toll rises to 3012 dead");
  }

  @Test
  void positionsInTheBodyDoNotReachTheHeadline() {
    type(ana, HEADLINE, 0, "Toll rises");

    assertThat(ana.replica.length()).isEqualTo(5);
    assertThatIllegalArgumentException().isThrownBy(() -> ana.type(6, "x"));
    assertThatIllegalArgumentException().isThrownBy(() -> ana.delete(4, 6));
    assertThatIllegalArgumentException().isThrownBy(() -> type(ana, NOTE, 1, "x"));
  }

  @Test
  void aListenerHearsOnlyOfTheBodyEvenWhenOneDeleteHitsBoth() {
    ana.type(5, "ab");
    type(ana, HEADLINE, 0, "cd");
    var both = new Edit.Delete(ana.author, 4, null, new IdRange(ana.author, 1, 3), false);
    ana.replica.apply(both);
    var heard = new ArrayList<String>();

    for (Edit edit : ReplicaGroup.everything(ana.replica)) {
      ben.replica.apply(edit, (at, deleted, inserted) -> heard.add(at + "-" + deleted + inserted));
    }

    assertThat(heard).containsExactly("5-0ab", "6-1");
    assertThat(ben.replica.text(HEADLINE)).isEqualTo("d");
  }

  @Test
  void theSameWordsUnderAnotherRootHaveAnotherChecksum() {
    assertThat(Stream.of(Section.values()).map(root -> new Checksum(7).of(atRoot(root))))
        .doesNotHaveDuplicates();
  }

  @Test
  void anInsertAtEachRootIsWrittenAndReadByteForByte() throws IOException {
    List<byte[]> golden = GoldenTest.read("roots.hex");
    List<List<Edit>> edits =
        Stream.of(BODY, HEADLINE, NOTE).map(root -> List.of(atRoot(root))).toList();

    assertThat(edits.stream().map(Batch::encode)).containsExactlyElementsOf(golden);
    assertThat(golden.stream().map(bytes -> Batch.decode(bytes, 100))).isEqualTo(edits);
  }

  private static Edit atRoot(Section root) {
    return new Edit.Insert(new Author("a", 1), 0, null, null, root, Side.RIGHT, "Hi");
  }

  private static void type(ReplicaGroup.Person person, Section section, int at, String text) {
    person.replica.insert(person.author, section, at, text, person.clock);
  }
}
