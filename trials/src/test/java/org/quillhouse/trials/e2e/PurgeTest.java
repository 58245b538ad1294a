package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.cli.backup.ArchivingRecords;
import org.quillhouse.cli.backup.BackupOrigin;
import org.quillhouse.laptop.Story;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.config.ClusterFile;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.disk.FileTrees;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.format.Style;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Folders;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;
import tools.jackson.databind.JsonNode;

/// A court bans a name that is in every kind of content, and an operator follows the manual.
@Timeout(400)
final class PurgeTest {
  private static final String NAME = StoredWords.MARKER;
  private static final List<String> KINDS =
      List.of(
          "body",
          "cut",
          "headline",
          "note",
          "slug",
          "link",
          "comment",
          "signed",
          "embargoed",
          "reason");

  @TempDir Path dir;

  @Test
  void noTraceOfABannedNameIsLeftThoughANodeWasAwayAndAnotherIsRefilledFromIt() throws IOException {
    Path earlier = dir.resolve("earlier.backup");
    Path later = dir.resolve("later.backup");
    Path followed = dir.resolve("followed");
    try (var site = LostSiteTest.small().start();
        var desk = new SignOffFixture(site, dir.resolve("laptops"))) {
      Node n1 = site.node("n1");
      Node n2 = site.node("n2");
      Node n3 = site.node("n3");
      var eve = new ApiUser(site, n1, desk.editorToken);
      var root = new ApiUser(site, n1, site.token("root", "admin"));
      var buyer = new ApiUser(site, n1, site.token("courts", "wire"));
      ApiUser.command(site, "customer", "set", "courts", "--desk", "courts");
      Process follower = LostSiteTest.follow(site, followed);
      try {
        Story ban =
            desk.write(
                "ban",
                "A child gave evidence. ",
                Map.of(
                    "desk",
                    "courts",
                    "headline",
                    NAME + "Headline",
                    "note",
                    NAME + "Note",
                    "slug",
                    NAME + "Slug"));
        ban.insert(ban.length(), NAME + "Cut ");
        ban.delete(23, ban.length());
        ban.insert(23, NAME + "Body " + NAME + "Signed " + NAME + "Embargoed ");
        ban.link(2, 7, "https://example.org/" + NAME + "Link");
        ban.take(
            List.of(
                new Edit.Annotation(
                    new Author("eve", 7), 0, null, false, "{\"text\":\"" + NAME + "Comment\"}")));
        SignOffFixture.awaitSaved(ban);
        root.share("ban", "{'users':{'eve':'manage'},'groups':{}}");
        String killed = desk.sign(n1, "ban", SignOffFixture.release(ban));
        String corrected = desk.sign(n1, "ban", SignOffFixture.approval("release", ban, 0, 51));
        ban.setField(
            "embargo",
            Instant.now().plus(Duration.ofDays(1)).truncatedTo(ChronoUnit.SECONDS).toString());
        SignOffFixture.awaitSaved(ban);
        String embargoed =
            desk.sign(n1, "ban", SignOffFixture.approval("release", ban, 51, ban.length()));
        desk.sign(
            n1,
            "ban",
            SignOffFixture.request("hold").put("follows", killed).put("reason", NAME + "Reason"));
        desk.write("budget", "Taxes rise.", Map.of("headline", "Budget", "desk", "courts"));
        String bystander = eve.sign("budget", "release", null);
        String cursor = buyer.json("/wire").get("cursor").asString();
        eventually(() -> assertThat(eve.listed("q=" + NAME + "Body")).containsExactly("ban"));
        ApiUser.command(site, "backup", earlier.toString());
        assertThat(grep(NAME, earlier).stdout()).isEqualTo("ban\n");
        site.kill(n3);
        assertThat(StoredWords.in(n3.data()).keySet())
            .as("the oracle, on a disk that has the words")
            .containsAll(KINDS.stream().map(it -> NAME + it).toList());

        assertThat(purge(site, "--yes").stderr()).contains("ban is not archived");
        ban.delete(23, ban.length());
        ban.unformat(0, ban.length(), Style.LINK);
        List.of("headline", "note", "slug", "embargo").forEach(it -> ban.setField(it, ""));
        ban.setField("headline", "Evidence");
        SignOffFixture.awaitSaved(ban);
        String successor = ApiUser.command(site, "archive", "ban").strip();
        assertThat(purge(site, "--yes").stderr())
            .contains("still stand", killed, corrected, embargoed);
        String kill =
            desk.sign(
                n1,
                "ban",
                SignOffFixture.request("kill").put("follows", killed).put("withoutHeadline", true));
        assertThat(buyer.json("/stories/ban/sign-offs/" + kill + "/ninjs").toString())
            .contains("canceled")
            .doesNotContain(NAME);
        eve.sign(successor, "kill", embargoed);
        String correction = eve.sign(successor, "correction", corrected);
        List<String> audit = changesIn(root);
        assertThat(purge(site).stderr()).contains("cannot reach", "nothing was purged");
        assertThat(root.status("/stories/ban/text")).isEqualTo(200);

        Launcher.Result unconfirmed = purge(site, "--yes");
        assertThat(unconfirmed.status()).isEqualTo(1);
        assertThat(unconfirmed.stderr()).contains("n3: it does not answer");
        List<String> signOffs = List.of(killed, corrected, embargoed, kill, correction);
        assertThatNoRouteHasTheName(root, signOffs);

        site.kill(n2);
        site.wipe(n2);
        site.start(n3);
        site.start(n2);
        site.awaitReady();
        assertThatNoRouteHasTheName(new ApiUser(site, n3, root.token()), signOffs);
        assertThat(purge(site).orThrow())
            .isEqualTo("ban is purged on every node, and at the follower.\n");
        assertThat(grep(NAME, followed).status()).isEqualTo(1);
        assertThat(grep("gave evidence", followed).stdout()).isEqualTo(successor + "\n");
        eventually(() ->
            assertThat(Launcher.run("status", "--dir=" + site.dir()))
                .matches(it ->
                    it.status() == 0 && it.stdout().contains("All 16 shards have three copies")));

        assertThat(idsIn(new ApiUser(site, n2, buyer.token()).json("/wire?cursor=" + cursor)))
            .containsExactlyInAnyOrder(kill, correction);
        assertThat(buyer.json("/stories/budget/sign-offs/" + bystander + "/ninjs").toString())
            .contains("Budget", "Taxes rise.");
        assertThat(buyer.json("/stories/ban/sign-offs/" + correction + "/ninjs").toString())
            .contains("Evidence", "gave evidence");
        assertThat(buyer.status("/stories/ban/sign-offs/" + corrected + "/text")).isEqualTo(410);
        assertThat(root.status("/stories/ban/text")).isEqualTo(410);
        assertThat(new ApiUser(site, n2, desk.readerToken).status("/stories/ban/text"))
            .isEqualTo(404);
        assertThat(changesIn(root)).isNotEmpty().isEqualTo(audit);
        assertThat(root.json("/stories/ban/audit").findValuesAsString("action"))
            .containsOnlyOnce("purge");
        ban.close();
        desk.laptop.open("ban");
        // A file may be deleted while it is being looked at.
        eventually(() ->
            assertThatCode(() -> assertThat(StoredWords.in(dir.resolve("laptops"))).isEmpty())
                .doesNotThrowAnyException());
        ApiUser.command(site, "backup", later.toString());
        assertThat(grep(NAME, later).status()).isEqualTo(1);
      } finally {
        Launcher.kill(follower);
      }
      site.kill(site.nodes());
      site.nodes().forEach(it -> assertThat(StoredWords.in(it.data())).as(it.name()).isEmpty());
      assertThat(StoredWords.in(followed)).isEmpty();
      assertThat(StoredWords.in(site.dir().resolve("archivings"))).isEmpty();

      assertThatARestoreRepeatsThePurge(earlier);
    }
  }

