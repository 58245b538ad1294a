package org.quillhouse.trials.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.laptop.Story;
import org.quillhouse.node.config.Json;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.trials.cluster.ClusterDirectory.Answer;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;
import tools.jackson.databind.node.ObjectNode;

/// Scripts that write over HTTP, to real nodes that pause and die. `UserLimitsTest` has the quotas.
@Timeout(300)
class HttpPutTest {
  private static final LocalCluster cluster = LocalCluster.brief(3).start();
  private static final Node n1 = cluster.node("n1");
  private static final Node n2 = cluster.node("n2");
  private static final String robot = cluster.token("robot", "reporter");

  @TempDir Path scratch;

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aTextAndAHeadlineAreSavedUnderTheCallersName() {
    assertThat(put(n1, "verdict/text", "The jury 😀 is out.").body())
        .isEqualTo("{\"changed\":true}");
    put(n1, "verdict/headline", "Jury out");
    Answer saved = replace(n1, "verdict/text", "The jury 😀 is back.");
    replace(n2, "verdict/headline", "Jury back");

    assertThat(tagOf(get("verdict/text"))).isEqualTo(tagOf(saved));
    Answer same = put(n2, "verdict/text", "The jury 😀 is back.");
    assertThat(same.body()).isEqualTo("{\"changed\":false}");
    assertThat(get("verdict/text").body()).isEqualTo("The jury 😀 is back.");
    assertThat(tagOf(get("verdict/text"))).isEqualTo(tagOf(same)).isEqualTo(tagOf(saved));
    assertThat(get("verdict/headline").body()).isEqualTo("Jury back");
    String history =
        Launcher.run("history", "verdict", "--dir", cluster.dir().toString()).orThrow();
    assertThat(history.lines().skip(1)).singleElement().asString().endsWith(" robot");
  }

  /// Headlines that were written apart stand side by side, so one can grow past every limit.
  @Test
  void anOverlongHeadlineIsReadWholeAndItsTagLetsAScriptMendIt() throws InterruptedException {
    List<String> names = List.of("a", "b", "c", "d", "e");
    try (var users = new LaptopUsers(cluster, scratch)) {
      for (String name : names) {
        users.startLaptop(name, n2, "long");
        users.laptops.call(name, "offline");
      }
      for (String name : names) {
        users.laptops.call(
            name, "field", "story", "long", "name", "headline", "value", name.repeat(4_000));
        users.laptops.call(name, "online");
        users.laptops.awaitSaved(name, "long", 1);
      }
    }

    Answer read = SignOffFixture.firstAnswer(() -> get("long/headline"));

    assertThat(put(n1, "long/headline", "Short", "If-Match", tagOf(read)).status()).isEqualTo(200);
    assertThat(read.body()).hasSize(20_000);
  }

  @Test
  void aNewStoryIsNotThereUntilItsFirstPutIsWhole() {
    for (int i = 0; i < 5; i++) {
      String path = "first" + i + "/text";
      var answer = send(n1, path, "Hello", robot);
      while (!answer.isDone()) {
        Answer read = get(path);
        if (read.status() == 200) {
          assertThat(read.body()).isEqualTo("Hello");
        }
      }
    }

    assertThat(put(n1, "blank/text?allow-empty=true", "").status()).isEqualTo(200);
    assertThat(LaptopUsers.savedText(cluster, n2, "blank")).isEmpty();
  }

  /// A PUT that is too large for the story leaves only its opening and its cancellation.
  @Test
  void norDoesAHomeShowACopyOfIt() throws IOException, InterruptedException {
    try (LocalCluster own = LocalCluster.brief(3).init()) {
      for (Node node : own.nodes()) {
        var config = (ObjectNode) Json.MAPPER.readTree(node.config());
        config.putObject("limits").put("bytes_per_story", 20_000);
        Files.writeString(node.config(), config.toString());
        own.start(node);
      }
      own.awaitReady();
      Node home = own.node("n1");
      var put =
          own.request(home, "/api/stories/planned/text")
              .PUT(BodyPublishers.ofString("Dead: 12. ".repeat(5_000)));
      String token = own.token("ana", "reporter");
      Answer refusal = SignOffFixture.firstAnswer(() -> own.send(put.copy(), token).join());
      assertThat(refusal.status()).isEqualTo(403);
      eventually(
          () -> assertThat(own.metric(home, "quillhouse_largest_story_authors")).isPositive());
      eventually(() -> assertThat(own.metric(home, "quillhouse_unwritten_bytes")).isZero());

      int status = SignOffFixture.firstAnswer(() -> own.localText(home, "planned")).status();
      own.kill(home);
      var inspected = Launcher.run("inspect", home.data().toString(), "--story", "planned");

      assertThat(List.of(status, inspected.status())).containsExactly(404, 1);
    }
  }

