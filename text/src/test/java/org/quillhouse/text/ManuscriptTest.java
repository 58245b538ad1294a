package org.quillhouse.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.IdentityHashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ManuscriptTest {
  private static final Author ANA = new Author("ana", 1);
  private static final Author BEN = new Author("ben", 2);

  @Test
  void itStaysAsItWasWhileTheStoryGrows() {
    Seeds.forEach(
        200,
        random -> {
          var history = new History();
          var replica = new Replica();
          var texts = new IdentityHashMap<Manuscript, String>();
          for (Edit edit : HostileHistory.recut(random, HostileHistory.generate(random, 100))) {
            history.apply(edit);
            replica.apply(edit);
            if (random.nextInt(10) == 0) {
              texts.put(history.manuscript(), replica.text());
            }
          }
          texts.forEach((manuscript, text) -> assertThat(manuscript.text()).isEqualTo(text));
        });
  }

  @Test
  void everyScriptComesOutAsUtf8AndIsCutByCharacters() {
    String text = "a\u007f\u0080é߿ࠀ東\uffff😀z";
    var replica = new Replica();
    replica.insert(ANA, 0, text, 0);
    Manuscript manuscript = replica.history().manuscript();

    assertThat(manuscript.utf8()).isEqualTo(text.getBytes(UTF_8));
    assertThat(manuscript.text(8, 99)).isEqualTo("😀z");
    assertThat(manuscript.text(-1, 1)).isEqualTo("a");
    assertThat(manuscript.text(Integer.MAX_VALUE, Integer.MIN_VALUE)).isEmpty();
  }

  @Test
  void thereIsNoTextWithAWordButWithoutTheOneThatItFollows() {
    var replica = new Replica();
    replica.insert(ANA, 0, "not ", 0);
    replica.insert(BEN, 4, "guilty", 0);

    assertThat(replica.history().manuscript().at(Version.of(Map.of(BEN, 6)))).isEmpty();
  }
}
