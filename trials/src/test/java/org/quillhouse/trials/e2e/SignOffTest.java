package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.quillhouse.trials.e2e.Eventually.eventually;
import static org.quillhouse.trials.e2e.SignOffFixture.approval;
import static org.quillhouse.trials.e2e.SignOffFixture.ids;
import static org.quillhouse.trials.e2e.SignOffFixture.json;
import static org.quillhouse.trials.e2e.SignOffFixture.release;
import static org.quillhouse.trials.e2e.SignOffFixture.request;

import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SchemaRegistryConfig;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import javax.xml.transform.stream.StreamSource;
import javax.xml.validation.SchemaFactory;
import javax.xml.validation.Validator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.laptop.Story;
import org.quillhouse.trials.cluster.ClusterDirectory.Answer;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LocalCluster;
import org.quillhouse.trials.faults.history.Sha256;
import org.xml.sax.SAXException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Tag("timed")
final class SignOffTest {
  private static final Map<String, String> FIELDS =
      Map.of(
          "slug", "TRIAL",
          "headline", "Jury returns",
          "byline", "Ana Ruiz",
          "dateline", "LISBON",
          "urgency", "2",
          "note", "More to come");

  private static LocalCluster cluster;
  private static SignOffFixture desk;
  private static Node one;
  private static Node other;

  @BeforeAll
  static void start(@TempDir Path dir) {
    cluster = LocalCluster.brief(3).start();
    desk = new SignOffFixture(cluster, dir);
    one = cluster.nodes().getFirst();
    other = cluster.nodes().getLast();
  }

  @AfterAll
  static void stop() {
    desk.close();
    cluster.close();
  }

  @BeforeEach
  void catchUp() {
    desk.poll(one);
  }

  @Test
  void theWireGetsTheWordsAndFieldsThatTheEditorSawWhateverWasTypedSince() {
    Story story = desk.write("verdict", "⚖️𠀀 Verdict: not guilty. More follows", FIELDS);
    ObjectNode excerpt = approval("release", story, 2, 24);
    story.delete(13, 17);
    story.setField("headline", "Guilty");
    SignOffFixture.awaitSaved(story);

    String id = desk.sign(one, "verdict", excerpt);

    assertThat(ids(desk.poll(other))).containsExactly(id);
    assertThat(desk.fetch(other, "verdict", id, "text").body())
        .isEqualTo("𠀀 Verdict: not guilty.");
    JsonNode ninjs = json(desk.fetch(other, "verdict", id, "ninjs"));
    assertThat(ninjs.at("/headlines/0/value").asString()).isEqualTo("Jury returns");
    assertThat(ninjs.at("/bodies/0/value").asString()).isEqualTo("𠀀 Verdict: not guilty.");
    assertThat(desk.signOffs(other, "verdict").getFirst().get("by").asString()).isEqualTo("eve");
  }

  @Test
  void aLongStoryThatANodeKeepsInOrderStillGivesEachVersionItsOwnWords() {
    Story story = desk.write("long", "Counting goes on. ".repeat(20_000), FIELDS);
    var signed = new LinkedHashMap<String, String>();
    for (int seat = 0; seat < 3; seat++) {
      story.delete(5, 9);
      story.insert(2, ("Seat " + seat + " is held. ").repeat(3_000));
      desk.write("long", "More.", Map.of("slug", "SEAT-" + seat));
      signed.put(desk.sign(one, "long", release(story)), story.text());
      assertThat(LaptopUsers.savedText(cluster, one, "long").equals(story.text())).isTrue();
    }

    signed.forEach((id, words) ->
        assertThat(desk.fetch(one, "long", id, "text").body().equals(words)).isTrue());
    assertThat(desk.signOffs(one, "long").stream().map(it -> it.at("/fields/slug").asString()))
        .containsExactly("SEAT-0", "SEAT-1", "SEAT-2");
  }

