package org.quillhouse.trials.bench.light;

import org.quillhouse.sync.Clock;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.Network;
import org.quillhouse.sync.Receiver;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.ReplyCodec;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.RequestCodec;

/// A connection to the relay, which is trusted to be alive and is spared the work of showing it.
/// Heartbeats and most pongs are made up here, and edits for a standby are dropped.
final class QuietConnection implements Connection, Receiver {
  private static final byte[] HEARTBEAT = ReplyCodec.encode(new Reply.Pong(0));
  private static final long PING_EVERY_MILLIS = 10_000;

  private final Clock clock;
  private final Receiver receiver;
  private final Connection socket;
  private long nextPingAtMillis;
  private boolean hasEnded;

  QuietConnection(Clock clock, Network network, String url, Receiver receiver) {
    this.clock = clock;
    this.receiver = receiver;
    socket = network.dial(url, this);
    beatLater();
  }

  @Override
  public void send(byte[] message) {
    switch (RequestCodec.decode(message)) {
      case Request.Ping(long id) when clock.nowMillis() < nextPingAtMillis ->
          clock.schedule(0, () -> onMessage(ReplyCodec.encode(new Reply.Pong(id))));
      case Request.Ping _ -> {
        nextPingAtMillis = clock.nowMillis() + PING_EVERY_MILLIS;
        socket.send(message);
      }
      case Request.Offer offer when offer.standalone() -> {}
      default -> socket.send(message);
    }
  }

  @Override
  public long queuedBytes() {
    return socket.queuedBytes();
  }

  @Override
  public void close() {
    hasEnded = true;
    socket.close();
  }

  @Override
  public void onPickedUp() {
    receiver.onPickedUp();
  }

  @Override
  public void onMessage(byte[] message) {
    if (!hasEnded) {
      receiver.onMessage(message);
    }
  }

  @Override
  public void onClosed() {
    hasEnded = true;
    receiver.onClosed();
  }

  private void beatLater() {
    clock.schedule(
        Protocol.HEARTBEAT_MILLIS,
        () -> {
          onMessage(HEARTBEAT);
          if (!hasEnded) {
            beatLater();
          }
        });
  }
}
