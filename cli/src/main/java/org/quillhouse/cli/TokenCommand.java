package org.quillhouse.cli;

import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.quillhouse.cli.common.DurationConverter;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.token.Tokens;
import org.quillhouse.sync.UserRole;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(name = "token", description = "Prints a token for each user, one a line.")
final class TokenCommand implements Runnable {
  static final Duration LIFETIME = Duration.ofDays(30);

  @Spec CommandSpec spec;

  @Option(names = "--dir", required = true, paramLabel = "DIR", description = "From init.")
  Path dir;

  @Option(names = "--user", required = true, arity = "1..*", paramLabel = "NAME")
  List<String> users;

  @Option(
      names = "--role",
      required = true,
      paramLabel = "ROLE",
      description = "wire (a customer), reader, reporter, editor or admin.")
  UserRole role;

  @Option(
      names = "--group",
      arity = "1..*",
      paramLabel = "NAME",
      description = "For restricted stories.")
  List<String> groups = new ArrayList<>();

  @Option(
      names = "--valid-for",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "Such as 90s, 12h or 30d (the default).")
  Duration lifetime = LIFETIME;

  @Override
  public void run() {
    if (!users.stream().allMatch(Tokens::isValidUser)) {
      throw new ParameterException(spec.commandLine(), "a user's name is " + Tokens.USER_RULE);
    }
    if (!groups.stream().allMatch(Tokens::isValidUser) || !Tokens.fit(groups)) {
      throw new ParameterException(
          spec.commandLine(),
          "a group's name is %s, and all together have at most %d bytes"
              .formatted(Tokens.USER_RULE, Tokens.MAX_GROUPS_BYTES));
    }
    var folder = new ClusterFolder(dir);
    folder.writeMissingId();
    var tokens = new Tokens(folder.secret(), InstantSource.system());
    folder.tokenHolders().add(users);
    System.out.println(
        users.stream()
            .map(user -> tokens.issue(user, role, groups, lifetime))
            .collect(Collectors.joining("\n")));
  }
}
