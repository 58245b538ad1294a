package org.quillhouse.node.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import org.quillhouse.node.config.ChecksummedJson;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.sync.Formats;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// `stamp.json`: the format of a data folder, the cluster and node that it belongs to, and the
/// number of shards that its keys were made for.
record FolderIdentity(int format, String cluster, String node, int shards) {
  private static final String FILE = "stamp.json";

  static FolderIdentity of(NodeConfig config) {
    return new FolderIdentity(
        Formats.DATA_FOLDER.newest(),
        config.clusterId(),
        config.self().name(),
        config.shards().count());
  }

  /// Empty if it is missing or damaged. Throws if the folder is in a format that is not known here.
  static Optional<FolderIdentity> read(Path folder) throws IOException {
    JsonNode json;
    try {
      json = Json.MAPPER.readTree(Files.readAllBytes(folder.resolve(FILE)));
    } catch (NoSuchFileException | JacksonException _) {
      return Optional.empty();
    }
    if (!(json instanceof ObjectNode fields) || !ChecksummedJson.removeChecksumIfRight(fields)) {
      return Optional.empty();
    }
    JsonNode format = json.path("format");
    if (format.isInt() && !Formats.DATA_FOLDER.contains(format.intValue())) {
      throw new SetupException(
          Formats.DATA_FOLDER.whyUnreadable(folder.toString(), format.intValue()));
    }
    if (!format.isInt()
        || !json.path("cluster").isString()
        || !json.path("node").isString()
        || !json.path("shards").isInt()) {
      return Optional.empty();
    }
    return Optional.of(
        new FolderIdentity(
            format.intValue(),
            json.path("cluster").asString(),
            json.path("node").asString(),
            json.path("shards").intValue()));
  }

  void write(Path folder) throws IOException {
    ChecksummedJson.write(folder.resolve(FILE), this);
  }

  void checkIs(FolderIdentity expected, Path folder) {
    if (!cluster.equals(expected.cluster)) {
      throw new SetupException(folder + " holds the data of another cluster, " + cluster);
    }
    if (!node.equals(expected.node)) {
      throw new SetupException(folder + " holds the data of " + node + ", not of " + expected.node);
    }
    if (shards != expected.shards) {
      throw new SetupException(
          folder
              + " was made for "
              + shards
              + " shards, and the configuration says "
              + expected.shards
              + "; to change the number, restore a backup into a new cluster");
    }
  }
}
