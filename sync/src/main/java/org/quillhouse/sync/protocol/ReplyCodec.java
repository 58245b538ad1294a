package org.quillhouse.sync.protocol;

import static org.quillhouse.sync.protocol.RequestCodec.begin;
import static org.quillhouse.sync.protocol.ValueCodecs.readEnum;
import static org.quillhouse.sync.protocol.ValueCodecs.readList;
import static org.quillhouse.sync.protocol.ValueCodecs.readShard;
import static org.quillhouse.sync.protocol.ValueCodecs.writeList;

import java.util.Arrays;
import org.quillhouse.sync.ClusterIdentity;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.UserRole;
import org.quillhouse.sync.protocol.Reply.Ack;
import org.quillhouse.sync.protocol.Reply.Archived;
import org.quillhouse.sync.protocol.Reply.AudienceSize;
import org.quillhouse.sync.protocol.Reply.Busy;
import org.quillhouse.sync.protocol.Reply.Chunk;
import org.quillhouse.sync.protocol.Reply.Clocks;
import org.quillhouse.sync.protocol.Reply.Dated;
import org.quillhouse.sync.protocol.Reply.Differs;
import org.quillhouse.sync.protocol.Reply.Edits;
import org.quillhouse.sync.protocol.Reply.Elsewhere;
import org.quillhouse.sync.protocol.Reply.Flush;
import org.quillhouse.sync.protocol.Reply.Forked;
import org.quillhouse.sync.protocol.Reply.Fullness;
import org.quillhouse.sync.protocol.Reply.Greeted;
import org.quillhouse.sync.protocol.Reply.Heartbeat;
import org.quillhouse.sync.protocol.Reply.Holds;
import org.quillhouse.sync.protocol.Reply.Homes;
import org.quillhouse.sync.protocol.Reply.Incompatible;
import org.quillhouse.sync.protocol.Reply.Lacks;
import org.quillhouse.sync.protocol.Reply.Listing;
import org.quillhouse.sync.protocol.Reply.Live;
import org.quillhouse.sync.protocol.Reply.Members;
import org.quillhouse.sync.protocol.Reply.Moved;
import org.quillhouse.sync.protocol.Reply.Nearer;
import org.quillhouse.sync.protocol.Reply.OverLimit;
import org.quillhouse.sync.protocol.Reply.Pong;
import org.quillhouse.sync.protocol.Reply.Presences;
import org.quillhouse.sync.protocol.Reply.Progress;
import org.quillhouse.sync.protocol.Reply.Quarantined;
import org.quillhouse.sync.protocol.Reply.Receipt;
import org.quillhouse.sync.protocol.Reply.Refused;
import org.quillhouse.sync.protocol.Reply.Registered;
import org.quillhouse.sync.protocol.Reply.Rejected;
import org.quillhouse.sync.protocol.Reply.Reopen;
import org.quillhouse.sync.protocol.Reply.Report;
import org.quillhouse.sync.protocol.Reply.Saved;
import org.quillhouse.sync.protocol.Reply.SignedOff;
import org.quillhouse.sync.protocol.Reply.Started;
import org.quillhouse.sync.protocol.Reply.StoryDigest;
import org.quillhouse.sync.protocol.Reply.StoryLoads;
import org.quillhouse.sync.protocol.Reply.Summaries;
import org.quillhouse.sync.protocol.Reply.Summary;
import org.quillhouse.sync.protocol.Reply.Vote;
import org.quillhouse.sync.protocol.Reply.Votes;
import org.quillhouse.sync.protocol.Reply.Welcome;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.history.Version;

/// The bytes of a [Reply]: one for its kind, then its fields in the order of its record.
public final class ReplyCodec {
  /// The roles in the order of their encoding. A `WIRE` token is never welcomed, so it has none.
  private static final UserRole[] WELCOME_ROLES = {
    UserRole.READER, UserRole.REPORTER, UserRole.EDITOR, UserRole.ADMIN
  };

  private ReplyCodec() {}

  /// Readdresses a reply that was encoded for subscription 0, so that a broadcast is encoded only
  /// once.
  public static byte[] forSubscription(int subscriptionId, byte[] reply) {
    var out = new ByteWriter();
    begin(out, reply[0], subscriptionId);
    byte[] head = out.toBytes();
    byte[] whole = Arrays.copyOf(head, head.length + reply.length - 2);
    System.arraycopy(reply, 2, whole, head.length, reply.length - 2);
    return whole;
  }

