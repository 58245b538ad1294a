package org.quillhouse.sync.node;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.quillhouse.sync.node.access.LostList;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.sync.node.feature.StatementLog;
import org.quillhouse.text.edit.Edit;

/// Saves each [LostList] once, though its laptop brings it at every opening.
record LostListNotes(StatementLog log) implements LostList.Recorder {
  /// For one user, story and loss. An honest laptop has one, and an altered one any number.
  private static final int MAX_CLAIMS = 8;

  @Override
  public void record(
      String story, LostList note, BooleanSupplier mayWrite, Consumer<Boolean> isSaved) {
    log.read(
        LostList.notesOf(story),
        read -> {
          switch (read) {
            case ReadResult.Found<List<Edit.SignOff>>(var statements) ->
                add(story, note, LostList.allIn(statements), mayWrite, isSaved);
            case ReadResult.NoSuchStory<List<Edit.SignOff>> _ ->
                add(story, note, List.of(), mayWrite, isSaved);
            case ReadResult.NotNow<List<Edit.SignOff>> _ -> isSaved.accept(false);
          }
        });
  }

  private void add(
      String story,
      LostList note,
      List<LostList> saved,
      BooleanSupplier mayWrite,
      Consumer<Boolean> isSaved) {
    List<LostList> theirs = saved.stream().filter(it -> it.by().equals(note.by())).toList();
    String statement = note.statement();
    if (theirs.stream().anyMatch(it -> isRepeat(note, it))) {
      isSaved.accept(true);
    } else if (isOverLimit(note, theirs)
        || !Edit.SignOff.isValid(statement)
        || !mayWrite.getAsBoolean()) {
      isSaved.accept(false);
    } else {
      log.append(LostList.notesOf(story), statement, isSaved);
    }
  }

  private static boolean isRepeat(LostList note, LostList earlier) {
    return switch (note) {
      case LostList.Returned now ->
          earlier instanceof LostList.Returned then
              && then.ids().containsAll(now.ids())
              && then.stood().equals(now.stood());
      case LostList.Claimed now ->
          earlier instanceof LostList.Claimed then && then.digest() == now.digest();
    };
  }

  private static boolean isOverLimit(LostList note, List<LostList> theirs) {
    return note instanceof LostList.Claimed claim
        && theirs.stream()
                .filter(
                    it -> it instanceof LostList.Claimed other && other.loss().equals(claim.loss()))
                .count()
            >= MAX_CLAIMS;
  }
}
