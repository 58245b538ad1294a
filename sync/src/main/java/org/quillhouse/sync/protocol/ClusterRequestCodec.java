package org.quillhouse.sync.protocol;

import static org.quillhouse.sync.protocol.ValueCodecs.begin;
import static org.quillhouse.sync.protocol.ValueCodecs.readList;
import static org.quillhouse.sync.protocol.ValueCodecs.readShard;
import static org.quillhouse.sync.protocol.ValueCodecs.writeList;

import org.quillhouse.sync.Shards;
import org.quillhouse.sync.protocol.ClusterRequest.AskForNews;
import org.quillhouse.sync.protocol.ClusterRequest.CheckStory;
import org.quillhouse.sync.protocol.ClusterRequest.Compare;
import org.quillhouse.sync.protocol.ClusterRequest.CountAudience;
import org.quillhouse.sync.protocol.ClusterRequest.Cover;
import org.quillhouse.sync.protocol.ClusterRequest.FetchRange;
import org.quillhouse.sync.protocol.ClusterRequest.Greet;
import org.quillhouse.sync.protocol.ClusterRequest.Handover;
import org.quillhouse.sync.protocol.ClusterRequest.ListBucket;
import org.quillhouse.sync.protocol.ClusterRequest.MakeWay;
import org.quillhouse.sync.protocol.ClusterRequest.Note;
import org.quillhouse.sync.protocol.ClusterRequest.Register;
import org.quillhouse.sync.protocol.ClusterRequest.ServeCrowd;
import org.quillhouse.sync.protocol.ClusterRequest.ShardDigest;
import org.quillhouse.sync.protocol.ClusterRequest.TellClocks;
import org.quillhouse.sync.protocol.ClusterRequest.TellSignedOff;
import org.quillhouse.sync.protocol.ClusterRequest.Wanted;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.history.Version;

/// The tag and the fields of each [ClusterRequest].
final class ClusterRequestCodec {
  private static final int GREET = 32;
  private static final int TELL_CLOCKS = 33;
  private static final int COMPARE = 34;
  private static final int LIST_BUCKET = 35;
  private static final int REGISTER = 36;
  private static final int HANDOVER = 37;
  private static final int CHECK_STORY = 38;
  private static final int COUNT_AUDIENCE = 39;
  private static final int TELL_SIGNED_OFF = 40;
  private static final int NOTE = 41;
  private static final int COVER = 42;
  private static final int MAKE_WAY = 43;
  private static final int SERVE_CROWD = 50;
  private static final int ASK_FOR_NEWS = 60;
  private static final int FETCH_RANGE = 70;

  private static final int WANTED_AFTER = 0;
  private static final int WANTED_NAMED = 1;
  private static final int WANTED_LACKING = 2;

  private ClusterRequestCodec() {}

  static void write(ByteWriter out, ClusterRequest request) {
    switch (request) {
      case Greet(var protocols, int shards, var from, var to, long incarnation, var remembered) -> {
        out.writeByte(GREET);
        ValueCodecs.writeRange(out, protocols);
        out.writeVarint(shards);
        ValueCodecs.writeMember(out, from);
        out.writeString(to);
        out.writeVarint(incarnation);
        ValueCodecs.writeProgress(out, remembered);
      }
      case TellClocks(var reading) -> {
        out.writeByte(TELL_CLOCKS);
        ValueCodecs.writeClocks(out, reading);
      }
      case MakeWay(int underWay) -> begin(out, MAKE_WAY, underWay);
      case AskForNews(long ticket) -> begin(out, ASK_FOR_NEWS, ticket);
      case Compare(var shards) -> {
        out.writeByte(COMPARE);
        writeList(out, shards, ClusterRequestCodec::writeShardDigest);
      }
      case TellSignedOff(String story) -> {
        out.writeByte(TELL_SIGNED_OFF);
        out.writeString(story);
      }
      case CheckStory(String story) -> {
        out.writeByte(CHECK_STORY);
        out.writeString(story);
      }
      case CountAudience(String story, int laptops) -> {
        out.writeByte(COUNT_AUDIENCE);
        out.writeString(story);
        out.writeVarint(laptops);
      }
      case ServeCrowd(String story, var shards) -> {
        out.writeByte(SERVE_CROWD);
        out.writeString(story);
        writeList(out, shards, (to, shard) -> to.writeVarint(shard));
      }
      case ListBucket(int shard, int bucket) -> {
        begin(out, LIST_BUCKET, shard);
        out.writeVarint(bucket);
      }
      case FetchRange(int id, long incarnation, int shard, Wanted wanted, int maxBytes) -> {
        begin(out, FETCH_RANGE, id);
        out.writeVarint(incarnation);
        out.writeVarint(shard);
        writeWanted(out, wanted);
        out.writeVarint(maxBytes);
      }
      case Register(int shard, long placement, var stage) -> {
        begin(out, REGISTER, shard);
        out.writeLong(placement);
        out.writeVarint(stage.ordinal());
      }
      case Note(DiskProgress progress, boolean isVerified) -> {
        out.writeByte(NOTE);
        ValueCodecs.writeProgress(out, progress);
        out.writeBoolean(isVerified);
      }
      case Cover(int shard, long placement, int attempt) -> {
        begin(out, COVER, shard);
        out.writeLong(placement);
        out.writeVarint(attempt);
      }
      case Handover(int shard, long placement) -> {
        begin(out, HANDOVER, shard);
        out.writeLong(placement);
      }
    }
  }