  public static byte[] encode(Reply reply) {
    var out = new ByteWriter();
    switch (reply) {
      case Edits(int subscriptionId, byte[] batch) -> {
        begin(out, 7, subscriptionId);
        out.writeBytes(batch);
      }
      case Saved(int subscriptionId, var acks) -> {
        begin(out, 8, subscriptionId);
        writeList(out, acks, ReplyCodec::writeAck);
      }
      case Progress(int subscriptionId, long savedSteps, boolean withholding) -> {
        begin(out, withholding ? 80 : 54, subscriptionId);
        out.writeVarint(savedSteps);
      }
      case Welcome(
              int protocol,
              String node,
              String user,
              UserRole role,
              var members,
              var cluster) -> {
        begin(out, 1, protocol);
        out.writeString(node);
        out.writeString(user);
        out.writeVarint(Arrays.asList(WELCOME_ROLES).indexOf(role));
        writeList(out, members, ValueCodecs::writeMember);
        if (!cluster.equals(ClusterIdentity.NONE)) {
          out.writeLong(cluster.issuer());
          out.writeLong(cluster.deskId());
        }
      }
      case Incompatible(var protocols) -> {
        out.writeByte(31);
        ValueCodecs.writeRange(out, protocols);
      }
      case Members(var members) -> {
        out.writeByte(14);
        writeList(out, members, ValueCodecs::writeMember);
      }
      case Rejected(boolean retryable, String reason) -> {
        out.writeByte(2);
        out.writeBoolean(retryable);
        out.writeString(reason);
      }
      case Pong(long id) -> begin(out, 3, id);
      case Busy(int gapMillis) -> begin(out, 62, gapMillis);
      case Homes(int subscriptionId, var names) -> {
        begin(out, 4, subscriptionId);
        writeList(out, names, ByteWriter::writeString);
      }
      case Chunk(int subscriptionId, long remainingWeight, boolean page, byte[] batch) -> {
        begin(out, 5, subscriptionId);
        out.writeVarint(remainingWeight);
        out.writeBoolean(page);
        out.writeBytes(batch);
      }
      case Live(int subscriptionId, var authors) -> {
        begin(out, 6, subscriptionId);
        writeList(out, authors, ByteWriter::writeAuthor);
      }
      case Refused(int subscriptionId, boolean retryable, String reason) -> {
        begin(out, 9, subscriptionId);
        out.writeBoolean(retryable);
        out.writeString(reason);
      }
      case Reopen(int subscriptionId) -> begin(out, 10, subscriptionId);
      case Elsewhere(int subscriptionId) -> begin(out, 11, subscriptionId);
      case SignedOff(int subscriptionId) -> begin(out, 48, subscriptionId);
      case Archived(int subscriptionId, String successor, boolean readable) -> {
        begin(out, 19, subscriptionId);
        out.writeString(successor);
        out.writeBoolean(readable);
      }
      case Nearer(int subscriptionId, String node) -> {
        begin(out, 13, subscriptionId);
        out.writeString(node);
      }
      case Receipt(int subscriptionId, long nonce, int count, int graceMillis) -> {
        begin(out, 16, subscriptionId);
        out.writeLong(nonce);
        out.writeVarint(count);
        out.writeVarint(graceMillis);
      }
      case Lacks(int subscriptionId, var firstLacked) -> {
        begin(out, 107, subscriptionId);
        writeList(out, firstLacked, ValueCodecs::writeId);
      }
      case Forked(int subscriptionId, long nonce, int number) -> {
        begin(out, 17, subscriptionId);
        out.writeLong(nonce);
        out.writeVarint(number);
      }
      case Quarantined(int subscriptionId, var author, int count) -> {
        begin(out, 42, subscriptionId);
        out.writeAuthor(author);
        out.writeVarint(count);
      }
      case Presences(int subscriptionId, var presences) -> {
        begin(out, 12, subscriptionId);
        writeList(out, presences, ValueCodecs::writePresence);
      }
      case Greeted(int protocol, long incarnation, DiskProgress remembered, var placements) -> {
        begin(out, 32, protocol);
        out.writeVarint(incarnation);
        ValueCodecs.writeProgress(out, remembered);
        writeList(out, placements, ValueCodecs::writePlacement);
      }
      case Started(String node, long incarnation) -> {
        out.writeByte(41);
        out.writeString(node);
        out.writeVarint(incarnation);
      }
      case Heartbeat(DiskProgress progress) -> {
        out.writeByte(33);
        ValueCodecs.writeProgress(out, progress);
      }
      case Clocks(long pingId, var reading) -> {
        begin(out, 43, pingId);
        ValueCodecs.writeClocks(out, reading);
      }
      case Fullness(int eighths) -> begin(out, 91, eighths);
      case Moved(var placements) -> {
        out.writeByte(34);
        writeList(out, placements, ValueCodecs::writePlacement);
      }
      case Report report -> {
        begin(out, 35, report.subscriptionId());
        out.writeVarint(report.probe());
        out.writeLong(report.placement());
        out.writeVarint(report.completeness().ordinal());
        out.writeBoolean(report.inSync());
        out.writeVarint(report.laptops());
        report.saved().write(out);
        writeList(out, report.unsaved(), ReplyCodec::writeVote);
        writeList(out, report.pledged(), ReplyCodec::writeVote);
        writeList(out, report.quarantined(), ByteWriter::writeAuthor);
      }
      case Votes votes -> {
        begin(out, 36, votes.subscriptionId());
        out.writeLong(votes.placement());
        out.writeBoolean(votes.pledged());
        out.writeBoolean(votes.provisional());
        writeList(out, votes.votes(), ReplyCodec::writeVote);
      }
      case Flush(int subscriptionId, int periodMillis) -> {
        begin(out, 84, subscriptionId);
        out.writeVarint(periodMillis);
      }
      case Dated(int subscriptionId, var replica) -> {
        begin(out, 87, subscriptionId);
        ValueCodecs.writeDated(out, replica);
      }
      case Differs(int subscriptionId, var author, int number) -> {
        begin(out, 37, subscriptionId);
        out.writeAuthor(author);
        out.writeVarint(number);
      }
      case OverLimit(int subscriptionId, var author, int number, String reason) -> {
        begin(out, 49, subscriptionId);
        out.writeAuthor(author);
        out.writeVarint(number);
        out.writeString(reason);
      }
      case Summaries(var shards) -> {
        out.writeByte(38);
        writeList(out, shards, ReplyCodec::writeSummary);
      }
      case Listing(int shard, int bucket, var stories) -> {
        begin(out, 39, shard);
        out.writeVarint(bucket);
        writeList(out, stories, ReplyCodec::writeStoryDigest);
      }
      case StoryLoads(String story) -> {
        out.writeByte(73);
        out.writeString(story);
      }
      case AudienceSize(String story, int laptops) -> {
        out.writeByte(50);
        out.writeString(story);
        out.writeVarint(laptops);
      }
      case Registered registered -> {
        begin(out, 44, registered.shard());
        out.writeLong(registered.placement());
        out.writeVarint(registered.stage().ordinal());
        out.writeVarint(registered.completeness().ordinal());
        out.writeBoolean(registered.undoesUnusedMove());
      }
      case Holds(int shard, long placement) -> {
        begin(out, 40, shard);
        out.writeLong(placement);
      }
    }
    return out.toBytes();
  }

