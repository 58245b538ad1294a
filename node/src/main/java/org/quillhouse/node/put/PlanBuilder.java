package org.quillhouse.node.put;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.text.Replica;
import org.quillhouse.text.StoryView;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.UnnamedForms;

/// Turns splices into one transaction by a new author. It neither changes the story nor copies it,
/// so its memory depends on the change alone. Used once.
final class PlanBuilder {
  /// The ids of so many characters are looked up at a time, and then memory is asked for.
  private static final int CHARACTERS_A_LOOK = 4096;

  private final StoryView story;
  private final Section section;
  private final Author author;
  private final PutMemory memory;
  private final List<Edit> edits = new ArrayList<>();
  private final UnnamedForms forms;

  /// Null if one stamp can build on the whole story, or the order of what is deleted is not at
  /// hand.
  private final @Nullable NearbyAuthors nearby;

  /// Those whom the next stamp should name for the present splice.
  private List<Author> near = List.of();

  private int steps;
  private long epochSeconds;

  PlanBuilder(StoryView story, Section section, Author author, PutMemory memory) {
    this.story = story;
    this.section = section;
    this.author = author;
    this.memory = memory;
    forms = new UnnamedForms(story.history(), author);
    int needed = story.history().causalIndex.newWholeStamp(author, 0, List.of()).saw().size();
    nearby =
        needed >= CausalStamp.MAX_SAW && story instanceof Replica replica
            ? new NearbyAuthors(replica, section)
            : null;
  }

  /// @param splices from the end backwards, as [TextDiff] gives them
  List<Edit> build(List<Splice> splices, long epochSeconds) {
    this.epochSeconds = epochSeconds;
    steps =
        splices.stream()
            .mapToInt(it -> it.deleted() + it.inserted().codePointCount(0, it.inserted().length()))
            .sum();
    for (Splice splice : withOneForEachGap(splices)) {
      near = nearby == null ? List.of() : nearby.unnamedNear(splice);
      delete(splice.at(), splice.at() + splice.deleted());
      if (!splice.inserted().isEmpty()) {
        add(
            story.draftInsert(
                new Id(author, number()),
                stamp(List.of()),
                section,
                splice.at(),
                splice.inserted()));
      }
    }
    return edits;
  }

  /// Anchors are found in the text as it was. That is right only if no two inserts share one.
  private static List<Splice> withOneForEachGap(List<Splice> splices) {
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
      add(new Edit.Delete(author, number(), stamp(forms.take(ids.author().user())), ids, false));
    }
  }

  private void add(Edit edit) {
    if (edits.size() == Protocol.MAX_TRANSACTION_RANGES) {
      throw new SetupException("one put changes at most 300,000 separately typed pieces");
    }
    edits.add(edit);
    if (edits.size() % CHARACTERS_A_LOOK == 0) {
      memory.reserveForEdits(edits.size());
    }
  }

  private int number() {
    return edits.isEmpty() ? 0 : edits.getLast().end();
  }

  private @Nullable CausalStamp stamp(List<Author> required) {
    if (!edits.isEmpty() && required.isEmpty() && near.isEmpty()) {
      return null;
    }
    List<Author> first =
        Stream.concat(required.stream(), near.stream())
            .distinct()
            .limit(CausalStamp.MAX_SAW)
            .toList();
    near = List.of();
    CausalStamp stamp = story.history().causalIndex.newWholeStamp(author, epochSeconds, first);
    if (nearby != null) {
      nearby.onStamped(stamp);
    }
    return edits.isEmpty() ? stamp.covering(steps) : stamp;
  }
}
