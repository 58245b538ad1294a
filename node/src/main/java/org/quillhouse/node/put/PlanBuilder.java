package org.quillhouse.node.put;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.sync.PutField;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.text.FrozenStory;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.format.Mark;
import org.quillhouse.text.format.Restyle;

/// Turns splices into one transaction. It neither changes the story nor copies it, so its memory
/// depends on the change alone. Used once.
///
/// The transaction begins with field changes whose stamps build on all of the story's version, and
/// on nothing else. So the editor's review knows exactly which words the script had seen.
final class PlanBuilder {
  /// The ids of so many characters are looked up at a time, and then memory is asked for.
  private static final int CHARACTERS_A_LOOK = 4096;

  private final FrozenStory story;
  private final WriteRecord record;
  private final Section section;
  private final Author author;
  private final int firstStep;
  private final long epochSeconds;
  private final PutMemory memory;
  private final List<Edit> edits = new ArrayList<>();

  /// Of the words that are inserted at each old position.
  private final Map<Integer, Integer> firstSteps = new HashMap<>();

  private long markUnits;

  PlanBuilder(FrozenStory story, WriteRecord record, Planner planner) {
    this.story = story;
    this.record = record;
    section = record.part().section();
    author = planner.author();
    firstStep = planner.firstStep();
    epochSeconds = planner.epochSeconds();
    memory = planner.memory();
  }

  /// @param splices from the end backwards, as [TextDiff] gives them
  /// @param lastSteps each makes one more step, given its number
  List<Edit> build(List<Splice> splices, List<IntFunction<Edit>> lastSteps) {
    begin(
        lastSteps.size()
            + splices.stream().mapToInt(it -> it.deleted() + it.insertedLength()).sum());
    for (Splice splice : withOneForEachGap(splices)) {
      delete(splice.at(), splice.at() + splice.deleted());
      if (!splice.inserted().isEmpty()) {
        firstSteps.put(splice.at(), number());
        add(story.draftInsert(new Id(author, number()), section, splice.at(), splice.inserted()));
      }
    }
    lastSteps.forEach(step -> add(step.apply(number())));
    return edits;
  }

  List<Edit> build(ScriptStyles styled) {
    // Of splices that come to begin at one position, only the last inserts anything.
    var byNewStart = new TreeMap<Integer, SplicedText.Placed>();
    byNewStart.put(0, new SplicedText.Placed(new Splice(0, 0, ""), 0, 0));
    int growth = 0;
    for (Splice splice : styled.splices().reversed()) {
      int start = splice.at() + growth;
      byNewStart.put(start, new SplicedText.Placed(splice, start, start + splice.insertedLength()));
      growth += splice.insertedLength() - splice.deleted();
    }
    int length = story.length(section) + growth;
    IntFunction<Id> idAt =
        at -> idOf(at, Objects.requireNonNull(byNewStart.floorEntry(at)).getValue());
    return build(
        styled.splices(),
        styled.restyles().stream()
            .<IntFunction<Edit>>map(it ->
                number ->
                    new Edit.Field(
                        author, number, null, Mark.FIELD, markFor(it, idAt, length).spelled()))
            .toList());
  }

  static Mark markFor(Restyle change, IntFunction<Id> idAt, int length) {
    boolean grows = change.value() == null || change.style().grows();
    Id limit = grows && change.to() < length ? idAt.apply(change.to()) : null;
    return new Mark(
        change.style(),
        change.value(),
        idAt.apply(change.from()),
        idAt.apply(change.to() - 1),
        grows,
        limit);
  }

  /// @param position in the new text, where `last` is the last splice that begins by then
  private Id idOf(int position, SplicedText.Placed last) {
    Splice splice = last.splice();
    if (position < last.end()) {
      return new Id(
          author, Objects.requireNonNull(firstSteps.get(splice.at())) + position - last.start());
    }
    int old = splice.at() + splice.deleted() + position - last.end();
    IdRange ids = story.idsBetween(section, old, old + 1).getFirst();
    return new Id(ids.author(), ids.from());
  }

  /// The record comes last, so that it is later than every record which the write has seen.
  private void begin(int textSteps) {
    List<Id> heads = story.heads().stream().filter(it -> !it.author().equals(author)).toList();
    int stamps = Math.max(1, Math.ceilDiv(heads.size(), CausalStamp.MAX_SAW));
    for (int index = 0; index < stamps; index++) {
      int from = index * CausalStamp.MAX_SAW;
      int to = Math.min(heads.size(), from + CausalStamp.MAX_SAW);
      CausalStamp stamp =
          new CausalStamp(epochSeconds, heads.subList(from, to))
              .covering(index == 0 ? stamps + textSteps : 0);
      String value = index == stamps - 1 ? record.spelled() : "";
      add(new Edit.Field(author, number(), stamp, PutField.NAME, value));
    }
  }

  /// Anchors are found in the text as it was. That is right only if no two inserts share one.
  static List<Splice> withOneForEachGap(List<Splice> splices) {
    var joined = new ArrayList<Splice>();
    for (Splice splice : splices) {
      if (!joined.isEmpty() && joined.getLast().at() == splice.at()) {
        Splice later = joined.removeLast();
        joined.add(new Splice(splice.at(), later.deleted(), splice.inserted() + later.inserted()));
      } else {
        joined.add(splice);
      }
    }
    return joined;
  }

  private void delete(int from, int to) {
    IdRange open = null;
    for (int at = from; at < to; at += CHARACTERS_A_LOOK) {
      for (IdRange ids : story.idsBetween(section, at, Math.min(to, at + CHARACTERS_A_LOOK))) {
        if (open != null && open.author().equals(ids.author()) && open.to() == ids.from()) {
          open = new IdRange(ids.author(), open.from(), ids.to());
        } else {
          delete(open);
          open = ids;
        }
      }
    }
    delete(open);
  }

  private void delete(@Nullable IdRange ids) {
    if (ids != null) {
      add(new Edit.Delete(author, number(), null, ids, false));
    }
  }

  private void add(Edit edit) {
    if (edits.size() == Protocol.MAX_TRANSACTION_RANGES) {
      throw new HttpProblem(413, "One write changes at most 300,000 separately typed pieces.");
    }
    edits.add(edit);
    if (edit instanceof Edit.Field field) {
      markUnits += field.value().length();
    }
    if (edit instanceof Edit.Field || edits.size() % CHARACTERS_A_LOOK == 0) {
      memory.reserveForEdits(edits.size(), markUnits);
    }
  }

  private int number() {
    return edits.isEmpty() ? firstStep : edits.getLast().end();
  }
}