  @Test
  void aChangeInSeveralPlacesIsOneEdit() {
    put(n1, "toll/text", "At least 12 died. More soon. Police said 12 died.");
    try (var users = new LaptopUsers(cluster, scratch)) {
      users.startLaptop("ana", n2, "toll");
      var wanted = "At least 14 died. More soon. Police said 14 died.";
      var answer = send(n1, "toll/text", wanted, robot, "If-Match", tagOf("toll/text"));
      while (!answer.isDone()) {
        assertThat(users.text("ana", "toll")).matches("At least (1[24]) died.*said \\1 died.");
      }
      eventually(() -> assertThat(users.text("ana", "toll")).isEqualTo(wanted));
    }
  }

  @Test
  void ifMatchKeepsAColleaguesNewerWordsAndStillLetsARepeatSucceed() throws InterruptedException {
    String first = tagOf(put(n1, "quote/text", "He will resign."));
    String second = tagOf(put(n1, "quote/text", "He will resign today.", "If-Match", first));
    assertThat(put(n2, "quote/text", "He will resign today.", "If-Match", first).status())
        .isEqualTo(200);
    try (var users = new LaptopUsers(cluster, scratch)) {
      users.startLaptop("ana", n2, "quote");
      users.appendAndSave("ana", "quote", " He denies it.");
    }

    assertThat(put(n1, "quote/text", "He has gone.", "If-Match", second).status()).isEqualTo(412);
    assertThat(put(n1, "quote/text", "He has gone.", "If-Match", "").status()).isEqualTo(412);
    assertThat(put(n1, "absent/text", "He has gone.", "If-Match", "*").status()).isEqualTo(412);

    assertThat(get("quote/text").body()).isEqualTo("He will resign today. He denies it.");
    assertThat(get("absent/text").status()).isEqualTo(404);
  }

  @Test
  void ofSeveralUsersTextsWithOneTagExactlyOneIsTaken() {
    String tag = tagOf(put(n1, "race/text", "Winner: none."));
    var answers =
        cluster.nodes().stream()
            .map(it ->
                send(
                    it,
                    "race/text",
                    "Winner: " + it.name() + ".",
                    cluster.token(it.name(), "reporter"),
                    "If-Match",
                    tag))
            .toList();

    var statuses = answers.stream().map(it -> it.join().status()).toList();

    assertThat(statuses).containsExactlyInAnyOrder(200, 412, 412);
    assertThat(get("race/text").body()).isEqualTo("Winner: n" + (statuses.indexOf(200) + 1) + ".");
  }

  @Test
  void oneLongTextThroughEveryNodeAtOnceIsThereOnce() {
    String words = new Random(1).ints(20_000).mapToObj(Integer::toString).collect(joining(" "));
    String tag = tagOf(put(n1, "tally/text", "Declared: none."));
    var answers = new ArrayList<CompletableFuture<Answer>>();
    for (Node node : cluster.nodes()) {
      answers.add(send(node, "tally/text", "Declared: " + words + ".", robot, "If-Match", tag));
      answers.add(send(node, "tally/text", "Declared: " + words + ".", robot, "If-Match", tag));
    }

    assertThat(answers).map(it -> it.join().status()).containsOnly(200);
    assertThat(get("tally/text").body().equals("Declared: " + words + ".")).isTrue();
  }

