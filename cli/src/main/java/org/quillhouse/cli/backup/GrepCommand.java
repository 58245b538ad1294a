package org.quillhouse.cli.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.search.index.Phrase;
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
      description =
          "In any case and spacing, with any accents, and with any endings unless they are in quotation marks.")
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
    var exact = new PastWords(Phrase.quoted(words));
    var found = new TreeSet<String>();
    var foundExactly = new TreeSet<String>();
    var damaged = new TreeSet<String>();
    try (var backup = new OpenBackup(path)) {
      backup.read(
          _ -> {},
          entry -> {
            try {
              Set<String> stories = search.storiesIn(entry);
              found.addAll(stories);
              foundExactly.addAll(stories.isEmpty() ? stories : exact.storiesIn(entry));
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
    List<String> alike = found.stream().filter(it -> !foundExactly.contains(it)).toList();
    if (!alike.isEmpty()) {
      System.err.printf(
          "These have the words only with other endings. To leave them out, grep '\"%s\"': %s%n",
          words, String.join(", ", alike));
    }
    if (!damaged.isEmpty()) {
      throw new SetupException(
          "these are damaged in the backup, and may have the words too: "
              + String.join(", ", damaged));
    }
    return found.isEmpty() ? 1 : 0;
  }
}
