package org.quillhouse.text.history;

import static org.quillhouse.text.edit.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.quillhouse.text.edit.AuthorInterner;
import org.quillhouse.text.edit.Edit;

/// The edits of one transaction that have arrived so far, from its first step and without a gap.
public final class PartialTransaction {
  /// The objects that keep an edit in memory, beyond its strings.
  private static final int OVERHEAD_BYTES = 64;

  private final List<Edit> parts = new ArrayList<>();
  private final AuthorInterner authors = new AuthorInterner();
  private int reached;
  private long sizeBytes;

  public PartialTransaction(Edit first) {
    checkArgument(first.transactionSteps() > 0, "the edit begins no transaction");
    append(first);
  }

  /// About the memory that `edit` takes while it waits, and the work that it brings afterwards.
  public static long bytesToKeep(Edit edit) {
    return OVERHEAD_BYTES + 2L * edit.weight();
  }

  public Edit first() {
    return parts.getFirst();
  }

  /// The number of the first step that has not arrived.
  public int reached() {
    return reached;
  }

  /// The number of the author's first step after the transaction.
  public int end() {
    return first().number() + first().transactionSteps();
  }

  public boolean isComplete() {
    return reached >= end();
  }

  public long sizeBytes() {
    return sizeBytes + authors.sizeBytes();
  }

  /// The last of them may run on past the transaction's end.
  public List<Edit> parts() {
    return Collections.unmodifiableList(parts);
  }

  /// Whether `edit`, which is by the same author, starts inside the transaction and leaves no gap.
  public boolean isContinuedBy(Edit edit) {
    return first().number() <= edit.number() && edit.number() <= reached && edit.number() < end();
  }

  /// Whether `edit`, which continues the transaction, has other content for a step that has
  /// arrived.
  public boolean differsFrom(Edit edit) {
    int low = 0;
    for (int high = parts.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (parts.get(middle).end() <= edit.number()) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return parts.subList(low, parts.size()).stream()
        .takeWhile(part -> part.number() < edit.end())
        .anyMatch(part -> {
          int from = Math.max(part.number(), edit.number());
          int to = Math.min(part.end(), edit.end());
          return !part.slice(from, to).equals(edit.slice(from, to));
        });
  }

  /// Keeps what is new of an edit that continues the transaction.
  public void add(Edit edit) {
    if (edit.end() > reached && !isComplete()) {
      append(edit.number() == reached ? edit : edit.slice(reached, edit.end()));
    }
  }

  private void append(Edit edit) {
    parts.add(authors.intern(edit));
    reached = edit.end();
    sizeBytes += bytesToKeep(edit);
  }
}
