package org.quillhouse.sync.node.session;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.node.serving.LaptopSubscriber;

/// Lets each user load only eight stories into memory at a time.
///
/// Most of the work of an open comes after its message has been handled: on the disk's threads and
/// on the story's homes, in queues that everybody's keystrokes share. Thousands at once would fill
/// those, however fairly the messages took turns. So the rest wait here, in a queue for each user.
final class UserLoadQueue {
  private static final int AT_ONCE = 8;

  /// A slower load, as of a story whose homes are far away or down, no longer holds up the next. So
  /// a user always gets 500 a second, which is also the rate at which Opens may be sent.
  private static final int LONGEST_TURN_MILLIS = 16;

  private static final class UserQueue {
    final ArrayDeque<LaptopSubscriber> waiting = new ArrayDeque<>(1);
    int loading;
  }

  private final Clock clock;
  private final Map<String, UserQueue> queues = new HashMap<>();

  UserLoadQueue(Clock clock) {
    this.clock = clock;
  }

  void add(LaptopSubscriber subscriber) {
    UserQueue queue = queues.computeIfAbsent(subscriber.caller(), _ -> new UserQueue());
    queue.waiting.add(subscriber);
    advance(subscriber.caller(), queue);
  }

  private void advance(String user, UserQueue queue) {
    while (queue.loading < AT_ONCE && !queue.waiting.isEmpty()) {
      LaptopSubscriber subscriber = queue.waiting.remove();
      if (subscriber.isOpen()) {
        queue.loading++;
        var turn = new Turn(user, queue);
        clock.schedule(LONGEST_TURN_MILLIS, turn::end);
        subscriber.load(() -> clock.schedule(0, turn::end));
      }
    }
    if (queue.loading == 0) {
      queues.remove(user);
    }
  }

  private final class Turn {
    private final String user;
    private final UserQueue queue;
    private boolean ended;

    Turn(String user, UserQueue queue) {
      this.user = user;
      this.queue = queue;
    }

    void end() {
      if (!ended) {
        ended = true;
        queue.loading--;
        advance(user, queue);
      }
    }
  }
}
