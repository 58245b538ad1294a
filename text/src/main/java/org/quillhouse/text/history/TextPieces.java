package org.quillhouse.text.history;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.LongConsumer;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;

/// A text as the list of its pieces, in about four bytes each. The characters stay in their frozen
/// logs, so a text can be measured before it is copied, and sent without ever being copied whole.
/// One thread adds the pieces. After that any may read.
public final class TextPieces {
  private static final int BLOCK_BYTES = 64 << 10;
  private static final int MOST_PIECE_BYTES = 32;
  private static final int SLICE_BYTES = 64 << 10;

  /// For the string, what it is built in, and a reader's copy.
  private static final int LATIN1_STRING_BYTES_A_UNIT = 3;

  private static final int WIDE_STRING_BYTES_A_UNIT = 6;

  private interface Stretch {
    void take(Characters characters, int from, int to);
  }

  private final AuthorLogs logs;
  private final LongConsumer loan;
  private final long gatheringBytes;

  /// Each piece is its author, its distance from the end of the one before, and its length.
  private final List<ByteWriter> blocks = new ArrayList<>(List.of(new ByteWriter()));

  private int lastEnd;
  private long utf16Length;
  private long utf8Length;
  private boolean isLatin1 = true;

  /// @param loan is told how many bytes are needed in all, and throws if there is no such room
  /// @param gatheringBytes what the caller needs for as long as it adds pieces
  public TextPieces(AuthorLogs frozenLogs, LongConsumer loan, long gatheringBytes) {
    logs = frozenLogs;
    this.loan = loan;
    this.gatheringBytes = gatheringBytes;
  }

  /// Appends `count` characters of one [Piece], from the one with `key` on.
  public void add(long key, int count) {
    if (blocks.getLast().size() > BLOCK_BYTES - MOST_PIECE_BYTES) {
      loan.accept(gatheringBytes + piecesBytes() + BLOCK_BYTES);
      blocks.add(new ByteWriter());
      blocks.getLast().resize(BLOCK_BYTES);
    }
    int slot = Piece.slot(key);
    ByteWriter out = blocks.getLast();
    out.writeVarint(Piece.author(key));
    out.writeSigned(slot - lastEnd);
    out.writeVarint(count);
    lastEnd = slot + count;
    Characters characters = logs.get(Piece.author(key)).characters;
    utf16Length += characters.utf16Length(slot, lastEnd);
    utf8Length += characters.utf8Length(slot, lastEnd);
    isLatin1 &= characters.isLatin1(slot);
  }

  public long utf8Length() {
    return utf8Length;
  }

  /// They share the memory of the history that they were frozen from.
  public AuthorLogs frozenLogs() {
    return logs;
  }

  /// The memory that this keeps alive, if its story has left memory. O(authors).
  public long keptBytes() {
    return logs.sizeBytes();
  }

  /// Asks for room for a copy of this size.
  public void reserve(long bytes) {
    loan.accept(piecesBytes() + bytes);
  }

  public String text() {
    reserve(utf16Length * (isLatin1 ? LATIN1_STRING_BYTES_A_UNIT : WIDE_STRING_BYTES_A_UNIT));
    var text = new LongText();
    Stretch appending = text::append;
    for (var pieces = new Cursor(); pieces.hasNext(); ) {
      pieces.give(appending);
    }
    return text.join();
  }

  /// The UTF-8, in whole characters and about 64 KB at a time. Each slice is made when it is taken.
  public Iterator<byte[]> utf8Slices() {
    var pieces = new Cursor();
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return pieces.hasNext();
      }

      @Override
      public byte[] next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        var out = new ByteWriter();
        Stretch writing = (characters, from, to) -> characters.writeUtf8(from, to, out);
        while (pieces.hasNext() && out.size() < SLICE_BYTES) {
          pieces.give(writing);
        }
        return out.toBytes();
      }
    };
  }

  /// The memory that this takes beside its history.
  public long piecesBytes() {
    return (long) BLOCK_BYTES * (blocks.size() - 1) + blocks.getLast().capacity();
  }

  private final class Cursor {
    private int block;
    private ByteReader in = blocks.getFirst().readerAt(0);
    private int end;

    boolean hasNext() {
      return in.hasMore() || block + 1 < blocks.size();
    }

    void give(Stretch stretch) {
      if (!in.hasMore()) {
        in = blocks.get(++block).readerAt(0);
      }
      Characters characters = logs.get(in.readInt()).characters;
      int from = end + (int) in.readSigned();
      end = from + in.readInt();
      stretch.take(characters, from, end);
    }
  }
}