  @Test
  void aNameThatOnlyAnAbandonedArchivingRecordedDoesNotComeBack() throws IOException {
    Path backup = dir.resolve("clean.backup");
    try (var site = LostSiteTest.small().start()) {
      var eve = new ApiUser(site, site.node("n1"), site.token("eve", "editor"));
      eve.json("PUT", "/stories/ban/text", "A child gave evidence.");
      String successor = ApiUser.command(site, "archive", "ban").strip();
      // What a command has left that was stopped just before it wrote to the cluster.
      String abandoned = "ban.1";
      var records = new ArchivingRecords(BackupOrigin.of(new ClusterFolder(site.dir())));
      var order = new Succession("ban", abandoned, "ban", 1, "ban", false);
      Edit words = new Replica().insert(new Author("(archive)", 1), 0, NAME + "Body", 0);
      records.save(abandoned, List.of(order), List.of(words));
      purge(site, "--yes").orThrow();
      ApiUser.command(site, "backup", backup.toString());
      site.kill(site.nodes());

      try (var restored = LostSiteTest.small().init()) {
        restored.restore(backup).orThrow();

        assertThat(StoredWords.in(restored.dir().resolve("archivings"))).isEmpty();
        for (Node node : restored.nodes()) {
          assertThat(StoredWords.in(node.data())).as(node.name()).isEmpty();
          assertThat(restored.inspect(node, successor)).contains("A child gave evidence.");
        }
      }
    }
  }

