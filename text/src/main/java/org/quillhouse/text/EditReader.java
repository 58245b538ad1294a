package org.quillhouse.text;

import static org.quillhouse.text.Checks.checkArgument;

import java.util.List;

/// Reads the edits of one batch, as the mirror of [EditWriter]. What the edits' own constructors
/// refuse comes out as `IllegalArgumentException`, which [Batch] translates.
final class EditReader {
  private final Columns<ByteReader> in;
  private final AuthorTable table;
  private final NextSteps next = new NextSteps();
  private int author = -1;
  private int lastStamper = -1;
  private long lastSeconds;

  EditReader(Columns<ByteReader> in, AuthorTable table) {
    this.in = in;
    this.table = table;
  }

  Edit read() {
    int head = in.heads().readByte();
    if ((head & Head.SAME_AUTHOR) == 0) {
      author = readAuthor(in.authors());
    }
    checkArgument(author >= 0, "the first edit has no author");
    Author by = table.get(author);
    int number = (head & Head.NEXT_NUMBER) != 0 ? next.get(author) : in.numbers().readInt();
    Stamp stamp = (head & Head.STAMPED) != 0 ? readStamp() : null;
    int kind = head & Head.KIND;
    Edit edit =
        switch (kind) {
          case Head.FIELD ->
              new Edit.Field(by, number, stamp, in.text().readString(), in.text().readString());
          case Head.SIGN_OFF -> new Edit.SignOff(by, number, stamp, in.text().readString());
          case Head.DELETE_FORWARD, Head.DELETE_BACKWARD -> {
            Id last = readTarget(head, number);
            int to = last.number() + 1;
            var target = new IdRange(last.author(), to - readSize(head), to);
            yield new Edit.Delete(by, number, stamp, target, kind == Head.DELETE_BACKWARD);
          }
          default -> {
            Id parent =
                kind == Head.AT_ROOT
                    ? null
                    : kind == Head.CONTINUE ? new Id(by, number - 1) : readTarget(head, number);
            Side side = kind == Head.LEFT_OF ? Side.LEFT : Side.RIGHT;
            String text = in.text().readUtf8(readSize(head));
            yield new Edit.Insert(by, number, stamp, parent, side, text);
          }
        };
    next.set(author, edit.end());
    return edit;
  }

  private Stamp readStamp() {
    lastSeconds += in.times().readSigned();
    int shape = in.sawAuthors().readByte();
    var saw = new Id[shape / 2];
    for (int i = 0; i < saw.length; i++) {
      int owner = i == 0 && shape % 2 == 1 ? lastStamper : readAuthor(in.sawAuthors());
      checkArgument(owner >= 0, "the first stamp follows another");
      saw[i] = readStep(in.sawSteps(), owner);
    }
    lastStamper = author;
    return new Stamp(lastSeconds, List.of(saw));
  }

  private Id readTarget(int head, int number) {
    return (head & Head.OWN_TARGET) != 0
        ? new Id(table.get(author), number - 1 - in.targetSteps().readInt())
        : readStep(in.targetSteps(), readAuthor(in.targetAuthors()));
  }

  private int readAuthor(ByteReader column) {
    int number = column.readInt();
    checkArgument(number <= table.size(), "an author is not in the table");
    if (number == table.size()) {
      table.add(in.newAuthors().readAuthor());
    }
    return number;
  }

  private Id readStep(ByteReader column, int owner) {
    int ownersNext = next.get(owner);
    int value = column.readInt();
    return new Id(table.get(owner), value < ownersNext ? ownersNext - 1 - value : value);
  }

  private int readSize(int head) {
    return (head & Head.SIZE_ONE) != 0 ? 1 : in.sizes().readInt();
  }
}
