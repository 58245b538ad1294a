package org.quillhouse.node.access;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.quillhouse.node.api.TextRenderer;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.ConcurrencyLimit;
import org.quillhouse.node.http.Feature;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.NodeClient;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.ledger.StatementStore;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.node.access.AccessList;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.access.LostList;
import org.quillhouse.sync.node.access.UserAction;
import org.quillhouse.sync.node.feature.ClusterView;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.sync.node.feature.StoryReads;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;
import tools.jackson.core.JacksonException;

/// Gives a story's audit. Only opens and reads are in the [AuditLog]. Changes and lists come from
/// the story's history, and sign-offs from its ledger, so none of those can be missing.
public record AuditRoutes(
    CoreLoop core,
    ClusterView node,
    StoryReads reads,
    NodeClient others,
    AuditLog log,
    StatementStore statements,
    SignOffsOf signOffs)
    implements Feature {
  private static final String UNDATED = "at this time or later";

  /// @param silentNodes those that may have entries for an open story which are not yet saved
  public record Audit(List<AuditEntry> entries, List<String> silentNodes) {}

  /// The entries for a story's sign-offs.
  public interface SignOffsOf {
    List<AuditEntry> story(String story) throws InterruptedException, CoreBusyException;
  }

  public static String pathOf(String story) {
    return "/api/stories/" + story + "/audit";
  }

  @Override
  public List<Route> routes() {
    var audits = new ConcurrencyLimit(2);
    return List.of(
        Route.get(
            pathOf("{story}"),
            UserAction.ADMINISTER,
            request ->
                request.query().containsKey("unsaved")
                    ? ApiResponse.json(new Audit(log.waiting(request.name("story")), List.of()))
                    : audits.serve(
                        request,
                        () -> ApiResponse.json(auditOf(request.user(), request.name("story"))))));
  }

  private Audit auditOf(String user, String story) throws InterruptedException, CoreBusyException {
    var entries = new LinkedHashSet<AuditEntry>();
    var silent = new ArrayList<String>();
    // Before the saved ones, since an entry passes from memory to the log.
    var asked = new LinkedHashMap<String, CompletableFuture<Optional<Audit>>>();
    for (Member member : core.ask(node::members)) {
      asked.put(
          member.name(),
          core.ask(() -> node.isReachable(member.name()))
              ? others.get(member, pathOf(story) + "?unsaved=true", Audit.class)
              : CompletableFuture.completedFuture(Optional.empty()));
    }
    asked.forEach((name, answer) ->
        answer.join().ifPresentOrElse(it -> entries.addAll(it.entries), () -> silent.add(name)));
    entries.addAll(log.saved(story));
    entries.addAll(signOffs.story(story));
    LostList.allIn(statements.read(LostList.notesOf(story))).forEach(it -> entries.add(lineOf(it)));
    ReadResult<History> read = core.await(it -> reads.readHistoryFor(user, story, it));
    var ofEdits = new ArrayList<AuditEntry>();
    TextRenderer.contentOf(read).ifPresent(history -> ofEdits.addAll(entriesIn(history)));
    for (Edit.SignOff kept : statements.read(keptAs(story))) {
      ofEdits.addAll(List.of(Json.MAPPER.readValue(kept.statement(), AuditEntry[].class)));
    }
    ofEdits.stream().filter(it -> !it.detail().equals(UNDATED)).forEach(entries::add);
    entries.addAll(
        ofEdits.stream()
            .filter(it -> it.detail().equals(UNDATED))
            .map(it -> dated(it, entries))
            .toList());
    return new Audit(
        entries.stream().sorted(Comparator.comparing(AuditEntry::at)).toList(), silent);
  }

  /// The lines that come from a story's own edits.
  public static List<AuditEntry> entriesIn(History history) {
    var entries = new LinkedHashSet<AuditEntry>();
    Set<Author> authors = history.version().counts().keySet();
    var changes = new LinkedHashMap<String, ChangeTimes>();
    authors.forEach(
        it -> addChanges(history, it, changes.computeIfAbsent(it.user(), _ -> new ChangeTimes())));
    changes.forEach((user, times) -> entries.addAll(times.linesOf(user)));
    Set<String> dated = entries.stream().map(AuditEntry::user).collect(Collectors.toSet());
    authors.stream()
        .map(Author::user)
        // Names in brackets are the cluster's own.
        .filter(user -> !user.startsWith("(") && !dated.contains(user))
        .forEach(user -> entries.add(new AuditEntry(Instant.EPOCH, user, "change", UNDATED)));
    history.signOffs().stream()
        .filter(AccessRecord::isOne)
        .forEach(it -> entries.add(shareIn(AccessRecord.in(it))));
    return List.copyOf(entries);
  }

  /// Saves lines of a story's audit apart from its edits, which are about to be purged.
  public static void keep(StatementStore statements, String story, List<AuditEntry> entries)
      throws InterruptedException, CoreBusyException {
    for (String line : statementsOf(entries)) {
      statements.enter(keptAs(story), line);
    }
  }

  /// Those lines, as the story that is [#keptAs] has them.
  public static List<String> statementsOf(List<AuditEntry> entries) {
    var lines = new ArrayList<String>();
    addAsStatements(entries, lines);
    return lines;
  }

  private static void addAsStatements(List<AuditEntry> entries, List<String> statements) {
    String all = Json.MAPPER.writeValueAsString(entries);
    if (Edit.SignOff.isValid(all)) {
      statements.add(all);
    } else if (entries.size() == 1 && entries.getFirst().detail().isEmpty()) {
      throw HttpProblem.badRequest("A line of the audit is too long, or not Unicode.");
    } else if (entries.size() == 1) {
      // A line that names several of the longest access lists. The lists themselves stay.
      AuditEntry line = entries.getFirst();
      addAsStatements(
          List.of(new AuditEntry(line.at(), line.user(), line.action(), "")), statements);
    } else {
      addAsStatements(entries.subList(0, entries.size() / 2), statements);
      addAsStatements(entries.subList(entries.size() / 2, entries.size()), statements);
    }
  }

  /// The internal story that has what is left of a purged story's audit.
  public static String keptAs(String story) {
    return Names.attachedTo(story, "kept-audit");
  }

  private static void addChanges(History history, Author author, ChangeTimes times) {
    long lastSeconds = -ChangeTimes.STRETCH_SECONDS;
    for (int step = 0; step < history.count(author); ) {
      Edit edit = history.firstEditOf(author, step, history.count(author));
      long seconds = secondsOf(edit).orElse(lastSeconds);
      if (Math.abs(seconds - lastSeconds) >= ChangeTimes.STRETCH_SECONDS) {
        lastSeconds = seconds;
        times.add(seconds);
      }
      step = edit.end();
    }
  }

  private static Optional<Long> secondsOf(Edit edit) {
    CausalStamp stamp = edit.stamp();
    if (stamp != null) {
      return Optional.of(stamp.epochSeconds());
    }
    try {
      return edit instanceof Edit.Annotation comment && comment.body().startsWith("{")
          ? Optional.of(Json.MAPPER.readTree(comment.body()).path("at").longValue(0) / 1000)
              .filter(it -> it > 0)
          : Optional.empty();
    } catch (JacksonException _) {
      return Optional.empty();
    }
  }

  /// A user none of whose steps has a time, such as a spike, is dated by their first other line.
  private static AuditEntry dated(AuditEntry change, Set<AuditEntry> others) {
    Instant at =
        others.stream()
            .filter(it -> it.user().equals(change.user()))
            .map(AuditEntry::at)
            .min(Instant::compareTo)
            .orElse(Instant.EPOCH);
    return new AuditEntry(at, change.user(), change.action(), UNDATED);
  }

  private static AuditEntry lineOf(LostList note) {
    String detail =
        switch (note) {
          case LostList.Returned _ -> "returned with a receipt";
          case LostList.Claimed claim -> "unproven: " + describe(claim.lists());
        };
    return new AuditEntry(Instant.ofEpochMilli(note.epochMillis()), note.by(), "lost-list", detail);
  }

  private static AuditEntry shareIn(AccessRecord record) {
    Instant at = Instant.ofEpochMilli(record.epochMillis());
    if (record.standsFor() != 0) {
      return new AuditEntry(at, record.by(), "lost-list", "");
    }
    return new AuditEntry(at, record.by(), "share", describe(record.lists()));
  }

  private static String describe(List<AccessList> lists) {
    return lists.isEmpty()
        ? "open"
        : lists.stream().map(Json.MAPPER::writeValueAsString).collect(Collectors.joining(" and "));
  }
}
