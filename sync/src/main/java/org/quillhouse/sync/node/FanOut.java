package org.quillhouse.sync.node;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.quillhouse.sync.wire.Reply;
import org.quillhouse.text.AuthorTable;
import org.quillhouse.text.Batch;
import org.quillhouse.text.Edit;

/// Sends a story's newly saved edits to readers that have caught up, encoding each batch once.
///
/// The cost of a send is a write for each reader, whatever it holds. So after each send comes a
/// rest in proportion to the readers, during which edits gather. A quiet story or a small audience
/// never waits.
final class FanOut {
  private static final int READERS_PER_MILLI_OF_REST = 10;
  private static final int MAX_REST_MILLIS = 8;

  private final Node node;
  private final Set<Link> readers = new LinkedHashSet<>();
  private final List<Edit> unsent = new ArrayList<>();
  private final Alarm sending;
  private AuthorTable authors = new AuthorTable();
  private long restUntilMillis;

  FanOut(Node node) {
    this.node = node;
    this.sending = new Alarm(node.clock, this::send);
  }

  void add(Link reader) {
    readers.add(reader);
    reader.send(new Reply.Live(reader.id, authors.authors()));
  }

  void remove(Link reader) {
    if (readers.remove(reader) && readers.isEmpty()) {
      unsent.clear();
      authors = new AuthorTable();
    }
  }

  void publish(Edit edit) {
    if (readers.isEmpty()) {
      return;
    }
    if (unsent.isEmpty()) {
      sending.ringWithin(Math.max(0, restUntilMillis - node.clock.nowMillis()));
    }
    unsent.add(edit);
  }

  private void send() {
    var slow = new LinkedHashSet<Link>();
    for (List<Edit> part : Batches.cut(unsent)) {
      byte[] batch = Batch.encode(part, authors);
      for (Link reader : readers) {
        if (!slow.contains(reader) && !reader.deliver(batch)) {
          slow.add(reader);
        }
      }
      node.meters.add(Meter.DELIVERIES_TOTAL, readers.size());
    }
    unsent.clear();
    restUntilMillis =
        node.clock.nowMillis()
            + Math.min(MAX_REST_MILLIS, readers.size() / READERS_PER_MILLI_OF_REST);

    // They catch up by version when they can, which costs this node no memory meanwhile.
    node.meters.add(Meter.SLOW_READERS_TOTAL, slow.size());
    slow.forEach(Link::reopen);
  }
}
