package org.quillhouse.node.put;

import java.util.List;
import java.util.stream.Stream;
import org.quillhouse.node.api.VersionName;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.sync.StoryExistence;
import org.quillhouse.text.FrozenStory;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;

/// A PATCH: the edit that a laptop with exactly the named version would make.
///
/// It is refused if somebody has deleted a character that it deletes, or "13" and "14" would both
/// replace "12". It is also refused if the version lacks a write of its own user, so a request that
/// a script gave up on never lands beside its successor, even one that changes nothing.
final class Patch implements ScriptWrite {
  private final Version version;
  private final int ownUnchanged;
  private final List<Splice> splices;
  private final Planner planner;
  private final WriteRecord record;
  private List<Edit> plan = List.of();

  Patch(PatchBody body, Planner planner) {
    version = VersionName.parse(body.version());
    ownUnchanged = VersionName.unchangedIn(body.version());
    splices = body.splices();
    this.planner = planner;
    Stream<String> changes =
        splices.stream().flatMap(it -> Stream.of(it.at() + " " + it.deleted(), it.inserted()));
    String request = WriteRecord.hashOfRequest(Stream.concat(Stream.of(body.version()), changes));
    record = new WriteRecord(Part.BODY, request, "");
  }

  @Override
  public Id opening() {
    return planner.opening();
  }

  @Override
  public Verdict judge(History history, WriteLog log) {
    var snapshot = TextSnapshot.of(history);
    if (!StoryExistence.exists(snapshot)) {
      throw HttpProblem.notFound("There is no such story. A PUT makes one.");
    } else if (log.retriedBy(record).isPresent()) {
      return new Verdict.Done(log.count());
    } else if (!snapshot.version().covers(version) || snapshot.at(version).isEmpty()) {
      throw outOfDate("This story has had no such version.");
    } else if (ownUnchanged != log.ownUnchanged() || !log.hasOwnRecordsIn(version)) {
      throw outOfDate("This user has made another write since that version.");
    }
    if (plan.isEmpty()) {
      plan = planIn(planner.view(history, version));
    }
    if (splices.stream().allMatch(it -> it.deleted() == 0 && it.inserted().isEmpty())) {
      return new Verdict.Unchanged(record);
    }
    FrozenStory now = planner.view(history, snapshot.version());
    if (plan.stream().anyMatch(it -> it instanceof Edit.Delete cut && !now.shows(cut.target()))) {
      throw outOfDate("Since that version, somebody has changed words that this would delete.");
    }
    return new Verdict.Change(plan);
  }

  private List<Edit> planIn(FrozenStory then) {
    int length = then.length(Section.BODY);
    if (!splices.isEmpty() && splices.getFirst().end() > length) {
      throw HttpProblem.badRequest(
          "A change lies outside that version's text, which has " + length + " characters.");
    }
    planner.memory().reserveForComparing(0, splices.size());
    return planner.plan(then, splices, record);
  }

  private static HttpProblem outOfDate(String why) {
    return new HttpProblem(412, why + " Read the proof again.");
  }
}
