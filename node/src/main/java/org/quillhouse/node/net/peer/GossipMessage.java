package org.quillhouse.node.net.peer;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;

/// All that one node has of the [GossipMap] on its disk.
///
/// @param url where the files that `entries` name can be fetched, or empty if they name none
/// @param newFiles of those, the ones that the sender names for the first time, so that a node
///   which is connected need fetch nothing
record GossipMessage(
    String sender, Map<String, GossipMap.Entry> entries, String url, List<byte[]> newFiles) {
  byte[] encode() {
    var out = new ByteWriter();
    out.writeString(sender);
    out.writeVarint(entries.size());
    entries.forEach((key, entry) -> {
      out.writeString(key);
      out.writeVarint(entry.epochSeconds());
      out.writeString(entry.value());
    });
    if (!url.isEmpty() || !newFiles.isEmpty()) {
      out.writeString(url);
      newFiles.forEach(out::writeBytes);
    }
    return out.toBytes();
  }

  static GossipMessage decode(byte[] message) {
    var in = new ByteReader(message);
    String sender = in.readString();
    var entries = new HashMap<String, GossipMap.Entry>();
    for (int left = in.readInt(); left > 0; left--) {
      entries.put(in.readString(), new GossipMap.Entry(in.readVarint(), in.readString()));
    }
    String url = in.hasMore() ? in.readString() : "";
    var newFiles = new ArrayList<byte[]>();
    while (in.hasMore()) {
      newFiles.add(in.readBytes());
    }
    return new GossipMessage(sender, entries, url, newFiles);
  }
}
