package org.quillhouse.sync.node;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.Receiver;
import org.quillhouse.sync.quota.Limit;
import org.quillhouse.sync.wire.Replies;
import org.quillhouse.sync.wire.Reply;
import org.quillhouse.sync.wire.Request;
import org.quillhouse.sync.wire.Requests;
import org.quillhouse.sync.wire.Wire;
import org.quillhouse.text.Budget;
import org.quillhouse.text.Edit;
import org.quillhouse.text.MalformedException;

/// A connection that this node has accepted, and the links on it. Whatever it costs in memory is
/// bounded, and is given back when it ends.
abstract sealed class Session implements Receiver permits LaptopSession, NodeSession {
  /// What is queued beyond `behindBytes` is only small replies, unless the other end is hostile.
  private static final int HANG_UP_FACTOR = 4;

  Budget holdBudget;
  protected final Node node;
  protected final Connection connection;
  private final long behindBytes;
  private final Map<Integer, Link> links = new LinkedHashMap<>();
  private long silentMillis;
  private long lastSentMillis;
  private boolean overflowed;
  private boolean closed;

  Session(Node node, Connection connection, Budget holdBudget, long behindBytes) {
    this.node = node;
    this.connection = connection;
    this.holdBudget = holdBudget;
    this.behindBytes = behindBytes;
  }

  /// The laptop's user, or the node's name.
  abstract String caller();

  /// Says whether the edits may be taken in, and if not refuses them on `link`.
  abstract boolean mayOffer(Link link, List<Edit> edits);

  // The rest of these count what the caller uses. Other nodes are trusted, and have no quotas.

  /// Counts work done for the caller, in the units of an edit's weight.
  void charge(long weight) {}

  void chargeTime(long millis) {}

  /// Counts a new edit, which will stay on three disks.
  void chargeWritten(Edit edit) {}

  /// The rate that the caller has exceeded, if any.
  @Nullable Limit overdrawn() {
    return null;
  }

  /// Asks for memory that a link needs for what the caller has sent.
  boolean tryKeep(long bytes) {
    return true;
  }

  void release(long keptBytes) {}

  /// Whether this much more may wait for the caller to read it.
  boolean hasRoomFor(long bytes) {
    return true;
  }

  /// The same for a reply that cannot wait, so that the connection ends if the answer is no.
  protected boolean mayQueue(int bytes) {
    return connection.queuedBytes() <= HANG_UP_FACTOR * behindBytes;
  }

  /// Says whether a new link may go ahead, and if not declines it.
  protected boolean admit(Link link) {
    return true;
  }

  protected void load(Link link) {
    link.load(() -> {});
  }

  /// Says whether the caller's next message is to be read, and if not ends the session.
  protected boolean isListening() {
    return true;
  }

  protected void onRemoved(Link link) {}

  protected void onEnded() {}

  protected abstract void onRequest(Request request, int bytes);

  /// @param silentMillis since the last message from the other end
  protected abstract void onTick(long silentMillis);

  @Override
  public final void onMessage(byte[] message) {
    if (!closed && isListening()) {
      silentMillis = 0;
      guard(() -> onRequest(Requests.decode(message), message.length));
    }
  }

  @Override
  public final void onClosed() {
    close();
  }

  /// Runs work on the caller's input, and ends the session if that proves malformed.
  final void guard(Runnable work) {
    long startMillis = node.clock.nowMillis();
    try {
      work.run();
    } catch (MalformedException e) {
      node.meters.count(Meter.BAD_MESSAGES_TOTAL);
      reject(false, "bad message: " + e.getMessage());
    }
    // Most work sees no tick of the clock and some sees a whole one, which is right on average.
    long millis = node.clock.nowMillis() - startMillis;
    if (millis > 0) {
      chargeTime(millis);
    }
  }

  final void tick(long elapsedMillis) {
    silentMillis += elapsedMillis;
    if (overflowed) {
      close();
    } else {
      onTick(silentMillis);
    }
  }

  final void send(Reply reply) {
    send(reply, true);
  }

  final void send(Reply reply, boolean hurried) {
    send(Replies.encode(reply), hurried);
  }

  /// On overflow nothing more is sent, so the stream ends without a gap. The close waits for the
  /// next tick, because the sender may be going through a list that this session's links are on.
  final void send(byte[] reply, boolean hurried) {
    lastSentMillis = node.clock.nowMillis();
    if (closed || overflowed) {
      return;
    }
    if (!mayQueue(reply.length)) {
      overflowed = true;
    } else if (hurried) {
      connection.send(reply);
    } else {
      connection.sendUnhurried(reply);
    }
  }

  final boolean isBehind() {
    return connection.queuedBytes() > behindBytes;
  }

  final void remove(Link link) {
    links.remove(link.id);
    onRemoved(link);
  }

  final void reject(boolean retryable, String reason) {
    send(new Reply.Rejected(retryable, reason));
    close();
  }

  final void close() {
    if (!closed) {
      closed = true;
      connection.close();
      List.copyOf(links.values()).forEach(Link::close);
      node.sessions.remove(this);
      onEnded();
    }
  }

  protected final Collection<Link> links() {
    return links.values();
  }

  protected final long quietMillis() {
    return node.clock.nowMillis() - lastSentMillis;
  }

  protected final boolean speaks(int protocol) {
    if (protocol != Wire.PROTOCOL) {
      reject(false, "this node speaks protocol " + Wire.PROTOCOL + ", not " + protocol);
    }
    return protocol == Wire.PROTOCOL;
  }

  protected final void onLinkRequest(Request.OnLink request, int bytes) {
    Link link = links.get(request.link());
    if (request instanceof Request.Open open) {
      if (link != null || !mayOpen(open.story())) {
        throw new MalformedException(link != null ? "the link is open" : "not a story's id");
      }
      var opened = new Link(open, this, node);
      links.put(opened.id, opened);
      if (admit(opened) && opened.tryKeepVersion(open.version(), bytes)) {
        load(opened);
      }
    } else if (link != null && request instanceof Request.Close) {
      link.close();
    } else if (link != null) {
      link.onRequest(request, bytes);
    }
  }

  private boolean mayOpen(String story) {
    return Names.isValid(story) || (this instanceof NodeSession && Names.isInternal(story));
  }
}
