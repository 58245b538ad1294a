package org.quillhouse.trials.faults.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// One line of a record. All times come from one clock, and the lines of one laptop are in the
/// order of its output.
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "is")
public sealed interface HistoryEntry {
  /// The first line: the time of day at which the record's clock read zero.
  record Start(long epochMicros) implements HistoryEntry {}

  /// A request to a laptop, and its reply.
  record Exchange(long sentMicros, long repliedMicros, JsonNode request, JsonNode reply)
      implements HistoryEntry {}

  /// A request whose laptop was killed before it replied.
  record Unanswered(long sentMicros, JsonNode request) implements HistoryEntry {}

  /// An event from a laptop.
  record Event(long atMicros, JsonNode event) implements HistoryEntry {}

  /// These laptops were killed, or their disks stalled, no sooner than this time. It follows the
  /// last of their output.
  record LaptopsKilled(long atMicros, List<String> laptops) implements HistoryEntry {}

  /// These stopped laptops lost their disks, or got old ones, and so are new laptops.
  record LaptopsReplaced(List<String> laptops) implements HistoryEntry {}

  /// A request for a story's saved text. Status 0 means that no answer came.
  record Read(
      String node, String story, long sentMicros, long answeredMicros, int status, String body)
      implements HistoryEntry {}

  /// Any other request to a node, or a command. Status 0 from a node means that no answer came.
  record Call(
      CallKind purpose,
      String node,
      String subject,
      JsonNode request,
      long sentMicros,
      long answeredMicros,
      int status,
      String body)
      implements HistoryEntry {
    /// Whether no answer came, or a 503.
    public boolean wasUnavailable() {
      return status == 0 || status == 503;
    }

    public JsonNode json() {
      return JsonMapper.shared().readTree(body);
    }
  }

  /// A revocation was confirmed, by all but these nodes, which are given with their racks.
  record Revoked(String user, long atMicros, Map<String, String> unconfirmed)
      implements HistoryEntry {}

  /// A hand-made edit is about to be offered, with each of these contents under one id. More than
  /// one content is an equivocation.
  record Forged(String story, long atMicros, List<String> contents) implements HistoryEntry {}

  /// By this time a node had acknowledged this one of the contents of a [Forged] entry.
  record ForgerySaved(String story, long atMicros, String content) implements HistoryEntry {}

  /// What `inspect` found on each home that has a copy, with every node and laptop stopped.
  record Disks(String story, long atMicros, Map<String, String> texts) implements HistoryEntry {}

  /// A stretch of the run under one kind of fault begins.
  record Round(long atMicros, String fault) implements HistoryEntry {}

  /// Something was done to the cluster. It is there for people to read.
  record Note(long atMicros, String what) implements HistoryEntry {}

  /// All faults are healed, and typing and reading have stopped: the five seconds start.
  record Quiet(long atMicros) implements HistoryEntry {}

  /// The SHA-256 of every copy of a story, by holder, or else what kept the holder from giving it.
  ///
  /// @param changedMicros when each copy last changed, as its holder reports it
  record Look(
      String story,
      long sentMicros,
      long answeredMicros,
      Map<String, String> copies,
      Map<String, Long> changedMicros)
      implements HistoryEntry {}

  /// The wait that [Quiet] began is over.
  record Settled(long atMicros) implements HistoryEntry {}

  /// The servers' text at the very end, with every laptop stopped; null if there is no such story.
  record LastText(String story, @Nullable String text) implements HistoryEntry {}

  /// The run checked this many cases of a promise for itself. Any that failed is an [Incident].
  record Checked(Guarantee promise, int cases) implements HistoryEntry {}

  /// A broken promise that the run saw for itself, such as a node that died unasked.
  record Incident(Guarantee promise, String what) implements HistoryEntry {}
}