  @Test
  void aRepeatAfterTheNodeDiedHalfwayNeverDoublesTheWords() throws InterruptedException {
    List<String> feeds = IntStream.range(0, 4).mapToObj(i -> "feed" + i).toList();
    for (int round = 1; round <= 2; round++) {
      var writers = feeds.stream().map(Feed::new).toList();
      eventually(() -> assertThat(writers).allMatch(it -> it.lines > 2));

      cluster.kill(n1);
      for (Feed feed : writers) {
        feed.thread.join();
        assertThat(
                send(n2, feed.path, feed.text, feed.token, feed.condition.toArray(String[]::new))
                    .join()
                    .status())
            .isEqualTo(200);
      }
      // What the first tries left on its disk is saved now.
      cluster.start(n1);
      cluster.awaitReady(n1);

      for (Feed feed : writers) {
        for (Node node : cluster.nodes()) {
          eventually(
              () -> assertThat(cluster.localText(node, feed.story).body()).isEqualTo(feed.text));
        }
      }
    }
  }

  @Test
  void aTryThatANodeSleptThroughDoesNotUndoALaterText() throws IOException {
    String tag = tagOf(put(n1, "late/text", "Toll: 10."));
    cluster.pause(n1);
    try {
      try (var socket =
          new Socket(InetAddress.getLoopbackAddress(), URI.create(n1.url()).getPort())) {
        String request =
            "PUT /api/stories/late/text HTTP/1.1\r\nHost: desk\r\nAuthorization: Bearer %s\r\nIf-Match: %s\r\nContent-Length: 9\r\n\r\nToll: 11."
                .formatted(robot, tag);
        socket.getOutputStream().write(request.getBytes(UTF_8));
      }
      replace(n2, "late/text", "Toll: 11.");
      replace(n2, "late/text", "Toll: 12.");
    } finally {
      cluster.resume(n1);
    }

    eventually(() -> assertThat(cluster.text(n1, "late").status()).isEqualTo(200));
    eventually(() -> assertThat(cluster.metric(n1, "quillhouse_puts")).isZero());
    assertThat(get("late/text").body()).isEqualTo("Toll: 12.");
  }

  /// As behind a balancer that keeps its own connection to the node open.
  @Test
  void norDoesOneWhoseConnectionStaysOpenThoughTheOldTextIsBack() throws IOException {
    String tag = tagOf(put(n1, "later/text", "Toll: 10."));
    try (var socket =
        new Socket(InetAddress.getLoopbackAddress(), URI.create(n1.url()).getPort())) {
      cluster.pause(n1);
      try {
        String request =
            "PUT /api/stories/later/text HTTP/1.1\r\nHost: desk\r\nAuthorization: Bearer %s\r\nIf-Match: %s\r\nContent-Length: 9\r\n\r\nToll: 11."
                .formatted(robot, tag);
        socket.getOutputStream().write(request.getBytes(UTF_8));
        replace(n2, "later/text", "Toll: 12.");
        replace(n2, "later/text", "Toll: 10.");
      } finally {
        cluster.resume(n1);
      }

      assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
          .isIn("HTTP/1.1 412", "HTTP/1.1 503");
    }
    assertThat(get("later/text").body()).isEqualTo("Toll: 10.");
    assertThat(replace(n1, "later/text", "Toll: 13.").status()).isEqualTo(200);
  }

  /// However it was held up, it arrives after the later text.
  @Test
  void norDoesOneThatWasHeldUpOnItsWay() {
    String tag = tagOf(put(n1, "held/text", "Toll: 10."));
    replace(n2, "held/text", "Toll: 12.");

    assertThat(put(n1, "held/text", "Toll: 10.").status()).isEqualTo(428);
    assertThat(put(n1, "held/text", "Toll: 11.", "If-Match", tag).status()).isEqualTo(412);
    assertThat(get("held/text").body()).isEqualTo("Toll: 12.");
  }

  @Test
  void aPatchIsTakenBesideTypingButNotOverACorrectionOfItsFigure() throws InterruptedException {
    put(n1, "count/text", "😀 Dead: 12. Hurt: 30.");
    String version = versionOf("count");
    try (var users = new LaptopUsers(cluster, scratch)) {
      users.startLaptop("ana", n2, "count");
      users.laptops.call("ana", "delete", "story", "count", "after", "Hurt: 3", "count", 1);
      users.laptops.call("ana", "type", "story", "count", "at", 0, "text", "Urgent. ");
      users.laptops.awaitSaved("ana", "count", 2);
    }

    Answer clash = patch("count", version, "{'at':18,'deleted':2,'inserted':'31'}");
    Answer taken = patch("count", version, "{'at':8,'deleted':2,'inserted':'13'}");
    Answer repeat = patch("count", version, "{'at':8,'deleted':2,'inserted':'13'}");

    assertThat(clash.status()).isEqualTo(412);
    assertThat(taken.body() + repeat.body()).isEqualTo("{\"changed\":true}{\"changed\":false}");
    assertThat(get("count/text").body()).isEqualTo("Urgent. 😀 Dead: 13. Hurt: 3.");
  }

