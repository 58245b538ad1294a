package org.quillhouse.node.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.Address;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.Receiver;
import org.quillhouse.sync.quota.Quotas;

/// A node's first port, for laptops and HTTP, and the [Lane]s among which it shares them out. Any
/// thread may ask for its figures.
public final class PublicPort {
  private static final int MAX_LANES = 4;

  /// A lane is filled to this before the next is used, since each costs the core a wake-up.
  private static final int LIGHT_LOAD = 128;

  /// Few enough that those without a token, whatever they send, cannot keep the core from its work.
  static final int STRANGERS_ON_THE_CORE = 16;

  private static final Comparator<Lane> EMPTIEST_FIRST = Comparator.comparingInt(Lane::connections);

  private final List<Lane> lanes;
  private final Dismissals dismissals;
  private final int maxConnections;
  private final int laptopsEach;

  /// What to do with each visitor.
  ///
  /// @param speakHttp adds the handlers that answer requests
  /// @param acceptLaptop is called on the core's thread
  public record Plan(
      @Nullable Tls tls,
      BiConsumer<ChannelPipeline, Visit> speakHttp,
      Function<Connection, Receiver> acceptLaptop,
      Quotas quotas,
      Dismissals dismissals) {}

  public PublicPort(CoreLoop core, Plan plan) {
    this(
        core,
        plan,
        Math.clamp(Runtime.getRuntime().availableProcessors() / 2 + 1, 1, MAX_LANES),
        PortLimits.ofThisProcess());
  }

  PublicPort(CoreLoop core, Plan plan, int laneCount, PortLimits limits) {
    PortLimits share = limits.sharedBy(laneCount);
    maxConnections = limits.connections();
    laptopsEach = share.laptops();
    lanes =
        Stream.iterate(
                Lane.onTheCore(core, plan, share, this::unsentBytes),
                _ -> Lane.onANewThread(core, plan, share, this::unsentBytes))
            .limit(laneCount)
            .toList();
    dismissals = plan.dismissals();
  }

  /// How many laptops this process has files for.
  public static int maxLaptops() {
    return PortLimits.ofThisProcess().laptops();
  }

  /// Blocks until it has the port, and throws if it cannot have it.
  public void listen(Address address) {
    Transport.listen(lanes.getLast().eventLoop(), address, address.port(), this::onAccepted);
    lanes.forEach(Lane::startKeepingTime);
  }

  public void stop() {
    lanes.forEach(Lane::stop);
  }

  public int connections() {
    return lanes.stream().mapToInt(Lane::connections).sum();
  }

  /// Connections that are not a laptop's, or not yet.
  public int strangers() {
    return lanes.stream().mapToInt(Lane::strangers).sum();
  }

  /// Requests and frames that have begun to arrive.
  public long unfinishedBytes() {
    return lanes.stream().mapToLong(Lane::unfinishedBytes).sum();
  }

  /// What was written and the network has not taken.
  public long unsentBytes() {
    return lanes.stream().mapToLong(Lane::unsentBytes).sum();
  }

  private void onAccepted(Channel socket) {
    if (connections() >= maxConnections) {
      dismissals.add(Dismissal.CROWDED);
      Transport.discard(socket);
      return;
    }
    int lightLoad = Math.min(LIGHT_LOAD, maxConnections / (8 * lanes.size()));
    lanes.stream()
        .skip(lanes.getFirst().unintroduced() < STRANGERS_ON_THE_CORE ? 0 : 1)
        .filter(lane -> lane.connections() < lightLoad)
        .findFirst()
        .orElseGet(this::emptiest)
        .adopt(socket);
  }

  /// Spares the core, until the other lanes have their share of laptops.
  private Lane emptiest() {
    return lanes.stream()
        .skip(1)
        .filter(lane -> lane.connections() < laptopsEach)
        .min(EMPTIEST_FIRST)
        .orElseGet(() -> Collections.min(lanes, EMPTIEST_FIRST));
  }
}