  /// The later requests stand for attempts that were held up on their way to a node.
  @Test
  void aVersionFromBeforeAnEmbargoIsRefusedForGoodHoweverItIsSpelled() {
    Story story = desk.write("budget", "Taxes rise.", FIELDS);
    ObjectNode early = release(story);
    desk.write("budget", " More.", Map.of("embargo", "2999-01-01T00:00:00Z"));
    assertThat(status("budget", early)).isEqualTo(422);
    desk.write("budget", " More.", Map.of("embargo", ""));

    assertThat(status("budget", early)).isEqualTo(422);
    assertThat(status("budget", early.put("reason", "").put("revision", 1))).isEqualTo(422);
    assertThat(desk.poll(other)).isEmpty();
  }

  @Test
  void oldWordsCannotFollowAnEarlierSignOffOnceTheyAreCorrectedOrKilled() {
    Story story = desk.write("trial", "He is guilty.", FIELDS);
    String first = desk.sign(one, "trial", release(story));
    ObjectNode stale = approval("update", story, 0, story.length()).put("follows", first);
    story.insert(6, "not ");
    SignOffFixture.awaitSaved(story);
    String correction =
        desk.sign(
            other, "trial", approval("correction", story, 0, story.length()).put("follows", first));
    assertThat(status("trial", stale)).isEqualTo(422);

    String kill = desk.sign(other, "trial", request("kill").put("follows", first));

    assertThat(status("trial", stale.put("follows", correction))).isEqualTo(422);
    assertThat(ids(desk.poll(one))).containsExactly(first, correction, kill);
    assertThat(desk.fetch(one, "trial", first, "text").status()).isEqualTo(410);
    assertThat(desk.fetch(one, "trial", correction, "ninjs").status()).isEqualTo(410);
    assertThat(
            desk.get(one, "/api/stories/trial/sign-offs/" + first + "/text", desk.editorToken)
                .body())
        .isEqualTo("He is guilty.");
  }

  @Test
  void aCustomerSeesNoLoginButTheSigners() {
    Story theirs = desk.laptopOf("unnamed-stringer", "reporter").open("troops").join();
    theirs.type("Troops entered the town.");
    SignOffFixture.awaitSaved(theirs);
    Story story = desk.laptop.open("troops").join();

    String id = desk.sign(one, "troops", approval("release", story, 1, 14));

    JsonNode item = desk.poll(other).getFirst();
    assertThat(item.at("/words/version").asString()).matches("sha256:\\p{XDigit}{64}");
    assertThat(item.get("excerpt").isObject()).isTrue();
    assertThat(item + desk.fetch(one, "troops", id, "ninjs").body()).doesNotContain("stringer");
  }

  @Test
  void aScriptSignsOffWhatTheProofShows() {
    desk.write("scores", "2-1", Map.of());
    JsonNode proof = json(desk.get(one, "/api/stories/scores/proof"));
    ObjectNode request = request("release");
    request
        .putObject("words")
        .put("version", proof.get("version").asString())
        .put("from", 0)
        .put("to", 3)
        .put("sha256", Sha256.of(proof.get("text").asString()));

    String id = desk.sign(other, "scores", request);

    assertThat(desk.fetch(one, "scores", id, "text").body()).isEqualTo("2-1");
  }

  @Test
  void aStoryThatTwentyThousandTabsHaveTypedInCanBeSignedOff() {
    Story story = desk.typeFromManyTabs("election", 20_000);

    String id = desk.sign(one, "election", release(story));
    desk.write("election", " More follows", Map.of());

    assertThat(desk.poll(other).toString()).contains(id).hasSizeLessThan(1_000);
    assertThat(desk.fetch(other, "election", id, "text").body()).isEqualTo("x".repeat(20_000));
  }

