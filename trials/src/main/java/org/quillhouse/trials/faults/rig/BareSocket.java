package org.quillhouse.trials.faults.rig;

import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Formats;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.ReplyCodec;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.history.Version;
import org.quillhouse.trials.cluster.ClusterDirectory;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;

/// A WebSocket on which the caller sends protocol messages itself, to do what no real laptop would.
/// It has one subscription at most. One thread calls it.
public final class BareSocket implements AutoCloseable {
  public static final int SUBSCRIPTION_ID = 1;

  private static final int TIMEOUT_SECONDS = 3;
  private static final int SAVE_SECONDS = 30;

  private final WebSocket socket;
  private final ReplyListener replies;

  private static final class ReplyListener implements WebSocket.Listener {
    final CompletableFuture<Boolean> welcomed = new CompletableFuture<>();
    final CompletableFuture<Boolean> served = new CompletableFuture<>();
    final Map<Long, Integer> savedByNonce = new ConcurrentHashMap<>();
    volatile boolean toldToResend;
    private final ByteArrayOutputStream message = new ByteArrayOutputStream();

    @Override
    public @Nullable CompletionStage<?> onBinary(WebSocket from, ByteBuffer part, boolean last) {
      var bytes = new byte[part.remaining()];
      part.get(bytes);
      message.writeBytes(bytes);
      if (last) {
        Reply reply = ReplyCodec.decode(message.toByteArray());
        message.reset();
        if (reply instanceof Reply.Welcome) {
          welcomed.complete(true);
        } else if (reply instanceof Reply.Live) {
          served.complete(true);
        } else if (reply instanceof Reply.Chunk) {
          from.sendBinary(
              ByteBuffer.wrap(RequestCodec.encode(new Request.More(SUBSCRIPTION_ID))), true);
        } else if (reply instanceof Reply.Rejected) {
          welcomed.complete(false);
          served.complete(false);
        } else if (reply instanceof Reply.Saved saved) {
          saved.acks().forEach(ack -> savedByNonce.put(ack.nonce(), ack.count()));
        } else if (reply instanceof Reply.Refused || reply instanceof Reply.Reopen) {
          toldToResend = true;
        }
      }
      from.request(1);
      return null;
    }
  }

  private BareSocket(WebSocket socket, ReplyListener replies) {
    this.socket = socket;
    this.replies = replies;
  }

  /// A connection that the node has welcomed, if it does so soon.
  public static Optional<BareSocket> signIn(ClusterDirectory cluster, Node node, String token) {
    var replies = new ReplyListener();
    URI address = URI.create(node.url().replaceFirst("http", "ws") + "/sync");
    WebSocket socket =
        orNullOnTimeout(cluster.http().newWebSocketBuilder().buildAsync(address, replies));
    if (socket == null) {
      return Optional.empty();
    }
    var bare = new BareSocket(socket, replies);
    bare.send(new Request.Hello(Formats.PROTOCOL, token));
    if (Boolean.TRUE.equals(orNullOnTimeout(replies.welcomed))) {
      return Optional.of(bare);
    }
    bare.close();
    return Optional.empty();
  }

  /// Opens a story as [#SUBSCRIPTION_ID], and says whether the node soon brought it up to date.
  public boolean open(String story) {
    send(new Request.Open(SUBSCRIPTION_ID, story, Version.EMPTY));
    return Boolean.TRUE.equals(orNullOnTimeout(replies.served));
  }

  /// Whether the node says in time that this many steps are saved, or gives cause to send them
  /// again.
  public boolean awaitVerdict(Author author, int steps) {
    long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(SAVE_SECONDS);
    while (replies.savedByNonce.getOrDefault(author.nonce(), 0) < steps
        && !replies.toldToResend
        && !socket.isInputClosed()) {
      if (System.nanoTime() - endNanos > 0) {
        return false;
      }
      LockSupport.parkNanos(1_000_000);
    }
    return true;
  }

  public int savedSteps(Author author) {
    return replies.savedByNonce.getOrDefault(author.nonce(), 0);
  }

  public boolean wasToldSaved(Author author) {
    return replies.savedByNonce.containsKey(author.nonce());
  }

  public void send(Request request) {
    orNullOnTimeout(socket.sendBinary(ByteBuffer.wrap(RequestCodec.encode(request)), true));
  }

  @Override
  public void close() {
    socket.abort();
  }

  private static <T> @Nullable T orNullOnTimeout(CompletableFuture<T> result) {
    return result.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).exceptionally(_ -> null).join();
  }
}
