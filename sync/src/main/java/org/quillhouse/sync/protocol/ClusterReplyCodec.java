package org.quillhouse.sync.protocol;

import static org.quillhouse.sync.protocol.ValueCodecs.begin;
import static org.quillhouse.sync.protocol.ValueCodecs.readEnum;
import static org.quillhouse.sync.protocol.ValueCodecs.readList;
import static org.quillhouse.sync.protocol.ValueCodecs.readShard;
import static org.quillhouse.sync.protocol.ValueCodecs.writeList;

import java.util.Optional;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.protocol.ClusterReply.AudienceSize;
import org.quillhouse.sync.protocol.ClusterReply.Clocks;
import org.quillhouse.sync.protocol.ClusterReply.Covered;
import org.quillhouse.sync.protocol.ClusterReply.Fullness;
import org.quillhouse.sync.protocol.ClusterReply.Greeted;
import org.quillhouse.sync.protocol.ClusterReply.HeadStart;
import org.quillhouse.sync.protocol.ClusterReply.Heartbeat;
import org.quillhouse.sync.protocol.ClusterReply.Holds;
import org.quillhouse.sync.protocol.ClusterReply.Listing;
import org.quillhouse.sync.protocol.ClusterReply.Load;
import org.quillhouse.sync.protocol.ClusterReply.Moved;
import org.quillhouse.sync.protocol.ClusterReply.News;
import org.quillhouse.sync.protocol.ClusterReply.Noted;
import org.quillhouse.sync.protocol.ClusterReply.Range;
import org.quillhouse.sync.protocol.ClusterReply.Registered;
import org.quillhouse.sync.protocol.ClusterReply.Started;
import org.quillhouse.sync.protocol.ClusterReply.StoryDigest;
import org.quillhouse.sync.protocol.ClusterReply.StoryLoads;
import org.quillhouse.sync.protocol.ClusterReply.Summaries;
import org.quillhouse.sync.protocol.ClusterReply.Summary;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.codec.MalformedException;

/// The tag and the fields of each [ClusterReply].
final class ClusterReplyCodec {
  private static final int GREETED = 32;
  private static final int HEARTBEAT = 33;
  private static final int CLOCKS = 34;
  private static final int FULLNESS = 35;
  private static final int STARTED = 36;
  private static final int SUMMARIES = 37;
  private static final int LISTING = 38;
  private static final int MOVED = 39;
  private static final int REGISTERED = 40;
  private static final int HOLDS = 41;
  private static final int STORY_LOADS = 42;
  private static final int AUDIENCE_SIZE = 43;
  private static final int NOTED = 44;
  private static final int COVERED = 45;
  private static final int LOAD = 50;
  private static final int HEAD_START = 46;
  private static final int NEWS = 60;
  private static final int RANGE = 70;

  private ClusterReplyCodec() {}

  static void write(ByteWriter out, ClusterReply reply) {
    switch (reply) {
      case Greeted(int protocol, long incarnation, DiskProgress remembered, var placements) -> {
        begin(out, GREETED, protocol);
        out.writeVarint(incarnation);
        ValueCodecs.writeProgress(out, remembered);
        writeList(out, placements, ValueCodecs::writePlacement);
      }
      case Started(String node, long incarnation) -> {
        out.writeByte(STARTED);
        out.writeString(node);
        out.writeVarint(incarnation);
      }
      case Heartbeat(
              DiskProgress progress,
              long sentAtMillis,
              int turnMillis,
              int behindMillis,
              boolean isOverloaded) -> {
        out.writeByte(HEARTBEAT);
        ValueCodecs.writeProgress(out, progress);
        out.writeVarint(sentAtMillis);
        out.writeVarint(turnMillis);
        out.writeVarint(behindMillis);
        out.writeBoolean(isOverloaded);
      }
      case Clocks(long pingId, var reading) -> {
        begin(out, CLOCKS, pingId);
        ValueCodecs.writeClocks(out, reading);
      }
      case News(long ticket, var reading) -> {
        begin(out, NEWS, ticket);
        ValueCodecs.writeClocks(out, reading);
      }
      case Load(int lagMillis, int sixteenths, boolean hasRoom) -> {
        begin(out, LOAD, lagMillis);
        out.writeVarint(sixteenths);
        out.writeBoolean(hasRoom);
      }
      case Fullness(int eighths) -> begin(out, FULLNESS, eighths);
      case HeadStart(boolean isOn) -> {
        out.writeByte(HEAD_START);
        out.writeBoolean(isOn);
      }
      case Moved(var placements) -> {
        out.writeByte(MOVED);
        writeList(out, placements, ValueCodecs::writePlacement);
      }
      case Summaries(var shards) -> {
        out.writeByte(SUMMARIES);
        writeList(out, shards, ClusterReplyCodec::writeSummary);
      }
      case Listing(int shard, int bucket, var stories) -> {
        begin(out, LISTING, shard);
        out.writeVarint(bucket);
        writeList(out, stories, ClusterReplyCodec::writeStoryDigest);
      }
      case Range(int id, long placement, var completeness, var last, var stories) -> {
        begin(out, RANGE, id);
        out.writeLong(placement);
        out.writeVarint(completeness.ordinal());
        out.writeBoolean(last.isPresent());
        last.ifPresent(out::writeString);
        out.resize(out.capacity() + (int) stories.stream().mapToLong(StoredStory::sizeBytes).sum());
        writeList(out, stories, (_, story) -> story.write(out));
      }
      case StoryLoads(String story) -> {
        out.writeByte(STORY_LOADS);
        out.writeString(story);
      }
      case AudienceSize(String story, int laptops, int onAllNodes) -> {
        out.writeByte(AUDIENCE_SIZE);
        out.writeString(story);
        out.writeVarint(laptops);
        out.writeVarint(onAllNodes);
      }
      case Registered registered -> {
        begin(out, REGISTERED, registered.shard());
        out.writeLong(registered.placement());
        out.writeVarint(registered.stage().ordinal());
        out.writeVarint(registered.completeness().ordinal());
        out.writeBoolean(registered.undoesUnusedMove());
        out.writeBoolean(registered.isCleared());
      }
      case Noted(DiskProgress progress, boolean hasWholeRecord) -> {
        out.writeByte(NOTED);
        ValueCodecs.writeProgress(out, progress);
        out.writeBoolean(hasWholeRecord);
      }
      case Covered(int shard, int attempt) -> {
        begin(out, COVERED, shard);
        out.writeVarint(attempt);
      }
      case Holds(int shard, long placement) -> {
        begin(out, HOLDS, shard);
        out.writeLong(placement);
      }
    }
  }

