package org.quillhouse.trials.faults.check;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.quillhouse.trials.faults.history.CallKind;
import org.quillhouse.trials.faults.history.Findings;
import org.quillhouse.trials.faults.history.Guarantee;
import org.quillhouse.trials.faults.history.HistoryEntry;
import org.quillhouse.trials.faults.history.HistoryEntry.Call;
import org.quillhouse.trials.faults.history.RecordedEdit;
import org.quillhouse.trials.faults.history.Sha256;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// Checks that each sign-off always matches the request that made it, and that the feed delivers
/// all of them, none before its embargo. A request is known by its `reason`, which the load never
/// uses twice.
///
/// Other loads may share the feed, so stories that this record never signed off are passed over.
final class FeedCheck {
  /// How far a node's clock may be from the record's.
  private static final long CLOCKS_DIFFER_MICROS = 250_000;

  private static final Pattern LATER_EMBARGO = Pattern.compile("under embargo until (\\S+Z)");
  private static final List<String> CHANGING = List.of("followedBy", "conflictsWith", "withdrawn");

  /// A sign-off, less the parts that may change.
  private static final class SignOff {
    final JsonNode statement;
    long knownMicros = RecordedEdit.NEVER;

    /// When it was first acknowledged, or shown by its story.
    long requiredMicros = RecordedEdit.NEVER;

    /// When the last listing was asked for that had it neither withdrawn nor stopped too late.
    long standingMicros = Long.MIN_VALUE;

    /// When the first customer had it. From then on all are to get it, whatever stopped it.
    long outMicros = RecordedEdit.NEVER;

    boolean isAcknowledged;
    boolean isCalledWithdrawn;

    SignOff(JsonNode statement) {
      this.statement = statement;
    }
  }

  /// One reading to the end of the feed.
  ///
  /// @param delayed how many items its last page said were still to come
  private record Poll(long beganMicros, long endedMicros, int delayed) {}

  private static final class FeedConsumer {
    final Map<String, Long> receivedMicros = new HashMap<>();

    /// By when they began.
    final NavigableMap<Long, Poll> polls = new TreeMap<>();

    long pollBeganMicros = RecordedEdit.NEVER;
    String cursor = "";
  }

  private final Findings findings;
  private final List<Call> answers = new ArrayList<>();
  private final List<Call> refusals = new ArrayList<>();
  private final Map<String, Long> firstSentMicros = new HashMap<>();
  private final Map<String, JsonNode> requests = new HashMap<>();
  private final Set<String> stories = new HashSet<>();
  private final Set<String> storiesWithATab = new HashSet<>();
  private final Map<List<String>, JsonNode> fieldsAtVersion = new HashMap<>();
  private final Map<String, FeedConsumer> consumers = new TreeMap<>();
  private final Map<String, SignOff> signOffs = new HashMap<>();
  private final Map<String, String> idOfReason = new HashMap<>();

  /// When each round that rebuilds shards began, and when its cluster had settled.
  private final NavigableMap<Long, Long> rebuilds = new TreeMap<>();

  private long startEpochMicros;

  FeedCheck(Findings findings) {
    this.findings = findings;
  }

  void take(HistoryEntry.Start start) {
    startEpochMicros = start.epochMicros();
  }

  void take(HistoryEntry.Round round) {
    if (round.fault().equals("two-disks-lost")) {
      rebuilds.put(round.atMicros(), RecordedEdit.NEVER);
    }
  }

  void take(HistoryEntry.Settled settled) {
    rebuilds.replaceAll((_, end) -> Math.min(end, settled.atMicros()));
  }

  /// Whether these are words that had been sent by the end of a rebuild, and were not yet out as it
  /// began.
  private boolean spansARebuild(JsonNode words, long untilMicros) {
    long sentMicros =
        firstSentMicros.getOrDefault(words.path("reason").asString(""), RecordedEdit.NEVER);
    Map.Entry<Long, Long> rebuild = rebuilds.floorEntry(untilMicros);
    return words.path("words").isObject() && rebuild != null && sentMicros < rebuild.getValue();
  }

