package org.quillhouse.sync.node;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.Receiver;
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

  final Budget holdBudget;
  protected final Node node;
  private final Connection connection;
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

  /// Counts work done for the caller, in the units of an edit's weight.
  abstract void charge(long weight);

  abstract boolean isOverdrawn();

  protected abstract void onRequest(Request request, int bytes);

  /// @param silentMillis since the last message from the other end
  protected abstract void onTick(long silentMillis);

  @Override
  public final void onMessage(byte[] message) {
    if (!closed) {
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
    try {
      work.run();
    } catch (MalformedException e) {
      node.meters.count(Meter.BAD_MESSAGES_TOTAL);
      reject(false, "bad message: " + e.getMessage());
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
    if (!mayQueue()) {
      return;
    }
    if (hurried) {
      connection.send(Replies.encode(reply));
    } else {
      connection.sendUnhurried(Replies.encode(reply));
    }
  }

  final boolean isBehind() {
    return connection.queuedBytes() > behindBytes;
  }

  final void remove(Link link) {
    links.remove(link.id);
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
      var opened = new Link(open.link(), this, node);
      links.put(opened.id, opened);
      node.stories.with(
          open.story(), opened::isOpen, story -> opened.attach(story, open.version()));
    } else if (link != null && request instanceof Request.Close) {
      link.close();
    } else if (link != null) {
      link.onRequest(request, bytes);
    }
  }

  private boolean mayOpen(String story) {
    return Names.isValid(story) || (this instanceof NodeSession && Names.isInternal(story));
  }

  /// On overflow nothing more is sent, so the stream ends without a gap. The close waits for the
  /// next tick, because the sender may be going through a list that this session's links are on.
  private boolean mayQueue() {
    overflowed |= connection.queuedBytes() > HANG_UP_FACTOR * behindBytes;
    lastSentMillis = node.clock.nowMillis();
    return !closed && !overflowed;
  }
}
