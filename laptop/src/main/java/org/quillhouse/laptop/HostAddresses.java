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
/// So a name that was found before is answered at once, and looked up again for the next dial.
///
/// The JDK remembers a failure by the name's spelling, and how long is for the program to set. DNS
/// ignores case, so after each failure other letters are made capitals. Any thread may call it.
final class HostAddresses {
  private final Function<String, Optional<InetAddress>> lookUp;
  private final Executor background;
  private final Map<String, InetAddress> lastFound = new ConcurrentHashMap<>();
  private final Map<String, Integer> failures = new ConcurrentHashMap<>();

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
      // The name as it was given comes first, since not every resolver ignores case.
      int failed = failures.getOrDefault(host, 0);
      Optional<InetAddress> found =
          lookUp
              .apply(host)
              .or(() -> failed == 0 ? Optional.empty() : lookUp.apply(spell(host, failed)));
      found.ifPresentOrElse(
          address -> lastFound.put(host, address), () -> failures.merge(host, 1, Integer::sum));
      if (known == null) {
        answer.accept(found);
      }
    });
  }

  /// Each bit of `variant` changes the case of one letter.
  private static String spell(String host, int variant) {
    char[] characters = host.toCharArray();
    for (int i = 0, bits = variant; i < characters.length && bits != 0; i++) {
      if (characters[i] < 128 && Character.isLetter(characters[i])) {
        characters[i] = (char) (characters[i] ^ ((bits & 1) * ('a' - 'A')));
        bits >>>= 1;
      }
    }
    return new String(characters);
  }
}
