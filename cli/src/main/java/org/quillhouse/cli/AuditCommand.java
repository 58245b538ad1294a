package org.quillhouse.cli;

import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.cli.common.FolderOption;
import org.quillhouse.node.access.AuditRoutes;
import org.quillhouse.node.config.Json;
import org.quillhouse.sync.Names;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "audit",
    description = "Prints who opened, read, changed, shared and signed off a story, as JSON lines.")
final class AuditCommand implements Runnable {
  @Spec CommandSpec spec;
  @Mixin FolderOption dir;

  @Option(names = "--story", required = true, paramLabel = "ID")
  String story;

  @Override
  public void run() {
    if (!Names.isValid(story)) {
      throw new ParameterException(spec.commandLine(), "a story's id is " + Names.RULE);
    }
    try (var admin = new AdminClient(dir.folder())) {
      AuditRoutes.Audit audit =
          admin.askAny("GET", AuditRoutes.pathOf(story), null, AuditRoutes.Audit.class);
      audit.entries().forEach(it -> System.out.println(Json.MAPPER.writeValueAsString(it)));
      if (!audit.silentNodes().isEmpty()) {
        System.err.println(
            "Unless the story is restricted, the last opens and reads on these nodes may be missing: "
                + String.join(", ", audit.silentNodes()));
      }
    }
  }
}
