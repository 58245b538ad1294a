package org.quillhouse.trials.bench.socket;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/// Sends small writes from the TLS engine straight to the socket, which saves a fifth of their
/// cost. Whatever the socket does not take at once, and all that follows it, goes through Netty.
final class DirectWriter {
  private static final int MAX_DIRECT_BYTES = 8 << 10;

  private record Buffers(ByteBuffer plain, ByteBuffer sealed) {}

  private static final ThreadLocal<Buffers> BUFFERS =
      ThreadLocal.withInitial(() ->
          new Buffers(
              ByteBuffer.allocateDirect(MAX_DIRECT_BYTES), ByteBuffer.allocateDirect(20 << 10)));

  private final ChannelHandlerContext context;
  private final @Nullable SSLEngine tls;
  private final @Nullable Socket socket;
  private int queuedWrites;

  DirectWriter(ChannelHandlerContext context) {
    this.context = context;
    SslHandler handler = context.pipeline().get(SslHandler.class);
    tls = handler == null ? null : handler.engine();
    socket = context.channel() instanceof UnixChannel unix ? (Socket) unix.fd() : null;
  }

  void write(byte[] bytes, int length) {
    if (socket == null || queuedWrites > 0 || length > MAX_DIRECT_BYTES) {
      writeThroughPipeline(bytes, length);
    } else if (socket.isOpen()) {
      try {
        ByteBuffer packet = seal(bytes, length);
        int sent = socket.send(packet, 0, packet.limit());
        if (sent < packet.limit()) {
          queue(context.pipeline().firstContext(), Unpooled.copiedBuffer(packet.position(sent)));
        }
      } catch (IOException _) {
        context.close();
      }
    }
  }

  void writeThroughPipeline(byte[] bytes, int length) {
    queue(context, context.alloc().ioBuffer(length).writeBytes(bytes, 0, length));
  }

  private ByteBuffer seal(byte[] bytes, int length) throws IOException {
    Buffers buffers = BUFFERS.get();
    ByteBuffer plain = buffers.plain().clear().put(bytes, 0, length).flip();
    if (tls == null) {
      return plain;
    }
    ByteBuffer sealed = buffers.sealed().clear();
    while (plain.hasRemaining()) {
      if (tls.wrap(plain, sealed).bytesProduced() == 0) {
        throw new IOException("TLS has ended");
      }
    }
    return sealed.flip();
  }

  private void queue(ChannelHandlerContext from, ByteBuf bytes) {
    queuedWrites++;
    from.writeAndFlush(bytes).addListener(_ -> queuedWrites--);
  }
}
