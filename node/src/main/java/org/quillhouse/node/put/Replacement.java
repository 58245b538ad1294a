package org.quillhouse.node.put;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.quillhouse.node.api.WriteCount;
import org.quillhouse.node.config.TextHash;
import org.quillhouse.node.http.Conditions;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.sync.StoryExistence;
import org.quillhouse.text.FrozenStory;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.History;

/// A PUT. It replaces the text whose tag it has, and no other. With no tag it may only fill a text
/// that was never written, since a late copy has the same bytes as a new request.
final class Replacement implements ScriptWrite {
  private final Section section;
  private final String wanted;
  private final Conditions conditions;
  private final boolean onlyOwnWords;
  private final Planner planner;
  private final WriteRecord record;
  private List<Edit> plan = List.of();

  /// @param onlyOwnWords whether it refuses a text in which somebody else has had the last word
  Replacement(
      Section section,
      String wanted,
      Conditions conditions,
      boolean onlyOwnWords,
      Planner planner) {
    this.section = section;
    this.wanted = wanted;
    this.conditions = conditions;
    this.onlyOwnWords = onlyOwnWords;
    this.planner = planner;
    String request = WriteRecord.hashOfRequest(conditions.spelled());
    record = new WriteRecord(Part.of(section), request, TextHash.sha256(wanted));
  }

  @Override
  public Id opening() {
    return planner.opening();
  }

  @Override
  public Set<Section> replaces() {
    return Set.of(section);
  }

  @Override
  public Verdict judge(History history, WriteLog log) {
    FrozenStory story = planner.view(history, history.version());
    planner.memory().reserveForComparing(story.utf16Length(section), 0);
    String text = story.text(section);
    boolean exists = StoryExistence.exists(TextSnapshot.of(history));
    boolean isThere = exists && text.equals(wanted);
    boolean holds = conditionsHold(text, exists, history, log);
    Optional<WriteLog.Made> retried = log.retriedBy(record);
    if (holds && isThere) {
      return conditions.namesATag() ? new Verdict.Unchanged(record) : new Verdict.Done(log.count());
    } else if (retried.isPresent()) {
      return new Verdict.Done(retried.get().count());
    } else if (!holds) {
      throw new HttpProblem(412, "It is not the text that the request expects. Read it again.");
    } else if (!conditions.namesATag() && wasEverWritten(text, history, log)) {
      throw new HttpProblem(
          428, "This text has been written already. Read it, and send its ETag in If-Match.");
    }
    if (plan.isEmpty()) {
      plan = planFrom(text, story, log);
    }
    return new Verdict.Change(plan);
  }

  /// The tag that this write left, so it never vouches for a later one that the caller has not
  /// seen.
  String tagAt(WriteCount count) {
    return count.tag(record.text());
  }

  /// For `If-None-Match: *` a text that was never written is none, since a story has both texts
  /// once it has either.
  private boolean conditionsHold(String text, boolean exists, History history, WriteLog log) {
    String tag = log.count().tag(TextHash.sha256(text));
    boolean failsIfMatch = exists ? conditions.failsIfMatch(tag) : !conditions.ifMatch().isEmpty();
    boolean failsIfNoneMatch =
        conditions.wantsNone()
            ? wasEverWritten(text, history, log)
            : conditions.failsIfNoneMatch(tag);
    return !failsIfMatch && !failsIfNoneMatch;
  }

  private boolean wasEverWritten(String text, History history, WriteLog log) {
    return !text.isEmpty()
        || log.count().recorded()
            > (section == Section.BODY && StoryImport.hadNoBody(history) ? 1 : 0)
        || !typistsIn(history).isEmpty();
  }

  private List<Edit> planFrom(String text, FrozenStory story, WriteLog log) {
    if (onlyOwnWords && !text.isEmpty() && !isUsersOwn(text, story.history(), log)) {
      throw new HttpProblem(409, "Somebody else has changed the text since this user put it.");
    }
    List<Splice> splices = TextDiff.between(text, wanted);
    planner.memory().reserveForComparing(text.length(), splices.size());
    return planner.plan(story, splices, record);
  }

  /// Whether the user last put this text, or nobody else has typed or deleted in it.
  private boolean isUsersOwn(String text, History history, WriteLog log) {
    String user = planner.user();
    return log.latest().filter(it -> it.record().text().equals(TextHash.sha256(text))).isPresent()
        || (typistsIn(history).equals(Set.of(user))
            && snapshotOf(history)
                .textKeeping(section, it -> it.user().equals(user) ? history.count(it) : 0)
                .equals(text));
  }

  /// Also of characters that have been deleted.
  private Set<String> typistsIn(History history) {
    var typists = new HashSet<String>();
    snapshotOf(history)
        .visit(section, history::count, (ids, _, _) -> typists.add(ids.author().user()));
    return typists;
  }

  private TextSnapshot snapshotOf(History history) {
    return TextSnapshot.of(history).borrowingFrom(planner.memory()::reserveMore);
  }
}
