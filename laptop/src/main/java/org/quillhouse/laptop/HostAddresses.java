package org.quillhouse.laptop;

import java.net.InetAddress;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/// The address that each server's name had when it was last found.
///
/// After an outage a look-up may hang for seconds, and the JDK remembers a failed one for ten more.
/// So a name that was found before is answered at once, and looked up again for the next dial. Any
/// thread may call it.
final class HostAddresses {
  private final Function<String, Optional<InetAddress>> lookUp;
  private final Executor background;
  private final Map<String, InetAddress> lastFound = new ConcurrentHashMap<>();

  /// @param lookUp may block, and so is run by `background`
  HostAddresses(Function<String, Optional<InetAddress>> lookUp, Executor background) {
    this.lookUp = lookUp;
    this.background = background;
  }

  /// Calls `answer` once, on any thread.
  void find(String host, Consumer<Optional<InetAddress>> answer) {
    InetAddress known = lastFound.get(host);
    if (known != null) {
      answer.accept(Optional.of(known));
    }
    background.execute(() -> {
      Optional<InetAddress> found = lookUp.apply(host);
      found.ifPresent(address -> lastFound.put(host, address));
      if (known == null) {
        answer.accept(found);
      }
    });
  }
}
