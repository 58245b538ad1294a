package org.quillhouse.node.put;

import org.quillhouse.text.edit.Author;

/// An entry in the ledger of one text's turns: the write by `author` goes next.
///
/// @param cluster the issuer of the cluster that gave the turn, since backups copy ledgers too
/// @param untilMillis the time of day until which others wait for the write before they cancel it
record WriteTurn(long cluster, long untilMillis, Author author) {
  static WriteTurn parse(String entry) {
    String[] words = entry.split(" ", 4);
    return new WriteTurn(
        Long.parseLong(words[0]),
        Long.parseLong(words[1]),
        new Author(words[3], Long.parseLong(words[2])));
  }

  String spelled() {
    return cluster + " " + untilMillis + " " + author.nonce() + " " + author.user();
  }
}