  void proofRead(String story, JsonNode proof) {
    fieldsAtVersion.put(List.of(story, proof.path("version").asString()), proof.path("fields"));
    // A load on another machine may have typed it.
    if (proof.path("text").asString("").contains("\t")) {
      hasHadATab(story);
    }
  }

  /// Its line is a table, which is refused once keys have crossed in it.
  void hasHadATab(String story) {
    storiesWithATab.add(story);
  }

  void take(Call call) {
    if (call.purpose() == CallKind.SIGN) {
      requests.put(call.request().path("reason").asString(), call.request());
      firstSentMicros.merge(call.request().path("reason").asString(), call.sentMicros(), Math::min);
      stories.add(call.subject());
      noteFieldsIfChecked(call);
    }
    if (call.status() == 200) {
      answers.add(call);
      if (call.purpose() == CallKind.FEED) {
        consumer(call).cursor = call.json().path("cursor").asString();
      }
    } else if (!call.wasUnavailable()) {
      refusals.add(call);
    }
  }

  /// A check changes the version, and none of its fields.
  private void noteFieldsIfChecked(Call call) {
    String reason = call.request().path("reason").asString();
    JsonNode refused = requests.get(reason.replace(CallKind.CHECKED, ""));
    Function<JsonNode, List<String>> keyOf =
        request -> List.of(call.subject(), request.path("words").path("version").asString(""));
    JsonNode fields = refused == null ? null : fieldsAtVersion.get(keyOf.apply(refused));
    if (fields != null) {
      fieldsAtVersion.put(keyOf.apply(call.request()), fields);
    }
  }

  Set<String> stories() {
    return stories;
  }

  /// Each feed client's last cursor, by its name.
  Map<String, String> cursors() {
    var cursors = new TreeMap<String, String>();
    consumers.forEach((name, consumer) -> cursors.put(name, consumer.cursor));
    return cursors;
  }

  void run() {
    answersTo(CallKind.SIGN).forEach(this::acknowledged);
    for (Call call : answersTo(CallKind.SIGN_OFFS)) {
      call.json().path("signOffs").forEach(item -> listed(item, call));
    }
    answersTo(CallKind.FEED).forEach(this::fed);
    answersTo(CallKind.WORDS).forEach(this::checkWords);
    Map<String, List<SignOff>> byStory =
        signOffs.values().stream().collect(Collectors.groupingBy(one -> text(one, "story")));
    for (Call call : answersTo(CallKind.SIGN_OFFS)) {
      checkListing(call, byStory.getOrDefault(call.subject(), List.of()));
    }
    consumers.forEach(this::checkNoneMissed);
    var items =
        new ItemCheck(findings, signOffs.values().stream().map(it -> it.statement).toList());
    items.checkEachIsOneLine();
    for (Call call : refusals) {
      if (!isRightlyRefused(call, items)) {
        findings.broken(
            call.purpose() == CallKind.FEED ? Guarantee.WHOLE_FEED : Guarantee.TRUE_SIGN_OFFS,
            "an honest request was turned down, or was taken all the same: " + call);
      }
    }
    findings.checked(Guarantee.TRUE_SIGN_OFFS, signOffs.size());
  }

