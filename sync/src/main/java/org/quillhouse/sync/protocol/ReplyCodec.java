package org.quillhouse.sync.protocol;

import static org.quillhouse.sync.protocol.ValueCodecs.begin;
import static org.quillhouse.sync.protocol.ValueCodecs.readEnum;
import static org.quillhouse.sync.protocol.ValueCodecs.readList;
import static org.quillhouse.sync.protocol.ValueCodecs.writeList;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.quillhouse.sync.ClusterIdentity;
import org.quillhouse.sync.UserRole;
import org.quillhouse.sync.protocol.Reply.Ack;
import org.quillhouse.sync.protocol.Reply.Archived;
import org.quillhouse.sync.protocol.Reply.Busy;
import org.quillhouse.sync.protocol.Reply.Chunk;
import org.quillhouse.sync.protocol.Reply.Edits;
import org.quillhouse.sync.protocol.Reply.Elsewhere;
import org.quillhouse.sync.protocol.Reply.Fetch;
import org.quillhouse.sync.protocol.Reply.Forked;
import org.quillhouse.sync.protocol.Reply.Homes;
import org.quillhouse.sync.protocol.Reply.Incompatible;
import org.quillhouse.sync.protocol.Reply.Lacks;
import org.quillhouse.sync.protocol.Reply.Live;
import org.quillhouse.sync.protocol.Reply.Members;
import org.quillhouse.sync.protocol.Reply.Nearer;
import org.quillhouse.sync.protocol.Reply.Pong;
import org.quillhouse.sync.protocol.Reply.Presences;
import org.quillhouse.sync.protocol.Reply.Refused;
import org.quillhouse.sync.protocol.Reply.Rejected;
import org.quillhouse.sync.protocol.Reply.Reopen;
import org.quillhouse.sync.protocol.Reply.Returned;
import org.quillhouse.sync.protocol.Reply.Saved;
import org.quillhouse.sync.protocol.Reply.SignedOff;
import org.quillhouse.sync.protocol.Reply.Suspected;
import org.quillhouse.sync.protocol.Reply.Uploaded;
import org.quillhouse.sync.protocol.Reply.Welcome;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.codec.MalformedException;

/// The bytes of a [Reply]: a tag of one byte, then its fields in the order of its record. The tags
/// here are those of [Family#LAPTOP], and each other family has its own codec.
public final class ReplyCodec {
  private static final int WELCOME = 1;
  private static final int REJECTED = 2;
  private static final int PONG = 3;
  private static final int HOMES = 4;
  private static final int CHUNK = 5;
  private static final int LIVE = 6;
  private static final int EDITS = 7;
  private static final int SAVED = 8;
  private static final int REFUSED = 9;
  private static final int REOPEN = 10;
  private static final int ELSEWHERE = 11;
  private static final int PRESENCES = 12;
  private static final int NEARER = 13;
  private static final int MEMBERS = 14;
  private static final int BUSY = 15;
  private static final int UPLOADED = 16;
  private static final int FORKED = 17;
  private static final int LACKS = 18;
  private static final int ARCHIVED = 19;
  private static final int SIGNED_OFF = 20;
  private static final int SUSPECTED = 21;
  private static final int FETCH = 23;
  private static final int RETURNED = 24;
  private static final int DENIED = 30;
  private static final int INCOMPATIBLE = 31;

  /// The roles in the order of their encoding. A `WIRE` token is never welcomed, so it has none.
  private static final UserRole[] WELCOME_ROLES = {
    UserRole.READER, UserRole.REPORTER, UserRole.EDITOR, UserRole.ADMIN
  };

  private ReplyCodec() {}

  public static byte[] encode(Reply reply) {
    return write(new ByteWriter(), reply).toBytes();
  }

