package org.quillhouse.cli;

import java.nio.file.Path;
import java.util.List;
import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.cli.common.FolderOption;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.topics.MediaTopics;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    name = "topics",
    description = "Loads IPTC's Media Topics, which stories may then have as subjects.")
final class TopicsCommand implements Runnable {
  @Mixin FolderOption dir;

  @Parameters(paramLabel = "FILE", description = "IPTC's JSON file of the topics, in one language.")
  Path file;

  @Override
  public void run() {
    List<MediaTopics.Topic> topics =
        Json.readPublished(file)
            .path("conceptSet")
            .valueStream()
            .map(it ->
                new MediaTopics.Topic(
                    codeIn(it.path("uri")),
                    it.path("prefLabel")
                        .valueStream()
                        .findFirst()
                        .map(name -> name.stringValue(""))
                        .orElse(""),
                    codeIn(it.path("broader").path(0))))
            .toList();
    if (topics.isEmpty()) {
      throw new SetupException(
          file + " has no `conceptSet`, so it is not IPTC's JSON file of Media Topics");
    }
    try (var admin = new AdminClient(dir.folder())) {
      admin.replace("PUT", MediaTopics.PATH, topics);
    }
    System.out.println("Loaded " + topics.size() + " topics.");
  }

  private static String codeIn(JsonNode uri) {
    return uri.stringValue("").replaceFirst(".*/", "");
  }
}
