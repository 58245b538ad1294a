package org.quillhouse.node.archive;

import java.io.IOException;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.Feature;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.NodeClient;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.node.access.UserAction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Fetches the files of archivings that another node's gossip names and this node lacks, and gives
/// out its own. It never tries again by itself: the link was closed, so the gossip comes again. Any
/// thread may call it.
public final class ArchivingCopier implements Feature, GossipMap.Copier {
  private static final Logger LOG = LoggerFactory.getLogger(ArchivingCopier.class);
  private static final String FILES = ArchiveRoutes.PATH + "/files/";

  public record File(String base64) {}

  private final GossipMap orders;
  private final NodeClient others;
  private final AtomicBoolean isCopying = new AtomicBoolean();

  public ArchivingCopier(GossipMap orders, NodeClient others) {
    this.orders = orders;
    this.others = others;
  }

  @Override
  public List<Route> routes() {
    return List.of(
        Route.get(
            FILES + "{file}",
            UserAction.ADMINISTER,
            request ->
                orders
                    .files()
                    .read(request.name("file"))
                    .map(it -> ApiResponse.json(new File(Base64.getEncoder().encodeToString(it))))
                    .orElseThrow(() -> new HttpProblem(404, "This node has no such file."))));
  }

  /// Throws a 503 while this node knows that it lacks some archivings.
  void requireAll() {
    if (isCopying.get() || orders.hasLostArchivings()) {
      throw HttpProblem.notNow("This node is copying the record of archivings.");
    }
  }

  @Override
  public void copy(String node, String url, Collection<String> files) {
    if (isCopying.compareAndSet(false, true)) {
      Thread.ofPlatform()
          .name("archivings")
          .daemon()
          .start(() -> copyNow(new Member(node, "", url), files));
    }
  }

  private void copyNow(Member source, Collection<String> files) {
    try {
      orders.copyFiles(files, name -> fetch(source, name));
      LOG.info("Copied {} files of archivings from {}", files.size(), source.name());
    } catch (IOException e) {
      LOG.warn("Not linked to {} until its archivings are here: {}", source.name(), e.toString());
    } finally {
      isCopying.set(false);
    }
  }

  private Optional<byte[]> fetch(Member source, String name) {
    return others
        .get(source, FILES + name, File.class)
        .join()
        .map(it -> Base64.getDecoder().decode(it.base64()));
  }
}
