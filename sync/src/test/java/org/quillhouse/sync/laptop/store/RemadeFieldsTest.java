package org.quillhouse.sync.laptop.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.StoryState;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.history.Version;

/// The cases of the browser's `remade-fields.test.ts`.
class RemadeFieldsTest {
  private static final Author ANA = new Author("ana", 1);
  private static final Author CARL = new Author("carl", 1);

  private final Replica cluster = new Replica();

  /// It has gone on from the backup, with steps that nobody will bring back.
  private final Replica anas = new Replica();

  RemadeFieldsTest() {
    cluster.setField(new Author("desk", 1), "embargo", "03:00", 0);
    pull(anas, cluster).insert(new Author("robot", 1), 0, "Rates:", 0);
    anas.insert(ANA, 6, " up", 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCorrectedEmbargoStaysCorrectedWhoeverReturnsFirst(boolean isAnaFirst) {
    anas.setField(ANA, "embargo", "06:00", 0);
    Replica carls = pull(new Replica(), anas);
    carls.setField(CARL, "embargo", "18:00", 0);

    comeBackInTurn(carls, isAnaFirst);

    assertThat(cluster.history().fields()).containsEntry("embargo", "18:00");
    assertThat(cluster.text()).isEqualTo(" up");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void aValueThatWasSetAfterTheRestoreStandsAndTheLostOneIsKept(int others) {
    crossEmbargoes(others);

    comeBack("ana", anas);

    assertThat(embargoes(cluster)).contains("06:00").endsWith("18:00");
    assertThat(cluster.text()).isEqualTo(" up");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void aClonesValueDoesNotReplaceOneThatItHadNotSeen(int others) {
    crossEmbargoes(others);

    var rebase = new Rebase(pull(anas, cluster), Map.of(ANA, 0));
    rebase.redoAs(new Author("ana", 2), 0);

    assertThat(embargoes(rebase.replica())).contains("06:00").endsWith("18:00");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHandInThatWasTakenBackStaysSoWhoeverReturnsFirst(boolean isAnaFirst) {
    int handIn = anas.setField(ANA, StoryState.FIELD, "ready", 0).number();
    Replica carls = pull(new Replica(), anas);
    carls.setField(CARL, StoryState.FIELD, "draft 0000000000000001:%d:ana".formatted(handIn), 0);

    comeBackInTurn(carls, isAnaFirst);

    var state = new StoryState.Reader();
    editsOf(cluster).forEach(state::add);
    assertThat(state.state()).isEqualTo(StoryState.DRAFT);
  }

  @Test
  void twoHandInsThatWereTakenBackTogetherBothStaySo() {
    List<String> users = List.of("ben", "dora");
    users.forEach(user -> cluster.setField(new Author(user, 1), StoryState.FIELD, "ready", 0));
    Replica carls = pull(new Replica(), cluster);
    for (String user : users) {
      carls.setField(CARL, StoryState.FIELD, "draft 0000000000000001:0:" + user, 0);
    }

    comeBack("carl", carls);

    var state = new StoryState.Reader();
    editsOf(cluster).forEach(state::add);
    assertThat(state.state()).isEqualTo(StoryState.DRAFT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHandInThatItsOwnAuthorReplacedStaysReplaced(boolean isHandedInAgain) {
    var script = new Author("ana", 7);
    cluster.setField(script, StoryState.FIELD, "ready", 0);
    pull(anas, cluster).setField(script, StoryState.FIELD, isHandedInAgain ? "ready" : "draft", 0);
    if (isHandedInAgain) {
      anas.setField(ANA, StoryState.FIELD, "draft 0000000000000007:1:ana", 0);
    }

    comeBack("ana", anas);

    var state = new StoryState.Reader();
    editsOf(cluster).forEach(state::add);
    assertThat(state.state()).isEqualTo(StoryState.DRAFT);
  }

  @Test
  void somebodyWhoNeverSawLostWordsOrALostValueCannotHaveThemDropped() {
    anas.delete(ANA, 8, 9, 0);
    anas.setField(ANA, "embargo", "06:00", 0);
    var mallory = new Author("mallory", 1);
    List<Remakes.Note> guesses =
        List.of(
            new Remakes.Note(mallory, new IdRange(ANA, 0, 4), Remakes.Fate.DELETED),
            new Remakes.Note(mallory, new IdRange(ANA, 0, 5), Remakes.Fate.DELETED));
    cluster.apply(new Edit.Annotation(mallory, 0, null, false, Remakes.spell(guesses).getFirst()));

    comeBack("ana", anas);

    assertThat(cluster.text()).isEqualTo(" u");
    assertThat(cluster.history().fields()).containsEntry("embargo", "06:00");
  }

  @Test
  void theProofThatAValueWasSeenIsTheSameNumberAsInTheBrowser() {
    anas.setField(ANA, "embargo", "06:00", 0);

    assertThat(new TypedDigests(anas.history()).through(new IdRange(ANA, 3, 4)))
        .isEqualTo(725_305_881);
  }

  private void crossEmbargoes(int others) {
    anas.setField(ANA, "embargo", "06:00", 0);
    for (int i = 0; i < others; i++) {
      cluster.setField(CARL, "slug", "RATES-" + i, 0);
    }
    cluster.setField(CARL, "embargo", "18:00", 0);
  }

  private void comeBackInTurn(Replica carls, boolean isAnaFirst) {
    if (isAnaFirst) {
      comeBack("ana", anas);
    }
    comeBack("carl", carls);
    if (!isAnaFirst) {
      comeBack("ana", anas);
    }
  }

  private void comeBack(String user, Replica laptop) {
    var lost = new HashMap<Author, Integer>();
    for (Edit edit : editsOf(pull(laptop, cluster))) {
      int kept = cluster.history().count(edit.author());
      if (kept < edit.end()) {
        lost.put(edit.author(), kept);
      }
    }
    pull(cluster, new Recovery(laptop, new Withdrawal(editsOf(laptop), lost), user).replica());
  }

  /// With the winner last.
  private static List<String> embargoes(Replica replica) {
    return replica.history().fieldChanges().stream()
        .filter(change -> change.name().equals("embargo"))
        .map(Edit.Field::value)
        .toList();
  }

  private static List<Edit> editsOf(Replica replica) {
    return replica.history().lacking(Version.EMPTY, Integer.MAX_VALUE);
  }

  private static Replica pull(Replica into, Replica from) {
    editsOf(from).forEach(into::apply);
    return into;
  }
}
