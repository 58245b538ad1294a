package org.quillhouse.sync;

import java.util.List;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.History;

/// The story's field in which scripts' writes leave the steps that are not text.
///
/// A write's first step *opens* it. Its author's next step *decides* it: that either begins its one
/// transaction, which has a *record* of the write, or *cancels* it. Only one content is ever saved
/// under an id (R5), so a write that was cancelled can never land. A write is named by the id of
/// its opening. An author makes one write at a time, all through one node.
public final class PutField {
  public static final String NAME = "put";

  /// A node answers a write within this time, and the homes then cancel it (R22).
  public static final int WRITE_MILLIS = 30_000;

  /// How an opening begins. `PutPrecondition` reads it.
  public static final String PRECONDITION = "replaces ";

  /// How the request in the record of a whole story's PUT begins.
  public static final String IMPORT = "import-";

  /// Release 0.3.0 stored this as the request of a write that it refused.
  private static final String WOKEN = "woken";

  private static final String CANCELLED = "cancelled";
  private static final String RECORD = "wrote ";

  private PutField() {}

  public static boolean isStep(Edit edit) {
    return edit instanceof Edit.Field field && field.name().equals(NAME);
  }

  /// Releases up to 0.4.0 opened any write but a PUT with the empty value, under a new author.
  public static boolean isOpening(Edit edit) {
    return edit instanceof Edit.Field step
        && step.name().equals(NAME)
        && (step.value().startsWith(PRECONDITION)
            || (step.number() == 0 && step.value().isEmpty()));
  }

  /// It is the same wherever it is made, so two nodes may cancel one write.
  public static Edit cancellationOf(Id write) {
    return new Edit.Field(write.author(), write.number() + 1, null, NAME, CANCELLED);
  }

  public static boolean isCancellation(Edit edit) {
    return decidesWrite(edit) && edit.equals(cancellationOf(writeDecidedBy(edit)));
  }

  /// Whether an edit that begins a transaction, or stands alone, begins or cancels a write. Two
  /// contents for this step are a race between nodes, and no sign of a cloned laptop.
  public static boolean decidesWrite(Edit edit) {
    return isStep(edit) && edit.number() > 0 && !isOpening(edit);
  }

  public static Id writeDecidedBy(Edit step) {
    return new Id(step.author(), step.number() - 1);
  }

  /// Whether it is the first step of a write's transaction.
  public static boolean beginsWrite(Edit edit) {
    return decidesWrite(edit) && !isCancellation(edit);
  }

  /// Whether a write that was refused can have left this stamped step: an opening or a waking.
  public static boolean mayBeOfRefusedWrite(Edit edit) {
    return edit instanceof Edit.Field step
        && step.name().equals(NAME)
        && (step.value().isEmpty()
            || step.value().startsWith(PRECONDITION)
            || step.value().endsWith(" " + WOKEN + " "));
  }

  /// Whether this stamped step is all that a write which changed nothing has left, or begins that.
  public static boolean isOfUnchangedWrite(Edit edit) {
    return edit instanceof Edit.Field step
        && isStep(step)
        && step.stamp() != null
        && (step.value().startsWith(newLedger(""))
            || (step.value().startsWith(RECORD) && step.stamp().transactionSteps() == 0));
  }

  /// The openings of the writes that have neither landed nor been cancelled.
  public static List<Edit> undecidedIn(History story) {
    return story.version().stream()
        .map(count -> story.firstEditOf(count.getKey(), count.getValue() - 1, count.getValue()))
        .filter(PutField::isOpening)
        .toList();
  }

  /// How the record of a write begins.
  ///
  /// @param part a section's name, or `fields`
  public static String recordPrefix(String part) {
    return RECORD + part + " ";
  }

  /// The step with which a write begins the next ledger of that part's turns.
  public static String newLedger(String part) {
    return "ledger " + part;
  }

  /// Whether it begins the transaction that made a whole story.
  public static boolean isImport(Edit edit) {
    return edit instanceof Edit.Field step
        && isStep(step)
        && step.value().startsWith(recordPrefix(Section.BODY.fieldName()) + IMPORT);
  }

  public static boolean isRecord(Edit.Field change, String part) {
    return change.name().equals(NAME) && change.value().startsWith(recordPrefix(part));
  }

  static boolean isRecord(Edit.Field change) {
    return change.name().equals(NAME) && change.value().startsWith(RECORD);
  }
}
