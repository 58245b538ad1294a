package org.quillhouse.node.topics;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.Conditions;
import org.quillhouse.node.http.Feature;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.ledger.CachedLedger;
import org.quillhouse.node.ledger.Ledgers;
import org.quillhouse.node.ledger.SettingEntries;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.orders.Rebuilds;
import org.quillhouse.sync.DeskFields;
import org.quillhouse.sync.node.access.UserAction;
import org.quillhouse.text.edit.Edit;

/// The IPTC Media Topics that an operator has loaded. They are the last entry of a ledger, so all
/// nodes have the same, and a backup has them too. Until then, a subject is only its code. Any
/// thread may call this.
public final class MediaTopics implements Feature {
  public static final String PATH = "/api/topics";

  private static final int MAX_BYTES = 200 << 10;

  /// @param broader the code of the topic that this is a part of, or empty
  public record Topic(String code, String name, String broader) {}

  private record Loaded(Map<String, Topic> byCode, String tag, boolean isSet) {
    static Loaded by(List<String> entries) {
      return new Loaded(
          entries.isEmpty() ? Map.of() : topicsIn(entries.getLast()),
          SettingEntries.tagOf(entries),
          !entries.isEmpty());
    }
  }

  private final CachedLedger<Loaded> ledger;

  public MediaTopics(Ledgers ledgers, Rebuilds rebuilds, Path data) {
    ledger = new CachedLedger<>("topics", ledgers, rebuilds, data, Loaded::by);
  }

  /// Has a change read now, while its homes are up.
  public void onOrdersChanged() {
    ledger.lastKnown();
  }

  @Override
  public List<Route> routes() {
    return List.of(
        Route.get(PATH, UserAction.BROWSE, _ -> list()),
        Route.put(PATH, UserAction.ADMINISTER, this::load));
  }

  public Map<String, Topic> byCode() throws InterruptedException, CoreBusyException {
    return ledger.get().byCode();
  }

  private ApiResponse list() throws InterruptedException, CoreBusyException {
    Loaded topics = ledger.get();
    return ApiResponse.json(topics.byCode().values()).with("ETag", topics.tag());
  }

  private static Map<String, Topic> topicsIn(String entry) {
    var topics = new TreeMap<String, Topic>();
    Stream.of(Json.MAPPER.readValue(entry, Topic[].class)).forEach(it -> topics.put(it.code, it));
    return Collections.unmodifiableMap(topics);
  }

  /// Takes `15000000` or `medtop:15000000`, and gives the digits.
  ///
  /// @throws HttpProblem 400 if it is neither
  public static String codeOf(@Nullable String subject) {
    String code = String.valueOf(subject).replaceFirst("^medtop:", "");
    if (!DeskFields.isSubjectCode(code)) {
      throw HttpProblem.badRequest("A subject is a Media Topic's code, such as 15000000.");
    }
    return code;
  }

  /// The codes of these subjects, and of all that are part of them.
  public SortedSet<String> withNarrower(Collection<String> subjects)
      throws InterruptedException, CoreBusyException {
    var codes = new TreeSet<>(subjects.stream().map(MediaTopics::codeOf).toList());
    Collection<Topic> all = codes.isEmpty() ? List.of() : byCode().values();
    for (int before = 0; before < codes.size(); ) {
      before = codes.size();
      all.stream().filter(it -> codes.contains(it.broader)).forEach(it -> codes.add(it.code));
    }
    return codes;
  }

  /// The codes of all topics that these are part of.
  public SortedSet<String> broaderThan(Collection<String> codes)
      throws InterruptedException, CoreBusyException {
    var broader = new TreeSet<String>();
    for (String code : codes) {
      Topic topic = byCode().get(code);
      while (topic != null && !topic.broader.isEmpty() && broader.add(topic.broader)) {
        topic = byCode().get(topic.broader);
      }
    }
    return broader;
  }

  private ApiResponse load(ApiRequest request) throws InterruptedException, CoreBusyException {
    Topic[] topics = request.json(Topic[].class);
    for (Topic topic : topics) {
      if (topic == null
          || topic.name == null
          || topic.broader == null
          || !codeOf(topic.code).equals(topic.code)) {
        throw HttpProblem.badRequest(
            "Each topic has a code, a name, and the code of a broader one or an empty string.");
      }
    }
    String entry = Json.MAPPER.writeValueAsString(topics);
    if (entry.getBytes(UTF_8).length > MAX_BYTES || !Edit.SignOff.isValid(entry)) {
      throw HttpProblem.badRequest("The topics must be Unicode, and come to at most 200 KB.");
    }
    ledger.change(present -> {
      boolean isChange = !present.byCode().equals(topicsIn(entry));
      return Conditions.of(request)
              .callsForWrite("the topics", present.tag(), present.isSet(), isChange)
          ? Optional.of(entry)
          : Optional.empty();
    });
    return ApiResponse.json(Map.of("topics", topics.length));
  }
}