  @Test
  void writesThatChangeNothingVoidEarlierTagsAndVersionsButNoLaterOnes() {
    String figure = "{'at':6,'deleted':2,'inserted':'13'}";
    put(n1, "steady/text", "Dead: 12");
    for (Node node : cluster.nodes()) {
      String tag = tagOf("steady/text");
      String version = robotsVersionOf("steady");

      Answer repeat = put(node, "steady/text", "Dead: 12", "If-Match", tag);

      assertThat(tagOf(repeat)).isNotEqualTo(tag).isEqualTo(tagOf("steady/text"));
      assertThat(put(n1, "steady/text", "Dead: 120", "If-Match", tag).status()).isEqualTo(412);
      assertThat(patch("steady", version, figure).status()).isEqualTo(412);
    }

    assertThat(patch("steady", robotsVersionOf("steady"), figure).status()).isEqualTo(200);
    assertThat(replace(n1, "steady/text", "Dead: 14").status()).isEqualTo(200);
  }

  @Test
  void aPatchThatDoesNotFitChangesNothing() {
    put(n1, "unfit/text", "Dead: 12");
    put(n1, "unrelated/text", "Dead: 12");
    String version = versionOf("unfit");
    String good = "{'at':6,'deleted':2,'inserted':'13'}";

    for (String bad :
        List.of(
            good,
            "null",
            "{'at':9,'deleted':0,'inserted':'x'}",
            "{'at':8,'deleted':2147483647,'inserted':''}",
            "{'at':-1,'deleted':0,'inserted':'x'}",
            "{'at':0.5,'deleted':0,'inserted':'x'}",
            "{'at':null,'deleted':0,'inserted':'x'}",
            "{'at':'','deleted':0,'inserted':'x'}",
            "{'deleted':0,'inserted':'x'}",
            "{'at':0,'deleted':1,'inserted':null}",
            "{'at':0,'deleted':0,'inserted':'\\ud83d'}")) {
      assertThat(patch("unfit", version, good + "," + bad).status()).as(bad).isEqualTo(400);
    }
    assertThat(patch("unfit", "?", good).status()).isEqualTo(400);
    assertThat(patch("unfit", versionOf("unrelated"), good).status()).isEqualTo(412);
    assertThat(patch("unwritten", version, good).status()).isEqualTo(404);
    assertThat(versionOf("unfit")).isEqualTo(version);
    assertThat(patch("unfit", version, "").body()).isEqualTo("{\"changed\":false}");
    assertThat(patch("unfit", version, good).status()).isEqualTo(412);
  }

  @Test
  void aBodyInAnotherCharsetIsRefused() {
    assertThat(
            put(n1, "coded/text", "Guilty", "Content-Type", "text/plain; charset=utf-16le")
                .status())
        .isEqualTo(400);
    assertThat(
            put(n1, "coded/text", "Guilty", "Content-Type", "text/plain; charset=ISO-8859-1")
                .status())
        .isEqualTo(200);
  }

  @Test
  void aFileFromWindowsGivesTheSameStoryAsACleanOne() {
    Answer saved = put(n1, "windows/text", "\uFEFFTwelve died.\r\nThe road is shut.\r\n");
    put(n1, "windows/headline", "\uFEFFTwelve dead");

    assertThat(get("windows/text").body()).isEqualTo("Twelve died.\nThe road is shut.\n");
    assertThat(tagOf(get("windows/text"))).isEqualTo(tagOf(saved));
    assertThat(get("windows/headline").body()).isEqualTo("Twelve dead");
  }

