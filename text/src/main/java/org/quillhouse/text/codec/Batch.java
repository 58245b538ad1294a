package org.quillhouse.text.codec;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// A list of edits as bytes, on the network and on disk. `docs/integrate/encoding.md` is the
/// specification.
///
/// The *row* form is for live typing, where a keystroke takes about seven bytes. The *packed* form
/// is for pages and snapshots. Decoding gives back exactly the list that was encoded.
public final class Batch {
  static final int ROWS = 1;
  private static final int PACKED = 2;

  /// Below this weight deflate's tables cost more than they save.
  private static final int LEAST_PACKED_WEIGHT = 512;

  /// A column this long pays for Huffman tables of its own.
  private static final int OWN_BLOCK_BYTES = 256;

  /// Deflate cannot shrink anything more than this.
  private static final int BEST_DEFLATE_RATIO = 1032;

  /// What a packed batch may inflate to, for each unit of its weight.
  private static final int INFLATED_BYTES_PER_WEIGHT = 4;

  private Batch() {}

  /// The row form, standing alone.
  public static byte[] encode(List<? extends Edit> edits) {
    return edits.size() <= RowScratch.MOST_EDITS
        ? RowScratch.get().encode(edits, null)
        : encode(edits, new AuthorTable());
  }

  /// The row form. It spells out only the authors that are new to `table`, and adds them to it.
  public static byte[] encode(List<? extends Edit> edits, AuthorTable table) {
    if (edits.size() <= RowScratch.MOST_EDITS) {
      return RowScratch.get().encode(edits, table);
    }
    var out = new ByteWriter();
    writeRows(edits, out, new EditWriter(Columns.allIn(out), table));
    return out.toBytes();
  }

  /// @param writer writes all its columns to `out`
  static void writeRows(List<? extends Edit> edits, ByteWriter out, EditWriter writer) {
    out.writeByte(ROWS);
    out.writeVarint(edits.size());
    for (int i = 0; i < edits.size(); i++) {
      writer.write(edits.get(i));
    }
  }

  /// The smallest form that stands alone.
  public static byte[] pack(List<? extends Edit> edits) {
    return weightOf(edits) < LEAST_PACKED_WEIGHT ? encode(edits) : seal(edits);
  }

  /// The packed form however few the edits are, unless a reader would refuse it.
  public static byte[] seal(List<? extends Edit> edits) {
    var columns = Columns.from(ByteWriter::new);
    edits.forEach(new EditWriter(columns, new AuthorTable())::write);
    long inflatedBytes = columns.inOrder().stream().mapToLong(ByteWriter::size).sum();
    if (inflatedBytes > INFLATED_BYTES_PER_WEIGHT * weightOf(edits)) {
      // The batch is mostly long user names. A reader would refuse it as a decompression bomb.
      return encode(edits);
    }
    var out = new ByteWriter();
    out.writeByte(PACKED);
    out.writeVarint(edits.size());
    columns.inOrder().forEach(column -> out.writeVarint(column.size()));
    out.writeBytes(deflate(columns));
    return out.toBytes();
  }

  /// Reads a batch that stands alone.
  ///
  /// @throws MalformedException if the bytes are bad, or the edits weigh more than `maxWeight`
  public static List<Edit> decode(byte[] bytes, int maxWeight) {
    return decodeAll(bytes, null, maxWeight);
  }

  /// Reads either form. The packed form does not use `table`, and an error leaves it unchanged.
  ///
  /// @throws MalformedException if the bytes are bad, or the edits weigh more than `maxWeight`
  public static List<Edit> decode(byte[] bytes, AuthorTable table, int maxWeight) {
    return decodeAll(bytes, table, maxWeight);
  }

  /// Like [#decode(byte[], AuthorTable, int)], but leaves out each edit that ends within the steps
  /// that `known` counts for its author. It makes no objects of those that are plain typing.
  public static List<Edit> decodeNews(
      byte[] bytes, AuthorTable table, int maxWeight, ToIntFunction<Author> known) {
    var news = new ArrayList<Edit>(0);
    decodeEach(
        bytes,
        table,
        maxWeight,
        in -> {
          int count = known.applyAsInt(in.table().get(in.author()));
          if (in.skipIfWithin(count)) {
            return Edit.BASE_WEIGHT;
          }
          Edit edit = in.edit();
          if (edit.end() > count) {
            news.add(edit);
          }
          return edit.weight();
        });
    return news;
  }

  private static List<Edit> decodeAll(byte[] bytes, @Nullable AuthorTable table, int maxWeight) {
    var edits = new ArrayList<Edit>(1);
    decodeEach(
        bytes,
        table,
        maxWeight,
        in -> {
          Edit edit = in.edit();
          edits.add(edit);
          return edit.weight();
        });
    return edits;
  }

  private static void decodeEach(
      byte[] bytes, @Nullable AuthorTable table, int maxWeight, Taker each) {
    if (bytes.length <= RowScratch.MOST_BYTES) {
      RowScratch.get().decode(bytes, table, maxWeight, each);
    } else {
      decode(bytes, table == null ? new AuthorTable() : table, maxWeight, each);
    }
  }

  /// Consumes a batch's edits one at a time, and need not make an object of each.
  public interface Taker {
    /// Takes the edit that `in` has advanced to, and returns its weight.
    int take(EditReader in);
  }

  /// Hands over each edit as it is read, so `each` may have had some when an error is found.
  public static void decode(byte[] bytes, AuthorTable table, int maxWeight, Taker each) {
    var in = new ByteReader(bytes);
    decode(in, new EditReader(Columns.allIn(in), table), maxWeight, each);
  }