  private static void writeWanted(ByteWriter out, Wanted wanted) {
    switch (wanted) {
      case Wanted.After(String story) -> {
        out.writeByte(WANTED_AFTER);
        out.writeString(story);
      }
      case Wanted.Named(var stories) -> {
        out.writeByte(WANTED_NAMED);
        writeList(out, stories, ByteWriter::writeString);
      }
      case Wanted.Lacking(String story, Version has, long fromPlace) -> {
        out.writeByte(WANTED_LACKING);
        out.writeString(story);
        has.write(out);
        out.writeVarint(fromPlace);
      }
    }
  }

  private static Wanted readWanted(ByteReader in) {
    return switch (in.readByte()) {
      case WANTED_AFTER -> new Wanted.After(in.readString());
      case WANTED_NAMED -> new Wanted.Named(readList(in, ByteReader::readString));
      case WANTED_LACKING -> new Wanted.Lacking(in.readString(), Version.read(in), in.readVarint());
      default -> throw new MalformedException("unknown kind of range");
    };
  }

  static ClusterRequest read(int tag, ByteReader in) {
    return switch (tag) {
      case GREET ->
          new Greet(
              ValueCodecs.readRange(in),
              in.readInt(),
              ValueCodecs.readMember(in),
              in.readString(),
              in.readVarint(),
              ValueCodecs.readProgress(in));
      case TELL_CLOCKS -> new TellClocks(ValueCodecs.readClocks(in));
      case MAKE_WAY -> new MakeWay(in.readInt());
      case ASK_FOR_NEWS -> new AskForNews(in.readVarint());
      case COMPARE -> new Compare(readList(in, _ -> new ShardDigest(readShard(in), in.readLong())));
      case LIST_BUCKET ->
          new ListBucket(readShard(in), ValueCodecs.readBelow(in, Shards.MAX_BUCKETS));
      case FETCH_RANGE ->
          new FetchRange(
              in.readInt(),
              in.readVarint(),
              readShard(in),
              readWanted(in),
              ValueCodecs.readBelow(in, Protocol.MAX_RANGE_BYTES + 1));
      case REGISTER ->
          new Register(
              readShard(in), in.readLong(), ValueCodecs.readEnum(in, NewcomerStage.values()));
      case NOTE -> new Note(ValueCodecs.readProgress(in), in.readBoolean());
      case COVER -> new Cover(readShard(in), in.readLong(), in.readInt());
      case HANDOVER -> new Handover(readShard(in), in.readLong());
      case CHECK_STORY -> new CheckStory(in.readString());
      case COUNT_AUDIENCE -> new CountAudience(in.readString(), in.readInt());
      case SERVE_CROWD -> new ServeCrowd(in.readString(), readList(in, ValueCodecs::readShard));
      case TELL_SIGNED_OFF -> new TellSignedOff(in.readString());
      default -> throw new MalformedException("unknown kind of request: " + tag);
    };
  }

  private static void writeShardDigest(ByteWriter out, ShardDigest shard) {
    out.writeVarint(shard.shard());
    out.writeLong(shard.digest());
  }
}
