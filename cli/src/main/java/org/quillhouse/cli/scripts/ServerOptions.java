package org.quillhouse.cli.scripts;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quillhouse.cli.common.DurationConverter;
import org.quillhouse.cli.common.FolderOption;
import org.quillhouse.node.token.Tokens;
import org.quillhouse.sync.UserRole;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/// How a command is told its cluster and its user. A token comes through the environment, where
/// `ps` does not show it.
class ServerOptions {
  private static final String TOKEN = "QUILLHOUSE_TOKEN";

  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  @Option(
      names = "--server",
      paramLabel = "URL",
      description = "A node or a load balancer; may be repeated. The token is $" + TOKEN + ".")
  List<String> servers = List.of();

  @Option(names = "--ca", paramLabel = "FILE", description = "With --server: the authority.")
  @Nullable Path ca;

  @Mixin FolderOption dir;

  @Option(names = "--user", paramLabel = "NAME", description = "With --dir: who (script).")
  String user = "script";

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "How long to wait for the cluster (60s). Finding the reason may add 5s.")
  Duration timeout = Duration.ofMinutes(1);

  /// For requests about many stories.
  StoryTarget cluster(UserRole role) {
    return target("", role);
  }

  /// @param role that of the token which is made for `--dir`
  StoryTarget target(String story, UserRole role) {
    if (servers.isEmpty()) {
      require(Tokens.isValidUser(user), "a user's name is " + Tokens.USER_RULE);
      return StoryTarget.in(dir.folder(), story, user, role);
    }
    String token = System.getenv().getOrDefault(TOKEN, "").strip();
    require(!token.isEmpty(), "--server needs a token in " + TOKEN);
    try {
      return StoryTarget.at(servers, ca, story, token);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), String.valueOf(e.getMessage()), e);
    }
  }

  void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new ParameterException(spec.commandLine(), otherwise);
    }
  }
}
