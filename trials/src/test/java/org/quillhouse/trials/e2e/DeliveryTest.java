package org.quillhouse.trials.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quillhouse.node.delivery.DeliveryProgress;
import org.quillhouse.node.signoff.customer.FeedPlace;
import org.quillhouse.trials.cluster.ClusterDirectory.Answer;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;
import tools.jackson.databind.json.JsonMapper;

/// Customers' filters and pushes on real nodes, whose first rack is down.
@Timeout(300)
class DeliveryTest {
  private static final LocalCluster cluster = LocalCluster.brief(3).start();

  private record Post(String id, String timestamp, String signature, String body) {}

  private final ApiUser eve = user("eve", "editor", "n2");
  private final Map<String, List<Post>> taken = new ConcurrentHashMap<>();
  private final Set<String> down = ConcurrentHashMap.newKeySet();

  @BeforeAll
  static void loseARack() {
    cluster.kill(cluster.node("n1"));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aCustomerPollsAndFetchesOnlyWhatItHasBoughtAndTheKillsOfWhatItHad() {
    ApiUser gazette = user("gazette", "wire", "n3");
    String early = release("opera", "{'desk':'arts'}");
    String cursor = gazette.json("/wire").get("cursor").asString();
    command("customer", "set", "gazette", "--desk", "courts");

    var waiting =
        CompletableFuture.supplyAsync(() -> gazette.json("/wire?wait=30&cursor=" + cursor));
    String other = release("ballet", "{'desk':'arts'}");
    String bought = release("trial", "{'desk':'courts'}");
    assertThat(waiting.join().get("items").findValuesAsString("id")).containsExactly(bought);

    eve.sign("ballet", "kill", other);
    String kill = eve.sign("opera", "kill", early);
    assertThat(gazette.json("/wire?cursor=" + cursor).get("items").findValuesAsString("id"))
        .containsExactly(bought, kill);
    assertThat(gazette.status("/stories/ballet/sign-offs/" + other + "/ninjs")).isEqualTo(404);
    assertThat(gazette.status("/stories/trial/sign-offs/" + bought + "/newsml")).isEqualTo(200);
  }

  @Test
  void aKillReachesThoseWhoHadTheItemThoughItsTopicHasMoved() {
    ApiUser admin = user("root", "admin", "n2");
    admin.replace("PUT", "/topics", "[{'code':'20001065','name':'soccer','broader':'15000000'}]");
    command("customer", "set", "fans", "--subject", "15000000");
    String item = release("derby", "{'subjects':['20001065']}");

    admin.replace("PUT", "/topics", "[{'code':'20001065','name':'soccer','broader':'10000000'}]");

    String kill = eve.sign("derby", "kill", item);
    assertThat(user("fans", "wire", "n3").json("/wire").get("items").findValuesAsString("id"))
        .contains(kill);
  }

  @Test
  void aDelivererThatWakesFromAPauseSendsNoOldRevision() throws IOException {
    HttpServer receiver = startReceiver();
    String url = "http://127.0.0.1:" + receiver.getAddress().getPort();
    command("customer", "set", "herald", "--desk", "weather", "--push", url + "/herald");
    var deliverers = new ArrayList<>(List.of(deliverer()));
    try {
      String first = release("storm", "{'desk':'weather'}");
      eventually(() -> assertThat(idsTakenBy("/herald")).contains(first));
      Launcher.pause(deliverers);
      deliverers.add(deliverer());
      String wrong = eve.sign("storm", "update", first);
      String right = eve.sign("storm", "correction", wrong);
      eventually(() -> assertThat(idsTakenBy("/herald")).contains(right));

      Launcher.signal(deliverers.getFirst(), "CONT");
      String last = release("calm", "{'desk':'weather'}");
      eventually(() -> assertThat(idsTakenBy("/herald")).contains(last));

      assertThat(postsTo("/herald")).extracting(Post::id).containsOnlyOnce(wrong);
    } finally {
      deliverers.forEach(Launcher::kill);
      receiver.stop(0);
      command("customer", "set", "herald", "--desk", "weather", "--drop", "push");
    }
  }

  @Test
  void aDelivererWhosePostCameAfterTheKillPostsTheKillAgain() throws Exception {
    var hasArrived = new CountDownLatch(1);
    var mayBeRead = new Semaphore(0);
    HttpServer receiver = startReceiver();
    receiver.createContext(
        "/late",
        exchange -> {
          if (hasArrived.getCount() > 0) {
            hasArrived.countDown();
            mayBeRead.acquireUninterruptibly();
          }
          receive(exchange);
        });
    String url = "http://127.0.0.1:" + receiver.getAddress().getPort();
    command("customer", "set", "late", "--desk", "crime", "--push", url + "/late");
    var deliverers = new ArrayList<>(List.of(deliverer()));
    try {
      String libel = release("libel", "{'desk':'crime'}");
      hasArrived.await();
      Launcher.pause(deliverers);
      deliverers.add(deliverer());
      String kill = eve.sign("libel", "kill", libel);
      eventually(() -> assertThat(idsTakenBy("/late")).containsExactly(kill));
      mayBeRead.release();
      eventually(() -> assertThat(idsTakenBy("/late")).containsExactly(kill, libel));

      Launcher.signal(deliverers.getFirst(), "CONT");

      eventually(() -> assertThat(postsTo("/late").getLast().id()).isEqualTo(kill));
    } finally {
      mayBeRead.release();
      deliverers.forEach(Launcher::kill);
      receiver.stop(0);
      command("customer", "set", "late", "--desk", "crime", "--drop", "push");
    }
  }

  @Test
  void aRevokedCustomerIsPushedNothingUntilItIsSetAgain() throws IOException {
    HttpServer receiver = startReceiver();
    String url = "http://127.0.0.1:" + receiver.getAddress().getPort();
    for (String name : List.of("former", "loyal")) {
      command("token", "--user", name, "--role", "wire");
      command("customer", "set", name, "--desk", "ports", "--push", url + "/" + name);
    }
    Process deliverer = deliverer();
    try {
      String first = release("harbour", "{'desk':'ports'}");
      eventually(() -> assertThat(idsTakenBy("/former")).contains(first));

      String said = command("revoke", "former");

      var later = new ArrayList<>(List.of(first));
      for (String story : List.of("pier", "quay")) {
        later.add(release(story, "{'desk':'ports'}"));
        eventually(() -> assertThat(idsTakenBy("/loyal")).containsAll(later));
      }
      assertThat(idsTakenBy("/former")).containsExactly(first);
      assertThat(said).contains("Its pushes have ended");
      assertThat(command("customer", "list")).containsPattern("former.*\"revoked\":true");
      command("customer", "set", "former", "--desk", "ports", "--push", url + "/former");
      eventually(() -> assertThat(idsTakenBy("/former")).containsAll(later));
    } finally {
      Launcher.kill(deliverer);
      receiver.stop(0);
      for (String name : List.of("former", "loyal")) {
        command("customer", "set", name, "--desk", "ports", "--drop", "push");
      }
    }
  }

  @Test
  void aCommandThatLeavesOutAFilterTheUrlOrTheFormatIsRefused() {
    String set = "customer set forgetful --desk tides ";
    String push = " --push http://127.0.0.1:1";
    String record = command((set + "--language en --format newsml" + push).split(" "));

    Map.of(
            "--format newsml" + push,
            "--drop language",
            "--language en --format newsml",
            "--drop push",
            "--language en" + push,
            "--format ninjs")
        .forEach((options, advice) ->
            assertThatThrownBy(() -> command((set + options).split(" ")))
                .hasMessageContaining(advice));

    assertThat(command("customer", "list")).contains(record);
    assertThat(command((set + "--drop language,push").split(" ")))
        .contains("\"languages\":[]", "\"push\":\"\"");
  }

  @Test
  void aWriteThatChangesNoSettingStillEndsItsTag() {
    ApiUser admin = user("root", "admin", "n2");
    command("customer", "set", "steady", "--desk", "sport");
    List<Supplier<String>> tags =
        List.of(
            () ->
                admin
                    .json("/customers")
                    .valueStream()
                    .filter(it -> it.at("/terms/name").asString().equals("steady"))
                    .map(it -> it.get("tag").asString())
                    .collect(Collectors.joining()),
            () -> admin.tagOf("/provider"),
            () -> admin.tagOf("/topics"));
    List<String> before = tags.stream().map(Supplier::get).toList();

    command("customer", "set", "steady", "--desk", "sport");
    command("provider", "Steady News");
    admin.replace("PUT", "/topics", admin.json("/topics").toString());
    String named = tags.get(1).get();
    command("provider", "Steady News");

    assertThat(tags.stream().map(Supplier::get))
        .doesNotContainAnyElementsOf(before)
        .doesNotContain(named);
  }

  @Test
  void aDelivererPushesARevisionThatTheFeedHasNotListedBeforeTheNextOne() throws IOException {
    HttpServer receiver = startReceiver();
    String url = "http://127.0.0.1:" + receiver.getAddress().getPort();
    command("customer", "set", "globe", "--desk", "health", "--push", url + "/globe");
    Instant caughtUpAt = Instant.now();
    String first = release("outbreak", "{'desk':'health'}");
    // A place from which the feed lacks the first, as it does while that is delayed.
    var place = new FeedPlace(eve.json("/wire?cursor=recent").get("cursor").asString(), caughtUpAt);
    String progress =
        JsonMapper.shared()
            .writeValueAsString(
                DeliveryProgress.of(
                    Map.of("globe", new DeliveryProgress.Checkpoint(place, List.of()))));
    user("root", "admin", "n2").json("POST", "/delivery/progress", progress);
    String correction = eve.sign("outbreak", "correction", first);
    Process deliverer = deliverer();
    try {
      eventually(() -> assertThat(idsTakenBy("/globe")).contains(correction));
      assertThat(idsTakenBy("/globe")).containsExactly(first, correction);
    } finally {
      Launcher.kill(deliverer);
      receiver.stop(0);
      command("customer", "set", "globe", "--desk", "health", "--drop", "push");
    }
  }

  @Test
  void aDeadCustomerDelaysNobodyAndMissesNoKillThoughItsDelivererDies() throws Exception {
    HttpServer receiver = startReceiver();
    String url = "http://127.0.0.1:" + receiver.getAddress().getPort();
    command("provider", "The Agency");
    String secret =
        JsonMapper.shared()
            .readTree(
                command("customer", "set", "times", "--desk", "sport", "--push", url + "/times"))
            .get("secret")
            .asString();
    command(
        "customer",
        "set",
        "post",
        "--desk",
        "sport",
        "--push",
        url + "/post",
        "--format",
        "newsml");
    down.add("/post");
    var deliverers = new ArrayList<>(List.of(deliverer()));
    try {
      release("budget", "{'desk':'money'}");
      String first = release("final", "{'desk':'sport','language':'en','subjects':['15000000']}");

      String update = eve.sign("final", "update", first);
      eventually(() -> assertThat(idsTakenBy("/times")).containsExactly(first, update));
      deliverers.add(deliverer());
      eventually(() ->
          assertThat(
                  cluster.metric(cluster.node("n2"), "quillhouse_delivery_lag_seconds")
                      + cluster.metric(cluster.node("n3"), "quillhouse_delivery_lag_seconds"))
              .isGreaterThan(3));

      Launcher.kill(deliverers.getFirst());
      String kill = eve.sign("final", "kill", update);
      eventually(() -> assertThat(idsTakenBy("/times")).containsExactly(first, update, kill));
      down.clear();

      eventually(() -> assertThat(idsTakenBy("/post")).containsExactly(kill));
      assertThat(postsTo("/post").getFirst().body()).contains("stat:canceled", "The Agency");
      Post post = postsTo("/times").getFirst();
      assertThat(post.body()).contains("\"language\":\"en\"", "mediatopic/15000000", "The Agency");
      var mac = Mac.getInstance("HmacSHA256");
      mac.init(
          new SecretKeySpec(
              Base64.getDecoder().decode(secret.substring("whsec_".length())), "HmacSHA256"));
      byte[] signed = String.join(".", post.id, post.timestamp, post.body).getBytes(UTF_8);
      assertThat(post.signature)
          .isEqualTo("v1," + Base64.getEncoder().encodeToString(mac.doFinal(signed)));
    } finally {
      deliverers.forEach(Launcher::kill);
      receiver.stop(0);
    }
  }

  @Test
  void aRecordIsReplacedOnlyWithItsOwnLatestTag() {
    ApiUser admin = user("root", "admin", "n2");
    String first = SignOffFixture.json(buy(admin, "markets", "")).get("tag").asString();
    command("customer", "set", "another", "--desk", "arts");

    assertThat(buy(admin, "sport", "").status()).isEqualTo(428);
    String second = SignOffFixture.json(buy(admin, "sport", first)).get("tag").asString();
    assertThat(buy(admin, "sport", first).status()).as("a retry").isEqualTo(200);
    assertThat(buy(admin, "markets", second).status()).isEqualTo(200);
    assertThat(buy(admin, "sport", first).status()).as("a held-up request").isEqualTo(412);
    assertThat(buy(admin, "mail\u00a0", "sport", "").status()).isEqualTo(400);
    assertThatThrownBy(() -> command("customer", "set", "mail", "--desk", "sport,world"))
        .hasMessageContaining("no commas");
    assertThat(
            SignOffFixture.json(buy(admin, "post-and-mail", "sport,world", ""))
                .at("/terms/purchase/desks"))
        .hasToString("[\"sport,world\"]");
  }

  @Test
  void aSecretIsReplacedOnlyOnRequest() {
    String record = command("customer", "set", "leaky");

    assertThat(command("customer", "set", "leaky")).isEqualTo(record);
    assertThat(command("customer", "set", "leaky", "--new-secret")).isNotEqualTo(record);
  }

  @Test
  void aDroppedDeskEndsOnlyAfterItsLastUseHoweverLongTheChangeWaits() {
    ApiUser admin = user("root", "admin", "n2");
    List<String> names = IntStream.range(0, 24).mapToObj(i -> "paper" + i).toList();
    var tags = new HashMap<String, String>();
    names.forEach(it ->
        tags.put(it, SignOffFixture.json(buy(admin, it, "racing", "")).get("tag").asString()));

    var lastInUse = new HashMap<String, Instant>();
    var answers = new CopyOnWriteArrayList<Answer>();
    List<Thread> changes =
        names.stream()
            .map(it ->
                Thread.startVirtualThread(
                    () -> answers.add(buy(admin, it, "chess", tags.getOrDefault(it, "")))))
            .toList();
    while (changes.stream().anyMatch(Thread::isAlive)) {
      Instant asked = Instant.now();
      admin
          .json("/customers")
          .valueStream()
          .filter(it -> it.get("terms").toString().contains("racing"))
          .forEach(it -> lastInUse.put(it.at("/terms/name").asString(), asked));
    }

    // No change may have had to wait. Another node may date an end before its change is answered.
    assertThat(answers)
        .map(it -> Instant.parse(SignOffFixture.json(it).at("/earlier/0/until").asString()))
        .as("the end that is saved with the change itself")
        .anyMatch(Instant.now().plus(Duration.ofDays(365))::isBefore);
    assertThat(
            admin
                .json("/customers")
                .valueStream()
                .filter(it -> it.get("terms").toString().contains("chess")))
        .hasSameSizeAs(names)
        .allSatisfy(it ->
            assertThat(Instant.parse(it.at("/earlier/0/until").asString()))
                .isBetween(
                    lastInUse.getOrDefault(it.at("/terms/name").asString(), Instant.EPOCH),
                    Instant.now()));
  }

  private static Answer buy(ApiUser admin, String desk, String tag) {
    return buy(admin, "mail", desk, tag);
  }

  private static Answer buy(ApiUser admin, String name, String desk, String tag) {
    String terms =
        "{'name':'%s','purchase':{'desks':['%s'],'languages':[],'subjects':[]},'push':'','format':'ninjs'}"
            .formatted(name, desk)
            .replace('\'', '"');
    HttpRequest.Builder request =
        cluster
            .request(admin.node(), "/api/customers")
            .POST(HttpRequest.BodyPublishers.ofString(terms));
    if (!tag.isEmpty()) {
      request.header("If-Match", tag);
    }
    return SignOffFixture.firstAnswer(() -> cluster.send(request.copy(), admin.token()).join());
  }

  private HttpServer startReceiver() throws IOException {
    HttpServer receiver =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::receive);
    receiver.setExecutor(Thread::startVirtualThread);
    receiver.start();
    return receiver;
  }

