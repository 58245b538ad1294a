package org.quillhouse.sync.protocol;

import static org.quillhouse.sync.protocol.ValueCodecs.readList;
import static org.quillhouse.sync.protocol.ValueCodecs.readShard;
import static org.quillhouse.sync.protocol.ValueCodecs.writeList;

import org.quillhouse.sync.Shards;
import org.quillhouse.sync.protocol.Request.Announce;
import org.quillhouse.sync.protocol.Request.AskForPledges;
import org.quillhouse.sync.protocol.Request.CheckStory;
import org.quillhouse.sync.protocol.Request.Close;
import org.quillhouse.sync.protocol.Request.Compare;
import org.quillhouse.sync.protocol.Request.CountAudience;
import org.quillhouse.sync.protocol.Request.Editor;
import org.quillhouse.sync.protocol.Request.Forward;
import org.quillhouse.sync.protocol.Request.Greet;
import org.quillhouse.sync.protocol.Request.Handover;
import org.quillhouse.sync.protocol.Request.Hello;
import org.quillhouse.sync.protocol.Request.Here;
import org.quillhouse.sync.protocol.Request.ListBucket;
import org.quillhouse.sync.protocol.Request.More;
import org.quillhouse.sync.protocol.Request.Needed;
import org.quillhouse.sync.protocol.Request.Offer;
import org.quillhouse.sync.protocol.Request.Open;
import org.quillhouse.sync.protocol.Request.Pace;
import org.quillhouse.sync.protocol.Request.Ping;
import org.quillhouse.sync.protocol.Request.Probe;
import org.quillhouse.sync.protocol.Request.Quarantine;
import org.quillhouse.sync.protocol.Request.Register;
import org.quillhouse.sync.protocol.Request.ShardDigest;
import org.quillhouse.sync.protocol.Request.TellClocks;
import org.quillhouse.sync.protocol.Request.TellDated;
import org.quillhouse.sync.protocol.Request.TellSaved;
import org.quillhouse.sync.protocol.Request.TellSignedOff;
import org.quillhouse.sync.protocol.Request.Upload;
import org.quillhouse.sync.protocol.Request.Watch;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.history.Version;

/// The bytes of a [Request]: one for its kind, then its fields in the order of its record.
public final class RequestCodec {
  private RequestCodec() {}

  public static byte[] encode(Request request) {
    var out = new ByteWriter();
    switch (request) {
      case Hello(var protocols, String token) -> {
        out.writeByte(1);
        ValueCodecs.writeRange(out, protocols);
        out.writeString(token);
      }
      case Ping(long id) -> begin(out, 2, id);
      case Open(int subscriptionId, String story, Version version) -> {
        begin(out, 3, subscriptionId);
        out.writeString(story);
        version.write(out);
      }
      case Watch(int subscriptionId, String story) -> {
        begin(out, 54, subscriptionId);
        out.writeString(story);
      }
      case Close(int subscriptionId) -> begin(out, 4, subscriptionId);
      case More(int subscriptionId) -> begin(out, 5, subscriptionId);
      case Offer(int subscriptionId, boolean standalone, byte[] batch) -> {
        begin(out, standalone ? 7 : 6, subscriptionId);
        out.writeBytes(batch);
      }
      case Upload(int subscriptionId, long fingerprint) -> {
        begin(out, 12, subscriptionId);
        out.writeLong(fingerprint);
      }
      case Here(int subscriptionId, byte[] presenceBytes) -> {
        begin(out, 8, subscriptionId);
        out.writeBytes(presenceBytes);
      }
      case AskForPledges(int subscriptionId, long placement, var votes, byte[] batch) -> {
        begin(out, 39, subscriptionId);
        out.writeLong(placement);
        writeList(out, votes, ReplyCodec::writeVote);
        out.writeBytes(batch);
      }
      case Forward(int subscriptionId, byte[] batch, var checksums) -> {
        begin(out, 41, subscriptionId);
        out.writeBytes(batch);
        writeList(out, checksums, ByteWriter::writeLong);
      }
      case TellSaved(int subscriptionId, var saved) -> {
        begin(out, 66, subscriptionId);
        writeList(out, saved, ReplyCodec::writeVote);
      }
      case TellDated(int subscriptionId, var replica) -> {
        begin(out, 87, subscriptionId);
        ValueCodecs.writeDated(out, replica);
      }
      case Quarantine(int subscriptionId, var author) -> {
        begin(out, 40, subscriptionId);
        out.writeAuthor(author);
      }
      case Greet(var protocols, int shards, var from, var to, long incarnation, var remembered) -> {
        out.writeByte(32);
        ValueCodecs.writeRange(out, protocols);
        out.writeVarint(shards);
        ValueCodecs.writeMember(out, from);
        out.writeString(to);
        out.writeVarint(incarnation);
        ValueCodecs.writeProgress(out, remembered);
      }
      case TellClocks(var reading) -> {
        out.writeByte(42);
        ValueCodecs.writeClocks(out, reading);
      }
      case Probe(int subscriptionId, long id, boolean urgent) -> {
        begin(out, 33, subscriptionId);
        out.writeVarint(id);
        out.writeBoolean(urgent);
      }
      case Pace(int subscriptionId, boolean awaited) -> {
        begin(out, 38, subscriptionId);
        out.writeBoolean(awaited);
      }
      case Needed(int subscriptionId, Need need) -> {
        begin(out, 93, subscriptionId);
        out.writeVarint(need.ordinal());
      }
      case Editor(int subscriptionId, String user) -> {
        begin(out, 49, subscriptionId);
        out.writeString(user);
      }
      case Announce(int subscriptionId, var presences) -> {
        begin(out, 34, subscriptionId);
        writeList(out, presences, ValueCodecs::writePresence);
      }
      case Compare(var shards) -> {
        out.writeByte(35);
        writeList(out, shards, RequestCodec::writeShardDigest);
      }
      case TellSignedOff(String story) -> {
        out.writeByte(47);
        out.writeString(story);
      }
      case CheckStory(String story) -> {
        out.writeByte(73);
        out.writeString(story);
      }
      case CountAudience(String story) -> {
        out.writeByte(50);
        out.writeString(story);
      }
      case ListBucket(int shard, int bucket) -> {
        begin(out, 36, shard);
        out.writeVarint(bucket);
      }
      case Register(int shard, long placement, var stage) -> {
        begin(out, 43, shard);
        out.writeLong(placement);
        out.writeVarint(stage.ordinal());
      }
      case Handover(int shard, long placement) -> {
        begin(out, 37, shard);
        out.writeLong(placement);
      }
    }
    return out.toBytes();
  }