  /// Words may be refused if a colleague was quicker, and killed words are gone.
  private boolean isRightlyRefused(Call call, ItemCheck items) {
    JsonNode request = call.request();
    Predicate<JsonNode> wasSent =
        it ->
            firstSentMicros.getOrDefault(it.path("reason").asString(""), RecordedEdit.NEVER)
                < call.answeredMicros();
    if (call.purpose() == CallKind.WORDS && call.status() == 410) {
      // Only the load that signs a story off knows of its kills.
      return !stories.contains(call.subject())
          || items.killOfWords(request.path("id").asString()).filter(wasSent).isPresent();
    }
    if (call.purpose() == CallKind.SIGN && call.status() == 410) {
      return spansARebuild(request, call.answeredMicros());
    }
    if (call.purpose() == CallKind.SIGN && call.status() == 409) {
      return request.has("words")
          && !idOfReason.containsKey(request.path("reason").asString())
          && !request.path("reason").asString().endsWith(CallKind.CHECKED)
          && storiesWithATab.contains(call.subject())
          && !call.json().path("tables").isEmpty();
    }
    return call.purpose() == CallKind.SIGN
        && call.status() == 422
        && request.has("words")
        && !idOfReason.containsKey(request.path("reason").asString())
        && (items.followerOf(request.path("follows").asString("")).filter(wasSent).isPresent()
            || namesALaterEmbargo(call));
  }

  /// One that had not ended, and that the version which was sent does not have.
  private boolean namesALaterEmbargo(Call call) {
    Matcher named = LATER_EMBARGO.matcher(call.body());
    String version = call.request().path("words").path("version").asString();
    JsonNode fields = fieldsAtVersion.get(List.of(call.subject(), version));
    if (fields == null || !named.find()) {
      return false;
    }
    Instant end = Instant.parse(named.group(1));
    return end.isAfter(Instant.parse(fields.path("embargo").asString(Instant.EPOCH.toString())))
        && ChronoUnit.MICROS.between(Instant.EPOCH, end) - startEpochMicros
            > call.sentMicros() - CLOCKS_DIFFER_MICROS;
  }

  /// A hold or a kill of a killed item is answered with that item's kill.
  private boolean isKillOfItsItem(SignOff answer, JsonNode request) {
    SignOff followed = signOffs.get(request.path("follows").asString(""));
    return !request.has("words")
        && text(answer, "kind").equals("kill")
        && followed != null
        && text(followed, "uri").equals(text(answer, "uri"));
  }

  private void acknowledged(Call call) {
    SignOff signOff = saw(call.json(), call);
    signOff.isAcknowledged = true;
    requireInFeed(signOff, call);
    if (!text(signOff, "reason").equals(call.request().path("reason").asString())
        && !isKillOfItsItem(signOff, call.request())) {
      findings.broken(Guarantee.TRUE_SIGN_OFFS, "the answer is to another request: " + call);
    }
  }

  private void listed(JsonNode item, Call call) {
    SignOff signOff = saw(item, call);
    requireInFeed(signOff, call);
    boolean isTooLate =
        call.json().findValues("tooLate").stream()
            .flatMap(JsonNode::valueStream)
            .anyMatch(item.path("id")::equals);
    if (!isTooLate && !item.path("withdrawn").asBoolean(false)) {
      signOff.standingMicros = Math.max(signOff.standingMicros, call.sentMicros());
    }
  }

  private static void requireInFeed(SignOff signOff, Call call) {
    signOff.requiredMicros = Math.min(signOff.requiredMicros, call.answeredMicros());
  }

  private SignOff saw(JsonNode item, Call call) {
    JsonNode statement = asCustomersSeeIt(item).without(CHANGING);
    String id = item.path("id").asString();
    if (!signOffs.containsKey(id)) {
      checkAgainstRequest(id, statement);
    }
    SignOff signOff = signOffs.computeIfAbsent(id, _ -> new SignOff(statement));
    if (!signOff.statement.equals(statement)) {
      findings.broken(Guarantee.TRUE_SIGN_OFFS, signOff.statement + " became " + statement);
    }
    signOff.isCalledWithdrawn |= item.path("withdrawn").asBoolean(false);
    signOff.knownMicros = Math.min(signOff.knownMicros, call.answeredMicros());
    return signOff;
  }

