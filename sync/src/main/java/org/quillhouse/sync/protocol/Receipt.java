package org.quillhouse.sync.protocol;

import java.util.ArrayList;
import java.util.List;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.history.Version;

/// A cluster's word that it saved the first `count` steps of `author`, with the content that it
/// delivered (R8). Only nodes can make or check the `tag`.
public record Receipt(long issuer, Author author, int count, long tag) {
  /// The receipts that came with a batch. Its `tags` are in the order of its authors.
  ///
  /// @param ends how far the batch takes each author
  public static List<Receipt> allOf(long issuer, Version ends, List<Long> tags) {
    if (tags.isEmpty()) {
      return List.of();
    }
    if (tags.size() != ends.size()) {
      throw new MalformedException("not one tag for each author");
    }
    var all = new ArrayList<Receipt>(tags.size());
    ends.forEach((author, end) -> all.add(new Receipt(issuer, author, end, tags.get(all.size()))));
    return all;
  }

  public static void write(ByteWriter out, Receipt receipt) {
    out.writeLong(receipt.issuer);
    out.writeAuthor(receipt.author);
    out.writeVarint(receipt.count);
    out.writeLong(receipt.tag);
  }

  public static Receipt read(ByteReader in) {
    return new Receipt(in.readLong(), in.readAuthor(), in.readInt(), in.readLong());
  }
}
