package org.quillhouse.node.put;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.quillhouse.node.config.TextHash;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.ninjs.WholeStory;
import org.quillhouse.sync.DeskFields;
import org.quillhouse.sync.PutField;
import org.quillhouse.sync.StoryExistence;
import org.quillhouse.sync.StoryState;
import org.quillhouse.sync.node.access.AccessList;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.edit.Side;
import org.quillhouse.text.format.Mark;
import org.quillhouse.text.format.Restyle;
import org.quillhouse.text.format.Span;
import org.quillhouse.text.history.History;

/// A PUT of a whole story. **It only creates**, in one transaction, so the story is absent or
/// whole.
final class StoryImport implements ScriptWrite {
  private final WholeStory story;
  private final StoryAccess present;
  private final Planner planner;
  private final WriteRecord record;
  private final List<Edit> plan = new ArrayList<>();
  private long markUnits;

  /// @param present what the story's id has now
  /// @throws HttpProblem 400 for a value that no story may have, and 413 for too large a one
  StoryImport(WholeStory story, StoryAccess present, Planner planner) {
    this.story = story;
    this.present = present;
    this.planner = planner;
    check(story);
    record =
        new WriteRecord(
            Part.BODY, PutField.IMPORT + hashOf(story), TextHash.sha256(story.body().text()));
    makePlan();
  }

  /// Whether `story` was made by an import that had no body.
  static boolean hadNoBody(History story) {
    String ending = " " + TextHash.sha256("");
    return story.fieldChanges().stream()
        .anyMatch(it -> PutField.isImport(it) && it.value().endsWith(ending));
  }

  @Override
  public Id opening() {
    return planner.opening();
  }

  @Override
  public Set<Section> replaces() {
    return Set.of(Section.values());
  }

  @Override
  public Verdict judge(History saved, WriteLog log) {
    String spelled = record.spelled();
    if (saved.fieldChanges().stream()
        .anyMatch(it -> PutField.isStep(it) && it.value().equals(spelled))) {
      return new Verdict.Done(log.count());
    } else if (StoryExistence.exists(TextSnapshot.of(saved))) {
      throw new HttpProblem(412, "Another story has this id, and this request only creates one.");
    } else if (story.access().filter(it -> !isInForce(it)).isPresent()) {
      throw new HttpProblem(
          409, "This story is restricted. First PUT its list to /access, and then send it again.");
    } else if (story.isOpened() && present.isRestricted()) {
      throw new HttpProblem(
          409,
          "This story is open to all staff. First DELETE its id's /access, and then send it again.");
    }
    return new Verdict.Change(plan);
  }

  private boolean isInForce(AccessList list) {
    return present.lists().equals(List.of(list))
        || StoryExport.ownersList(present, list.users().keySet().stream())
            .equals(Optional.of(list));
  }

  /// Of what is stored, so that the same story in another file's layout is the same request.
  private static String hashOf(WholeStory story) {
    return WriteRecord.hashOfRequest(
        Stream.of(
                Stream.of(story.state().name(), story.access().toString(), story.body().text()),
                story.fields().entrySet().stream()
                    .flatMap(it -> Stream.of(it.getKey(), it.getValue())),
                story.uncheckedFields().entrySet().stream().map(Object::toString),
                story.body().spans().stream().map(Span::toString))
            .flatMap(it -> it));
  }

  /// @throws HttpProblem 400 unless a script may give the field that value
  static void check(String name, String value) {
    Optional<Section> section = Section.ofField(name);
    if (section.isEmpty()) {
      // A paste from a spreadsheet leaves a tab.
      FieldChanges.check(name, value.replace('\t', ' '), Section.MAX_FIELD_LENGTH);
    }
    section
        .flatMap(it -> it.problemWith(value))
        .ifPresent(problem -> {
          throw HttpProblem.badRequest("Nothing was stored: " + problem + ".");
        });
  }

  private static void check(WholeStory story) {
    story
        .whyTooLarge()
        .ifPresent(reason -> {
          throw new HttpProblem(413, reason);
        });
    story
        .uncheckedFields()
        .forEach((name, value) -> {
          if (Section.ofField(name).isEmpty()
              && value.getBytes(UTF_8).length > Edit.Field.MAX_VALUE_BYTES) {
            throw HttpProblem.badRequest("The " + name + " is longer than any field can be.");
          } else if (Section.ofField(name).isPresent() && story.fields().containsKey(name)) {
            throw HttpProblem.badRequest("The " + name + " is given twice.");
          }
        });
    Map<String, String> fields = story.fields();
    fields.forEach(StoryImport::check);
    if (fields.keySet().stream().filter(it -> it.startsWith(DeskFields.SUBJECT)).count()
        > FieldChanges.MAX_SUBJECTS) {
      throw HttpProblem.badRequest("A story has at most 50 subjects.");
    }
  }

  private void makePlan() {
    Author author = author();
    add(number -> new Edit.Field(author, number, null, PutField.NAME, record.spelled()));
    story.fields().forEach(this::set);
    story.uncheckedFields().forEach(this::set);
    switch (story.state()) {
      case DRAFT -> {}
      case READY ->
          add(number ->
              new Edit.Field(author, number, null, StoryState.FIELD, StoryState.READY.toString()));
      case SPIKED ->
          add(number -> new Edit.Annotation(author, number, null, true, StoryState.SPIKE));
    }
    int first = plan.getLast().end();
    write(Section.BODY, story.body().text());
    int length = plan.getLast().end() - first;
    for (Restyle style : story.styles()) {
      String mark = PlanBuilder.markFor(style, at -> new Id(author, first + at), length).spelled();
      markUnits += mark.length();
      planner.memory().reserveForEdits(plan.size(), markUnits);
      add(number -> new Edit.Field(author, number, null, Mark.FIELD, mark));
    }
    int steps = plan.getLast().end() - planner.firstStep();
    CausalStamp stamp = new CausalStamp(planner.epochSeconds(), List.of()).covering(steps);
    plan.set(
        0, new Edit.Field(author, planner.firstStep(), stamp, PutField.NAME, record.spelled()));
  }

  private void set(String field, String value) {
    Section.ofField(field)
        .ifPresentOrElse(
            section -> write(section, value),
            () -> add(number -> new Edit.Field(author(), number, null, field, value)));
  }

  private void write(Section section, String text) {
    if (!text.isEmpty()) {
      add(number -> new Edit.Insert(author(), number, null, null, section, Side.RIGHT, text));
    }
  }

  private void add(IntFunction<Edit> step) {
    plan.add(step.apply(plan.isEmpty() ? planner.firstStep() : plan.getLast().end()));
  }
}
