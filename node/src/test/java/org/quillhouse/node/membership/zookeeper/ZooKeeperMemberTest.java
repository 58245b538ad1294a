package org.quillhouse.node.membership.zookeeper;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.TestConfigs;
import org.quillhouse.node.config.NodeConfig;

final class ZooKeeperMemberTest {
  /// ZooKeeper would leak files and threads at each try, and the supervisor tries for ever.
  @Test
  void zooKeeperIsNotStartedWhileAnyOfItsPortsIsTaken(@TempDir Path dir) throws IOException {
    NodeConfig config = TestConfigs.found(dir, false).getLast();
    var clients = ZooKeeperSettings.clientAddress(config.self());
    for (int port : List.of(clients.port(), clients.port() + 1, clients.port() + 2)) {
      try (var _ = new ServerSocket(port, 1, InetAddress.ofLiteral(clients.host()))) {
        assertThatThrownBy(() ->
                new ZooKeeperMember(config, config.zooKeeperHosts(), dir.resolve("member")).close())
            .isInstanceOf(BindException.class)
            .hasMessageContaining("port " + port);
      }
    }
  }
}
