package org.quillhouse.sync.protocol;

import static org.quillhouse.sync.protocol.ValueCodecs.begin;

import org.quillhouse.sync.protocol.Request.Close;
import org.quillhouse.sync.protocol.Request.Hello;
import org.quillhouse.sync.protocol.Request.Here;
import org.quillhouse.sync.protocol.Request.More;
import org.quillhouse.sync.protocol.Request.Offer;
import org.quillhouse.sync.protocol.Request.Open;
import org.quillhouse.sync.protocol.Request.Ping;
import org.quillhouse.sync.protocol.Request.Return;
import org.quillhouse.sync.protocol.Request.ShowReceipts;
import org.quillhouse.sync.protocol.Request.Upload;
import org.quillhouse.sync.protocol.Request.Watch;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.history.Version;

/// The bytes of a [Request]: a tag of one byte, then its fields in the order of its record. The
/// tags here are those of [Family#LAPTOP], and each other family has its own codec.
public final class RequestCodec {
  private static final int HELLO = 1;
  private static final int PING = 2;
  private static final int OPEN = 3;
  private static final int CLOSE = 4;
  private static final int MORE = 5;
  private static final int OFFER = 6;
  private static final int OFFER_STANDALONE = 7;
  private static final int HERE = 8;
  private static final int WATCH = 9;
  private static final int SHOW_RECEIPTS = 10;
  private static final int RETURN = 11;
  private static final int UPLOAD = 12;

  private RequestCodec() {}

  public static byte[] encode(Request request) {
    return write(new ByteWriter(), request).toBytes();
  }

  /// Returns `out`.
  public static ByteWriter write(ByteWriter out, Request request) {
    switch (request) {
      case ReplicationRequest replication -> ReplicationRequestCodec.write(out, replication);
      case ClusterRequest cluster -> ClusterRequestCodec.write(out, cluster);
      case Hello(var protocols, String token) -> {
        out.writeByte(HELLO);
        ValueCodecs.writeRange(out, protocols);
        out.writeString(token);
      }
      case Ping(long id) -> begin(out, PING, id);
      case Open(int subscriptionId, String story, Version version) -> {
        begin(out, OPEN, subscriptionId);
        out.writeString(story);
        version.write(out);
      }
      case Watch(int subscriptionId, String story, String node) -> {
        begin(out, WATCH, subscriptionId);
        out.writeString(story);
        out.writeString(node);
      }
      case Close(int subscriptionId) -> begin(out, CLOSE, subscriptionId);
      case More(int subscriptionId) -> begin(out, MORE, subscriptionId);
      case Offer(int subscriptionId, boolean standalone, byte[] batch) -> {
        begin(out, standalone ? OFFER_STANDALONE : OFFER, subscriptionId);
        out.writeBytes(batch);
      }
      case Upload(int subscriptionId, long fingerprint) -> {
        begin(out, UPLOAD, subscriptionId);
        out.writeLong(fingerprint);
      }
      case ShowReceipts(int subscriptionId, boolean more, var receipts) -> {
        begin(out, SHOW_RECEIPTS, subscriptionId);
        out.writeBoolean(more);
        ValueCodecs.writeList(out, receipts, Receipt::write);
      }
      case Return(int subscriptionId, byte[] batch) -> {
        begin(out, RETURN, subscriptionId);
        out.writeBytes(batch);
      }
      case Here(int subscriptionId, byte[] presenceBytes) -> {
        begin(out, HERE, subscriptionId);
        out.writeBytes(presenceBytes);
      }
    }
    return out;
  }

  /// Reads a whole message.
  ///
  /// @throws MalformedException if `bytes` are not exactly one request
  public static Request decode(byte[] bytes) {
    var in = new ByteReader(bytes);
    int tag = in.readByte();
    Request request =
        switch (Family.of(tag)) {
          case LAPTOP -> read(tag, in);
          case REPLICATION -> ReplicationRequestCodec.read(tag, in);
          case CLUSTER -> ClusterRequestCodec.read(tag, in);
        };
    in.expectEnd();
    return request;
  }

  private static Request read(int tag, ByteReader in) {
    return switch (tag) {
      case HELLO -> new Hello(ValueCodecs.readRange(in), in.readString());
      case PING -> new Ping(in.readVarint());
      case OPEN -> new Open(in.readInt(), in.readString(), Version.read(in));
      case CLOSE -> new Close(in.readInt());
      case MORE -> new More(in.readInt());
      case OFFER, OFFER_STANDALONE ->
          new Offer(in.readInt(), tag == OFFER_STANDALONE, in.readBytes());
      case HERE -> new Here(in.readInt(), in.readBytes());
      case WATCH -> new Watch(in.readInt(), in.readString(), in.readString());
      case SHOW_RECEIPTS ->
          new ShowReceipts(in.readInt(), in.readBoolean(), ValueCodecs.readList(in, Receipt::read));
      case RETURN -> new Return(in.readInt(), in.readBytes());
      case UPLOAD -> new Upload(in.readInt(), in.readLong());
      default -> throw new MalformedException("unknown kind of request: " + tag);
    };
  }
}
