package org.quillhouse.node.net;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.Receiver;

/// The core's end of a laptop's WebSocket, whose other end is a [LaptopSocket] on a lane. Called on
/// the core's thread. The core hears of a laptop at its first message, and of its leaving only
/// after its last.
final class LaptopConnection extends Outlet implements Intake.Sender {
  private final LaptopSocket socket;
  private final Handover toLane;
  private final Function<Connection, Receiver> accept;
  private final ArrayDeque<byte[]> received = new ArrayDeque<>(2);
  private @Nullable Receiver receiver;
  private Object party = this;
  private boolean socketClosed;
  private int handledCost;

  LaptopConnection(
      CoreLoop core, LaptopSocket socket, Handover toLane, Function<Connection, Receiver> accept) {
    super(core);
    this.socket = socket;
    this.toLane = toLane;
    this.accept = accept;
  }

  @Override
  public void identify(String user) {
    party = user;
    toLane.add(() -> socket.identify(user));
  }

  /// With whom it shares its turns: its user, or until that is known nobody.
  @Override
  public Object party() {
    return party;
  }

  void onMessage(byte[] message) {
    if (received.isEmpty()) {
      core.intake().join(this);
    }
    received.add(message);
    core.intake().count(message.length);
  }

  void onSocketClosed() {
    socketClosed = true;
    if (received.isEmpty()) {
      tellClosed();
    }
  }

  /// Hands the core one message, and returns whether there are more.
  @Override
  public boolean handleNext() {
    byte[] message = received.remove();
    core.intake().count(-message.length);
    if (receiver == null) {
      receiver = accept.apply(this);
    }
    if (!hasEnded()) {
      receiver.onMessage(message);
    }
    handledCost += LaptopSocket.costOf(message);
    if (handledCost >= LaptopSocket.WINDOW_COST / 2) {
      int cost = handledCost;
      handledCost = 0;
      toLane.add(() -> socket.onHandled(cost));
    }
    if (received.isEmpty() && socketClosed) {
      tellClosed();
    }
    return !received.isEmpty();
  }

  @Override
  void write(List<byte[]> messages, long bytes) {
    toLane.add(() -> socket.write(messages, bytes));
  }

  @Override
  void hangUp() {
    toLane.add(socket::hangUp);
  }

  private void tellClosed() {
    if (end() && receiver != null) {
      receiver.onClosed();
    }
  }
}
