package org.quillhouse.trials.planted;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/// `quillhouse plant`: for checks that need a whole build with the bug in it, such as a fault run.
@Command(name = "plant", description = "Writes one of trials/planted into a copy of the sources.")
public final class PlantCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "NAME", description = "Such as skip-fsync.")
  String name;

  @Parameters(index = "1", paramLabel = "TREE", description = "A scratch copy of the repository.")
  Path tree;

  @Override
  public Integer call() throws IOException {
    for (var source : PlantedBug.read(tree, name).patch().applyTo(tree).entrySet()) {
      Files.writeString(source.getKey(), source.getValue());
    }
    return 0;
  }
}
