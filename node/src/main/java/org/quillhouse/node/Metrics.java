package org.quillhouse.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.ThreadMXBean;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.core.instrument.distribution.CountAtBucket;
import io.micrometer.core.instrument.distribution.DistributionStatisticConfig;
import io.micrometer.core.instrument.distribution.HistogramSnapshot;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.DoubleStream;
import org.quillhouse.node.api.NodeStatus;
import org.quillhouse.node.config.Build;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.MeterSink;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.net.DropCounters;
import org.quillhouse.node.net.DropReason;
import org.quillhouse.node.net.LoopTimes;
import org.quillhouse.sync.Formats;
import org.quillhouse.sync.quota.Limit;
import org.quillhouse.sync.quota.Quotas;

/// The Prometheus metrics at `/metrics`. Meters are added before the node listens; after that any
/// thread may record. The core's own figures are copied on its thread, all at one moment, for each
/// scrape.
final class Metrics implements MeterSink {
  private static final String PREFIX = "quillhouse_";
  private static final String TOTAL = "_total";
  private static final Duration[] BUCKETS =
      DoubleStream.of(0.5, 1, 2, 5, 10, 20, 50, 100, 250, 500, 1000, 5000)
          .mapToObj(millis -> Duration.ofNanos((long) (millis * 1e6)))
          .toArray(Duration[]::new);

  private final CoreLoop core;
  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final Timer saves;
  private final Timer diskWrites;
  private final LoopTimes loopTimes;
  private final List<Runnable> copies = new ArrayList<>();

  /// Micrometer holds what a counter reads only weakly.
  private final List<LongSupplier> sources = new ArrayList<>();

  Metrics(CoreLoop core) {
    this.core = core;
    registry.config().meterFilter(new PauseBuckets());
    saves = timer("save", "From an edit's arrival to its being saved");
    diskWrites = timer("disk_write", "A write and its fsync");
    loopTimes =
        new LoopTimes(
            nanosTo(timer("turn", "One turn of the core thread, in which no other key is read")),
            nanosTo(timer("task_wait", "How long another thread's work waited for the core")),
            nanosTo(timer("queue_wait", "How long the next user's message waited behind others")));
    core.execute(() -> core.reportTimesTo(loopTimes));
    new JvmMemoryMetrics().bindTo(registry);
    new JvmGcMetrics().bindTo(registry);
    FunctionCounter.builder(
            "process.allocated.bytes",
            ManagementFactory.getPlatformMXBean(ThreadMXBean.class),
            ThreadMXBean::getTotalThreadAllocatedBytes)
        .description("All that the threads have allocated on the heap")
        .register(registry);
    new JvmThreadMetrics().bindTo(registry);
    new ProcessorMetrics().bindTo(registry);
    new FileDescriptorMetrics().bindTo(registry);
    new UptimeMetrics().bindTo(registry);
    Gauge.builder("process.resident.memory", Metrics::residentBytes)
        .baseUnit("bytes")
        .register(registry);
    // Micrometer keeps the suffix `_info` only if it is written with a dot.
    Gauge.builder("quillhouse.build.info", () -> 1)
        .description("Always 1. Its labels name the build")
        .tags("release", Build.CURRENT.release(), "commit", Build.CURRENT.commit())
        .tag("protocols", Formats.NODE_PROTOCOL.toString())
        .register(registry);
  }

  /// The JVM knows only of its own pools, so this asks Linux. Elsewhere it is 0.
  private static long residentBytes() {
    try (var lines = Files.lines(Path.of("/proc/self/status"))) {
      return lines
          .filter(line -> line.startsWith("VmRSS:"))
          .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException _) {
      return 0;
    }
  }

  void onSaved(long waitedMillis) {
    saves.record(waitedMillis, TimeUnit.MILLISECONDS);
  }

  List<NodeStatus.Bucket> saveTimes() {
    HistogramSnapshot snapshot = saves.takeSnapshot();
    var buckets = new ArrayList<NodeStatus.Bucket>();
    long quicker = 0;
    for (CountAtBucket upTo : snapshot.histogramCounts()) {
      long count = Math.max(quicker, (long) upTo.count());
      buckets.add(new NodeStatus.Bucket(upTo.bucket(TimeUnit.MILLISECONDS), count - quicker));
      quicker = count;
    }
    buckets.add(new NodeStatus.Bucket(null, Math.max(0, snapshot.count() - quicker)));
    return buckets;
  }

  void onDiskWrite(long tookNanos) {
    diskWrites.record(tookNanos, TimeUnit.NANOSECONDS);
  }

  LoopTimes loopTimes() {
    return loopTimes;
  }

  @Override
  public void add(String name, String help, LongSupplier source, String... tags) {
    sources.add(source);
    String full = PREFIX + name.toLowerCase(Locale.ROOT);
    if (full.endsWith(TOTAL)) {
      FunctionCounter.builder(full, source, LongSupplier::getAsLong)
          .description(help)
          .tags(tags)
          .register(registry);
    } else {
      Gauge.builder(full, source, LongSupplier::getAsLong)
          .description(help)
          .tags(tags)
          .register(registry);
    }
  }

  /// Adds a figure that only the core's thread may read.
  void addFromCore(String name, String help, LongSupplier source) {
    var copy = new AtomicLong();
    copies.add(() -> copy.set(source.getAsLong()));
    add(name, help, copy::get);
  }

  void add(DropCounters drops) {
    for (DropReason reason : DropReason.values()) {
      add(
          "dismissals_total",
          "Connections ended at the edge",
          () -> drops.count(reason),
          "reason",
          reason.name().toLowerCase(Locale.ROOT));
    }
  }

  void add(Quotas quotas) {
    for (Limit limit : Limit.values()) {
      String[] tags = {"limit", limit.key()};
      add("quota_limit", "A limit's value", () -> quotas.valueOf(limit), tags);
      add(
          "quota_refusals_total",
          "Times that a user met a limit",
          () -> quotas.refusals(limit),
          tags);
    }
    quotas
        .all()
        .forEach((limit, quota) -> {
          String[] tags = {"limit", limit.key()};
          add("quota_used", "What all users hold", quota::used, tags);
          add("quota_largest_user", "The most that one user holds", quota::largestHolding, tags);
        });
  }

  Route route() {
    return Route.open("/metrics", _ -> scrape());
  }

  private ApiResponse scrape() throws InterruptedException {
    try {
      core.await(done -> {
        copies.forEach(Runnable::run);
        done.accept(true);
      });
    } catch (CoreBusyException _) {
      // The core's figures stay as they were. The others are wanted now more than ever.
    }
    return ApiResponse.of(
        "text/plain; version=0.0.4; charset=utf-8", registry.scrape().getBytes(UTF_8));
  }

  private Timer timer(String name, String help) {
    return Timer.builder(PREFIX + name)
        .description(help)
        .serviceLevelObjectives(BUCKETS)
        .register(registry);
  }

  private static LongConsumer nanosTo(Timer timer) {
    return nanos -> timer.record(nanos, TimeUnit.NANOSECONDS);
  }

  /// Micrometer would give the collector's pauses only a sum and a maximum.
  private static final class PauseBuckets implements MeterFilter {
    @Override
    public DistributionStatisticConfig configure(Meter.Id id, DistributionStatisticConfig config) {
      if (!id.getName().equals("jvm.gc.pause")) {
        return config;
      }
      return DistributionStatisticConfig.builder()
          .serviceLevelObjectives(Arrays.stream(BUCKETS).mapToDouble(Duration::toNanos).toArray())
          .build()
          .merge(config);
    }
  }
}
