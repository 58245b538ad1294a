package org.quillhouse.node.net;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import java.lang.management.ManagementFactory;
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

/// A node's first port, for laptops and HTTP, and the [Lane]s among which it shares them out. Any
/// thread may ask for its figures.
public final class PublicPort {
  private static final int MAX_LANES = 4;
  private static final int MAX_LAPTOPS = 16_384;
  private static final int MAX_STRANGERS = 4096;
  private static final long MAX_UNFINISHED_BYTES = 32 << 20;
  private static final long MAX_UNSENT_BYTES = 96 << 20;

  /// Kept back for the disk, other nodes and ZooKeeper: a node that cannot open a file has failed.
  private static final int RESERVED_FILES = 1024;

  /// A lane is filled to this before the next is used, since each costs the core a wake-up.
  private static final int LIGHT_LOAD = 128;

  private final List<Lane> lanes;
  private final Dismissals dismissals;
  private final int maxConnections;

  /// What to do with each visitor.
  ///
  /// @param speakHttp adds the handlers that answer requests
  /// @param acceptLaptop is called on the core's thread
  public record Plan(
      @Nullable Tls tls,
      BiConsumer<ChannelPipeline, Visit> speakHttp,
      Function<Connection, Receiver> acceptLaptop,
      Dismissals dismissals) {}

  public PublicPort(CoreLoop core, Plan plan) {
    int count = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_LANES);
    maxConnections = Math.clamp(maxFiles() - RESERVED_FILES, 256, MAX_LAPTOPS + 2 * MAX_STRANGERS);
    int strangers = Math.min(MAX_STRANGERS, maxConnections / 6);
    var limits =
        new Lane.Limits(
            strangers / count,
            (maxConnections - 2 * strangers) / count,
            MAX_UNFINISHED_BYTES / count,
            MAX_UNSENT_BYTES / count);
    lanes = Stream.generate(() -> new Lane(core, plan, limits)).limit(count).toList();
    dismissals = plan.dismissals();
  }

  /// Blocks until it has the port, and throws if it cannot have it.
  public void listen(Address address) {
    Transport.listen(lanes.getFirst().eventLoop(), address, address.port(), this::onAccepted);
    lanes.forEach(Lane::startKeepingTime);
  }

  public void stop() {
    lanes.forEach(Lane::stop);
  }

  public int connections() {
    return lanes.stream().mapToInt(Lane::connections).sum();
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
        .filter(lane -> lane.connections() < lightLoad)
        .findFirst()
        .orElseGet(() -> Collections.min(lanes, Comparator.comparingInt(Lane::connections)))
        .adopt(socket);
  }

  private static long maxFiles() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? unix.getMaxFileDescriptorCount()
        : Long.MAX_VALUE;
  }
}
