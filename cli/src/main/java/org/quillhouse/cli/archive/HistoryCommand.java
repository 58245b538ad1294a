package org.quillhouse.cli.archive;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.cli.common.FolderOption;
import org.quillhouse.cli.common.HistoryReader;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.sync.Names;
import org.quillhouse.text.history.History;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "history", description = "Lists who has edited a story, or one user's versions.")
public final class HistoryCommand implements Runnable {
  @Spec CommandSpec spec;
  @Mixin FolderOption dir;

  @Parameters(paramLabel = "STORY")
  String story;

  @Option(names = "--user", paramLabel = "NAME", description = "Lists this user's versions.")
  @Nullable String user;

  @Override
  public void run() {
    if (!Names.isValid(story)) {
      throw new ParameterException(spec.commandLine(), "a story's id is " + Names.RULE);
    }
    History history;
    try (var admin = new AdminClient(dir.folder())) {
      history = new HistoryReader(admin).read(story);
    }
    if (history.version().isEmpty()) {
      throw new SetupException("there is no story " + story);
    }
    if (user == null) {
      listUsers(history);
    } else {
      listVersions(new UserCutPoints(history, user).bursts());
    }
  }

  private static void listUsers(History history) {
    String format = "%10s  %13s  %13s  %s%n";
    System.out.printf(format, "VERSIONS", "TYPED", "DELETED", "USER");
    history.version().stream()
        .map(count -> count.getKey().user())
        .distinct()
        .forEach(name -> {
          var bursts = new UserCutPoints(history, name).bursts();
          long typed = bursts.stream().mapToLong(it -> it.typed).sum();
          long deleted = bursts.stream().mapToLong(it -> it.deleted).sum();
          System.out.printf(format, bursts.size(), typed, deleted, name);
        });
  }

  private static void listVersions(List<UserCutPoints.Burst> bursts) {
    String format = "%-12s  %-20s  %9s  %9s  %s%n";
    System.out.printf(format, "VERSION", "BY THEIR CLOCK", "TYPED", "DELETED", "BEGINNING");
    for (UserCutPoints.Burst it : bursts) {
      System.out.printf(
          format, it.name, Instant.ofEpochSecond(it.epochSeconds), it.typed, it.deleted, it.sample);
    }
  }
}