  /// Returns `out`.
  public static ByteWriter write(ByteWriter out, Reply reply) {
    switch (reply) {
      case ReplicationReply replication -> ReplicationReplyCodec.write(out, replication);
      case ClusterReply cluster -> ClusterReplyCodec.write(out, cluster);
      case Edits(int subscriptionId, byte[] batch, var tags) -> {
        begin(out, EDITS, subscriptionId);
        out.writeBytes(batch);
        for (int i = 0; i < tags.size(); i++) {
          out.writeLong(tags.get(i));
        }
      }
      case Saved(int subscriptionId, var acks) -> {
        begin(out, SAVED, subscriptionId);
        writeList(out, acks, ReplyCodec::writeAck);
      }
      case Suspected(int subscriptionId) -> begin(out, SUSPECTED, subscriptionId);
      case Welcome(
              int protocol,
              String node,
              String user,
              UserRole role,
              var members,
              var cluster) -> {
        begin(out, WELCOME, protocol);
        out.writeString(node);
        out.writeString(user);
        out.writeVarint(Arrays.asList(WELCOME_ROLES).indexOf(role));
        writeList(out, members, ValueCodecs::writeMember);
        if (!cluster.equals(ClusterIdentity.NONE)) {
          out.writeLong(cluster.issuer());
          out.writeLong(cluster.firstClusterId());
        }
      }
      case Incompatible(var protocols) -> {
        out.writeByte(INCOMPATIBLE);
        ValueCodecs.writeRange(out, protocols);
      }
      case Members(var members) -> {
        out.writeByte(MEMBERS);
        writeList(out, members, ValueCodecs::writeMember);
      }
      case Rejected(boolean retryable, String reason) -> {
        out.writeByte(REJECTED);
        out.writeBoolean(retryable);
        out.writeString(reason);
      }
      case Pong(long id) -> begin(out, PONG, id);
      case Busy(int gapMillis) -> begin(out, BUSY, gapMillis);
      case Homes(int subscriptionId, var names) -> {
        begin(out, HOMES, subscriptionId);
        writeList(out, names, ByteWriter::writeString);
      }
      case Chunk(
              int subscriptionId,
              long remainingWeight,
              boolean page,
              byte[] batch,
              var tags) -> {
        begin(out, CHUNK, subscriptionId);
        out.writeVarint(remainingWeight);
        out.writeBoolean(page);
        out.makeRoom(batch.length + Long.BYTES * (tags.size() + 1));
        out.writeBytes(batch);
        tags.forEach(out::writeLong);
      }
      case Live(int subscriptionId, var authors) -> {
        begin(out, LIVE, subscriptionId);
        writeList(out, authors, ByteWriter::writeAuthor);
      }
      case Refused(int subscriptionId, boolean retryable, String reason) -> {
        begin(out, REFUSED, subscriptionId);
        out.writeBoolean(retryable);
        out.writeString(reason);
      }
      case Reopen(int subscriptionId) -> begin(out, REOPEN, subscriptionId);
      case Elsewhere(int subscriptionId) -> begin(out, ELSEWHERE, subscriptionId);
      case SignedOff(int subscriptionId) -> begin(out, SIGNED_OFF, subscriptionId);
      case Reply.Denied(int subscriptionId, boolean erase) -> {
        begin(out, DENIED, subscriptionId);
        out.writeBoolean(erase);
      }
      case Archived(int subscriptionId, String successor, boolean readable) -> {
        begin(out, ARCHIVED, subscriptionId);
        out.writeString(successor);
        out.writeBoolean(readable);
      }
      case Nearer(int subscriptionId, String node) -> {
        begin(out, NEARER, subscriptionId);
        out.writeString(node);
      }
      case Uploaded(int subscriptionId, long nonce, int count, int graceMillis) -> {
        begin(out, UPLOADED, subscriptionId);
        out.writeLong(nonce);
        out.writeVarint(count);
        out.writeVarint(graceMillis);
      }
      case Lacks(int subscriptionId, var firstLacked) -> {
        begin(out, LACKS, subscriptionId);
        writeList(out, firstLacked, ValueCodecs::writeId);
      }
      case Fetch(int subscriptionId, var from) -> {
        begin(out, FETCH, subscriptionId);
        writeList(out, from, ValueCodecs::writeId);
      }
      case Returned(int subscriptionId, var firstUnsaved, var differing) -> {
        begin(out, RETURNED, subscriptionId);
        writeList(out, firstUnsaved, ValueCodecs::writeId);
        writeList(out, differing, ByteWriter::writeAuthor);
      }
      case Forked(int subscriptionId, long nonce, int number) -> {
        begin(out, FORKED, subscriptionId);
        out.writeLong(nonce);
        out.writeVarint(number);
      }
      case Presences(int subscriptionId, var presences) -> {
        begin(out, PRESENCES, subscriptionId);
        writeList(out, presences, ValueCodecs::writePresence);
      }
    }
    return out;
  }

