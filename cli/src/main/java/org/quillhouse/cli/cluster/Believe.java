package org.quillhouse.cli.cluster;

import java.util.concurrent.Callable;
import org.quillhouse.cli.FolderOption;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.membership.ClusterRoutes.Witness;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/// `quillhouse cluster believe`: the operator's word that a stranded laptop is honest (R5).
@Command(
    name = "believe",
    description = {
      "Takes back from a stranded laptop the forged words that it was shown and the homes have lost.",
      "Name somebody whom you trust: what their laptop hands back is saved for everybody."
    })
final class Believe implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Mixin FolderOption dir;

  @Parameters(index = "0", paramLabel = "STORY", description = "As the node's log gives it.")
  String story;

  @Parameters(index = "1", paramLabel = "USER", description = "Whose laptop is stranded.")
  String user;

  @Override
  public Integer call() {
    try (var nodes = new RunningNodes(dir.folder())) {
      if (!nodes.believe(new Witness(story, user))) {
        throw new SetupException(
            "no laptop of %s is stranded in %s; it must be online, with the story open"
                .formatted(user, story));
      }
    }
    spec.commandLine().getOut().println(user + "'s laptop has been asked for what it was shown.");
    return 0;
  }
}
