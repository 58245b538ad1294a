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
abstract sealed class Session implements Receiver, Link.Caller permits LaptopSession, NodeSession {
  /// What is queued beyond `behindBytes` is only small replies, unless the other end is hostile.
  private static final int HANG_UP_FACTOR = 4;

  protected final NodeContext context;
  protected final Sessions sessions;
  protected final Stories stories;
  protected final Connection connection;
  protected Budget holdBudget;
  private final long behindBytes;
  private final Map<Integer, Link> links = new LinkedHashMap<>();
  private long silentMillis;
  private long lastSentMillis;
  private boolean overflowed;
  private boolean closed;

  Session(
      Connection connection,
      NodeContext context,
      Sessions sessions,
      Stories stories,
      Budget holdBudget,
      long behindBytes) {
    this.context = context;
    this.sessions = sessions;
    this.stories = stories;
    this.connection = connection;
    this.holdBudget = holdBudget;
    this.behindBytes = behindBytes;
  }

  @Override
  public final Budget holdBudget() {
    return holdBudget;
  }

  // The rest of these count what the caller uses. Other nodes are trusted, and have no quotas.

  @Override
  public void charge(long weight) {}

  void chargeTime(long millis) {}

  @Override
  public void chargeWritten(Edit edit) {}

  @Override
  public @Nullable Limit overdrawn() {
    return null;
  }

  @Override
  public boolean tryKeep(long bytes) {
    return true;
  }

  @Override
  public void release(long keptBytes) {}

  @Override
  public boolean hasRoomFor(long bytes) {
    return true;
  }

  /// Whether a reply that cannot wait may be queued. If not, the connection ends.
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

  @Override
  public final void guard(Runnable work) {
    long startMillis = context.clock().nowMillis();
    try {
      work.run();
    } catch (MalformedException e) {
      context.meters().count(Meter.BAD_MESSAGES_TOTAL);
      reject(false, "bad message: " + e.getMessage());
    }
    // Most work sees no tick of the clock and some sees a whole one, which is right on average.
    long millis = context.clock().nowMillis() - startMillis;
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
    send(Replies.encode(reply), true);
  }

  /// On overflow nothing more is sent, so the stream ends without a gap. The close waits for the
  /// next tick, because the sender may be going through a list that this session's links are on.
  @Override
  public final void send(byte[] reply, boolean hurried) {
    lastSentMillis = context.clock().nowMillis();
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

  @Override
  public final boolean isBehind() {
    return connection.queuedBytes() > behindBytes;
  }

  @Override
  public final void remove(Link link) {
    links.remove(link.id());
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
      sessions.remove(this);
      onEnded();
    }
  }

  protected final Collection<Link> links() {
    return links.values();
  }

  protected final long quietMillis() {
    return context.clock().nowMillis() - lastSentMillis;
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
      var opened = stories.newLink(open, this);
      links.put(opened.id(), opened);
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
    return Names.isValid(story) || (!isLaptop() && Names.isInternal(story));
  }
}