  /// @param rows reads all its columns from `in`
  static void decode(ByteReader in, EditReader rows, int maxWeight, Taker each) {
    AuthorTable table = rows.table();
    int form = in.readByte();
    if (form != ROWS && form != PACKED) {
      throw new MalformedException("batch format " + form + " is unknown");
    }
    int count = in.readInt();
    if (count > maxWeight / Edit.BASE_WEIGHT) {
      throw tooHeavy(maxWeight);
    }
    int authorsBefore = table.size();
    try {
      if (form == ROWS) {
        read(rows, count, maxWeight, each);
      } else {
        Columns<ByteReader> columns = inflate(in, maxWeight);
        read(new EditReader(columns, new AuthorTable()), count, maxWeight, each);
        columns.inOrder().forEach(ByteReader::expectEnd);
      }
      in.expectEnd();
    } catch (MalformedException | IllegalArgumentException e) {
      table.truncate(authorsBefore);
      throw new MalformedException("bad batch: " + e.getMessage(), e);
    }
  }

  /// Whether `batch` is in the packed form, which always stands alone.
  public static boolean isPacked(byte[] batch) {
    return batch.length > 0 && batch[0] == PACKED;
  }

  /// How many edits `batch` says that it has.
  public static int countOf(byte[] batch) {
    var in = new ByteReader(batch);
    in.readByte();
    return in.readInt();
  }

  /// About the memory that it takes to make a batch's edits into a text, from its first bytes.
  public static long bytesToBuild(byte[] batch) {
    var in = new ByteReader(batch);
    int form = in.readByte();
    long edits = in.readInt();
    long plainBytes =
        form == PACKED
            ? Columns.from(in::readInt).inOrder().stream().mapToLong(size -> size).sum()
            : batch.length;
    return 4 * plainBytes + 60 * edits;
  }

  private static long weightOf(List<? extends Edit> edits) {
    return edits.stream().mapToLong(Edit::weight).sum();
  }

  private static void read(EditReader reader, int count, int maxWeight, Taker each) {
    long weight = 0;
    for (int done = 0; done < count; done++) {
      reader.advance();
      weight += each.take(reader);
      if (weight > maxWeight) {
        throw tooHeavy(maxWeight);
      }
    }
  }

  private static byte[] deflate(Columns<ByteWriter> columns) {
    var out = new ByteWriter();
    var chunk = new byte[16 * 1024];
    try (var deflater = new Deflater(Deflater.DEFAULT_COMPRESSION, true)) {
      for (ByteWriter column : columns.inOrder()) {
        boolean isLong = column.size() >= OWN_BLOCK_BYTES;
        deflater.setStrategy(isLong ? strategyFor(column, columns) : Deflater.DEFAULT_STRATEGY);
        // A new strategy takes effect at the next call, which must bring no input.
        drain(deflater, Deflater.NO_FLUSH, chunk, out);
        deflater.setInput(column.toBytes());
        drain(deflater, isLong ? Deflater.SYNC_FLUSH : Deflater.NO_FLUSH, chunk, out);
      }
      deflater.finish();
      while (!deflater.finished()) {
        out.writeRaw(chunk, deflater.deflate(chunk));
      }
    }
    return out.toBytes();
  }

  /// Looking for repeats among scattered numbers takes time, and makes them larger. In the other
  /// columns only repeats of six bytes or more pay, which is what `FILTERED` keeps.
  private static int strategyFor(ByteWriter column, Columns<ByteWriter> columns) {
    boolean isScattered =
        column == columns.heads()
            || column == columns.authors()
            || column == columns.targetAuthors()
            || column == columns.sizes();
    return isScattered ? Deflater.HUFFMAN_ONLY : Deflater.FILTERED;
  }

  private static void drain(Deflater deflater, int flush, byte[] chunk, ByteWriter out) {
    int written;
    do {
      written = deflater.deflate(chunk, 0, chunk.length, flush);
      out.writeRaw(chunk, written);
    } while (written == chunk.length || !deflater.needsInput());
  }

  private static Columns<ByteReader> inflate(ByteReader in, int maxWeight) {
    List<Integer> sizes = Columns.from(in::readInt).inOrder();
    long total = sizes.stream().mapToLong(size -> size).sum();
    ByteBuffer deflated = in.readView(in.readInt());
    if (total > Math.min((long) INFLATED_BYTES_PER_WEIGHT * maxWeight, 1 << 30)) {
      throw tooHeavy(maxWeight);
    }
    if (total > (long) BEST_DEFLATE_RATIO * deflated.remaining()) {
      throw new MalformedException("the columns are shorter than stated");
    }
    // Spare bytes reveal a stream that is too long, and let a correct one reach its end.
    var inflated = new byte[(int) total + Long.BYTES];
    try (var inflater = new Inflater(true)) {
      inflater.setInput(deflated);
      if (inflater.inflate(inflated) != total
          || !inflater.finished()
          || inflater.getRemaining() > 0) {
        throw new MalformedException("the columns are not as long as stated");
      }
    } catch (DataFormatException e) {
      throw new MalformedException("the columns do not inflate", e);
    }
    var all = new ByteReader(inflated);
    var size = sizes.iterator();
    return Columns.from(() -> all.readSection(size.next()));
  }

  private static MalformedException tooHeavy(int maxWeight) {
    return new MalformedException("the edits weigh more than " + maxWeight);
  }
}
