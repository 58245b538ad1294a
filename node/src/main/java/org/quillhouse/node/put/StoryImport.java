package org.quillhouse.node.put;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
import org.quillhouse.sync.protocol.Protocol;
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
  private final List<AccessList> presentLists;
  private final Planner planner;
  private final WriteRecord record;
  private final List<Edit> plan = new ArrayList<>();
  private long markUnits;

  /// @param presentLists those that the story's id has now
  /// @throws HttpProblem 400 for a value that no story may have, and 413 for too large a one
  StoryImport(WholeStory story, List<AccessList> presentLists, Planner planner) {
    this.story = story;
    this.presentLists = presentLists;
    this.planner = planner;
    check(story.fields());
    record =
        new WriteRecord(
            Part.BODY, PutField.IMPORT + hashOf(story), TextHash.sha256(story.body().text()));
    makePlan();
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
    } else if (story.access().filter(it -> !presentLists.equals(List.of(it))).isPresent()) {
      throw new HttpProblem(
          409, "This story is restricted. First PUT its list to /access, and then send it again.");
    }
    return new Verdict.Change(plan);
  }

  /// Of what is stored, so that the same story in another file's layout is the same request.
  private static String hashOf(WholeStory story) {
    return WriteRecord.hashOfRequest(
        Stream.of(
                Stream.of(story.state().name(), story.access().toString(), story.body().text()),
                story.fields().entrySet().stream()
                    .flatMap(it -> Stream.of(it.getKey(), it.getValue())),
                story.body().spans().stream().map(Span::toString))
            .flatMap(it -> it));
  }

  private static void check(Map<String, String> fields) {
    fields.forEach((name, value) ->
        Section.ofField(name)
            .ifPresentOrElse(
                section ->
                    section
                        .problemWith(value)
                        .ifPresent(problem -> {
                          throw HttpProblem.badRequest("Nothing was stored: " + problem + ".");
                        }),
                () -> FieldChanges.check(name, value, Section.MAX_FIELD_LENGTH)));
    if (fields.keySet().stream().filter(it -> it.startsWith(DeskFields.SUBJECT)).count()
        > FieldChanges.MAX_SUBJECTS) {
      throw HttpProblem.badRequest("A story has at most 50 subjects.");
    }
  }

  private void makePlan() {
    Author author = author();
    add(number -> new Edit.Field(author, number, null, PutField.NAME, record.spelled()));
    story
        .fields()
        .forEach((name, value) ->
            Section.ofField(name)
                .ifPresentOrElse(
                    section -> write(section, value),
                    () -> add(number -> new Edit.Field(author, number, null, name, value))));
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
    for (Restyle style : stylesOf(story.body().spans())) {
      String mark = PlanBuilder.markFor(style, at -> new Id(author, first + at), length).spelled();
      markUnits += mark.length();
      planner.memory().reserveForEdits(plan.size(), markUnits);
      add(number -> new Edit.Field(author, number, null, Mark.FIELD, mark));
    }
    int steps = plan.getLast().end() - planner.firstStep();
    if (length > Protocol.MAX_TRANSACTION_CHARACTERS) {
      throw new HttpProblem(413, "The text is too long: it may have at most 4,000,000 characters.");
    }
    CausalStamp stamp = new CausalStamp(planner.epochSeconds(), List.of()).covering(steps);
    plan.set(
        0, new Edit.Field(author, planner.firstStep(), stamp, PutField.NAME, record.spelled()));
  }

  /// One mark serves a whole list or table.
  private static List<Restyle> stylesOf(List<Span> spans) {
    var styles = new ArrayList<Restyle>();
    for (Span span : spans.stream().filter(it -> it.style().isOfParagraphs()).toList()) {
      boolean goesOn =
          !styles.isEmpty()
              && styles.getLast().style() == span.style()
              && styles.getLast().to() + 1 == span.from();
      int from = goesOn ? styles.removeLast().from() : span.from();
      styles.add(new Restyle(from, span.to(), span.style(), span.value()));
    }
    spans.stream()
        .filter(it -> !it.style().isOfParagraphs())
        .forEach(it -> styles.add(Restyle.giving(it)));
    return styles;
  }

  private void write(Section section, String text) {
    if (!text.isEmpty()) {
      add(number -> new Edit.Insert(author(), number, null, null, section, Side.RIGHT, text));
    }
  }

  private void add(IntFunction<Edit> step) {
    if (plan.size() == Protocol.MAX_TRANSACTION_RANGES) {
      throw new HttpProblem(413, "A story may have at most 300,000 formatted stretches.");
    }
    plan.add(step.apply(plan.isEmpty() ? planner.firstStep() : plan.getLast().end()));
  }
}