  private void checkAgainstRequest(String id, JsonNode statement) {
    String reason = statement.path("reason").asString("");
    JsonNode request = requests.get(reason);
    if (request == null || idOfReason.putIfAbsent(reason, id) != null) {
      findings.broken(
          Guarantee.TRUE_SIGN_OFFS, "nobody asked for, or asked twice for, " + statement);
      return;
    }
    String version = request.path("words").path("version").asString("");
    JsonNode fields = fieldsAtVersion.get(List.of(statement.path("story").asString(), version));
    ObjectNode asked = asCustomersSeeIt(request);
    SignOff followed = signOffs.get(request.path("follows").asString(""));
    if (!request.has("words")
        && followed != null
        && followed.statement.path("uri").equals(statement.path("uri"))) {
      // A hold or a kill goes after whatever is latest in its item.
      asked.remove("follows");
    }
    boolean asAsked =
        List.of("kind", "follows", "words").stream()
            .allMatch(part -> !asked.has(part) || asked.path(part).equals(statement.path(part)));
    JsonNode sent = statement.path("fields").deepCopy();
    if (statement.path("excerpt").isObject() && sent instanceof ObjectNode ofTake) {
      // The ledger adds its number to the story's own fields.
      ofTake.remove("take");
    }
    if (!asAsked || (fields != null && !fields.equals(sent))) {
      findings.broken(
          Guarantee.TRUE_SIGN_OFFS, statement + " is not " + request + " with " + fields);
    }
  }

  /// The feed has only hashes of a version and of an excerpt's anchors, which name users.
  private static ObjectNode asCustomersSeeIt(JsonNode signOff) {
    ObjectNode copy = (ObjectNode) signOff.deepCopy();
    String version = copy.path("words").path("version").asString("sha256:");
    if (!version.startsWith("sha256:")) {
      copy.withObject("words").put("version", "sha256:" + Sha256.of(version));
    }
    signOff
        .path("excerpt")
        .forEachEntry((edge, anchor) -> {
          if (anchor.asString("").contains(":")) {
            copy.withObject("excerpt").put(edge, Sha256.of(anchor.asString()));
          }
        });
    return copy;
  }

  private void fed(Call call) {
    FeedConsumer consumer = consumer(call);
    JsonNode page = call.json();
    for (JsonNode item : page.path("items")) {
      if (stories.contains(item.path("story").asString())) {
        SignOff signOff = saw(item, call);
        consumer.receivedMicros.putIfAbsent(text(signOff, "id"), call.answeredMicros());
        signOff.outMicros = Math.min(signOff.outMicros, call.answeredMicros());
        if (call.answeredMicros() < embargoMicros(signOff) - CLOCKS_DIFFER_MICROS) {
          findings.broken(Guarantee.WHOLE_FEED, call.node() + " broke the embargo of " + item);
        }
      }
    }
    consumer.pollBeganMicros = Math.min(consumer.pollBeganMicros, call.sentMicros());
    if (!page.path("more").asBoolean()) {
      int delayed = page.path("delayed").asInt(0);
      consumer.polls.put(
          consumer.pollBeganMicros,
          new Poll(consumer.pollBeganMicros, call.answeredMicros(), delayed));
      consumer.pollBeganMicros = RecordedEdit.NEVER;
    }
  }

  private void checkWords(Call call) {
    SignOff signOff = signOffs.get(call.request().path("id").asString());
    if (signOff != null) {
      String approved = signOff.statement.path("words").path("sha256").asString(Sha256.of(""));
      if (!Sha256.of(call.body()).equals(approved)) {
        findings.broken(Guarantee.TRUE_SIGN_OFFS, "these words were not approved: " + call);
      }
    }
  }

  private void checkListing(Call call, List<SignOff> ofStory) {
    List<String> listed =
        call.json().path("signOffs").valueStream().map(one -> one.path("id").asString()).toList();
    for (SignOff signOff : ofStory) {
      if (signOff.knownMicros < call.sentMicros() && !listed.contains(text(signOff, "id"))) {
        findings.broken(
            Guarantee.TRUE_SIGN_OFFS,
            "at %s, %s left out %s"
                .formatted(RecordedEdit.time(call.sentMicros()), call.node(), signOff.statement));
      }
    }
  }

