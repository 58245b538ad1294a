package org.quillhouse.node.net.client;

import java.util.Arrays;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.net.TaskHandoff;

/// What the core has for the laptops of one [IoLoop]. All of a turn's messages cross to that loop
/// in one hand-over, and each costs the core three slots of arrays, whether it is for one laptop or
/// for a crowd. A connection's messages keep their order, whatever their [Urgency].
///
/// Called on the core's thread.
final class SocketHandoff {
  /// When a message is written, unless a later one on its connection takes it along.
  enum Urgency {
    NOW,
    /// When [CrowdWrites] gets to its socket.
    IN_TURN,
    /// When [DeferredWrites] does.
    DEFERRED
  }

  private static final int FIRST_CAPACITY = 8;

  private final TaskHandoff handoff;
  private final Runnable afterEachWrite;
  private @Nullable Turn turn;

  /// @param ioLoop runs what is handed over
  /// @param afterEachWrite is called there
  SocketHandoff(CoreLoop core, Executor ioLoop, Runnable afterEachWrite) {
    this.afterEachWrite = afterEachWrite;
    Executor handOver =
        tasks -> {
          turn = null;
          ioLoop.execute(tasks);
        };
    handoff = new TaskHandoff(handOver, Runnable::run, core::flushThisTurn);
  }

  void add(LaptopSocket socket, byte[] message, Urgency urgency) {
    if (turn == null) {
      turn = new Turn();
      handoff.add(turn);
    }
    turn.add(socket, message, urgency);
  }

  /// Runs `task` on the I/O loop, after its sockets have been given all that was added before.
  void run(Runnable task) {
    handoff.add(task);
  }

  /// Filled by the core, and then run by the I/O loop.
  private final class Turn implements Runnable {
    private LaptopSocket[] sockets = new LaptopSocket[FIRST_CAPACITY];
    private byte[][] messages = new byte[FIRST_CAPACITY][];
    private Urgency[] urgencies = new Urgency[FIRST_CAPACITY];
    private int size;

    void add(LaptopSocket socket, byte[] message, Urgency urgency) {
      if (size == sockets.length) {
        sockets = Arrays.copyOf(sockets, 4 * size);
        messages = Arrays.copyOf(messages, 4 * size);
        urgencies = Arrays.copyOf(urgencies, 4 * size);
      }
      sockets[size] = socket;
      messages[size] = message;
      urgencies[size++] = urgency;
    }

    /// In two passes, so that a socket's messages share a packet.
    @Override
    public void run() {
      for (int i = 0; i < size; i++) {
        sockets[i].keep(messages[i]);
      }
      for (int i = 0; i < size; i++) {
        switch (urgencies[i]) {
          case NOW -> {
            sockets[i].write();
            afterEachWrite.run();
          }
          case IN_TURN -> sockets[i].writeInTurn();
          case DEFERRED -> sockets[i].writeEventually();
        }
      }
    }
  }
}
