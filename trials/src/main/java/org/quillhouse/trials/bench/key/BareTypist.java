package org.quillhouse.trials.bench.key;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.Formats;
import org.quillhouse.sync.Receiver;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.ReplyCodec;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.text.codec.AuthorTable;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Side;
import org.quillhouse.text.history.Version;

/// The least that a node takes for a laptop: it has one story open and watches it on a standby,
/// offers each key at once, and reads only its acknowledgements.
final class BareTypist {
  private static final int SUBSCRIPTION = 1;

  /// Where all typists' replies wait, so that reading them is not counted as a node's work.
  static final class Unread {
    private final Queue<Line> lines = new ArrayDeque<>();
    private final Queue<byte[]> replies = new ArrayDeque<>();

    /// Returns how many there were.
    int readAll() {
      int count = replies.size();
      while (!replies.isEmpty()) {
        lines.remove().read(replies.remove());
      }
      return count;
    }
  }

  final String story;
  final Author author;
  int typed;
  int saved;

  private final Line own;
  private final Line standby;
  private final AuthorTable authors = new AuthorTable();

  BareTypist(String story, Author author, TurnNode node, TurnNode other, Unread unread) {
    this.story = story;
    this.author = author;
    own = new Line(node, unread);
    standby = new Line(other, unread);
    own.ask(new Request.Open(SUBSCRIPTION, story, Version.EMPTY));
    standby.ask(new Request.Watch(SUBSCRIPTION, story, node.name));
  }

  /// Types after its own last key.
  void goOn() {
    offer(new Edit.Insert(author, typed, null, new Id(author, typed - 1), Side.RIGHT, "b"));
  }

  /// Types after the last saved key of `colleague`, or else at the start.
  void beginBurst(BareTypist colleague) {
    Id seen =
        colleague != this && colleague.saved > 0
            ? new Id(colleague.author, colleague.saved - 1)
            : null;
    var stamp =
        new CausalStamp(own.node.epochMillis() / 1_000, seen == null ? List.of() : List.of(seen));
    offer(new Edit.Insert(author, typed, stamp, seen, Side.RIGHT, "a"));
  }

  void ping() {
    own.ask(new Request.Ping(1));
    standby.ask(new Request.Ping(1));
  }

  private void offer(Edit key) {
    typed++;
    own.ask(new Request.Offer(SUBSCRIPTION, false, Batch.encode(List.of(key), authors)));
  }

  /// One connection, as its node sees it.
  private final class Line implements Connection {
    private final TurnNode node;
    private final Unread unread;
    private final Receiver receiver;

    private Line(TurnNode node, Unread unread) {
      this.node = node;
      this.unread = unread;
      receiver = node.node.acceptLaptop(this);
      ask(new Request.Hello(Formats.PROTOCOL, author.user()));
    }

    private void read(byte[] reply) {
      switch (ReplyCodec.decode(reply)) {
        case Reply.Saved acknowledged -> saved = acknowledged.acks().getFirst().count();
        case Reply.Chunk _ -> ask(new Request.More(SUBSCRIPTION));
        case Reply.Refused refusal -> throw new IllegalStateException(refusal.reason());
        default -> {}
      }
    }

    private void ask(Request request) {
      node.deliver(receiver, RequestCodec.encode(request));
    }

    @Override
    public void send(byte[] message) {
      unread.lines.add(this);
      unread.replies.add(message);
    }

    @Override
    public long queuedBytes() {
      return 0;
    }

    @Override
    public void close() {
      throw new IllegalStateException("a node hung up on " + author.user());
    }
  }
}