  private void receive(HttpExchange exchange) throws IOException {
    try (exchange) {
      String customer = exchange.getRequestURI().getPath();
      UnaryOperator<String> header =
          name -> exchange.getRequestHeaders().getFirst("webhook-" + name);
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      boolean isUp = !down.contains(customer);
      if (isUp) {
        postsTo(customer)
            .add(
                new Post(
                    header.apply("id"),
                    header.apply("timestamp"),
                    header.apply("signature"),
                    body));
      }
      exchange.sendResponseHeaders(isUp ? 204 : 503, -1);
    }
  }

  private List<Post> postsTo(String customer) {
    return taken.computeIfAbsent(customer, _ -> new CopyOnWriteArrayList<>());
  }

  private List<String> idsTakenBy(String customer) {
    return postsTo(customer).stream().map(Post::id).distinct().toList();
  }

  private String release(String story, String fields) {
    eve.json("PUT", "/stories/" + story + "/text", "Words.");
    eve.json("PATCH", "/stories/" + story + "/fields", fields);
    return eve.sign(story, "release", null);
  }

  private static Process deliverer() {
    return PushReceiver.delivererOf(cluster);
  }

  private static ApiUser user(String name, String role, String node) {
    return new ApiUser(cluster, cluster.node(node), cluster.token(name, role));
  }

  private static String command(String... words) {
    return ApiUser.command(cluster, words);
  }
}
