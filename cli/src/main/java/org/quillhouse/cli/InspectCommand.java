package org.quillhouse.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.quillhouse.node.disk.DataFolder;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.StoryExistence;
import org.quillhouse.text.Replica;
import org.quillhouse.text.TextSnapshot;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "inspect", description = "Prints a story from a stopped node's data folder.")
final class InspectCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(paramLabel = "DATA", description = "The data folder, in which nothing changes.")
  Path data;

  @Option(names = "--story", required = true, paramLabel = "ID")
  String story;

  @Override
  public Integer call() {
    if (!Names.isValid(story)) {
      throw new ParameterException(spec.commandLine(), "a story's id is " + Names.RULE);
    }
    List<byte[]> batches = DataFolder.inspectStory(data, story);
    Replica copy = Replica.load(batches);
    if (batches.isEmpty() || !StoryExistence.exists(TextSnapshot.of(copy.history()))) {
      System.err.println("no copy");
      return 1;
    }
    System.out.writeBytes(copy.text().getBytes(UTF_8));
    return System.out.checkError() ? 1 : 0;
  }
}
