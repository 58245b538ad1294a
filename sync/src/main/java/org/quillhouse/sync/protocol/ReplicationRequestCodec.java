package org.quillhouse.sync.protocol;

import static org.quillhouse.sync.protocol.ValueCodecs.begin;
import static org.quillhouse.sync.protocol.ValueCodecs.readList;
import static org.quillhouse.sync.protocol.ValueCodecs.writeList;

import org.quillhouse.sync.protocol.ReplicationRequest.Announce;
import org.quillhouse.sync.protocol.ReplicationRequest.AskForPledges;
import org.quillhouse.sync.protocol.ReplicationRequest.Editor;
import org.quillhouse.sync.protocol.ReplicationRequest.Forward;
import org.quillhouse.sync.protocol.ReplicationRequest.Needed;
import org.quillhouse.sync.protocol.ReplicationRequest.Pace;
import org.quillhouse.sync.protocol.ReplicationRequest.Probe;
import org.quillhouse.sync.protocol.ReplicationRequest.Quarantine;
import org.quillhouse.sync.protocol.ReplicationRequest.TellDated;
import org.quillhouse.sync.protocol.ReplicationRequest.TellSaved;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.codec.MalformedException;

/// The tag and the fields of each [ReplicationRequest].
final class ReplicationRequestCodec {
  private static final int FORWARD = 80;
  private static final int ASK_FOR_PLEDGES = 81;
  private static final int TELL_SAVED = 82;
  private static final int QUARANTINE = 83;
  private static final int EDITOR = 84;
  private static final int PROBE = 85;
  private static final int TELL_DATED = 86;
  private static final int PACE = 87;
  private static final int NEEDED = 88;
  private static final int ANNOUNCE = 89;
  private static final int FORWARD_AHEAD = 90;
  private static final int ASK_FOR_FIRM_VOTES = 91;

  private static final int ACCESS_RECORDS = 110;

  private ReplicationRequestCodec() {}

  static void write(ByteWriter out, ReplicationRequest request) {
    switch (request) {
      case ReplicationRequest.AccessRecords(int subscriptionId, byte[] batch) -> {
        begin(out, ACCESS_RECORDS, subscriptionId);
        out.writeBytes(batch);
      }
      case AskForPledges(int subscriptionId, long placement, var votes, byte[] batch) -> {
        begin(out, ASK_FOR_PLEDGES, subscriptionId);
        out.writeLong(placement);
        writeList(out, votes, ValueCodecs::writeVote);
        out.writeBytes(batch);
      }
      case ReplicationRequest.AskForFirmVotes(int subscriptionId, var votes) -> {
        begin(out, ASK_FOR_FIRM_VOTES, subscriptionId);
        writeList(out, votes, ValueCodecs::writeVote);
      }
      case Forward(int subscriptionId, byte[] batch, long checksum) -> {
        begin(out, FORWARD, subscriptionId);
        out.writeBytes(batch);
        out.writeLong(checksum);
      }
      case ReplicationRequest.ForwardAhead(Forward forward, long heardMillis, int withinMillis) -> {
        begin(out, FORWARD_AHEAD, forward.subscriptionId());
        out.writeBytes(forward.batch());
        out.writeLong(forward.checksum());
        out.writeLong(heardMillis);
        out.writeVarint(withinMillis);
      }
      case TellSaved(int subscriptionId, var saved) -> {
        begin(out, TELL_SAVED, subscriptionId);
        writeList(out, saved, ValueCodecs::writeVote);
      }
      case TellDated(int subscriptionId, var replica) -> {
        begin(out, TELL_DATED, subscriptionId);
        ValueCodecs.writeDated(out, replica);
      }
      case Quarantine(int subscriptionId, var author) -> {
        begin(out, QUARANTINE, subscriptionId);
        out.writeAuthor(author);
      }
      case Probe(int subscriptionId, long id, boolean urgent) -> {
        begin(out, PROBE, subscriptionId);
        out.writeVarint(id);
        out.writeBoolean(urgent);
      }
      case Pace(int subscriptionId, boolean awaited) -> {
        begin(out, PACE, subscriptionId);
        out.writeBoolean(awaited);
      }
      case Needed(int subscriptionId, Need need, long sinceEpochMillis) -> {
        begin(out, NEEDED, subscriptionId);
        out.writeVarint(need.ordinal());
        out.writeLong(sinceEpochMillis);
      }
      case Editor(int subscriptionId, String user) -> {
        begin(out, EDITOR, subscriptionId);
        out.writeString(user);
      }
      case Announce(int subscriptionId, var presences) -> {
        begin(out, ANNOUNCE, subscriptionId);
        writeList(out, presences, ValueCodecs::writePresence);
      }
    }
  }

  static ReplicationRequest read(int tag, ByteReader in) {
    return switch (tag) {
      case ASK_FOR_PLEDGES ->
          new AskForPledges(
              in.readInt(), in.readLong(), readList(in, ValueCodecs::readVote), in.readBytes());
      case ASK_FOR_FIRM_VOTES ->
          new ReplicationRequest.AskForFirmVotes(in.readInt(), readList(in, ValueCodecs::readVote));
      case TELL_SAVED -> new TellSaved(in.readInt(), readList(in, ValueCodecs::readVote));
      case FORWARD -> new Forward(in.readInt(), in.readBytes(), in.readLong());
      case FORWARD_AHEAD ->
          new ReplicationRequest.ForwardAhead(
              new Forward(in.readInt(), in.readBytes(), in.readLong()),
              in.readLong(),
              in.readInt());
      case QUARANTINE -> new Quarantine(in.readInt(), in.readAuthor());
      case EDITOR -> new Editor(in.readInt(), in.readString());
      case PROBE -> new Probe(in.readInt(), in.readVarint(), in.readBoolean());
      case TELL_DATED -> new TellDated(in.readInt(), ValueCodecs.readDated(in));
      case PACE -> new Pace(in.readInt(), in.readBoolean());
      case NEEDED ->
          new Needed(in.readInt(), ValueCodecs.readEnum(in, Need.values()), in.readLong());
      case ANNOUNCE -> new Announce(in.readInt(), readList(in, ValueCodecs::readPresence));
      case ACCESS_RECORDS -> new ReplicationRequest.AccessRecords(in.readInt(), in.readBytes());
      default -> throw new MalformedException("unknown kind of request: " + tag);
    };
  }
}