  @Test
  void aReadObeysBothConditions() {
    String tag = tagOf(put(n1, "cached/text", "The jury is out."));

    for (String known : List.of(tag, "W/" + tag, "\"other\", " + tag, "*")) {
      Answer unchanged = getIf("cached/text", "If-None-Match", known);
      assertThat(unchanged.status()).isEqualTo(304);
      assertThat(tagOf(unchanged)).isEqualTo(tag);
      assertThat(unchanged.headers().firstValue("Content-Length")).isEmpty();
    }
    assertThat(getIf("cached/text", "If-None-Match", "\"other\"").status()).isEqualTo(200);
    assertThat(getIf("cached/text", "If-Match", tag).status()).isEqualTo(200);
    assertThat(getIf("cached/text", "If-Match", "W/" + tag).status()).isEqualTo(412);
    assertThat(getIf("uncached/text", "If-Match", tag).status()).isEqualTo(404);
    assertThat(put(n1, "cached/text", "Back.", "If-None-Match", "W/" + tag).status())
        .isEqualTo(412);
  }

  @Test
  void aNodeThatIsAloneNeverSaysSaved() {
    String tag = tagOf(put(n1, "alone/text", "Before."));
    List<Node> others = cluster.nodes().subList(1, 3);
    cluster.pause(others);
    try {
      assertThat(send(n1, "alone/text", "After.", robot, "If-Match", tag).join().status())
          .isEqualTo(503);
    } finally {
      cluster.resume(others);
    }
    cluster
        .nodes()
        .forEach(
            it -> eventually(() -> assertThat(cluster.text(it, "alone").status()).isEqualTo(200)));
  }

  @Test
  void whatMustNotBeWrittenChangesNothing() {
    put(n1, "kept/text", "Guilty.");
    String reader = cluster.token("rui", "reader");
    var broken = request(n1, "kept/text").PUT(BodyPublishers.ofByteArray(new byte[] {-1}));

    assertThat(send(n1, "kept/text", "Not guilty.", reader).join().status()).isEqualTo(403);
    assertThat(cluster.send(broken, robot).join().status()).isEqualTo(400);
    assertThat(put(n1, "kept/text", "Not guilty.").status()).isEqualTo(428);
    assertThat(put(n1, "kept/text", "\n").status()).isEqualTo(400);
    assertThat(put(n1, "kept/text", "\uFEFF\r\n").status()).isEqualTo(400);
    assertThat(put(n1, "kept/headline", "Two\nlines").status()).isEqualTo(400);
    assertThat(put(n1, "kept/text", "x".repeat(4_000_001)).status()).isEqualTo(413);

    assertThat(get("kept/text").body()).isEqualTo("Guilty.");
    assertThat(replace(n1, "kept/text?allow-empty=true", "").status()).isEqualTo(200);
    assertThat(get("kept/text").body()).isEmpty();
  }

  @Test
  void ifNoneMatchNeverReplacesWordsAndStillLetsARepeatSucceed() {
    assertThat(put(n1, "once/text", "First.", "If-None-Match", "*").status()).isEqualTo(200);
    assertThat(put(n2, "once/text", "First.", "If-None-Match", "*").status()).isEqualTo(200);
    String tag = tagOf(get("once/text"));

    assertThat(put(n1, "once/text", "Second.", "If-None-Match", "*").status()).isEqualTo(412);
    assertThat(put(n1, "once/text", "Second.", "If-None-Match", tag).status()).isEqualTo(412);
    assertThat(get("once/text").body()).isEqualTo("First.");
  }

  @Test
  void theRestOfAResumedUploadIsNotTakenForTheWholeText() {
    put(n1, "resumed/text", "Not guilty.");

    Answer rest = put(n1, "resumed/text", "guilty.", "Content-Range", "bytes 4-10/11");

    assertThat(rest.status()).isEqualTo(400);
    assertThat(get("resumed/text").body()).isEqualTo("Not guilty.");
  }

