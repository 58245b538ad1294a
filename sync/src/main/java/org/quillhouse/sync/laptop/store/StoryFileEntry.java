package org.quillhouse.sync.laptop.store;

import java.util.List;
import org.quillhouse.sync.Formats;
import org.quillhouse.sync.protocol.Receipt;
import org.quillhouse.sync.protocol.ValueCodecs;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.history.Version;

/// One thing that happened to a laptop's replica of a story. Replaying a file's entries in order
/// gives the replica back, and so does replaying any prefix, as it then was.
///
/// Batches are kept as they came, so that receiving costs a copy of a few bytes and no encoding.
sealed interface StoryFileEntry {
  /// Opens every file.
  record Format(int version) implements StoryFileEntry {
    static final Format CURRENT = new Format(Formats.LAPTOP_FOLDER.newest());
  }

  /// A standalone batch: a chunk from a node, or a page of a compacted file.
  record Page(byte[] batch) implements StoryFileEntry {}

  /// The replica has once been whole, and is no longer just part of a download.
  record Whole() implements StoryFileEntry {}

  /// Starts the table that the [Streamed] entries after it use and add to.
  record Table(List<Author> authors) implements StoryFileEntry {}

  /// A batch of live edits from a node, encoded with the last [Table].
  record Streamed(byte[] batch) implements StoryFileEntry {}

  /// The laptop's own next edit, as a standalone batch.
  record Typed(byte[] batch) implements StoryFileEntry {}

  /// The laptop's own edits are saved up to this one.
  record Saved(long edit) implements StoryFileEntry {}

  /// Stands in a compacted file for the numbering of its [Typed] and [Saved] entries.
  record Numbering(long saved, List<UnsavedEdits.Steps> unsaved) implements StoryFileEntry {}

  /// The laptop's own edits from this one on were withdrawn, and made again by `author`.
  ///
  /// @param batch standalone
  record Rebased(long edit, Author author, byte[] batch) implements StoryFileEntry {}

  /// The cluster has lost steps of the user's. Nothing is saved until it has acknowledged these
  /// counts. They replace any before.
  record Owed(Version counts) implements StoryFileEntry {}

  /// Only release 0.1 wrote this. After a restore it took out the steps from `withdrawn` on, and
  /// `author` made `batch` in their place.
  ///
  /// @param batch standalone
  record Recovered(List<Id> withdrawn, Author author, byte[] batch) implements StoryFileEntry {}

  /// A release up to 0.3.0 stored the laptop's own edits up to this one. In a file that such a
  /// release began, all of them are inherited until this entry comes.
  record Inherited(long edit) implements StoryFileEntry {}

  /// Receipts for the edits before it. It ends the frame that holds them.
  record Receipted(List<Receipt> receipts) implements StoryFileEntry {}

  static void write(ByteWriter out, StoryFileEntry entry) {
    switch (entry) {
      case Receipted(var receipts) -> {
        out.writeByte(12);
        ValueCodecs.writeList(out, receipts, Receipt::write);
      }
      case Inherited(long edit) -> {
        out.writeByte(13);
        out.writeVarint(edit);
      }
      case Owed(Version counts) -> {
        out.writeByte(10);
        counts.write(out);
      }
      case Recovered(var withdrawn, Author author, byte[] batch) -> {
        out.writeByte(11);
        ValueCodecs.writeList(out, withdrawn, ValueCodecs::writeId);
        out.writeAuthor(author);
        out.writeBytes(batch);
      }
      case Streamed(byte[] batch) -> writeBatch(out, 5, batch);
      case Typed(byte[] batch) -> writeBatch(out, 6, batch);
      case Page(byte[] batch) -> writeBatch(out, 2, batch);
      case Format(int version) -> {
        out.writeByte(1);
        out.writeVarint(version);
      }
      case Whole _ -> out.writeByte(3);
      case Table(var authors) -> {
        out.writeByte(4);
        ValueCodecs.writeList(out, authors, ByteWriter::writeAuthor);
      }
      case Saved(long edit) -> {
        out.writeByte(7);
        out.writeVarint(edit);
      }
      case Numbering(long saved, var unsaved) -> {
        out.writeByte(8);
        out.writeVarint(saved);
        ValueCodecs.writeList(out, unsaved, StoryFileEntry::writeSteps);
      }
      case Rebased(long edit, Author author, byte[] batch) -> {
        out.writeByte(9);
        out.writeVarint(edit);
        out.writeAuthor(author);
        out.writeBytes(batch);
      }
    }
  }

  static StoryFileEntry read(ByteReader in) {
    int kind = in.readByte();
    return switch (kind) {
      case 1 -> new Format(in.readInt());
      case 2 -> new Page(in.readBytes());
      case 3 -> new Whole();
      case 4 -> new Table(ValueCodecs.readList(in, ByteReader::readAuthor));
      case 5 -> new Streamed(in.readBytes());
      case 6 -> new Typed(in.readBytes());
      case 7 -> new Saved(in.readVarint());
      case 8 -> new Numbering(in.readVarint(), ValueCodecs.readList(in, StoryFileEntry::readSteps));
      case 9 -> new Rebased(in.readVarint(), in.readAuthor(), in.readBytes());
      case 10 -> new Owed(Version.read(in));
      case 11 ->
          new Recovered(
              ValueCodecs.readList(in, ValueCodecs::readId), in.readAuthor(), in.readBytes());
      case 12 -> new Receipted(ValueCodecs.readList(in, Receipt::read));
      case 13 -> new Inherited(in.readVarint());
      default -> throw new MalformedException("unknown kind of entry: " + kind);
    };
  }

  private static void writeBatch(ByteWriter out, int kind, byte[] batch) {
    out.writeByte(kind);
    out.writeBytes(batch);
  }

  private static void writeSteps(ByteWriter out, UnsavedEdits.Steps steps) {
    out.writeAuthor(steps.author());
    out.writeVarint(steps.from());
    out.writeVarint(steps.to());
  }

  private static UnsavedEdits.Steps readSteps(ByteReader in) {
    return new UnsavedEdits.Steps(in.readAuthor(), in.readInt(), in.readInt());
  }
}
