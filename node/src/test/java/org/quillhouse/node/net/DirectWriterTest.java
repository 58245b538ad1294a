package org.quillhouse.node.net;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.net.Socket;
import java.nio.file.Path;
import java.util.SplittableRandom;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.TestConfigs;
import org.quillhouse.node.config.NodeConfig;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class DirectWriterTest {
  private final CoreLoop core = new CoreLoop(Throwable::printStackTrace);
  private int written;

  @AfterEach
  void stop() {
    core.stop();
  }

  @Test
  void aReaderWhoStallsAgainAndAgainGetsEveryByteInOrderOverTls(@TempDir Path dir)
      throws Exception {
    NodeConfig config = TestConfigs.found(dir, true).getFirst();
    SslHandler tls = new Tls(requireNonNull(config.tls())).forClient();
    int port = config.address().port();
    Transport.listen(
        core.eventLoop(),
        config.address(),
        port,
        socket -> core.eventLoop().register(socket.pipeline().addLast(tls).channel()));
    SSLContext client = SSLContext.getInstance("TLS");
    client.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);

    try (Socket reader = client.getSocketFactory().createSocket(config.address().host(), port)) {
      reader.getOutputStream().write(0);
      Channel channel = tls.handshakeFuture().get();
      var writer = new DirectWriter(channel);
      int read = 0;
      for (int stall = 0; stall < 5; stall++) {
        for (int count = core.ask(() -> fillTheSocket(writer, channel)); read < count; read++) {
          assertThat(reader.getInputStream().readNBytes(1_000)).isEqualTo(message(read));
        }
      }
    }
  }

  private int fillTheSocket(DirectWriter writer, Channel channel) {
    for (ByteBuf buffer; (buffer = writer.begin(1_000)) != null; ) {
      buffer.writeBytes(message(written++));
      writer.send();
    }
    channel.writeAndFlush(Unpooled.wrappedBuffer(message(written++)));
    return written;
  }

  private static byte[] message(int number) {
    var bytes = new byte[1_000];
    new SplittableRandom(number).nextBytes(bytes);
    return bytes;
  }
}