  /// A poll may lack only as many of the items that were due as it says are delayed.
  private void checkNoneMissed(String name, FeedConsumer consumer) {
    Map<Poll, List<JsonNode>> missed = new LinkedHashMap<>();
    signOffs.forEach((id, signOff) -> {
      if (signOff.isCalledWithdrawn && consumer.receivedMicros.containsKey(id)) {
        findings.broken(
            Guarantee.WHOLE_FEED, name + " got what is called withdrawn: " + signOff.statement);
      }
      // A withdrawal is never undone, so what stood after a poll also stood during it.
      long stoodMicros = stoodUntilMicros(signOff);
      long dueMicros =
          Math.max(signOff.requiredMicros, embargoMicros(signOff) + CLOCKS_DIFFER_MICROS);
      long receivedMicros = consumer.receivedMicros.getOrDefault(id, RecordedEdit.NEVER);
      Collection<Poll> polls = consumer.polls.tailMap(dueMicros, false).values();
      findings.checked(Guarantee.WHOLE_FEED, polls.isEmpty() ? 0 : 1);
      polls.stream()
          .takeWhile(poll -> poll.endedMicros() < receivedMicros)
          .filter(
              poll -> poll.endedMicros() < stoodMicros || poll.beganMicros() > signOff.outMicros)
          .forEach(
              poll -> missed.computeIfAbsent(poll, _ -> new ArrayList<>()).add(signOff.statement));
    });
    missed.forEach((poll, items) -> {
      if (items.size() > poll.delayed()) {
        findings.broken(
            Guarantee.WHOLE_FEED,
            "%s polled at %s, was told of %d delayed items, and missed %d, such as %s"
                .formatted(
                    name,
                    RecordedEdit.time(poll.beganMicros()),
                    poll.delayed(),
                    items.size(),
                    items.getFirst()));
      }
    });
  }

  /// A rebuild keeps in words that are under embargo, or that no editor has been told are taken.
  private long stoodUntilMicros(SignOff signOff) {
    long openUntilMicros =
        signOff.isAcknowledged
            ? embargoMicros(signOff) + CLOCKS_DIFFER_MICROS
            : signOff.knownMicros;
    if (spansARebuild(signOff.statement, Math.max(openUntilMicros, embargoMicros(signOff)))) {
      return Long.MIN_VALUE;
    }
    return mayBeWithdrawn(signOff) ? signOff.standingMicros : RecordedEdit.NEVER;
  }

  /// The load follows no embargoed sign-off, but it may hold or kill the one before. That goes
  /// after the embargoed one, and withdraws it if it is in time.
  private boolean mayBeWithdrawn(SignOff signOff) {
    JsonNode embargo = signOff.statement.path("fields").path("embargo");
    if (!embargo.isString()) {
      return false;
    }
    Instant end = Instant.parse(embargo.asString()).plus(CLOCKS_DIFFER_MICROS, ChronoUnit.MICROS);
    return signOffs.values().stream()
        .filter(next -> text(next, "uri").equals(text(signOff, "uri")))
        .filter(next ->
            next.statement.path("revision").asInt(0) >= signOff.statement.path("revision").asInt(0))
        .anyMatch(next ->
            !next.statement.path("words").isObject()
                && Instant.parse(text(next, "signedAt")).isBefore(end));
  }

  private long embargoMicros(SignOff signOff) {
    JsonNode embargo = signOff.statement.path("fields").path("embargo");
    return embargo.isString()
        ? ChronoUnit.MICROS.between(Instant.EPOCH, Instant.parse(embargo.asString()))
            - startEpochMicros
        : -CLOCKS_DIFFER_MICROS;
  }

  private List<Call> answersTo(CallKind purpose) {
    return answers.stream().filter(call -> call.purpose() == purpose).toList();
  }

  private FeedConsumer consumer(Call call) {
    return consumers.computeIfAbsent(call.subject(), _ -> new FeedConsumer());
  }

  private static String text(SignOff signOff, String part) {
    return signOff.statement.path(part).asString("");
  }
}
