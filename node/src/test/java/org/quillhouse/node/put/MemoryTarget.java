package org.quillhouse.node.put;

import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.quillhouse.node.api.VersionName;
import org.quillhouse.node.api.WriteCount;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.TextHash;
import org.quillhouse.node.http.Conditions;
import org.quillhouse.node.http.EmbargoClock;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.RacingRequests.Calls;
import org.quillhouse.sync.PutField;
import org.quillhouse.sync.node.env.LossStamp;
import org.quillhouse.sync.node.env.PutPrecondition;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.History;

/// A story and its turns in memory. As in a cluster, the first content under an id is the one
/// saved.
final class MemoryTarget {
  static final long CLUSTER = 1;

  final Replica story = new Replica();
  final Map<Part, Map<Integer, List<Turn>>> ledgers = new EnumMap<>(Part.class);
  int turnsALedger = WriteLog.TURNS_A_LEDGER;
  long nowMillis;
  LossStamp lastLoss = LossStamp.NONE;
  Runnable duringPause = () -> {};
  Runnable beforePlan = () -> {};
  private final Map<Map.Entry<String, Part>, Id> freeAuthors = new ConcurrentHashMap<>();
  private int writes;

  History read() {
    return story.history().frozen();
  }

  History offer(List<Edit> transaction) {
    if (story.history().count(transaction.getFirst().author()) == transaction.getFirst().number()) {
      transaction.forEach(story::apply);
    }
    return read();
  }

  List<Turn> turns(Part part, int ledger) {
    return ledgers
        .computeIfAbsent(part, _ -> new TreeMap<>())
        .computeIfAbsent(ledger, _ -> new ArrayList<>());
  }

  WriteLog logOf(Part part, String user, History found, Calls calls) {
    try {
      return WriteLog.of(found, part, user, CLUSTER, new Through(part, calls));
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  /// The first step of each write that is in the story.
  List<Edit.Field> openings() {
    return read().fieldChanges().stream().filter(PutField::isOpening).toList();
  }

  String tag() {
    return logOf(Part.BODY, "", read(), Calls.DIRECT).count().tag(TextHash.sha256(story.text()));
  }

  String fieldsTag() {
    return FieldChanges.tagOf(read(), logOf(Part.FIELDS, "", read(), Calls.DIRECT).count());
  }

  /// As the user `robot` reads it.
  String version() {
    int unchanged = logOf(Part.BODY, "robot", read(), Calls.DIRECT).ownUnchanged();
    return VersionName.of(story.history().version(), unchanged);
  }

  Planner plannerFor(String user) {
    return new Planner(new Author(user, ++writes), 0, new PutMemory(0, _ -> {}));
  }

  /// As a node does, it gives a user's next write the author of the last.
  private Planner robotsPlanner(String user, Part part) {
    Id next = freeAuthors.remove(Map.entry(user, part));
    return next == null ? plannerFor(user) : new Planner(next, 0, new PutMemory(0, _ -> {}));
  }

  Replacement put(String user, String text, String... ifMatch) {
    var conditions = new Conditions(List.of(ifMatch), List.of());
    return new Replacement(Section.BODY, text, conditions, false, robotsPlanner(user, Part.BODY));
  }

  Patch patch(String user, String version, Splice... changes) {
    return new Patch(new PatchBody(version, List.of(changes)), robotsPlanner(user, Part.BODY));
  }

  /// @param json with apostrophes in place of quotation marks
  FieldWrite setFields(String user, String json, String... ifMatch) {
    return new FieldWrite(
        new FieldChanges(Json.MAPPER.readTree(json.replace('\'', '"'))),
        new Conditions(List.of(ifMatch), List.of()),
        robotsPlanner(user, Part.FIELDS).opening(),
        () -> true,
        new EmbargoClock(() -> 0, () -> 0, () -> {}),
        0);
  }

  /// What the write would add to the story as it is.
  List<Edit> planOf(ScriptWrite write) {
    WriteLog log = logOf(partOf(write), write.author().user(), read(), Calls.DIRECT);
    try {
      return ((ScriptWrite.Verdict.Change) write.judge(read(), log)).plan();
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  /// Returns the plan, which nobody has been sent.
  List<Edit> takeTurnAndDie(ScriptWrite write, long cluster, long untilMillis) {
    List<Edit> plan = planOf(write);
    String opening = new PutPrecondition(Set.of(), 0, lastLoss).spelled();
    offer(
        List.of(
            new Edit.Field(
                write.author(), write.opening().number(), null, PutField.NAME, opening)));
    int ledger = logOf(partOf(write), "", read(), Calls.DIRECT).ledger();
    turns(partOf(write), ledger).add(new Turn.Taken(cluster, untilMillis, write.opening()));
    return plan;
  }

  int statusOf(ScriptWrite write) {
    return statusOf(write, Calls.DIRECT);
  }

  int statusOf(ScriptWrite write, Calls calls) {
    try {
      land(write, calls);
      return 200;
    } catch (HttpProblem refusal) {
      return refusal.status();
    }
  }

  TurnTaker.Done land(ScriptWrite write, Calls calls) {
    Part part = partOf(write);
    InstantSource clock = () -> Instant.ofEpochMilli(nowMillis);
    try {
      var turns =
          new TurnTaker(
              new Through(part, calls),
              part,
              CLUSTER,
              clock,
              turnsALedger,
              next -> {
                if (!(write instanceof StoryImport || write instanceof Acceptance)) {
                  freeAuthors.put(Map.entry(next.author().user(), part), next);
                }
              });
      return write instanceof StoryImport whole
          ? new TurnTaker.Done(turns.create(whole), read(), new WriteCount(1, 0))
          : turns.land(write);
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  private static Part partOf(ScriptWrite write) {
    return write instanceof FieldWrite ? Part.FIELDS : Part.BODY;
  }

  private final class Through implements WriteTarget {
    private final Part part;
    private final Calls calls;

    Through(Part part, Calls calls) {
      this.part = part;
      this.calls = calls;
    }

    @Override
    public History read() {
      return calls.make(MemoryTarget.this::read);
    }

    @Override
    public LossStamp lastLoss() {
      return lastLoss;
    }

    @Override
    public History offer(List<Edit> transaction) {
      if (transaction.size() > 1) {
        beforePlan.run();
      }
      return calls.make(() -> MemoryTarget.this.offer(transaction));
    }

    @Override
    public List<Turn> turnsIn(int ledger) {
      return calls.make(() -> List.copyOf(turns(part, ledger)));
    }

    @Override
    public boolean takeTurn(int ledger, Optional<Turn> last, Turn next) {
      return calls.make(() -> {
        List<Turn> turns = turns(part, ledger);
        if (last.equals(turns.reversed().stream().findFirst())) {
          turns.add(Turn.parse(next.spelled()));
        }
        return turns.contains(next);
      });
    }

    @Override
    public void pause() {
      nowMillis += 2_000;
      duringPause.run();
    }
  }
}
