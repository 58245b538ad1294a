package org.quillhouse.node.signoff;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.io.DataOutputStream;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.signoff.feed.Feed;
import org.quillhouse.node.signoff.feed.FeedRepair;
import org.quillhouse.node.signoff.feed.SignOffKind;
import org.quillhouse.node.signoff.feed.SignOffRecord;
import org.quillhouse.node.signoff.feed.SignOffStore;
import org.quillhouse.node.signoff.feed.SignOffs;
import org.quillhouse.node.signoff.feed.SignedText;
import org.quillhouse.sync.Formats;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.trials.KnownBug;
import org.quillhouse.trials.cluster.ClusterDirectory.Answer;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;
import tools.jackson.databind.JsonNode;

/// A backup lacks the votes that were cast while it ran, or later. The old cluster is staged in
/// memory, so that a node can be paused between two writes. The restored one is real.
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LostVotesTest {
  private static final SignedText WORDS = new SignedText("AA", 0, 1, "00");

  private final class Store implements SignOffStore {
    @Override
    public List<Edit.SignOff> read(String story) {
      return List.copyOf(stories.getOrDefault(story, List.of()));
    }

    @Override
    public void enter(String story, String statement) {
      List<Edit.SignOff> edits = stories.computeIfAbsent(story, _ -> new CopyOnWriteArrayList<>());
      edits.add(new Edit.SignOff(new Author("(sign-off)", 1), edits.size(), null, statement));
    }

    @Override
    public void announce(String story) {}
  }

  private final Instant now = Instant.now();
  private final Instant inAnHour = now.plusSeconds(3_600);
  private final Map<String, List<Edit.SignOff>> stories = new ConcurrentHashMap<>();
  private final Map<String, List<Edit.SignOff>> backup = new LinkedHashMap<>();
  private final Store store = new Store();
  private final Feed feed = new Feed(store);

  @Test
  void aRestoredDeskSendsNothingThatWasRefusedAndWithdrawsNothingThatWentOut(@TempDir Path dir)
      throws Exception {
    SignOffRecord rates = publish("rates", null, inAnHour);
    SignOffRecord early = publish("rates", rates, null);
    SignOffRecord budget = publish("budget", null, inAnHour);
    SignOffRecord honours = publish("honours", null, inAnHour);
    SignOffRecord verdict = publish("verdict", null, null);
    SignOffRecord pausedUpdate = pass("verdict", verdict, null);
    SignOffRecord pausedRelease = pass("libel", null, null);
    SignOffRecord finished = pass("result", null, null);
    feed.publish(finished);
    assertThat(retryAndFail(finished)).isEqualTo(finished);
    copy(SignOffs.storedAs(""));
    SignOffRecord duringBackup = publish("budget", budget, null);
    SignOffRecord flash = publish("flash", null, null);
    refuseAndResume(pausedUpdate);
    refuseAndResume(pausedRelease);
    copy("_wire.");
    copy("_");
    List<String> wentOut =
        List.of(early.id(), verdict.id(), finished.id(), duringBackup.id(), flash.id());
    assertThat(listed()).hasSameElementsAs(wentOut);

    try (LocalCluster cluster = restore(dir.resolve("desk.backup"))) {
      List<String> kills =
          List.of(kill(cluster, rates), kill(cluster, budget), kill(cluster, honours));
      List<String> customers = poll(cluster);

      assertSoftly(softly -> {
        softly
            .assertThat(customers)
            .as("what customers get")
            .doesNotContain(pausedUpdate.id(), pausedRelease.id())
            .contains(verdict.id(), finished.id(), flash.id())
            .containsAll(kills);
        softly
            .assertThat(withdrawn(cluster, "rates", "budget", "honours"))
            .as("what is called withdrawn")
            .containsExactlyInAnyOrder(rates.id(), budget.id(), honours.id());
      });
    }
  }

  /// The disk that is left is that of the paused node. It would be the same if the sign-off had got
  /// 200 from the other two, and then the repair must send it.
  @Test
  @KnownBug("what customers get")
  void aRefusedSignOffStaysOffTheWireThoughTwoDisksAreLost() throws Exception {
    SignOffRecord paused = pass("libel", null, null);
    copy("_");
    refuseAndResume(paused);
    copy("_wire.");
    stories.clear();
    backup.forEach((story, edits) -> stories.put(story, new CopyOnWriteArrayList<>(edits)));

    new FeedRepair(
            store,
            prefix -> stories.keySet().stream().filter(it -> it.startsWith(prefix)).toList(),
            InstantSource.fixed(now))
        .run();

    assertThat(listed()).as("what customers get").isEmpty();
  }

  /// Its node is paused while a retry is refused, and then goes on.
  private void refuseAndResume(SignOffRecord paused) {
    assertThatThrownBy(() -> retryAndFail(paused)).hasMessageContaining("The story is full");
    assertThatThrownBy(() -> feed.publish(paused)).hasMessageContaining("was refused");
  }

  private SignOffRecord publish(
      String story, @Nullable SignOffRecord followed, @Nullable Instant embargo)
      throws InterruptedException, CoreBusyException {
    SignOffRecord signOff = pass(story, followed, embargo);
    feed.publish(signOff);
    feed.signOffsOf(story);
    return signOff;
  }

  private SignOffRecord pass(
      String story, @Nullable SignOffRecord followed, @Nullable Instant embargo)
      throws InterruptedException, CoreBusyException {
    SignOffRequest request = requestAfter(followed == null ? null : followed.id());
    Map<String, String> fields = embargo == null ? Map.of() : Map.of("embargo", embargo.toString());
    var proof = new VersionedText.Range(new TreeMap<>(fields), "x", null);
    return new SignOffAttempts(store, feed, story, "eve", request)
        .admit(now, () -> request.check(story, "eve", feed.signOffsOf(story), proof, now));
  }

  private SignOffRecord retryAndFail(SignOffRecord signOff)
      throws InterruptedException, CoreBusyException {
    return new SignOffAttempts(store, feed, signOff.story(), "eve", requestAfter(signOff.follows()))
        .admit(
            now,
            () -> {
              throw new HttpProblem(422, "The story is full.");
            });
  }

  private SignOffRequest requestAfter(@Nullable String follows) {
    SignOffKind kind = follows == null ? SignOffKind.RELEASE : SignOffKind.UPDATE;
    return new SignOffRequest(kind, now, follows, WORDS, "");
  }

  private List<String> listed() throws InterruptedException, CoreBusyException {
    return new Feed(store)
        .after(Feed.beginning(now), now).items().stream().map(SignOffs.Summary::id).toList();
  }

  /// As `backup` does, which leaves a story to the longest prefix that matches it.
  private void copy(String prefix) {
    for (String story : stories.keySet()) {
      String own =
          story.startsWith("_wire.")
              ? "_wire."
              : story.startsWith(SignOffs.storedAs("")) ? SignOffs.storedAs("") : "_";
      if (own.equals(prefix)) {
        backup.put(story, store.read(story));
      }
    }
  }

  private LocalCluster restore(Path file) throws IOException {
    try (var out = new DataOutputStream(new GZIPOutputStream(Files.newOutputStream(file)))) {
      out.writeBytes("quillhouse backup " + Formats.BACKUP.newest() + "\n");
      out.writeInt(0);
      for (Map.Entry<String, List<Edit.SignOff>> story : backup.entrySet()) {
        out.writeBoolean(true);
        new BackupEntry(story.getKey(), List.of(Batch.encode(story.getValue())))
            .write(out, Formats.BACKUP.newest());
      }
      out.writeBoolean(false);
      out.writeInt(0); // No story was archived meanwhile.
      out.writeLong(1);
    }
    LocalCluster cluster = LocalCluster.brief(3).initOptions("--shards", "16").init();
    Launcher.run("restore", file.toString(), "--dir", cluster.dir().toString()).orThrow();
    cluster.nodes().forEach(cluster::start);
    cluster.awaitReady();
    return cluster;
  }

  private static String kill(LocalCluster cluster, SignOffRecord release) {
    var kill = new SignOffRequest(SignOffKind.KILL, Instant.now(), release.id(), null, "Wrong");
    HttpRequest.Builder post =
        request(cluster, "/api/stories/" + release.story() + "/sign-offs")
            .POST(HttpRequest.BodyPublishers.ofString(Json.MAPPER.writeValueAsString(kill)));
    return ask(cluster, post).get("id").asString();
  }

  private static List<String> poll(LocalCluster cluster) {
    var ids = new ArrayList<String>();
    String cursor = "";
    JsonNode page;
    do {
      page = ask(cluster, request(cluster, "/api/wire?cursor=" + cursor));
      page.get("items").forEach(it -> ids.add(it.get("id").asString()));
      cursor = page.get("cursor").asString();
    } while (page.get("more").asBoolean() || page.get("delayed").asInt() > 0);
    return ids;
  }

  private static List<String> withdrawn(LocalCluster cluster, String... names) {
    return List.of(names).stream()
        .map(story -> ask(cluster, request(cluster, "/api/stories/" + story + "/sign-offs")))
        .flatMap(listing -> listing.get("signOffs").valueStream())
        .filter(it -> it.get("withdrawn").asBoolean())
        .map(it -> it.get("id").asString())
        .toList();
  }

  private static HttpRequest.Builder request(LocalCluster cluster, String path) {
    return cluster.request(cluster.nodes().getFirst(), path);
  }

  /// Until the answer is not "not now".
  private static JsonNode ask(LocalCluster cluster, HttpRequest.Builder request) {
    Answer answer;
    do {
      LockSupport.parkNanos(50_000_000);
      answer = cluster.send(request.copy(), cluster.adminToken()).join();
    } while (answer.status() == 0 || answer.status() == 503);
    assertThat(answer.status()).as(answer.body()).isEqualTo(200);
    return Json.MAPPER.readTree(answer.body());
  }
}
