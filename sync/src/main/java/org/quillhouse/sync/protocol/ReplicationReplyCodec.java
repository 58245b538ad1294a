package org.quillhouse.sync.protocol;

import static org.quillhouse.sync.protocol.ValueCodecs.begin;
import static org.quillhouse.sync.protocol.ValueCodecs.readEnum;
import static org.quillhouse.sync.protocol.ValueCodecs.readList;
import static org.quillhouse.sync.protocol.ValueCodecs.writeList;

import org.quillhouse.sync.protocol.ReplicationReply.Dated;
import org.quillhouse.sync.protocol.ReplicationReply.Differs;
import org.quillhouse.sync.protocol.ReplicationReply.Flush;
import org.quillhouse.sync.protocol.ReplicationReply.OverLimit;
import org.quillhouse.sync.protocol.ReplicationReply.Quarantined;
import org.quillhouse.sync.protocol.ReplicationReply.Report;
import org.quillhouse.sync.protocol.ReplicationReply.SavedPage;
import org.quillhouse.sync.protocol.ReplicationReply.Votes;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.history.Version;

/// The tag and the fields of each [ReplicationReply].
final class ReplicationReplyCodec {
  private static final int VOTES = 80;
  private static final int DIFFERS = 81;
  private static final int QUARANTINED = 82;
  private static final int OVER_LIMIT = 83;
  private static final int REPORT = 84;
  private static final int DATED = 85;
  private static final int FLUSH = 86;
  private static final int STALE = 87;
  private static final int SAVED_PAGE = 100;

  private static final int ACCESS_RECORDS = 110;

  private ReplicationReplyCodec() {}

  static void write(ByteWriter out, ReplicationReply reply) {
    switch (reply) {
      case ReplicationReply.AccessRecords(int subscriptionId, byte[] batch) -> {
        begin(out, ACCESS_RECORDS, subscriptionId);
        out.writeBytes(batch);
      }
      case Quarantined(int subscriptionId, var author, int count) -> {
        begin(out, QUARANTINED, subscriptionId);
        out.writeAuthor(author);
        out.writeVarint(count);
      }
      case Report report -> {
        begin(out, REPORT, report.subscriptionId());
        out.writeVarint(report.probe());
        out.writeLong(report.placement());
        out.writeVarint(report.completeness().ordinal());
        out.writeBoolean(report.inSync());
        out.writeVarint(report.laptops());
        report.saved().write(out);
        writeList(out, report.unsaved(), ValueCodecs::writeVote);
        writeList(out, report.pledged(), ValueCodecs::writeVote);
        writeList(out, report.quarantined(), ByteWriter::writeAuthor);
      }
      case Votes votes -> {
        begin(out, VOTES, votes.subscriptionId());
        out.writeLong(votes.placement());
        out.writeVarint(votes.kind().ordinal());
        out.writeBoolean(votes.provisional());
        writeList(out, votes.votes(), ValueCodecs::writeVote);
      }
      case ReplicationReply.Stale(int subscriptionId, var author) -> {
        begin(out, STALE, subscriptionId);
        out.writeAuthor(author);
      }
      case Flush(int subscriptionId, int periodMillis) -> {
        begin(out, FLUSH, subscriptionId);
        out.writeVarint(periodMillis);
      }
      case SavedPage(int subscriptionId, Vote end, byte[] batch) -> {
        begin(out, SAVED_PAGE, subscriptionId);
        ValueCodecs.writeVote(out, end);
        out.writeBytes(batch);
      }
      case Dated(int subscriptionId, var replica) -> {
        begin(out, DATED, subscriptionId);
        ValueCodecs.writeDated(out, replica);
      }
      case Differs(int subscriptionId, var author, int number) -> {
        begin(out, DIFFERS, subscriptionId);
        out.writeAuthor(author);
        out.writeVarint(number);
      }
      case OverLimit(int subscriptionId, var author, int number, String reason) -> {
        begin(out, OVER_LIMIT, subscriptionId);
        out.writeAuthor(author);
        out.writeVarint(number);
        out.writeString(reason);
      }
    }
  }

  static ReplicationReply read(int tag, ByteReader in) {
    return switch (tag) {
      case VOTES ->
          new Votes(
              in.readInt(),
              in.readLong(),
              readEnum(in, VoteKind.values()),
              in.readBoolean(),
              readList(in, ValueCodecs::readVote));
      case DIFFERS -> new Differs(in.readInt(), in.readAuthor(), in.readInt());
      case QUARANTINED -> new Quarantined(in.readInt(), in.readAuthor(), in.readInt());
      case OVER_LIMIT ->
          new OverLimit(in.readInt(), in.readAuthor(), in.readInt(), in.readString());
      case REPORT ->
          new Report(
              in.readInt(),
              in.readVarint(),
              in.readLong(),
              readEnum(in, Completeness.values()),
              in.readBoolean(),
              in.readInt(),
              Version.read(in),
              readList(in, ValueCodecs::readVote),
              readList(in, ValueCodecs::readVote),
              readList(in, ByteReader::readAuthor));
      case SAVED_PAGE -> new SavedPage(in.readInt(), ValueCodecs.readVote(in), in.readBytes());
      case DATED -> new Dated(in.readInt(), ValueCodecs.readDated(in));
      case STALE -> new ReplicationReply.Stale(in.readInt(), in.readAuthor());
      case FLUSH -> new Flush(in.readInt(), in.readInt());
      case ACCESS_RECORDS -> new ReplicationReply.AccessRecords(in.readInt(), in.readBytes());
      default -> throw new MalformedException("unknown kind of reply: " + tag);
    };
  }
}
