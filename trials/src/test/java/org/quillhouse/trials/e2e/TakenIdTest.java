package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quillhouse.sync.PrivateIds;
import org.quillhouse.trials.cluster.LocalCluster;

/// States a limit of docs/limits.md: staff can tell that a restricted id is taken, and no more.
@Timeout(300)
class TakenIdTest {
  private static final String PRIVATE = "private-" + PrivateIds.ownerTagOf("ana");
  private static final LocalCluster cluster = LocalCluster.brief(3).start();

  private final ApiUser writer = user("will", "editor");
  private final ApiUser reader = user("rita", "reader");

  @BeforeAll
  static void restrictStories() {
    ApiUser ana = user("ana", "editor");
    ana.json("PUT", "/stories/written/text", "The minister took kickbacks.");
    ana.json("PUT", "/stories/written/access", "{'users':{'ana':'manage','ben':'read'}}");
    ana.json("PUT", "/stories/reserved/access", "{'users':{'ana':'manage'}}");
    ana.json("PUT", "/stories/" + PRIVATE + "-tip/text", "A tip.");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aWriterIsSavedUnderAnUnusedIdAndRefusedUnderARestrictedOne() {
    assertThat(writer.send("PUT", "/stories/free/text", "Mine").status()).isEqualTo(200);
    assertThat(writer.send("PUT", "/stories/written/text", "Mine").status()).isEqualTo(404);
  }

  @Test
  void aReaderIsToldTheHomesOfAnUnusedIdAndNotOfARestrictedOne() {
    assertThat(reader.status("/stories/unused/homes")).isEqualTo(200);
    assertThat(reader.status("/stories/written/homes")).isEqualTo(404);
  }

  @Test
  void anOutsiderCannotTellOneRestrictedStoryFromAnother() {
    assertThat(answersAbout("written")).isEqualTo(answersAbout("reserved"));
  }

  @Test
  void anOutsiderCannotTellWhetherAPrivateIdIsTaken() {
    assertThat(answersAbout(PRIVATE + "-tip")).isEqualTo(answersAbout(PRIVATE + "-unused"));
  }

  private List<String> answersAbout(String id) {
    return List.of("text", "html", "headline", "fields", "proof", "sign-offs", "access", "homes")
        .stream()
        .flatMap(path ->
            List.of(reader, writer).stream()
                .map(user -> user.send("GET", "/stories/" + id + "/" + path, ""))
                .map(it -> path + " " + it.status() + " " + it.body().replace(id, "ID")))
        .toList();
  }

  private static ApiUser user(String name, String role) {
    return new ApiUser(cluster, cluster.node("n1"), cluster.token(name, role));
  }
}
