package org.quillhouse.node.put;

import java.util.List;
import org.quillhouse.node.api.WriteCount;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.ledger.Ledgers;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.sync.node.feature.StatementLog;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Section;

/// Tells a GET what its tag or its version must say of scripts' writes. It reads no ledger unless
/// one of those has changed nothing. For requests' threads, once they have read the story.
///
/// @param cluster the issuer of this cluster's tokens
public record WriteCounts(Ledgers ledgers, long cluster) implements WriteCount.Source {
  @Override
  public WriteCount countOf(String story, Section section, List<Edit.Field> fieldChanges)
      throws InterruptedException {
    return countOf(story, Part.of(section), fieldChanges);
  }

  WriteCount countOf(String story, Part part, List<Edit.Field> fieldChanges)
      throws InterruptedException {
    return logOf(story, part, StatementLog.USER, fieldChanges).count();
  }

  /// How many writes `user` has made to the body that no version of the story shows.
  public int unchangedBy(String user, String story, List<Edit.Field> fieldChanges)
      throws InterruptedException {
    return logOf(story, Part.BODY, user, fieldChanges).ownUnchanged();
  }

  List<Turn> turnsIn(String ledger) throws InterruptedException {
    try {
      return Turn.allIn(ledgers.read(ledger));
    } catch (CoreBusyException _) {
      throw HttpProblem.notNow("This node is too busy. Send the same request again.");
    }
  }

  private WriteLog logOf(String story, Part part, String user, List<Edit.Field> fieldChanges)
      throws InterruptedException {
    // A part's first ledger has no write that changed nothing.
    TurnLedgers later = number -> number == 0 ? List.of() : turnsIn(part.ledgerOf(story, number));
    return new WriteLog(part, user, WriteRecords.among(fieldChanges, part, user), cluster, later);
  }
}