  @Test
  void aGuardThatIsSpelledAnotherWayIsNotTakenForNone() {
    put(n1, "guarded/text", "Not guilty.");

    for (String query : List.of("only-own=True", "only-own=1", "only-own")) {
      assertThat(replace(n1, "guarded/text?" + query, "Guilty.").status()).isEqualTo(400);
    }
    String tag = tagOf(get("guarded/text"));
    Answer misspelled = put(n1, "guarded/text?only_own=true", "Guilty.", "If-Match", tag);
    assertThat(misspelled.status()).isEqualTo(400);
    assertThat(misspelled.body()).contains("only_own", "only-own");

    assertThat(get("guarded/text").body()).isEqualTo("Not guilty.");
    assertThat(replace(n1, "guarded/text?only-own=false", "Cleared.").status()).isEqualTo(200);
  }

  @Test
  void aFormIsNotTakenForTheFileInIt() {
    String form = "--x\r\nContent-Disposition: form-data; name=f\r\n\r\nGuilty.\r\n--x--\r\n";

    Answer answer = put(n1, "form/text", form, "Content-Type", "multipart/form-data; boundary=x");

    assertThat(answer.status()).isEqualTo(400);
    assertThat(get("form/text").status()).isEqualTo(404);
  }

  @Test
  void aLongTextMayComeFromAPipeWithNoLength() {
    String text = "More follows. ".repeat(20_000);
    var chunked = BodyPublishers.fromPublisher(BodyPublishers.ofString(text));

    Answer answer = cluster.send(request(n1, "piped/text").PUT(chunked), robot).join();

    assertThat(answer.status()).isEqualTo(200);
    assertThat(get("piped/text").body().equals(text)).isTrue();
  }

  @Test
  void aLongTextWithTheWrongTokenIsNotCalledTooLarge() {
    String text = "More follows. ".repeat(5000);

    assertThat(send(n1, "long/text", text, "expired").join().status()).isEqualTo(401);
    assertThat(send(n1, "long/text", text, cluster.token("rui", "reader")).join().status())
        .isEqualTo(403);
  }

  @Test
  void millionsOfTinyLinesAndWordsDoNotFillANodesMemory() {
    String token = cluster.token("eve", "reporter");
    String lines = "\n".repeat(3_999_999) + "x";

    assertThat(send(n1, "tiny/text", lines, token).join().status()).isEqualTo(200);
    assertThat(
            send(n2, "tiny/text", "a ".repeat(2_000_000), token, "If-Match", tagOf("tiny/text"))
                .join()
                .status())
        .isEqualTo(200);
  }

  /// As 600,000 pieces would be with the default heap.
  @Test
  void lettersThatWereTypedApartDoNotStopAPut() {
    try (var small = LocalCluster.brief(3).start();
        var desk = new SignOffFixture(small, scratch)) {
      Story story = desk.laptop.open("results").join();
      var replica = new Replica();
      var eve = new Author("eve", 1);
      // Each goes before the last, so no two are one piece.
      story.take(
          IntStream.range(0, 120_000).<Edit>mapToObj(_ -> replica.insert(eve, 0, "x", 0)).toList());
      SignOffFixture.awaitSaved(story);
      small.kill(small.node("n1"));
      small.start(small.node("n1"), List.of("-Xmx96m"));

      Answer answer = replaceResults(small, "Two");

      assertThat(answer.status()).as(answer.body()).isEqualTo(200);
      Answer next = replaceResults(small, "Three");
      assertThat(next.status()).as(next.body()).isEqualTo(200);
    }
  }

  /// A laptop's copy of this history would take more than the node lends to one user.
  @Test
  void norDoesALongPast() {
    try (var small = LocalCluster.brief(3).start();
        var desk = new SignOffFixture(small, scratch)) {
      Story story = desk.laptop.open("results").join();
      var replica = new Replica();
      var eve = new Author("eve", 1);
      for (int paste = 0; paste < 3; paste++) {
        story.take(List.of(replica.insert(eve, 0, "x".repeat(3_500_000), 0)));
        story.take(replica.delete(eve, 1, replica.length(), 0));
        SignOffFixture.awaitSaved(story);
      }
      Node node = small.node("n1");
      small.kill(node);
      small.start(node, List.of("-Xmx96m"));
      var longText = new StringBuilder();
      new Random(1).ints(60_000, 0x1F600, 0x1F640).forEach(longText::appendCodePoint);

      for (String text : List.of("Two dead.", "Three dead.", "Three dead.", longText.toString())) {
        Answer answer = replaceResults(small, text);

        assertThat(answer.status()).as(answer.body()).isEqualTo(200);
        assertThat(LaptopUsers.savedText(small, small.node("n2"), "results")).isEqualTo(text);
      }
    }
  }

