package org.quillhouse.trials.e2e;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.quillhouse.trials.e2e.CommandsTest.assertFails;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.io.IOException;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.config.Pem;
import org.quillhouse.trials.cluster.ClusterDirectory;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;
import org.quillhouse.trials.cluster.PortBlock;

final class TlsTest {
  @TempDir Path dir;

  @Test
  void aCertificateGivesAnAddressAsADnsNameTooForTheBalancer() throws Exception {
    try (var cluster = LocalCluster.brief(3).tls().hosts(_ -> "127.0.0.1").init();
        var pem = Files.newInputStream(cluster.node("n1").config().resolveSibling("node.pem"))) {
      var certificate =
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(pem);

      assertThat(certificate.getSubjectAlternativeNames())
          .containsExactly(
              List.of(/* iPAddress */ 7, "127.0.0.1"), List.of(/* dNSName */ 2, "127.0.0.1"));
    }
  }

  @Test
  void aStoryTravelsUnderTlsAndOnlyANodesCertificateOpensThePeerPort() throws Exception {
    try (var cluster = hostsOfEachKind().start();
        var users = new LaptopUsers(cluster, dir.resolve("laptops"))) {
      users.startLaptop("ana", cluster.node("n1"), "source");
      users.startLaptop("ben", cluster.node("n3"), "source");
      String text = "Name withheld. ".repeat(20_000);
      users.appendAndSave("ana", "source", text);
      assertThat(users.agreedText("source", List.of("ana", "ben"))).isEqualTo(text);
      users.assertThreeCopies();

      URI n1 = URI.create(cluster.node("n1").url());
      try (var untrusting = HttpClient.newHttpClient()) {
        for (String url : List.of(n1 + "/ready", "http://" + n1.getAuthority() + "/ready")) {
          var request = HttpRequest.newBuilder(URI.create(url)).build();
          assertThatIOException()
              .isThrownBy(() -> untrusting.send(request, HttpResponse.BodyHandlers.discarding()));
        }
      }
      var cat = Launcher.quillhouse(List.of(), List.of("cat", "source", "--server", "" + n1));
      cat.environment().put("QUILLHOUSE_TOKEN", cluster.adminToken());
      assertFails(Launcher.run(cat), "cannot trust", "--ca");
      var put = Launcher.quillhouse(List.of(), List.of("put", "source", "--server", "" + n1));
      put.environment().put("QUILLHOUSE_TOKEN", cluster.adminToken());
      put.redirectInput(cluster.dir().resolve("cluster.json").toFile());
      // The laptop library logs a warning of its own first.
      assertThat(Launcher.run(put).stderr().lines().toList().getLast())
          .startsWith("quillhouse: cannot trust")
          .contains("--ca");

      var sockets = Pem.trusting(cluster.dir().resolve("ca.pem")).getSocketFactory();
      try (var anonymous = sockets.createSocket(n1.getHost(), n1.getPort() + 1)) {
        anonymous.setSoTimeout(60_000);
        assertThatIOException()
            .isThrownBy(() -> anonymous.getInputStream().read())
            .isInstanceOfAny(SSLException.class, SocketException.class);
      }
      assertThat(
              cluster.metric(cluster.node("n1"), "quillhouse_dismissals_total{reason=\"unproven\""))
          .isPositive();
    }
  }

  @Test
  void anOperatorsOwnCertificatesWorkOnceEveryNodeTrustsThem() throws Exception {
    try (var cluster = hostsOfEachKind().init();
        var elsewhere = hostsOfEachKind().init();
        var runningCommand = new AdminClient(new ClusterFolder(cluster.dir()))) {
      Node n1 = cluster.node("n1");
      Node n3 = cluster.node("n3");
      copy(elsewhere.node("n1"), n1, "node.pem");
      assertFails(Launcher.run("node", n1.config().toString()), "not the key of its certificate");
      copy(elsewhere.node("n1"), n1, "node.pem", "node.key", "ca.pem");
      copy(elsewhere.node("n2"), cluster.node("n2"), "node.pem", "node.key", "ca.pem");
      Files.copy(
          elsewhere.dir().resolve("ca.pem"), cluster.dir().resolve("ca.pem"), REPLACE_EXISTING);
      cluster.nodes().forEach(cluster::start);

      try (var outside = new ClusterDirectory(cluster.dir());
          var users = new LaptopUsers(cluster, dir.resolve("laptops"))) {
        users.startLaptop("ana", n1, "source");
        users.appendAndSave("ana", "source", "Confirmed.");
        eventually(() -> assertThat(cluster.log(n3)).content().contains("Hung up on"));
        assertThat(outside.metric(n1, "quillhouse_peers_reachable")).isEqualTo(1);
        eventually(() -> assertThat(runningCommand.view(n1.url()).join()).isPresent());
        assertThat(outside.metric(n1, "quillhouse_certificate_expiry_seconds"))
            .isCloseTo(
                (double) Instant.now().plus(Duration.ofDays(3650)).getEpochSecond(),
                Offset.offset(3_600.0));

        cluster.kill(n3);
        assertThat(cluster.inspect(n3, "source")).isEmpty();
        copy(elsewhere.node("n3"), n3, "node.pem", "node.key", "ca.pem");
        cluster.start(n3);
        eventually(
            () -> assertThat(outside.localText(n3, "source").body()).isEqualTo("Confirmed."));
      }
    }
  }

  @Test
  void aNodeThatIsAddedGetsACertificateAndCopiesItsShare() throws Exception {
    try (var cluster = hostsOfEachKind().start();
        var ports = PortBlock.claim();
        var users = new LaptopUsers(cluster, dir.resolve("laptops"))) {
      users.startLaptop("ana", cluster.node("n1"), "source");
      users.appendAndSave("ana", "source", "Confirmed");
      String[] add = {
        "cluster", "add", "--dir=" + cluster.dir(), "--node=n4,r1,127.0.0.4:" + ports.first()
      };
      Launcher.run(Stream.concat(Stream.of(add), Stream.of("--no-wait")).toArray(String[]::new))
          .orThrow();
      cluster.reload();
      Node n4 = cluster.node("n4");
      cluster.start(n4);

      assertThat(Launcher.run(add).stderr()).containsPattern("n4 has copied (\\d{2,}) of its \\1 ");
      assertThat(n4.url()).startsWith("https:");
      users.startLaptop("ben", n4, "source");
      users.appendAndSave("ben", "source", " twice.");
      assertThat(LaptopUsers.savedText(cluster, n4, "source")).isEqualTo("Confirmed twice.");
    }
  }

  private static LocalCluster.Options hostsOfEachKind() {
    return LocalCluster.brief(3).tls().hosts(List.of("127.0.0.1", "127.0.0.2", "localhost")::get);
  }

  private static void copy(Node from, Node to, String... files) throws IOException {
    for (String file : files) {
      Files.copy(
          from.config().resolveSibling(file), to.config().resolveSibling(file), REPLACE_EXISTING);
    }
  }
}