  /// Reads a whole message.
  ///
  /// @throws MalformedException if `bytes` are not exactly one reply
  public static Reply decode(byte[] bytes) {
    var in = new ByteReader(bytes);
    int kind = in.readByte();
    Reply reply =
        switch (kind) {
          case 1 ->
              new Welcome(
                  in.readInt(),
                  in.readString(),
                  in.readString(),
                  readEnum(in, WELCOME_ROLES),
                  readList(in, ValueCodecs::readMember),
                  in.hasMore()
                      ? new ClusterIdentity(in.readLong(), in.readLong())
                      : ClusterIdentity.NONE);
          case 2 -> new Rejected(in.readBoolean(), in.readString());
          case 31 -> new Incompatible(ValueCodecs.readRange(in));
          case 3 -> new Pong(in.readVarint());
          case 62 -> new Busy(in.readInt());
          case 4 -> new Homes(in.readInt(), readList(in, ByteReader::readString));
          case 5 -> new Chunk(in.readInt(), in.readVarint(), in.readBoolean(), in.readBytes());
          case 6 -> new Live(in.readInt(), readList(in, ByteReader::readAuthor));
          case 7 -> new Edits(in.readInt(), in.readBytes());
          case 8 -> new Saved(in.readInt(), readList(in, ReplyCodec::readAck));
          case 9 -> new Refused(in.readInt(), in.readBoolean(), in.readString());
          case 10 -> new Reopen(in.readInt());
          case 11 -> new Elsewhere(in.readInt());
          case 12 -> new Presences(in.readInt(), readList(in, ValueCodecs::readPresence));
          case 13 -> new Nearer(in.readInt(), in.readString());
          case 14 -> new Members(readList(in, ValueCodecs::readMember));
          case 16 -> new Receipt(in.readInt(), in.readLong(), in.readInt(), in.readInt());
          case 19 -> new Archived(in.readInt(), in.readString(), in.readBoolean());
          case 91 -> new Fullness(in.readInt());
          case 107 -> new Lacks(in.readInt(), readList(in, ValueCodecs::readId));
          case 17 -> new Forked(in.readInt(), in.readLong(), in.readInt());
          case 32 ->
              new Greeted(
                  in.readInt(),
                  in.readVarint(),
                  ValueCodecs.readProgress(in),
                  readList(in, ValueCodecs::readPlacement));
          case 33 -> new Heartbeat(ValueCodecs.readProgress(in));
          case 34 -> new Moved(readList(in, ValueCodecs::readPlacement));
          case 35 ->
              new Report(
                  in.readInt(),
                  in.readVarint(),
                  in.readLong(),
                  readEnum(in, Completeness.values()),
                  in.readBoolean(),
                  in.readInt(),
                  Version.read(in),
                  readList(in, ReplyCodec::readVote),
                  readList(in, ReplyCodec::readVote),
                  readList(in, ByteReader::readAuthor));
          case 36 ->
              new Votes(
                  in.readInt(),
                  in.readLong(),
                  in.readBoolean(),
                  in.readBoolean(),
                  readList(in, ReplyCodec::readVote));
          case 37 -> new Differs(in.readInt(), in.readAuthor(), in.readInt());
          case 49 -> new OverLimit(in.readInt(), in.readAuthor(), in.readInt(), in.readString());
          case 38 -> new Summaries(readList(in, ReplyCodec::readSummary));
          case 39 ->
              new Listing(
                  readShard(in),
                  ValueCodecs.readBelow(in, Shards.MAX_BUCKETS),
                  readList(in, ReplyCodec::readStoryDigest));
          case 40 -> new Holds(readShard(in), in.readLong());
          case 41 -> new Started(in.readString(), in.readVarint());
          case 42 -> new Quarantined(in.readInt(), in.readAuthor(), in.readInt());
          case 43 -> new Clocks(in.readVarint(), ValueCodecs.readClocks(in));
          case 44 ->
              new Registered(
                  readShard(in),
                  in.readLong(),
                  readEnum(in, NewcomerStage.values()),
                  readEnum(in, Completeness.values()),
                  in.readBoolean());
          case 48 -> new SignedOff(in.readInt());
          case 50 -> new AudienceSize(in.readString(), in.readInt());
          case 54 -> new Progress(in.readInt(), in.readVarint(), false);
          case 73 -> new StoryLoads(in.readString());
          case 80 -> new Progress(in.readInt(), in.readVarint(), true);
          case 84 -> new Flush(in.readInt(), in.readInt());
          case 87 -> new Dated(in.readInt(), ValueCodecs.readDated(in));
          default -> throw new MalformedException("unknown kind of reply: " + kind);
        };
    in.expectEnd();
    return reply;
  }

