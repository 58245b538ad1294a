package org.quillhouse.node.membership;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicInteger;
import org.quillhouse.node.config.ChecksummedJson;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.Chores;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.orders.Rebuilds;
import org.quillhouse.sync.node.Node;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Remembers when an operator vouched for this data folder, until every other node has been heard.
/// If one finds the disk old after all, sign-offs may come back to where the feed stood at that
/// time. This then has the wire repaired, once the node is in sync again and so has them too.
///
/// Any thread but the core's may call it.
final class TrustedCopy {
  private static final Logger LOG = LoggerFactory.getLogger(TrustedCopy.class);
  private static final Duration CHECK_TIME = Duration.ofSeconds(1);

  /// A node says that this disk is old as it greets, so a few would do.
  private static final int CHECKS_TO_CONFIRM = 10;

  /// @param lastLost the [Node#lastLostIncarnation] at that time
  private record Stored(long epochSeconds, long lastLost) {}

  private final Path file;
  private final CoreLoop core;
  private final Node node;
  private final Rebuilds rebuilds;

  TrustedCopy(Path data, CoreLoop core, Node node, Rebuilds rebuilds) {
    this.file = data.resolve("trusted-copy.json");
    this.core = core;
    this.node = node;
    this.rebuilds = rebuilds;
    if (Files.exists(file)) {
      try {
        watch(ChecksummedJson.read(file, Stored.class));
      } catch (SetupException e) {
        LOG.warn("{}; the copy is taken to be current", e.getMessage());
        forget();
      }
    }
  }

  /// An earlier time stands.
  synchronized void note() throws InterruptedException, CoreBusyException {
    if (!Files.exists(file)) {
      long lastLost = core.ask(node::lastLostIncarnation);
      var trust = new Stored(rebuilds.clock().instant().getEpochSecond(), lastLost);
      try {
        ChecksummedJson.write(file, trust);
      } catch (IOException e) {
        // After a restart, nothing would check the sign-offs of a disk that was wrongly trusted.
        throw HttpProblem.notNow("This node cannot write " + file + ": " + e + ".");
      }
      watch(trust);
    }
  }

  private void watch(Stored trust) {
    var checks = new AtomicInteger();
    core.chores().start("checking a trusted copy", CHECK_TIME, () -> check(trust, checks));
  }

  /// @param checks how many in a row have found it in sync, and in touch with every node
  private Chores.Next check(Stored trust, AtomicInteger checks)
      throws InterruptedException, CoreBusyException {
    try {
      if (core.ask(() -> isInSync() && node.lastLostIncarnation() > trust.lastLost())) {
        LOG.warn("This disk was trusted and was old, so the sign-offs will be checked");
        rebuilds.beginAfterWrongTrust(Instant.ofEpochSecond(trust.epochSeconds()));
      } else {
        checks.set(core.ask(() -> isInSync() && reachesAll()) ? checks.get() + 1 : 0);
        if (checks.get() <= CHECKS_TO_CONFIRM) {
          return Chores.Next.AGAIN;
        }
      }
    } catch (HttpProblem e) {
      LOG.debug("The check of the trusted copy waits: {}", e.getMessage());
      return Chores.Next.AGAIN;
    }
    forget();
    return Chores.Next.DONE;
  }

  private boolean isInSync() {
    return node.isReady() && node.shards().stream().allMatch(it -> it.vouches() || !it.stored());
  }

  private boolean reachesAll() {
    return node.members().stream().allMatch(it -> node.isReachable(it.name()));
  }

  private synchronized void forget() {
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      LOG.warn("Cannot delete {}: {}", file, e.toString());
    }
  }
}
