package org.quillhouse.cli.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.text.codec.MalformedException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.core.JacksonException;

/// Names the stories to purge. It needs no cluster, and holds one story at a time.
@Command(
    name = "grep",
    description = "Prints each story in a backup that has ever held some words.")
public final class GrepCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(
      index = "0",
      paramLabel = "WORDS",
      description = "In any case and spacing, and with any accents and endings.")
  String words;

  @Parameters(
      index = "1",
      paramLabel = "BACKUP",
      description = "From backup, or its folder with --follow.")
  Path path;

  @Override
  public Integer call() {
    if (words.isBlank()) {
      throw new ParameterException(spec.commandLine(), "give some words to look for");
    }
    var search = new PastWords(words);
    var found = new TreeSet<String>();
    var damaged = new TreeSet<String>();
    try (var backup = new OpenBackup(path)) {
      backup.read(
          _ -> {},
          entry -> {
            try {
              found.addAll(search.storiesIn(entry));
            } catch (MalformedException | JacksonException _) {
              damaged.add(entry.story());
            }
          });
      if (backup.isCutShortByDamage()) {
        damaged.add("all that was followed after one of its changes");
      }
    } catch (IOException e) {
      throw new SetupException("cannot read " + path, e);
    }
    found.forEach(System.out::println);
    if (!damaged.isEmpty()) {
      throw new SetupException(
          "these are damaged in the backup, and may have the words too: "
              + String.join(", ", damaged));
    }
    return found.isEmpty() ? 1 : 0;
  }
}
