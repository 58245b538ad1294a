package org.quillhouse.text.codec;

import java.util.List;
import java.util.function.Supplier;

/// Where each part of an edit is written or read. The packed form keeps like with like, which
/// deflates well; in the row form all of these are one and the same stream.
record Columns<T>(
    T heads,
    T newAuthors,
    T authors,
    T numbers,
    T times,
    T sawAuthors,
    T sawSteps,
    T targetAuthors,
    T targetSteps,
    T sizes,
    T text) {

  /// Calls `next` once for each column, in their order in the encoding.
  static <T> Columns<T> from(Supplier<T> next) {
    return new Columns<>(
        next.get(),
        next.get(),
        next.get(),
        next.get(),
        next.get(),
        next.get(),
        next.get(),
        next.get(),
        next.get(),
        next.get(),
        next.get());
  }

  static <T> Columns<T> allIn(T stream) {
    return new Columns<>(
        stream, stream, stream, stream, stream, stream, stream, stream, stream, stream, stream);
  }

  List<T> inOrder() {
    return List.of(
        heads,
        newAuthors,
        authors,
        numbers,
        times,
        sawAuthors,
        sawSteps,
        targetAuthors,
        targetSteps,
        sizes,
        text);
  }
}