  @Test
  void wordsThatDifferOrAreNotSavedAreRefusedAndLeaveNothing() {
    Story story = desk.write("quote", "I did not", Map.of());
    ObjectNode misquoted = release(story);
    misquoted.withObject("words").put("sha256", Sha256.of("I did"));
    ObjectNode tooLong = release(story);
    tooLong.withObject("words").put("to", 10);
    ObjectNode noVersion = release(story);
    noVersion.withObject("words").put("version", "???");

    assertThat(status("quote", misquoted)).isEqualTo(422);
    assertThat(status("quote", tooLong)).isEqualTo(422);
    assertThat(status("quote", release(story).put("signedAt", "2001-01-01T00:00:00Z")))
        .isEqualTo(422);
    assertThat(status("quote", request("kill").put("follows", "nothing"))).isEqualTo(422);
    assertThat(status("quote", noVersion)).isEqualTo(400);
    ObjectNode noRange = release(story);
    noRange.withObject("words").remove("from");
    for (Object bad :
        List.of("", "null", "[]", "{}", noRange, request("release"), request("kill"))) {
      assertThat(status("quote", bad)).as("%s", bad).isEqualTo(400);
    }
    assertThat(desk.post(one, cluster.token("ben", "reporter"), "quote", release(story)).status())
        .isEqualTo(403);
    assertThat(desk.get(one, "/api/wire?cursor=AQ").status()).isEqualTo(400);

    desk.laptop.offline();
    story.type(" say so");
    ObjectNode unsaved = release(story);
    int whileOffline = status("quote", unsaved);
    desk.laptop.online();
    assertThat(whileOffline).isEqualTo(409);
    assertThat(desk.signOffs(other, "quote")).isEmpty();
    assertThat(desk.poll(other)).isEmpty();

    SignOffFixture.awaitSaved(story);
    assertThat(status("quote", unsaved)).isEqualTo(200);
  }

  @Test
  void oneRequestSentToEveryNodeAtOnceIsOneSignOff() {
    ObjectNode request = release(desk.write("twice", "Once", Map.of()));

    List<String> answers =
        cluster.nodes().stream()
            .map(node -> onItsOwnThread(node, "twice", request))
            .toList()
            .stream()
            .map(CompletableFuture::join)
            .toList();

    String id = desk.sign(one, "twice", request);
    assertThat(answers).containsOnly(id);
    assertThat(ids(desk.signOffs(other, "twice"))).containsExactly(id);
    assertThat(ids(desk.poll(other))).containsExactly(id);
  }

  @Test
  void ofTextsThatCrossOneGoesOutAndAKillThatCrossesThemComesLast() {
    Story story = desk.write("toll", "Nine dead", FIELDS);
    String first = desk.sign(one, "toll", release(story));
    var statuses = new ArrayList<CompletableFuture<Integer>>();
    for (Node node : cluster.nodes()) {
      var request =
          approval("correction", story, 0, 4).put("follows", first).put("reason", node.name());
      statuses.add(
          CompletableFuture.supplyAsync(
              () ->
                  SignOffFixture.firstAnswer(
                          () -> desk.post(node, desk.editorToken, "toll", request))
                      .status(),
              Thread::startVirtualThread));
    }
    CompletableFuture.anyOf(statuses.toArray(CompletableFuture[]::new)).join();

    String kill = desk.sign(other, "toll", request("kill").put("follows", first));

    assertThat(statuses).map(CompletableFuture::join).containsExactlyInAnyOrder(200, 422, 422);
    assertThat(desk.poll(one))
        .map(it -> it.get("revision") + " " + it.get("kind").asString())
        .containsExactly("1 release", "2 correction", "3 kill");
    assertThat(status("toll", release(story).put("follows", kill))).isEqualTo(422);
  }

