package org.quillhouse.sync.laptop;

import java.util.List;
import org.quillhouse.sync.protocol.Protocol;

/// Who a laptop works for, and where it looks for the cluster.
///
/// @param user whom `token` names, or "" if that cannot be read. Only a node can check it, and the
///   laptop must work without one.
/// @param servers the `http(s)://HOST:PORT` of some nodes. The first is tried first.
/// @param only whether to keep to `servers`, and not go on to the nodes that they tell of
/// @param offline whether to stay unconnected until [LaptopMachine#online]
/// @param looseBytes a story's file is not compacted before it holds this much that would shrink
/// @param offerWeight the most that the edits of one offer may weigh
public record LaptopSettings(
    String user,
    String token,
    List<String> servers,
    boolean only,
    boolean offline,
    int looseBytes,
    int offerWeight) {
  public LaptopSettings {
    servers = List.copyOf(servers);
  }

  public LaptopSettings(
      String user, String token, List<String> servers, boolean only, boolean offline) {
    this(user, token, servers, only, offline, 2 << 20, Protocol.OFFER_WEIGHT);
  }
}