  /// @throws MalformedException if `bytes` are not exactly one request
  public static Request decode(byte[] bytes) {
    var in = new ByteReader(bytes);
    int kind = in.readByte();
    Request request =
        switch (kind) {
          case 1 -> new Hello(ValueCodecs.readRange(in), in.readString());
          case 2 -> new Ping(in.readVarint());
          case 3 -> new Open(in.readInt(), in.readString(), Version.read(in));
          case 4 -> new Close(in.readInt());
          case 5 -> new More(in.readInt());
          case 6, 7 -> new Offer(in.readInt(), kind == 7, in.readBytes());
          case 8 -> new Here(in.readInt(), in.readBytes());
          case 12 -> new Upload(in.readInt(), in.readLong());
          case 54 -> new Watch(in.readInt(), in.readString());

          case 32 ->
              new Greet(
                  ValueCodecs.readRange(in),
                  in.readInt(),
                  ValueCodecs.readMember(in),
                  in.readString(),
                  in.readVarint(),
                  ValueCodecs.readProgress(in));
          case 33 -> new Probe(in.readInt(), in.readVarint(), in.readBoolean());
          case 34 -> new Announce(in.readInt(), readList(in, ValueCodecs::readPresence));
          case 35 -> new Compare(readList(in, _ -> new ShardDigest(readShard(in), in.readLong())));
          case 36 -> new ListBucket(readShard(in), ValueCodecs.readBelow(in, Shards.MAX_BUCKETS));
          case 37 -> new Handover(readShard(in), in.readLong());
          case 38 -> new Pace(in.readInt(), in.readBoolean());
          case 39 ->
              new AskForPledges(
                  in.readInt(), in.readLong(), readList(in, ReplyCodec::readVote), in.readBytes());
          case 40 -> new Quarantine(in.readInt(), in.readAuthor());
          case 41 -> new Forward(in.readInt(), in.readBytes(), readList(in, ByteReader::readLong));
          case 42 -> new TellClocks(ValueCodecs.readClocks(in));
          case 43 ->
              new Register(
                  readShard(in), in.readLong(), ValueCodecs.readEnum(in, NewcomerStage.values()));
          case 47 -> new TellSignedOff(in.readString());
          case 49 -> new Editor(in.readInt(), in.readString());
          case 50 -> new CountAudience(in.readString());
          case 66 -> new TellSaved(in.readInt(), readList(in, ReplyCodec::readVote));
          case 73 -> new CheckStory(in.readString());
          case 87 -> new TellDated(in.readInt(), ValueCodecs.readDated(in));
          case 93 -> new Needed(in.readInt(), ValueCodecs.readEnum(in, Need.values()));
          default -> throw new MalformedException("unknown kind of request: " + kind);
        };
    in.expectEnd();
    return request;
  }

  static void begin(ByteWriter out, int kind, long firstField) {
    out.writeByte(kind);
    out.writeVarint(firstField);
  }

  private static void writeShardDigest(ByteWriter out, ShardDigest shard) {
    out.writeVarint(shard.shard());
    out.writeLong(shard.digest());
  }
}