  @Test
  void notEvenAnAdminWritesInAnArchivedStory() {
    put(n1, "old/text", "Guilty.");
    Launcher.run("archive", "old", "--dir", cluster.dir().toString()).orThrow();

    Answer refused = send(n1, "old/text", "Not guilty.", cluster.adminToken()).join();

    assertThat(refused.status()).isEqualTo(403);
    assertThat(refused.body()).contains("archived");
    assertThat(get("old/text").body()).isEqualTo("Guilty.");
  }

  /// Adds a line to its story through `n1` again and again, until a request gets no answer.
  private static final class Feed {
    final String story = "feed-" + System.nanoTime();
    final String path = story + "/text";
    final String token;
    final Thread thread;
    volatile String text = "";
    volatile List<String> condition = List.of();
    volatile int lines;

    Feed(String user) {
      token = cluster.token(user, "reporter");
      thread = Thread.startVirtualThread(this::run);
    }

    private void run() {
      for (int line = 1, status = -1; status != 0; ) {
        text =
            IntStream.rangeClosed(1, line).mapToObj(it -> "Line " + it + ".\n").collect(joining());
        Answer answer = send(n1, path, text, token, condition.toArray(String[]::new)).join();
        status = answer.status();
        condition = status == 200 ? List.of("If-Match", tagOf(answer)) : condition;
        lines = status == 200 ? line++ : lines;
      }
    }
  }

  private static Answer replaceResults(LocalCluster small, String text) {
    String path = "/api/stories/results/text";
    String tag = tagOf(SignOffFixture.firstAnswer(() -> small.get(small.node("n2"), path).join()));
    var put =
        small
            .request(small.node("n1"), path)
            .header("If-Match", tag)
            .PUT(BodyPublishers.ofString(text));
    return SignOffFixture.firstAnswer(
        () -> small.send(put.copy(), small.token("eve", "editor")).join());
  }

  private static Answer replace(Node node, String path, String text) {
    return put(node, path, text, "If-Match", tagOf(path));
  }

  private static String tagOf(String path) {
    return tagOf(SignOffFixture.firstAnswer(() -> get(path)));
  }

  private static String versionOf(String story) {
    return SignOffFixture.json(SignOffFixture.firstAnswer(() -> get(story + "/proof")))
        .get("version")
        .asString();
  }

  private static String robotsVersionOf(String story) {
    return new ApiUser(cluster, n1, robot)
        .json("/stories/" + story + "/proof")
        .get("version")
        .asString();
  }

  /// @param changes JSON, with apostrophes for quotation marks
  private static Answer patch(String story, String version, String changes) {
    String body = "{'version':'%s','changes':[%s]}".formatted(version, changes).replace('\'', '"');
    var patch = request(n1, story + "/text").method("PATCH", BodyPublishers.ofString(body));
    return SignOffFixture.firstAnswer(() -> cluster.send(patch.copy(), robot).join());
  }

  /// Asks until the answer is not "not now", as a script would.
  private static Answer put(Node node, String path, String text, String... headers) {
    Answer answer;
    do {
      answer = send(node, path, text, robot, headers).join();
    } while (answer.status() == 503 && !Thread.currentThread().isInterrupted());
    return answer;
  }

  private static CompletableFuture<Answer> send(
      Node node, String path, String text, String token, String... headers) {
    HttpRequest.Builder request = request(node, path).PUT(BodyPublishers.ofString(text));
    return cluster.send(headers.length == 0 ? request : request.headers(headers), token);
  }

  private static HttpRequest.Builder request(Node node, String path) {
    return cluster.request(node, "/api/stories/" + path);
  }

  private static Answer get(String path) {
    return cluster.get(n2, "/api/stories/" + path).join();
  }

  private static Answer getIf(String path, String header, String tags) {
    return SignOffFixture.firstAnswer(
        () -> cluster.send(request(n2, path).header(header, tags), robot).join());
  }

  private static String tagOf(Answer answer) {
    return answer.headers().firstValue("ETag").orElseThrow();
  }
}
