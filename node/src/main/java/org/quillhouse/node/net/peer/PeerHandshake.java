package org.quillhouse.node.net.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.quillhouse.node.config.ClusterSecret;
import org.quillhouse.node.config.KeyRing;

/// How two nodes prove to each other that they have a key of the cluster's ring, with or without
/// TLS:
///
/// ```
/// caller:   greeting, the caller's nonce, which begins with the id of the key that it signs with
/// listener: the listener's nonce, the listener's proof
/// caller:   the caller's proof
/// ```
///
/// A proof covers its side, both nonces, the cluster and the listener's URL. So it cannot be
/// replayed, reflected, or passed on to another node. Until the end nothing is held but these few
/// bytes; then this handler removes itself. Called on the core's thread.
final class PeerHandshake extends ByteToMessageDecoder {
  private static final byte[] GREETING = "quillhouse 1\n".getBytes(UTF_8);
  private static final int NONCE_BYTES = 16;
  private static final int PROOF_BYTES = 32;
  private static final SecureRandom RANDOM = new SecureRandom();

  enum Side {
    CALLER,
    LISTENER
  }

  private final Side side;
  private final ClusterSecret secret;
  private final String clusterId;
  private final String listenerUrl;
  private final Runnable whenProven;
  private final byte[] ownNonce = new byte[NONCE_BYTES];
  private byte[] otherNonce = {};
  private KeyRing.Key key;

  PeerHandshake(
      Side side, ClusterSecret secret, String clusterId, String listenerUrl, Runnable whenProven) {
    this.side = side;
    this.secret = secret;
    this.clusterId = clusterId;
    key = secret.ring().signing();
    this.listenerUrl = listenerUrl;
    this.whenProven = whenProven;
    RANDOM.nextBytes(ownNonce);
    if (side == Side.CALLER) {
      ByteBuffer.wrap(ownNonce).put(HexFormat.of().parseHex(key.id()));
    }
  }

  boolean isOfCaller() {
    return side == Side.CALLER;
  }

  /// The key of both proofs. Until a listener has been greeted, it is the one that signs.
  KeyRing.Key key() {
    return key;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (side == Side.CALLER) {
      context.writeAndFlush(Unpooled.wrappedBuffer(GREETING, ownNonce));
    }
    context.fireChannelActive();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    if (side == Side.CALLER) {
      if (in.isReadable(NONCE_BYTES + PROOF_BYTES)) {
        otherNonce = take(in, NONCE_BYTES);
        check(in, Side.LISTENER);
        context.writeAndFlush(Unpooled.wrappedBuffer(proofOf(Side.CALLER)));
        finish(context);
      }
    } else if (otherNonce.length == 0) {
      if (in.isReadable(GREETING.length + NONCE_BYTES)) {
        if (!Arrays.equals(take(in, GREETING.length), GREETING)) {
          throw refuse(in, "it did not greet as a Quillhouse node of this version");
        }
        otherNonce = take(in, NONCE_BYTES);
        String named = HexFormat.of().formatHex(otherNonce);
        KeyRing ring = secret.ring();
        key =
            ring.keys().stream()
                .filter(it -> named.startsWith(it.id()))
                .findAny()
                .orElse(ring.signing());
        context.writeAndFlush(Unpooled.wrappedBuffer(ownNonce, proofOf(Side.LISTENER)));
      }
    } else if (in.isReadable(PROOF_BYTES)) {
      check(in, Side.CALLER);
      finish(context);
    }
  }

  private void check(ByteBuf in, Side other) {
    if (!MessageDigest.isEqual(take(in, PROOF_BYTES), proofOf(other))) {
      throw refuse(
          in, "it is not of this cluster, has other keys, or knows the listener by another URL");
    }
  }

  private byte[] proofOf(Side prover) {
    byte[] proversNonce = prover == side ? ownNonce : otherNonce;
    byte[] checkersNonce = prover == side ? otherNonce : ownNonce;
    return ClusterSecret.hmac(
        key.forPurpose("nodes of " + clusterId),
        proversNonce,
        checkersNonce,
        (prover + " " + listenerUrl).getBytes(UTF_8));
  }

  private void finish(ChannelHandlerContext context) {
    whenProven.run();
    context.pipeline().remove(this);
  }

  private static DecoderException refuse(ByteBuf in, String reason) {
    in.skipBytes(in.readableBytes());
    return new DecoderException(reason);
  }

  private static byte[] take(ByteBuf in, int count) {
    var bytes = new byte[count];
    in.readBytes(bytes);
    return bytes;
  }
}