  @Test
  void anEmbargoedStoryWaitsAndIsNotSkippedWhileAKillGoesOutAtOnce() {
    String wrong = desk.sign(one, "wrong", release(desk.write("wrong", "Wrong", Map.of())));
    Instant embargo = Instant.now().plusSeconds(8);
    var fields = Map.of("embargo", embargo.toString(), "slug", "SECRET");
    String rates = desk.sign(one, "rates", release(desk.write("rates", "Up", fields)));
    var farOff = Map.of("embargo", "2999-01-01T00:00:00Z", "slug", "SECRET");
    String obituary = desk.sign(one, "obit", release(desk.write("obit", "Dead", farOff)));
    String kill = desk.sign(one, "wrong", request("kill").put("follows", wrong));

    var listed = new ArrayList<>(ids(desk.poll(other)));
    assertThat(listed).contains(wrong, kill);
    assertThat(desk.fetch(other, "obit", obituary, "text").status()).isEqualTo(403);
    while (!listed.contains(rates)) {
      eventually(() -> assertThat(listed.addAll(ids(desk.poll(one)))).isTrue());
    }
    assertThat(Instant.now()).isAfter(embargo);
    assertThat(listed).doesNotContain(obituary);
    assertThat(desk.fetch(other, "rates", rates, "text").body()).isEqualTo("Up");

    String hold = desk.sign(one, "obit", request("hold").put("follows", obituary));
    assertThat(desk.poll(other).toString()).doesNotContain(hold, "obit");
    assertThat(desk.fetch(other, "obit", obituary, "ninjs").status()).isEqualTo(410);
  }

  @Test
  void noTimeInARequestCanBreakAnEmbargo() {
    Instant embargo = Instant.now().plusSeconds(120);
    var fields = Map.of("embargo", embargo.toString(), "headline", "BANK RAISES");
    String id = desk.sign(one, "bank", release(desk.write("bank", "Rates rise.", fields)));
    String late = embargo.plusSeconds(1).toString();

    String kill = desk.sign(one, "bank", request("kill").put("follows", id).put("signedAt", late));

    assertThat(desk.poll(other)).isEmpty();
    assertThat(desk.fetch(other, "bank", id, "text").status()).isEqualTo(410);
    assertThat(desk.fetch(other, "bank", kill, "ninjs").status()).isEqualTo(404);
  }

  @Test
  void aCursorThatNoNodeMadeLoadsNoStories() {
    String given = json(desk.get(one, "/api/wire", desk.wireToken)).get("cursor").asString();
    // Volume 0, read as far as 1970, and owed a sign-off of the story "x".
    String madeUp =
        Base64.getUrlEncoder().encodeToString(new byte[] {2, 0, 0, 0, 0, 1, 1, 'x', 0, 0});

    assertThat(desk.get(other, "/api/wire?cursor=" + given, desk.wireToken).status())
        .isEqualTo(200);
    for (String signature : List.of("", given.replaceFirst("[^.]*", ""))) {
      assertThat(desk.get(other, "/api/wire?cursor=" + madeUp + signature, desk.wireToken).status())
          .isEqualTo(409);
    }
  }

  @Test
  void anEmbargoThatIsNoTimeIsRefusedAndNeverDropped() {
    for (String embargo :
        List.of("+275760-09-13T00:00:00Z", "+1000000000-01-01T00:00:00Z", "9am")) {
      assertThatIllegalArgumentException()
          .as(embargo)
          .isThrownBy(() -> desk.write("odd", "Words", Map.of("embargo", embargo)))
          .withMessageContaining("a time such as");
    }
  }

  @Test
  void aCustomerFindsEmbargoedWordsNowhere() {
    var fields = Map.of("embargo", "2999-01-01T00:00:00Z", "headline", "Merger agreed");
    String id = desk.sign(one, "merger", release(desk.write("merger", "Merger agreed", fields)));

    assertThat(desk.poll(other)).isEmpty();
    for (String path :
        List.of(
            "",
            "?q=merger",
            "/merger/text",
            "/merger/proof",
            "/merger/sign-offs",
            "/merger/sign-offs/" + id + "/text",
            "/merger/sign-offs/" + id + "/ninjs")) {
      Answer answer = desk.get(other, "/api/stories" + path, desk.wireToken);
      assertThat(answer.status()).as(path).isEqualTo(403);
      assertThat(answer.body()).doesNotContain("Merger", "2999");
    }
    assertThatThrownBy(() -> desk.laptopOf("customer", "wire").open("merger").join())
        .hasMessageContaining("only for the feed");
  }

