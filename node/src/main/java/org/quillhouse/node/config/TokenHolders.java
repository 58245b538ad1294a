package org.quillhouse.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Set;

/// The users who were given tokens from a cluster's folder, a name a line. A token is checked by
/// its signature alone, so this is only for noticing a mistyped name. A folder that cannot be
/// written still gives tokens.
public final class TokenHolders {
  private final Path file;

  TokenHolders(Path file) {
    this.file = file;
  }

  public Set<String> all() {
    try {
      return Set.copyOf(Files.readAllLines(file, UTF_8));
    } catch (IOException _) {
      return Set.of();
    }
  }

  public void add(Collection<String> users) {
    Set<String> known = all();
    try {
      Files.write(
          file, users.stream().filter(user -> !known.contains(user)).toList(), CREATE, APPEND);
    } catch (IOException _) {
      // Then `revoke` will doubt these names, and revoke them all the same.
    }
  }
}
