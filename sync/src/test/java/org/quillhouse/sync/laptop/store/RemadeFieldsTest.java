package org.quillhouse.sync.laptop.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.StoryState;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.Version;

/// The cases of the browser's `remade-fields.test.ts`.
class RemadeFieldsTest {
  private static final Author ANA = new Author("ana", 1);
  private static final Author CARL = new Author("carl", 1);

  private final Replica cluster = new Replica();

  private final Replica anas = new Replica();

  RemadeFieldsTest() {
    cluster.setField(new Author("desk", 1), "embargo", "03:00", 0);
    pull(anas, cluster).insert(new Author("robot", 1), 0, "Rates:", 0);
    anas.insert(ANA, 6, " up", 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void aClonesValueDoesNotReplaceOneThatItHadNotSeen(int others) {
    crossEmbargoes(others);

    var rebase = new Rebase(pull(anas, cluster), Map.of(ANA, 0));
    rebase.redoAs(new Author("ana", 2), 0);

    assertThat(embargoes(rebase.replica())).contains("06:00").endsWith("18:00");
  }

  @Test
  void twoHandInsThatWereTakenBackTogetherBothStaySo() {
    List<String> users = List.of("ben", "dora");
    users.forEach(user -> cluster.setField(new Author(user, 1), StoryState.FIELD, "ready", 0));
    Replica carls = pull(new Replica(), cluster);
    for (String user : users) {
      carls.setField(CARL, StoryState.FIELD, "draft 0000000000000001:0:" + user, 0);
    }

    assertThat(stateAfterRebase(carls, Map.of(CARL, 0))).isEqualTo(StoryState.DRAFT);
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

    assertThat(stateAfterRebase(anas, Map.of(ANA, 0, script, 1))).isEqualTo(StoryState.DRAFT);
  }

  private void crossEmbargoes(int others) {
    anas.setField(ANA, "embargo", "06:00", 0);
    for (int i = 0; i < others; i++) {
      cluster.setField(CARL, "slug", "RATES-" + i, 0);
    }
    cluster.setField(CARL, "embargo", "18:00", 0);
  }

  private static StoryState stateAfterRebase(Replica clone, Map<Author, Integer> withdrawn) {
    var rebase = new Rebase(clone, withdrawn);
    rebase.redoAs(new Author(withdrawn.keySet().iterator().next().user(), 2), 0);
    var state = new StoryState.Reader();
    editsOf(rebase.replica()).forEach(state::add);
    return state.state();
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
