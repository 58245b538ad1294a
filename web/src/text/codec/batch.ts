/**
 * A list of edits as bytes, on the wire and in storage. `docs/integrate/encoding.md` is the specification.
 * The row form is for live typing, and the packed form for pages.
 */
import { deflateRaw, Z_FINISH, Z_STREAM_END, ZStream, zlibInflate, zlibInflateInit2 } from "pako";
import { BASE_WEIGHT, type Edit, totalWeight } from "../edit/edit";
import type { EditRows } from "../edit/edit-rows";
import { MalformedError } from "../edit/preconditions";
import { AuthorTable } from "./author-table";
import { ByteReader } from "./byte-reader";
import { ByteWriter } from "./byte-writer";
import { type Columns, columnsFrom } from "./columns";
import { EditReader } from "./edit-reader";
import { EditWriter } from "./edit-writer";

const ROWS = 1;
const PACKED = 2;

/** Below this weight deflate's tables cost more than they save. */
const LEAST_PACKED_WEIGHT = 512;
/** Deflate cannot shrink anything more than this. */
const BEST_DEFLATE_RATIO = 1032;
/** What a packed batch may inflate to, for each unit of its weight. */
const INFLATED_BYTES_PER_WEIGHT = 4;
/** How zlib is asked for a window of 32 KiB and no header. */
const RAW_WINDOW_BITS = -15;

/** The row form. It spells out only the authors that are new to `table`, and adds them to it. */
export function encodeBatch(edits: readonly Edit[], table = new AuthorTable()): Uint8Array {
  const out = new ByteWriter().writeByte(ROWS).writeVarint(edits.length);
  write(
    edits,
    columnsFrom(() => out),
    table,
  );
  return out.toBytes();
}

/** The smallest form that stands alone. */
export function packBatch(edits: readonly Edit[]): Uint8Array {
  const weight = totalWeight(edits);
  if (weight < LEAST_PACKED_WEIGHT) return encodeBatch(edits);
  const columns = columnsFrom(() => new ByteWriter());
  write(edits, columns, new AuthorTable());
  const out = new ByteWriter().writeByte(PACKED).writeVarint(edits.length);
  const joined = new ByteWriter();
  for (const column of Object.values(columns)) {
    out.writeVarint(column.size);
    joined.writeRaw(column.toBytes());
  }
  // This happens with many long user names. A reader would refuse it as a decompression bomb.
  if (joined.size > INFLATED_BYTES_PER_WEIGHT * weight) return encodeBatch(edits);
  return out.writeBytes(deflateRaw(joined.toBytes())).toBytes();
}

/**
 * Reads either form. The packed form does not use `table`, and an error leaves it unchanged.
 *
 * @throws MalformedError if the bytes are bad, or the edits weigh more than `maxWeight`
 */
export function decodeBatch(
  bytes: Uint8Array,
  maxWeight: number,
  table = new AuthorTable(),
): Edit[] {
  return decodeRows(bytes, maxWeight, table).edits();
}

/** Whether `batch` is in the packed form, which always stands alone. */
export function isPacked(batch: Uint8Array): boolean {
  return batch[0] === PACKED;
}

/** How many edits `batch` claims to have. @throws MalformedError if it ends too soon to say */
export function countOf(batch: Uint8Array): number {
  return new ByteReader(batch.subarray(1)).readInt();
}

/** As `decodeBatch`. The answer may refer to `bytes`. */
export function decodeRows(
  bytes: Uint8Array,
  maxWeight: number,
  table = new AuthorTable(),
): EditRows {
  const input = new ByteReader(bytes);
  const form = input.readByte();
  if (form !== ROWS && form !== PACKED) throw new MalformedError(`batch format ${form} is unknown`);
  const count = input.readInt();
  if (count * BASE_WEIGHT > maxWeight) throw tooHeavy(maxWeight);
  if (form === PACKED) return read(inflate(input, maxWeight), count, new AuthorTable(), maxWeight);
  const rows = columnsFrom(() => input);
  return read(rows, count, table, maxWeight);
}

function write(edits: readonly Edit[], columns: Columns<ByteWriter>, table: AuthorTable): void {
  const writer = new EditWriter(columns, table);
  for (const edit of edits) writer.write(edit);
}

function read(
  columns: Columns<ByteReader>,
  count: number,
  table: AuthorTable,
  maxWeight: number,
): EditRows {
  const authorsBefore = table.size;
  try {
    const reader = new EditReader(columns, table, count);
    const { rows } = reader;
    while (rows.length < count) {
      reader.read();
      if (rows.weight > maxWeight) throw tooHeavy(maxWeight);
    }
    for (const column of Object.values(columns)) column.expectEnd();
    return rows;
  } catch (cause) {
    table.truncate(authorsBefore);
    throw cause instanceof RangeError ? new MalformedError(cause.message, { cause }) : cause;
  }
}

function inflate(input: ByteReader, maxWeight: number): Columns<ByteReader> {
  const sizes = Object.values(columnsFrom(() => input.readInt()));
  const total = sizes.reduce((sum, size) => sum + size);
  const deflated = input.readBytes();
  input.expectEnd();
  if (total > Math.min(INFLATED_BYTES_PER_WEIGHT * maxWeight, 2 ** 30)) throw tooHeavy(maxWeight);
  if (total > BEST_DEFLATE_RATIO * deflated.length) {
    throw new MalformedError("the columns are shorter than stated");
  }
  const all = new ByteReader(inflateExactly(deflated, total));
  return columnsFrom(() => new ByteReader(all.readRaw(sizes.shift() as number)));
}

/** Nodes pass on a laptop's own bytes, so this is a port of the zlib with which they check them. */
function inflateExactly(deflated: Uint8Array, length: number): Uint8Array {
  const stream = new ZStream();
  zlibInflateInit2(stream, RAW_WINDOW_BITS);
  stream.input = deflated;
  stream.avail_in = deflated.length;
  // One spare byte reveals a stream that is too long, and lets a correct one reach its end.
  stream.output = new Uint8Array(length + 1);
  stream.avail_out = length + 1;
  const hasEnded = zlibInflate(stream, Z_FINISH) === Z_STREAM_END;
  if (!hasEnded || stream.total_out !== length || stream.avail_in > 0) {
    throw new MalformedError("the columns do not inflate to their stated length");
  }
  return stream.output;
}

function tooHeavy(maxWeight: number): MalformedError {
  return new MalformedError(`the edits weigh more than ${maxWeight}`);
}
