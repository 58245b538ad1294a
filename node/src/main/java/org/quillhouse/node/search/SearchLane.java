package org.quillhouse.node.search;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.quillhouse.sync.quota.Quota;

/// One thread that answers questions. Users take turns at it, and share its queue as a [Quota], so
/// one who asks many delays another by one answer. Any thread may call it.
final class SearchLane {
  private static final int MAX_WAITING = 128;

  /// More than one page asks at once.
  private static final int MANY = 4;

  private final Quota room = new Quota(MAX_WAITING);
  private final SequencedMap<String, ArrayDeque<Runnable>> queues = new LinkedHashMap<>();
  private final Executor thread;

  SearchLane(String name) {
    this(Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).daemon().factory()));
  }

  SearchLane(Executor thread) {
    this.thread = thread;
  }

  /// Who may share a new question of this user's: anybody, unless it will wait behind many of
  /// theirs.
  static String ownerOf(String user, Quota underWay) {
    return underWay.heldBy(user) < MANY ? "" : user;
  }

  String ownerOf(String user) {
    return ownerOf(user, room);
  }

  synchronized boolean tryAdd(String user, Runnable question) {
    if (!room.tryTake(user, 1)) {
      return false;
    }
    queues.computeIfAbsent(user, _ -> new ArrayDeque<>()).add(question);
    thread.execute(() -> next().run());
    return true;
  }

  int waiting() {
    return (int) room.used();
  }

  private synchronized Runnable next() {
    var first = queues.pollFirstEntry();
    Runnable question = first.getValue().remove();
    if (!first.getValue().isEmpty()) {
      queues.put(first.getKey(), first.getValue());
    }
    room.giveBack(first.getKey(), 1);
    return question;
  }
}