  @Test
  void aFlashMayBeAHeadlineAloneAndItsWritethruIsTheSameItem() {
    Story story = desk.laptop.open("quake").join();
    story.setField("slug", "QUAKE");
    SignOffFixture.awaitSaved(story);
    assertThat(status("quake", release(story))).isEqualTo(422);
    story.setField("headline", "Strong quake hits Lisbon");
    SignOffFixture.awaitSaved(story);

    String flash = desk.sign(one, "quake", release(story));
    desk.write("quake", "It struck at dawn.", Map.of());
    ObjectNode writethru = approval("update", story, 0, story.length()).put("follows", flash);
    String update = desk.sign(other, "quake", writethru);

    JsonNode first = json(desk.fetch(other, "quake", flash, "ninjs"));
    JsonNode second = json(desk.fetch(one, "quake", update, "ninjs"));
    assertThat(first.at("/headlines/0/value").asString()).isEqualTo("Strong quake hits Lisbon");
    assertThat(first.has("bodies")).isFalse();
    assertThat(second.get("uri")).isEqualTo(first.get("uri"));
    assertThat(second.at("/genres/0/name").asString()).isEqualTo("Update");
    assertThat(second.has("edNote")).isFalse();
    assertThat(second.at("/bodies/0/value").asString()).isEqualTo("It struck at dawn.");
  }

  @Test
  void theDeskShowsWhatHasBecomeOfEachItemOfAStory() {
    Story story = desk.write("states", "Words", Map.of());
    String first = desk.sign(one, "states", release(story));
    awaitOnDesk("states", "[\"released\"]");

    desk.write("states", ".", Map.of("embargo", "2999-01-01T00:00:00Z"));
    desk.sign(one, "states", release(story));
    String hold = desk.sign(one, "states", request("hold").put("follows", first));
    awaitOnDesk("states", "[\"embargoed\",\"held\"]");

    desk.sign(one, "states", request("kill").put("follows", first));
    assertThat(status("states", approval("correction", story, 0, 5).put("follows", hold)))
        .isEqualTo(422);
    awaitOnDesk("states", "[\"embargoed\",\"killed\"]");
  }

  /// A node whose clock is a little ahead has listed it by then.
  @Test
  void wordsAskedForJustBeforeTheirEmbargoEndsAreGivenWhenItHas() throws InterruptedException {
    Instant embargo = Instant.now().plusSeconds(3);
    Story story = desk.write("skew", "Down", Map.of("embargo", embargo.toString()));
    String id = desk.sign(one, "skew", release(story));
    Thread.sleep(Duration.between(Instant.now(), embargo.minusMillis(240)));

    assertThat(desk.fetch(one, "skew", id, "text").body()).isEqualTo("Down");
    assertThat(Instant.now()).isAfter(embargo);
  }

  @Test
  void bothFormatsHaveATakesNumberItsOwnHeadlineAndItsStory() {
    Story story = desk.write("takes", "Words fly", FIELDS);
    desk.sign(one, "takes", approval("release", story, 0, 5));
    ObjectNode request = approval("release", story, 6, 9);
    request.putObject("take").put("headline", "They fly").put("after", 1);

    String take = desk.sign(other, "takes", request);

    JsonNode ninjs = json(desk.fetch(one, "takes", take, "ninjs"));
    assertThat(ninjs.get("altIds").findValuesAsString("value")).containsExactly(take, "takes", "2");
    assertThat(ninjs.at("/headlines/0/value").asString()).isEqualTo("They fly");
    assertThat(desk.fetch(one, "takes", take, "newsml").body())
        .contains(":story\">takes<", ":take\">2<", "<headline>They fly<");
  }