  @Test
  void aPurgeWaitsForACorrectionAndNamesAnIdleStoreInItsOwnFolder() throws IOException {
    try (var site = LostSiteTest.small().start()) {
      Node n1 = site.node("n1");
      var eve = new ApiUser(site, n1, site.token("eve", "editor"));
      // Like another triple's store, this has stories and not the purged one.
      Path other = dir.resolve("other");
      eve.json("PUT", "/stories/weather/text", "Rain.");
      eventually(() -> assertThat(site.localText(n1, "weather").status()).isEqualTo(200));
      site.kill(n1);
      site.copyData(n1, other);
      site.start(n1);
      site.awaitReady();
      eve.json("PUT", "/stories/ban/text", "A child gave evidence.");
      String release = eve.sign("ban", "release", null);
      String successor = ApiUser.command(site, "archive", "ban").strip();
      String update = eve.sign(successor, "update", release);
      assertThat(purge(site, "--yes").stderr()).contains("still stand", release);
      eve.sign(successor, "correction", update);

      // As after a restore, the folder lists a store from which its node does not run.
      Path idle = dir.resolve("idle");
      site.kill(n1);
      site.copyData(n1, idle);
      site.start(n1);
      site.awaitReady();
      var folder = new ClusterFolder(site.dir());
      var nodes = new ArrayList<>(folder.clusterFile().nodes());
      ClusterFile.Entry first = nodes.getFirst();
      nodes.set(
          0,
          new ClusterFile.Entry(
              first.name(), first.rack(), first.url(), first.config(), idle.toString()));
      folder.write(new ClusterFile(nodes, folder.clusterFile().ca()));

      assertThat(purge(site, "--yes").stderr()).contains(idle + ": this has the story");
      FileTrees.empty(idle);
      Folders.replace(idle, other);
      assertThat(purge(site).stderr()).contains("may have its sign-offs");
      FileTrees.empty(idle);
      assertThat(purge(site).orThrow()).contains("ban is purged on every node");
    }
  }

