package org.quillhouse.node.net.peer;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.NodeAddress;

/// Finds other nodes' addresses without ever making the core wait for DNS. A name that was found
/// before is answered at once from memory and looked up again meanwhile, so a node that has moved
/// is found at the next call, and one that has not is still reached while DNS is down.
///
/// Called on the core's thread, and never calls back before it returns. One look-up for each name
/// is under way at a time.
final class HostResolver {
  private final Executor core;
  private final Map<String, InetAddress> known = new HashMap<>();
  private final Map<String, CompletableFuture<Void>> lookUps = new HashMap<>();

  HostResolver(Executor core) {
    this.core = core;
  }

  /// Gives `then` the host's address, or null if it has none.
  void resolve(NodeAddress address, Consumer<@Nullable InetAddress> then) {
    String host = address.host();
    InetAddress found = address.literal().orElse(known.get(host));
    if (address.literal().isEmpty()) {
      var lookUp = lookUps.computeIfAbsent(host, this::lookUp);
      if (found == null) {
        lookUp.thenRun(() -> then.accept(known.get(host)));
        return;
      }
    }
    core.execute(() -> then.accept(found));
  }

  private CompletableFuture<Void> lookUp(String host) {
    var done = new CompletableFuture<Void>();
    Thread.ofPlatform()
        .name("dns")
        .daemon()
        .start(() -> {
          InetAddress found = addressOf(host);
          core.execute(() -> {
            if (found != null) {
              known.put(host, found);
            }
            lookUps.remove(host);
            done.complete(null);
          });
        });
    return done;
  }

  private static @Nullable InetAddress addressOf(String host) {
    try {
      return InetAddress.getByName(host);
    } catch (UnknownHostException _) {
      return null;
    }
  }
}
