package org.quillhouse.node.search.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.StoryState;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;

final class AddresseesTest {
  private final Addressees addressees = new Addressees();
  private int steps;

  @Test
  void aThreadIsForThoseMentionedOrAnsweredUntilItIsResolved() {
    String thread = comment("ana", "'comment':'start','text':'Ask @ben, not x@cy.example.'");
    assertThat(names(List.of()))
        .as("each name that a user could have, and none from the address")
        .containsExactly(
            "ben", "ben,", "ben, not", "ben, not x@cy.example", "ben, not x@cy.example.");

    comment("ben", "'comment':'reply','text':'Done','thread':'" + thread + "'");
    assertThat(names(List.of()))
        .as("only a user with a longer name could still be meant")
        .containsExactlyInAnyOrder(
            "ana", "ben,", "ben, not", "ben, not x@cy.example", "ben, not x@cy.example.");

    comment("ana", "'comment':'resolve','seen':1,'thread':'" + thread + "'");
    comment("mallory", "'comment':null,'thread':null,'text':null");
    comment("mallory", "'comment':");
    assertThat(names(List.of())).isEmpty();
  }

  @Test
  void aReplyToAThreadThatCannotExistIsForNobody() {
    comment("mallory", "'comment':'reply','text':'Hi','thread':'1:1:" + "x".repeat(12_000) + "'");

    assertThat(names(List.of())).isEmpty();
  }

  @Test
  void aMentionFindsAnyNameAndNoPartOfOne() {
    comment(
        "ana",
        "'comment':'start','text':'@Rui Costa or (@sean.o’brien@example.org)? 请@李明看看。@ben.cole, @émile-zola.'");

    assertThat(names(List.of()))
        .contains("Rui Costa", "sean.o’brien@example.org", "李明", "ben.cole", "émile-zola")
        .doesNotContain("ben", "émile", "example.org");
  }

  @Test
  void theLastWordAnswersAMentionInAnyCase() {
    String thread = comment("ana", "'comment':'start','text':'@Rui'");
    comment("rui", "'comment':'reply','text':'Done','thread':'" + thread + "'");

    assertThat(names(List.of())).containsExactly("ana");
  }

  @Test
  void ruiCanMentionRuiCosta() {
    comment("rui", "'comment':'start','text':'@Rui Costa'");

    assertThat(names(List.of())).containsExactly("Rui Costa");
  }

  @Test
  void aReplyByRuiDoesNotAnswerForRuiCostaButOneByRuiCostaDoesForBoth() {
    String thread = comment("ana", "'comment':'start','text':'@Rui Costa'");

    comment("rui", "'comment':'reply','seen':0,'text':'Not me','thread':'" + thread + "'");
    assertThat(names(List.of())).containsExactlyInAnyOrder("ana", "Rui Costa");

    comment("Rui Costa", "'comment':'reply','seen':1,'text':'Done','thread':'" + thread + "'");
    comment("ana", "'comment':'resolve','seen':2,'thread':'" + thread + "'");
    String other = comment("ana", "'comment':'start','text':'@Rui Costa'");
    comment("Rui Costa", "'comment':'reply','seen':0,'text':'Done','thread':'" + other + "'");
    assertThat(names(List.of())).containsExactly("ana");
  }

  @Test
  void aRewordedSuggestionKeepsItsReplyUntilItsLatestWordingIsAnswered() {
    String thread = comment("ana", "'comment':'wording','parts':['p'],'revision':0");
    String inThread = "'thread':'" + thread + "'";
    String latest = thread;
    for (int key = 1; key < 12_000; key++) {
      comment("ana", "'comment':'part','text':'@13','from':0,'to':2");
      latest =
          comment("ana", "'comment':'wording','parts':['p'],'revision':" + key + "," + inThread);
    }

    comment("ben", "'comment':'reply','seen':0,'text':'Why?'," + inThread);
    comment("ben", "'comment':'resolve','seen':1,'wording':'" + thread + "'," + inThread);
    assertThat(names(List.of())).containsExactly("ana");

    comment("ben", "'comment':'accept','seen':0,'wording':'" + latest + "'," + inThread);
    assertThat(names(List.of())).isEmpty();
  }

  @Test
  void anAcceptedSuggestionIsForNobody() {
    String thread = comment("ana", "'comment':'start','text':'13','from':0,'to':2");
    comment("ben", "'comment':'accept','seen':0,'thread':'" + thread + "'");

    assertThat(names(List.of())).isEmpty();
  }

  @Test
  void thousandsOfSuggestedKeysHideNoLaterMentionOrReply() {
    String withdrawn = "";
    for (int key = 0; key < 6_000; key++) {
      withdrawn = comment("ana", "'comment':'start','text':'13','from':0,'to':2");
      comment("ana", "'comment':'resolve','seen':0,'thread':'" + withdrawn + "'");
    }
    comment("ben", "'comment':'start','text':'@rui'");
    comment("ben", "'comment':'reply','seen':0,'text':'Why?','thread':'" + withdrawn + "'");

    assertThat(names(List.of())).containsExactlyInAnyOrder("rui", "ana");
  }

  @Test
  void copyIsReturnedOnlyIfSomebodyElseTakesItsHandInBack() {
    String takeBack = StoryState.takeBack(new Id(new Author("ana", 1), 0));
    Function<String, Set<String>> by =
        user ->
            names(
                List.of(new Edit.Field(new Author(user, 2), 0, null, StoryState.FIELD, takeBack)));

    assertThat(by.apply("eve")).containsExactly("ana");
    assertThat(by.apply("ana")).isEmpty();
  }

  @Test
  void copyGoesBackToAllWhoHandedItInButToNobodyOnceItIsDealtWith() {
    List<Edit.Field> changes =
        Stream.of(
                StoryState.takeBack(new Id(new Author("ana", 1), 0)),
                StoryState.takeBack(new Id(new Author("ben", 1), 0)),
                "draft")
            .map(it -> new Edit.Field(new Author("eve", 2), ++steps, null, StoryState.FIELD, it))
            .toList();

    assertThat(names(changes.subList(0, 2))).containsExactlyInAnyOrder("ana", "ben");
    assertThat(names(changes)).isEmpty();
  }

  @Test
  void aReplyIsTheLastWordThoughItsLaptopsClockIsSlow() {
    steps = 1_000;
    String thread = comment("ana", "'comment':'start','text':'@rui'");
    steps = 0;
    comment("rui", "'comment':'reply','seen':0,'text':'Done','thread':'" + thread + "'");

    assertThat(names(List.of())).containsExactly("ana");
  }

  private String comment(String user, String members) {
    String body = ("{" + members + ",'at':" + ++steps + "}").replace('\'', '"');
    var edit = new Edit.Annotation(new Author(user, 1), steps, null, false, body);
    addressees.add(edit);
    return StoryState.idOf(edit);
  }

  private Set<String> names(List<Edit.Field> stateChanges) {
    return addressees.all(stateChanges).stream()
        .map(Addressee::name)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }
}