  @Test
  void aRestoreThatRepeatsAPurgeKeepsTheStorysAudit() {
    Path backup = dir.resolve("earlier.backup");
    try (var site = LostSiteTest.small().start();
        var restored = LostSiteTest.small().init()) {
      var root = new ApiUser(site, site.node("n1"), site.token("root", "admin"));
      root.json("PUT", "/stories/ban/text", "A child gave evidence.");
      List<String> audit = changesIn(root);
      ApiUser.command(site, "backup", backup.toString());
      ApiUser.command(site, "archive", "ban");
      purge(site, "--yes").orThrow();
      site.kill(site.nodes());

      restored.restore(backup).orThrow();
      restored.nodes().forEach(restored::start);
      restored.awaitReady();

      root = new ApiUser(restored, restored.node("n1"), restored.token("root", "admin"));
      assertThat(changesIn(root)).isNotEmpty().isEqualTo(audit);
    }
  }

  @Test
  void anAuditOfAnyLengthIsKept() {
    int lines = 26_000;
    try (var site = LostSiteTest.small().start();
        var desk = new SignOffFixture(site, dir.resolve("laptops"))) {
      // One user's changes make at most 1,024 lines.
      for (int user = 0; user < lines / 1_000; user++) {
        var author = new Author("user" + user, 7);
        var offline = new Replica();
        Story ban = desk.laptopOf(author.user(), "reporter").open("ban").join();
        ban.take(
            IntStream.range(0, 1_000)
                .<Edit>mapToObj(it -> offline.insert(author, it, "x", 700L * it))
                .toList());
        SignOffFixture.awaitSaved(ban);
      }
      var root = new ApiUser(site, site.node("n1"), site.token("root", "admin"));
      List<String> audit = changesIn(root);
      ApiUser.command(site, "archive", "ban");

      purge(site, "--yes").orThrow();

      assertThat(changesIn(root)).hasSizeGreaterThanOrEqualTo(lines).isEqualTo(audit);
    }
  }

  private static void assertThatARestoreRepeatsThePurge(Path earlier) {
    try (var restored = LostSiteTest.small().init()) {
      restored.restore(earlier).orThrow();
      restored.nodes().forEach(it -> assertThat(StoredWords.in(it.data())).as(it.name()).isEmpty());
      restored.nodes().forEach(restored::start);
      restored.awaitReady();
      restored.confirm();
      var root = new ApiUser(restored, restored.node("n1"), restored.token("root", "admin"));
      assertThat(root.status("/stories/ban/text")).isEqualTo(410);
      assertThat(root.json("/wire").toString()).contains("Budget").doesNotContain(NAME);
    }
  }

  private static void assertThatNoRouteHasTheName(ApiUser admin, List<String> signOffs) {
    var paths = new ArrayList<>(List.of("/wire", "/stories", "/stories?q=" + NAME + "Body"));
    Stream.of(
            "text",
            "text?copy=local",
            "html",
            "headline",
            "fields",
            "proof",
            "edits",
            "audit",
            "sign-offs")
        .forEach(it -> paths.add("/stories/ban/" + it));
    for (String form : List.of("text", "html", "ninjs", "newsml")) {
      signOffs.forEach(it -> paths.add("/stories/ban/sign-offs/" + it + "/" + form));
    }
    paths.forEach(it -> assertThat(admin.send("GET", it, "").body()).as(it).doesNotContain(NAME));
  }

  private static List<String> changesIn(ApiUser admin) {
    return admin
        .json("/stories/ban/audit")
        .get("entries")
        .valueStream()
        .filter(it -> it.get("action").asString().matches("change|share|sign-off"))
        .map(JsonNode::toString)
        .sorted()
        .toList();
  }

  private static List<String> idsIn(JsonNode page) {
    return SignOffFixture.ids(page.get("items").valueStream().toList());
  }

  private static Launcher.Result purge(LocalCluster site, String... options) {
    return Launcher.run(
        Stream.concat(Stream.of("purge", "ban", "--dir=" + site.dir()), Stream.of(options))
            .toArray(String[]::new));
  }

  private static Launcher.Result grep(String words, Path backup) {
    Launcher.Result result = Launcher.run("grep", words, backup.toString());
    assertThat(result.stderr()).doesNotContain("quillhouse:");
    return result;
  }
}