  /// Reads a whole message.
  ///
  /// @throws MalformedException if `bytes` are not exactly one reply
  public static Reply decode(byte[] bytes) {
    var in = new ByteReader(bytes);
    int tag = in.readByte();
    Reply reply =
        switch (Family.of(tag)) {
          case LAPTOP -> read(tag, in);
          case REPLICATION -> ReplicationReplyCodec.read(tag, in);
          case CLUSTER -> ClusterReplyCodec.read(tag, in);
        };
    in.expectEnd();
    return reply;
  }

  private static Reply read(int tag, ByteReader in) {
    return switch (tag) {
      case WELCOME ->
          new Welcome(
              in.readInt(),
              in.readString(),
              in.readString(),
              readEnum(in, WELCOME_ROLES),
              readList(in, ValueCodecs::readMember),
              in.hasMore()
                  ? new ClusterIdentity(in.readLong(), in.readLong())
                  : ClusterIdentity.NONE);
      case REJECTED -> new Rejected(in.readBoolean(), in.readString());
      case PONG -> new Pong(in.readVarint());
      case HOMES -> new Homes(in.readInt(), readList(in, ByteReader::readString));
      case CHUNK ->
          new Chunk(in.readInt(), in.readVarint(), in.readBoolean(), in.readBytes(), readTags(in));
      case LIVE -> new Live(in.readInt(), readList(in, ByteReader::readAuthor));
      case EDITS -> new Edits(in.readInt(), in.readBytes(), readTags(in));
      case SAVED -> new Saved(in.readInt(), readList(in, ReplyCodec::readAck));
      case REFUSED -> new Refused(in.readInt(), in.readBoolean(), in.readString());
      case REOPEN -> new Reopen(in.readInt());
      case ELSEWHERE -> new Elsewhere(in.readInt());
      case PRESENCES -> new Presences(in.readInt(), readList(in, ValueCodecs::readPresence));
      case NEARER -> new Nearer(in.readInt(), in.readString());
      case MEMBERS -> new Members(readList(in, ValueCodecs::readMember));
      case BUSY -> new Busy(in.readInt());
      case UPLOADED -> new Uploaded(in.readInt(), in.readLong(), in.readInt(), in.readInt());
      case FORKED -> new Forked(in.readInt(), in.readLong(), in.readInt());
      case LACKS -> new Lacks(in.readInt(), readList(in, ValueCodecs::readId));
      case FETCH -> new Fetch(in.readInt(), readList(in, ValueCodecs::readId));
      case RETURNED ->
          new Returned(
              in.readInt(),
              readList(in, ValueCodecs::readId),
              readList(in, ByteReader::readAuthor));
      case DENIED -> new Reply.Denied(in.readInt(), in.readBoolean());
      case ARCHIVED -> new Archived(in.readInt(), in.readString(), in.readBoolean());
      case SIGNED_OFF -> new SignedOff(in.readInt());
      case SUSPECTED -> new Suspected(in.readInt());
      case INCOMPATIBLE -> new Incompatible(ValueCodecs.readRange(in));
      default -> throw new MalformedException("unknown kind of reply: " + tag);
    };
  }

  /// They fill the rest of the message, which spares each keystroke a count.
  private static List<Long> readTags(ByteReader in) {
    if (!in.hasMore()) {
      return List.of();
    }
    var tags = new ArrayList<Long>(1);
    while (in.hasMore()) {
      tags.add(in.readLong());
    }
    return tags;
  }

  private static void writeAck(ByteWriter out, Ack ack) {
    out.writeLong(ack.nonce());
    out.writeVarint(ack.count());
  }

  private static Ack readAck(ByteReader in) {
    return new Ack(in.readLong(), in.readInt());
  }
}
