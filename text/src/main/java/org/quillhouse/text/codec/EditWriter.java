package org.quillhouse.text.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.edit.Side;

/// Writes the edits of one batch as `docs/integrate/encoding.md` describes. [EditReader] is its
/// mirror.
final class EditWriter {
  private final Columns<ByteWriter> out;
  private AuthorTable table;
  private final DeltaBases next = new DeltaBases(0);
  private int author = -1;
  private int lastStamper = -1;
  private long lastSeconds;

  EditWriter(Columns<ByteWriter> out, AuthorTable table) {
    this.out = out;
    this.table = table;
  }

  /// Forgets the last batch.
  void restart(AuthorTable nextTable) {
    table = nextTable;
    next.clear();
    author = -1;
    lastStamper = -1;
    lastSeconds = 0;
  }

  void write(Edit edit) {
    switch (edit) {
      case Edit.Insert insert -> writeInsert(insert);
      case Edit.Delete delete -> {
        IdRange target = delete.target();
        int kind = delete.backward() ? EditHeader.DELETE_BACKWARD : EditHeader.DELETE_FORWARD;
        writeStart(edit, kind | ownFlag(edit, target.author()) | sizeFlag(target.length()));
        writeTarget(edit, target.author(), target.to() - 1);
        writeSize(target.length());
      }
      case Edit.Field field -> {
        writeStart(edit, EditHeader.FIELD);
        out.text().writeString(field.name());
        out.text().writeString(field.value());
      }
      case Edit.SignOff signOff -> {
        writeStart(edit, EditHeader.SIGN_OFF);
        out.text().writeString(signOff.statement());
      }
      case Edit.Annotation annotation -> {
        writeStart(
            edit,
            EditHeader.FIELD
                | EditHeader.ANNOTATION
                | (annotation.privileged() ? EditHeader.PRIVILEGED : 0));
        out.text().writeString(annotation.body());
      }
    }
    next.set(author, edit.end());
  }

  private void writeInsert(Edit.Insert insert) {
    String text = insert.text();
    byte[] utf8 = ByteWriter.isShortAscii(text) ? null : text.getBytes(UTF_8);
    int size = utf8 == null ? text.length() : utf8.length;
    Id parent = insert.parent();
    Section root = insert.root();
    if (root != null && root != Section.BODY) {
      writeStart(insert, EditHeader.AT_ROOT | EditHeader.OTHER_ROOT | sizeFlag(size));
      out.targetSteps().writeVarint(root.number());
    } else if (parent == null || insert.continuesRun()) {
      writeStart(
          insert, (parent == null ? EditHeader.AT_ROOT : EditHeader.CONTINUE) | sizeFlag(size));
    } else {
      int kind = insert.side() == Side.LEFT ? EditHeader.LEFT_OF : EditHeader.RIGHT_OF;
      writeStart(insert, kind | ownFlag(insert, parent.author()) | sizeFlag(size));
      writeTarget(insert, parent.author(), parent.number());
    }
    writeSize(size);
    if (utf8 == null) {
      out.text().writeAscii(text);
    } else {
      out.text().writeRaw(utf8, size);
    }
  }

  private void writeStart(Edit edit, int head) {
    int previous = author;
    author = table.numberOf(edit.author());
    boolean isNext = edit.number() == next.get(author);
    CausalStamp stamp = edit.stamp();
    out.heads()
        .writeByte(
            head
                | (stamp != null ? EditHeader.STAMPED : 0)
                | (author == previous ? EditHeader.SAME_AUTHOR : 0)
                | (isNext ? EditHeader.NEXT_NUMBER : 0));
    if (author != previous) {
      writeAuthor(out.authors(), author, edit.author());
    }
    if (!isNext) {
      out.numbers().writeVarint(edit.number());
    }
    if (stamp != null) {
      writeStamp(stamp, edit);
    }
  }

  private void writeStamp(CausalStamp stamp, Edit edit) {
    List<Id> saw = stamp.saw();
    boolean followsLast = !saw.isEmpty() && table.numberOf(saw.getFirst().author()) == lastStamper;
    out.times().writeSigned(stamp.epochSeconds() - lastSeconds);
    int steps = stamp.transactionSteps();
    int transaction =
        steps == 0
            ? 0
            : steps == edit.length()
                ? EditHeader.EDIT_IS_TRANSACTION
                : EditHeader.COUNTED_TRANSACTION;
    out.sawAuthors()
        .writeByte(
            2 * saw.size() | (followsLast ? EditHeader.FOLLOWS_LAST_STAMP : 0) | transaction);
    if (transaction == EditHeader.COUNTED_TRANSACTION) {
      out.sizes().writeVarint(steps);
    }
    for (int i = 0; i < saw.size(); i++) {
      Id seen = saw.get(i);
      int number = table.numberOf(seen.author());
      if (i > 0 || !followsLast) {
        writeAuthor(out.sawAuthors(), number, seen.author());
      }
      writeStep(out.sawSteps(), number, seen.number());
    }
    lastSeconds = stamp.epochSeconds();
    lastStamper = author;
  }

  private void writeTarget(Edit edit, Author owner, int step) {
    if (owner.equals(edit.author())) {
      out.targetSteps().writeVarint(edit.number() - 1L - step);
    } else {
      int number = table.numberOf(owner);
      writeAuthor(out.targetAuthors(), number, owner);
      writeStep(out.targetSteps(), number, step);
    }
  }

  private void writeAuthor(ByteWriter column, int number, Author named) {
    column.writeVarint(number);
    if (number == table.size()) {
      out.newAuthors().writeAuthor(named);
      table.add(named);
    }
  }

  /// Steps before the owner's next count down from it, and the others stand for themselves.
  private void writeStep(ByteWriter column, int owner, int step) {
    int ownersNext = next.get(owner);
    column.writeVarint(step < ownersNext ? ownersNext - 1 - step : step);
  }

  private void writeSize(int size) {
    if (size != 1) {
      out.sizes().writeVarint(size);
    }
  }

  private static int ownFlag(Edit edit, Author owner) {
    return owner.equals(edit.author()) ? EditHeader.OWN_TARGET : 0;
  }

  private static int sizeFlag(int size) {
    return size == 1 ? EditHeader.SIZE_ONE : 0;
  }
}