  @Test
  void everyKindOfSignOffIsValidNinjsAndNewsMl() throws IOException, SAXException {
    Path file =
        Path.of(System.getProperty("quillhouse.root"), "test-data/iptc/ninjs-schema_3.1.json");
    assumeTrue(Files.exists(file), "skipped, since IPTC's schema is not at " + file);
    Schema schema =
        SchemaRegistry.withDefaultDialect(
                SpecificationVersion.DRAFT_2020_12,
                registry ->
                    registry
                        .schemas(Map.of("https://geojson.org/schema/GeoJSON.json", "{}"))
                        .schemaRegistryConfig(
                            SchemaRegistryConfig.builder().formatAssertionsEnabled(true).build()))
            .getSchema(Files.readString(file));
    Validator newsMl =
        SchemaFactory.newDefaultInstance()
            .newSchema(file.resolveSibling("newsml-g2/NewsML-G2_2.36-spec-All-Power.xsd").toFile())
            .newValidator();
    ApiUser.command(cluster, "provider", "The Agency");
    ApiUser.command(
        cluster, "topics", file.resolveSibling("media-topics/cptall-en-GB.json").toString());
    Story story = desk.write("ninjs", "Words", FIELDS);
    desk.write(
        "ninjs", " fly", Map.of("desk", "world", "language", "en-GB", "subject:11000000", "1"));
    desk.write("ninjs", ".", Map.of("embargo", "2020-01-01T00:00:00Z"));

    var items = new ArrayList<JsonNode>();
    String last = null;
    for (ObjectNode request :
        List.of(
            release(story),
            request("hold"),
            release(story),
            approval("correction", story, 0, 5).put("reason", "Drops the stop"),
            approval("update", story, 0, 0),
            request("kill"))) {
      last = desk.sign(one, "ninjs", request.put("follows", last));
      items.add(json(desk.fetch(other, "ninjs", last, "ninjs")));
      String xml = desk.fetch(other, "ninjs", last, "newsml").body();
      newsMl.validate(new StreamSource(new StringReader(xml)));
    }

    String take = desk.sign(one, "ninjs", approval("release", story, 0, 5));
    assertThat(schema.validate(json(desk.fetch(other, "ninjs", take, "ninjs")))).isEmpty();
    newsMl.validate(
        new StreamSource(new StringReader(desk.fetch(other, "ninjs", take, "newsml").body())));
    assertThat(
            schema.validate(new ApiUser(cluster, one, cluster.adminToken()).json("/stories/ninjs")))
        .as("an export")
        .isEmpty();
    assertThat(items).allSatisfy(item -> assertThat(schema.validate(item)).isEmpty());
    assertThat(items.stream().map(item -> item.get("pubStatus").asString()))
        .containsExactly("usable", "withheld", "usable", "usable", "usable", "canceled");
    assertThat(items.stream().map(item -> item.get("version").asString()))
        .containsExactly("1", "2", "3", "4", "5", "6");
    assertThat(items.get(3).get("edNote").asString()).isEqualTo("Drops the stop\nMore to come");
    assertThat(schema.validate(((ObjectNode) items.getFirst()).put("embargoedUntil", "noon")))
        .isNotEmpty();
  }

  private static void awaitOnDesk(String story, String states) {
    eventually(() ->
        assertThat(
                json(desk.get(other, "/api/stories"))
                    .get("stories")
                    .valueStream()
                    .filter(row -> row.get("id").asString().equals(story))
                    .map(row -> row.get("wire").toString()))
            .containsExactly(states));
  }

  private static int status(String story, Object request) {
    return SignOffFixture.firstAnswer(() -> desk.post(one, desk.editorToken, story, request))
        .status();
  }

  private static CompletableFuture<String> onItsOwnThread(
      Node node, String story, JsonNode request) {
    return CompletableFuture.supplyAsync(
        () -> desk.sign(node, story, request), Thread::startVirtualThread);
  }
}