  static ClusterReply read(int tag, ByteReader in) {
    return switch (tag) {
      case GREETED ->
          new Greeted(
              in.readInt(),
              in.readVarint(),
              ValueCodecs.readProgress(in),
              readList(in, ValueCodecs::readPlacement));
      case HEARTBEAT ->
          new Heartbeat(
              ValueCodecs.readProgress(in),
              in.readVarint(),
              in.readInt(),
              in.readInt(),
              in.readBoolean());
      case CLOCKS -> new Clocks(in.readVarint(), ValueCodecs.readClocks(in));
      case NEWS -> new News(in.readVarint(), ValueCodecs.readClocks(in));
      case LOAD -> new Load(in.readInt(), in.readInt(), in.readBoolean());
      case FULLNESS -> new Fullness(in.readInt());
      case HEAD_START -> new HeadStart(in.readBoolean());
      case STARTED -> new Started(in.readString(), in.readVarint());
      case SUMMARIES -> new Summaries(readList(in, ClusterReplyCodec::readSummary));
      case LISTING ->
          new Listing(
              readShard(in),
              ValueCodecs.readBelow(in, Shards.MAX_BUCKETS),
              readList(in, ClusterReplyCodec::readStoryDigest));
      case RANGE ->
          new Range(
              in.readInt(),
              in.readLong(),
              readEnum(in, Completeness.values()),
              in.readBoolean() ? Optional.of(in.readString()) : Optional.empty(),
              readList(in, StoredStory::read));
      case MOVED -> new Moved(readList(in, ValueCodecs::readPlacement));
      case REGISTERED ->
          new Registered(
              readShard(in),
              in.readLong(),
              readEnum(in, NewcomerStage.values()),
              readEnum(in, Completeness.values()),
              in.readBoolean(),
              in.readBoolean());
      case NOTED -> new Noted(ValueCodecs.readProgress(in), in.readBoolean());
      case COVERED -> new Covered(readShard(in), in.readInt());
      case HOLDS -> new Holds(readShard(in), in.readLong());
      case STORY_LOADS -> new StoryLoads(in.readString());
      case AUDIENCE_SIZE -> new AudienceSize(in.readString(), in.readInt(), in.readInt());
      default -> throw new MalformedException("unknown kind of reply: " + tag);
    };
  }

  private static void writeSummary(ByteWriter out, Summary summary) {
    out.writeVarint(summary.shard());
    out.writeLong(summary.placement());
    out.writeVarint(summary.completeness().ordinal());
    writeList(out, summary.buckets(), ByteWriter::writeLong);
    out.writeVarint(summary.stories());
  }

  private static Summary readSummary(ByteReader in) {
    return new Summary(
        readShard(in),
        in.readLong(),
        readEnum(in, Completeness.values()),
        readList(in, ByteReader::readLong),
        in.readInt());
  }

  private static void writeStoryDigest(ByteWriter out, StoryDigest story) {
    out.writeString(story.story());
    out.writeLong(story.digest());
  }

  private static StoryDigest readStoryDigest(ByteReader in) {
    return new StoryDigest(in.readString(), in.readLong());
  }
}
