package org.quillhouse.node.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/// Sends a small write from the TLS engine straight to the socket. Netty's pipeline would take two
/// buffers, a promise and two queue entries for each. What the socket does not take at once is
/// queued in Netty, behind which later writes must go the usual way.
///
/// Called on the channel's event loop. TLS must be the first handler, and whoever writes through
/// the pipeline must flush at once, so that nothing can be overtaken there.
public final class DirectWriter {
  public static final int MAX_BYTES = 8 << 10;

  private static final class Buffers {
    final ByteBuffer plain = ByteBuffer.allocateDirect(MAX_BYTES);
    final ByteBuf toFill = Unpooled.wrappedBuffer(plain);
    final ByteBuffer sealed = ByteBuffer.allocateDirect(20 << 10);
  }

  private static final FastThreadLocal<Buffers> BUFFERS =
      new FastThreadLocal<>() {
        @Override
        protected Buffers initialValue() {
          return new Buffers();
        }
      };

  private final Channel channel;
  private final @Nullable SslHandler tls;
  private final @Nullable Socket socket;

  public DirectWriter(Channel channel) {
    this.channel = channel;
    tls = channel.pipeline().get(SslHandler.class);
    socket = channel instanceof UnixChannel unix ? (Socket) unix.fd() : null;
  }

  /// An empty buffer to fill and [#send] at once, or null if `bytes` must go through the pipeline.
  public @Nullable ByteBuf begin(long bytes) {
    ChannelOutboundBuffer queued = channel.unsafe().outboundBuffer();
    boolean isClear =
        socket != null
            && socket.isOpen()
            && queued != null
            && queued.totalPendingWriteBytes() == 0
            && (tls == null || tls.handshakeFuture().isSuccess());
    return isClear && bytes <= MAX_BYTES ? BUFFERS.get().toFill.clear() : null;
  }

  /// Returns null if the socket took it all, and otherwise what becomes of the rest.
  public @Nullable ChannelFuture send() {
    try {
      ByteBuffer packet = seal(BUFFERS.get());
      int sent = socket == null ? 0 : socket.send(packet, 0, packet.limit());
      return sent == packet.limit()
          ? null
          : channel
              .pipeline()
              .firstContext()
              .writeAndFlush(Unpooled.copiedBuffer(packet.position(sent)));
    } catch (IOException e) {
      channel.close();
      return channel.newFailedFuture(e);
    }
  }

  private ByteBuffer seal(Buffers buffers) throws IOException {
    ByteBuffer plain = buffers.plain.clear().limit(buffers.toFill.writerIndex());
    if (tls == null) {
      return plain;
    }
    ByteBuffer sealed = buffers.sealed.clear();
    while (plain.hasRemaining()) {
      if (tls.engine().wrap(plain, sealed).bytesProduced() == 0) {
        throw new IOException("TLS has ended");
      }
    }
    return sealed.flip();
  }
}
