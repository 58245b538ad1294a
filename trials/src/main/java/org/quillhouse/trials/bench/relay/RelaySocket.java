package org.quillhouse.trials.bench.relay;

import io.netty.channel.ChannelHandlerContext;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.quillhouse.trials.bench.socket.BareWebSocket;

/// A connection of the relay. Any failure but the network's ends the process, and so the benchmark.
abstract class RelaySocket extends BareWebSocket {
  RelaySocket(@Nullable String path) {
    super(path);
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (failure instanceof IOException || failure.getCause() instanceof IOException) {
      context.close();
    } else {
      RelayCommand.halt(failure);
    }
  }
}
