package org.quillhouse.trials.bench.relay;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.config.TlsFiles;
import org.quillhouse.sync.Member;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/// `quillhouse relay`: runs one [Relay] in a node's place, from that node's configuration.
@Command(
    name = "relay",
    hidden = true,
    description = "Runs one home of the benchmarks' bare relay.")
public final class RelayCommand implements Callable<Integer> {
  @Parameters(index = "0")
  RelayTuning tuning;

  @Parameters(index = "1")
  Path file;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> halt(failure));
    NodeConfig config = NodeConfig.read(file);
    TlsFiles files = config.tls();
    if (files == null || config.members().size() != RelayStreams.HOMES) {
      throw new IllegalArgumentException("the relay has three homes, with TLS");
    }
    var relay =
        new Relay(
            config, tuning, new RingLog(Files.createDirectories(config.data()).resolve("ring")));
    SslContext serving =
        build(SslContextBuilder.forServer(files.certificate().toFile(), files.key().toFile()));
    SslContext dialling = build(SslContextBuilder.forClient().trustManager(files.ca().toFile()));
    URI own = URI.create(config.self().url());
    var listener = new ServerBootstrap().group(relay).channel(EpollServerSocketChannel.class);
    listener
        .clone()
        .childHandler(speaking(serving, own, () -> relay.streams().newLink(false)))
        .bind(own.getHost(), own.getPort() + 1)
        .sync();
    for (Member earlier : config.members().subList(0, config.members().indexOf(config.self()))) {
      URI peer = URI.create(earlier.url());
      var dialler =
          new Bootstrap()
              .group(relay)
              .channel(EpollSocketChannel.class)
              .handler(speaking(dialling, peer, () -> relay.streams().newLink(true)));
      while (!dialler.connect(peer.getHost(), peer.getPort() + 1).await().isSuccess()) {
        Thread.sleep(100);
      }
    }
    listener
        .childHandler(speaking(serving, own, () -> new RelayLaptop(relay)))
        .bind(own.getHost(), own.getPort())
        .sync();
    relay.terminationFuture().sync();
    return 1;
  }

  static void halt(Throwable failure) {
    failure.printStackTrace();
    Runtime.getRuntime().halt(1);
  }

  private static SslContext build(SslContextBuilder builder) throws SSLException {
    return builder.sslProvider(SslProvider.OPENSSL_REFCNT).protocols("TLSv1.3").build();
  }

  private static ChannelInitializer<Channel> speaking(
      SslContext tls, URI server, Supplier<RelaySocket> socket) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel
            .pipeline()
            .addLast(
                tls.newHandler(channel.alloc(), server.getHost(), server.getPort()), socket.get());
      }
    };
  }
}
