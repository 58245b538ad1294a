package org.quillhouse.node.put;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.quillhouse.node.api.TextTag;
import org.quillhouse.node.config.TextHash;
import org.quillhouse.node.http.Conditions;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.sync.StoryExistence;
import org.quillhouse.text.FrozenStory;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.History;

/// A PUT. It replaces the text whose tag it has, or an empty one, and no other. No request is made
/// twice. One that finds its text there still writes its record, which changes the tag, so that no
/// earlier PUT can land after it. A [QuietText] does that in another way.
final class Replacement implements ScriptWrite {
  private enum Aim {
    CHANGE,
    REPEAT,
    WAKE
  }

  private final Section section;
  private final String wanted;
  private final Conditions conditions;
  private final boolean onlyOwnWords;
  private final Planner planner;
  private final WriteRecord record;
  private List<Edit> plan = List.of();
  private Aim aim = Aim.CHANGE;

  /// If so, a twin that lands has changed the tag since this came, and so has done all its work.
  private boolean cameBeforeAnyTwin;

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
    String request =
        WriteRecord.hashOfRequest(
            Stream.of(conditions.ifMatch(), conditions.ifNoneMatch())
                .map(tags -> String.join(",", tags)));
    record = new WriteRecord(section, request, TextHash.sha256(wanted));
  }

  @Override
  public void notice(History story) {
    cameBeforeAnyTwin |= !record.isLatestBy(planner.user(), story);
  }

  @Override
  public List<Edit> planFor(History history) {
    FrozenStory story = planner.view(history, history.version());
    planner.memory().reserveForComparing(story.utf16Length(section), 0);
    String text = story.text(section);
    boolean exists = StoryExistence.exists(TextSnapshot.of(history));
    boolean holds = conditionsHold(text, exists, history);
    boolean namesTheText = !conditions.ifMatch().isEmpty() && !conditions.wantsAny();
    boolean isQuiet = QuietText.isQuiet(section, history);
    Aim present =
        holds && exists && text.equals(wanted)
            ? Aim.REPEAT
            : holds && namesTheText && isQuiet ? Aim.WAKE : Aim.CHANGE;
    if (aim != present) {
      // A request with no tag can be right for two texts, and each needs its own plan.
      aim = present;
      plan = List.of();
    }
    boolean mayFill = text.isEmpty() && !record.wasMadeBy(planner.user(), history);
    boolean isMade = record.isLatestBy(planner.user(), history);
    if (aim == Aim.REPEAT
        ? (isQuiet && wasPutLast(history)) || (isMade && cameBeforeAnyTwin)
        : isMade) {
      plan = List.of();
      return plan;
    } else if (aim == Aim.REPEAT || (holds && (namesTheText || mayFill))) {
      return planFrom(text, story);
    }
    throw holds
        ? new HttpProblem(
            428, "A text has been put already. Read it, and send its ETag in If-Match.")
        : new HttpProblem(412, "It is not the text that the request expects. Read it again.");
  }

  @Override
  public void onLanded() {
    if (aim == Aim.WAKE) {
      throw new HttpProblem(
          412, "The same text may have been put again since that tag was read. Read it again.");
    }
  }

  /// The tag that this write left, so it never vouches for a later one that the caller has not
  /// seen.
  String tagIn(History story) {
    boolean isUnrecorded = aim == Aim.REPEAT && plan.isEmpty();
    return TextTag.of(
        record.text(),
        section,
        isUnrecorded ? story.fieldChanges() : record.fieldChangesUpTo(planner.user(), story));
  }

  /// Whether its plan changes any words.
  boolean changesText() {
    return aim == Aim.CHANGE;
  }

  /// For `If-None-Match: *` an empty text that no script has written is none, since a story has
  /// both texts once it has either.
  private boolean conditionsHold(String text, boolean exists, History history) {
    String tag = TextTag.of(TextHash.sha256(text), section, history.fieldChanges());
    boolean failsIfMatch = exists ? conditions.failsIfMatch(tag) : !conditions.ifMatch().isEmpty();
    boolean failsIfNoneMatch =
        conditions.wantsNone()
            ? !text.isEmpty() || !WriteRecord.allIn(section, history).isEmpty()
            : conditions.failsIfNoneMatch(tag);
    return !failsIfMatch && !failsIfNoneMatch;
  }

  /// False if a laptop has made the text read as wanted since the last write, which must exist.
  private boolean wasPutLast(History history) {
    return WriteRecord.allIn(section, history).getLast().text().equals(record.text());
  }

  private List<Edit> planFrom(String text, FrozenStory story) {
    if (plan.isEmpty()) {
      if (onlyOwnWords
          && aim != Aim.REPEAT
          && !text.isEmpty()
          && !isUsersOwn(text, story.history())) {
        throw new HttpProblem(409, "Somebody else has changed the text since this user put it.");
      }
      List<Splice> splices = aim == Aim.WAKE ? List.of() : TextDiff.between(text, wanted);
      planner.memory().reserveForComparing(text.length(), splices.size());
      plan = planner.plan(story, splices, aim == Aim.WAKE ? WriteRecord.waking(section) : record);
    }
    return plan;
  }

  /// Whether the user last put this text, or nobody else has typed or deleted in it.
  private boolean isUsersOwn(String text, History history) {
    String user = planner.user();
    if (WriteRecord.latestBy(user, section, history)
        .filter(it -> it.text().equals(TextHash.sha256(text)))
        .isPresent()) {
      return true;
    }
    var story = TextSnapshot.of(history).borrowingFrom(planner.memory()::reserveMore);
    var typists = new HashSet<String>();
    story.visit(section, history::count, (ids, _, _) -> typists.add(ids.author().user()));
    return typists.equals(Set.of(user))
        && story
            .textKeeping(section, author -> author.user().equals(user) ? history.count(author) : 0)
            .equals(text);
  }
}