  private static void writeAck(ByteWriter out, Ack ack) {
    out.writeLong(ack.nonce());
    out.writeVarint(ack.count());
  }

  private static Ack readAck(ByteReader in) {
    return new Ack(in.readLong(), in.readInt());
  }

  static void writeVote(ByteWriter out, Vote vote) {
    out.writeAuthor(vote.author());
    out.writeVarint(vote.count());
    out.writeLong(vote.checksum());
  }

  static Vote readVote(ByteReader in) {
    return new Vote(in.readAuthor(), in.readInt(), in.readLong());
  }

  private static void writeSummary(ByteWriter out, Summary summary) {
    out.writeVarint(summary.shard());
    out.writeLong(summary.placement());
    out.writeVarint(summary.completeness().ordinal());
    writeList(out, summary.buckets(), ByteWriter::writeLong);
  }

  private static Summary readSummary(ByteReader in) {
    return new Summary(
        readShard(in),
        in.readLong(),
        readEnum(in, Completeness.values()),
        readList(in, ByteReader::readLong));
  }

  private static void writeStoryDigest(ByteWriter out, StoryDigest story) {
    out.writeString(story.story());
    out.writeLong(story.digest());
  }

  private static StoryDigest readStoryDigest(ByteReader in) {
    return new StoryDigest(in.readString(), in.readLong());
  }
}
