package org.quillhouse.node.net;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/// One of the few loops that carry laptops and HTTP. It owns its [Visit]s, and the sums of what
/// they hold. The first is the core's own, since waking a thread costs more than a keystroke does.
/// The others are threads, so that a fan-out to a thousand sockets never holds up the core.
///
/// Called on its loop, except for [#adopt], [#stop] and the figures.
final class Lane {
  /// Small reads, and few in a row, so that one busy socket neither hogs the lane nor overshoots
  /// its window by much.
  private static final int MAX_READ_BYTES = 16 << 10;

  private static final int READS_IN_A_ROW = 4;

  private final EventLoop loop;
  private final CoreLoop core;
  private final PublicPort.Plan plan;
  private final PortLimits limits;
  private final LongSupplier portUnsentBytes;
  private final Handover toCore;
  private final Handover fromCore;
  private final Strangers<Visit> strangers;
  private final Set<Visit> laptops = new HashSet<>();
  private final AtomicInteger connections = new AtomicInteger();
  private final AtomicInteger introduced = new AtomicInteger();
  private final AtomicLong unfinishedBytes = new AtomicLong();
  private final AtomicLong unsentBytes = new AtomicLong();

  /// @param limits this lane's share
  static Lane onTheCore(
      CoreLoop core, PublicPort.Plan plan, PortLimits limits, LongSupplier portUnsentBytes) {
    return new Lane(core.eventLoop(), core::guard, core, plan, limits, portUnsentBytes);
  }

  /// @param limits this lane's share
  static Lane onANewThread(
      CoreLoop core, PublicPort.Plan plan, PortLimits limits, LongSupplier portUnsentBytes) {
    EventLoop loop =
        new SingleThreadIoEventLoop(null, new DefaultThreadFactory("lane"), Transport.handlers());
    // Half a batch would leave gaps in other laptops' streams, so here too a failure stops the
    // node.
    return new Lane(
        loop, batch -> loop.execute(() -> core.guard(batch)), core, plan, limits, portUnsentBytes);
  }

  private Lane(
      EventLoop loop,
      Executor fromCore,
      CoreLoop core,
      PublicPort.Plan plan,
      PortLimits limits,
      LongSupplier portUnsentBytes) {
    this.loop = loop;
    this.core = core;
    this.plan = plan;
    this.limits = limits;
    this.portUnsentBytes = portUnsentBytes;
    this.strangers = new Strangers<>(limits.strangers(), visit -> visit.dismiss(Dismissal.CROWDED));
    this.toCore = new Handover(core, handover -> loop.execute(handover::flush));
    this.fromCore = new Handover(fromCore, core::flushThisTurn);
  }

  EventLoop eventLoop() {
    return loop;
  }

  void adopt(Channel socket) {
    connections.incrementAndGet();
    loop.execute(() -> welcome(socket));
  }

  /// The core's own lane ends with the core.
  void stop() {
    if (loop != core.eventLoop()) {
      loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }
  }

  int connections() {
    return connections.get();
  }

  int strangers() {
    return strangers.size();
  }

  /// The strangers, and the connections that are still on their way here.
  int unintroduced() {
    return connections.get() - introduced.get();
  }

  long unfinishedBytes() {
    return unfinishedBytes.get();
  }

  long unsentBytes() {
    return unsentBytes.get();
  }

  void startKeepingTime() {
    loop.scheduleWithFixedDelay(
        () -> {
          strangers.all().forEach(Visit::checkTime);
          List.copyOf(laptops).forEach(Visit::checkTime);
        },
        1,
        1,
        TimeUnit.SECONDS);
  }

  LaptopConnection connectionFor(LaptopSocket socket) {
    return new LaptopConnection(core, socket, fromCore, plan.acceptLaptop());
  }

  void toCore(Runnable task) {
    toCore.add(task);
  }

  void count(Dismissal reason) {
    plan.dismissals().add(reason);
  }

  /// Makes it a stranger, if it has been turned away, and the last that would be pushed out.
  void renew(Visit visit) {
    if (strangers.remove(visit) || laptops.remove(visit)) {
      strangers.add(visit, visit.origin());
      introduced.set(laptops.size());
    }
  }

  void onIntroduced(Visit visit) {
    if (strangers.remove(visit)) {
      laptops.add(visit);
      introduced.set(laptops.size());
    }
  }

  void addUnfinished(long bytes) {
    unfinishedBytes.addAndGet(bytes);
  }

  void addUnsent(long bytes) {
    unsentBytes.addAndGet(bytes);
  }

  boolean isFullOfLaptops() {
    return laptops.size() >= limits.laptops();
  }

  boolean isShortOfMemory() {
    return portUnsentBytes.getAsLong() > limits.unsentBytes();
  }

  private void welcome(Channel socket) {
    var visit = new Visit(this, socket, limits, plan.quotas());
    strangers.add(visit, visit.origin());
    Transport.tune(socket, MAX_READ_BYTES, READS_IN_A_ROW);
    if (plan.tls() != null) {
      socket.pipeline().addLast(plan.tls().forVisitor());
    }
    socket.pipeline().addLast(visit);
    plan.speakHttp().accept(socket.pipeline(), visit);
    socket.closeFuture().addListener(_ -> forget(visit));
    loop.register(socket);
  }

  private void forget(Visit visit) {
    visit.onClosed();
    strangers.remove(visit);
    laptops.remove(visit);
    introduced.set(laptops.size());
    connections.decrementAndGet();
  }
}
