package org.quillhouse.node.signoff;

import java.util.Base64;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.quillhouse.node.http.Problem;
import org.quillhouse.text.Admission;
import org.quillhouse.text.Batch;
import org.quillhouse.text.ByteReader;
import org.quillhouse.text.ByteWriter;
import org.quillhouse.text.Edit;
import org.quillhouse.text.MalformedException;
import org.quillhouse.text.Replica;
import org.quillhouse.text.Version;

/// A story as it stood at one version, rebuilt from its saved edits. Making one costs O(story).
///
/// @param version the bytes of a [Version], in base64url
record Proof(String version, SortedMap<String, String> fields, String text) {
  /// The fields that go on the wire. A laptop may set any others.
  private static final List<String> FIELDS =
      List.of("slug", "headline", "byline", "dateline", "urgency", "embargo", "note");

  static Proof latest(List<byte[]> batches) {
    return of(Replica.load(batches));
  }

  /// Throws a [Problem] unless all of `version` is in `batches`, and a laptop could have had it.
  static Proof at(String version, List<byte[]> batches) {
    Version wanted = parse(version);
    var replica = new Replica();
    for (byte[] batch : batches) {
      for (Edit edit : Batch.decode(batch, Integer.MAX_VALUE)) {
        int end = Math.min(edit.end(), wanted.count(edit.author()));
        if (end > edit.number()
            && replica.apply(edit.slice(edit.number(), end)) instanceof Admission.Missing) {
          throw new Problem(422, "That version has an edit without what the edit refers to.");
        }
      }
    }
    if (!replica.history().version().covers(wanted)) {
      throw new Problem(409, "That version has edits that are not saved yet.");
    }
    return of(replica);
  }

  /// Throws a [Problem] unless these are the very words that were approved.
  String textOf(Words words) {
    int length = text.codePointCount(0, text.length());
    if (words.from() < 0 || words.from() >= words.to() || words.to() > length) {
      throw new Problem(422, "The range is empty, or outside a text of length " + length + ".");
    }
    int start = text.offsetByCodePoints(0, words.from());
    String part = text.substring(start, text.offsetByCodePoints(start, words.to() - words.from()));
    if (!Words.sha256Of(part).equals(words.sha256())) {
      throw new Problem(422, "The saved text of that version and range has another SHA-256.");
    }
    return part;
  }

  private static Proof of(Replica replica) {
    var fields = new TreeMap<>(replica.history().fields());
    fields.keySet().retainAll(FIELDS);
    fields.values().removeIf(String::isEmpty);
    var out = new ByteWriter();
    replica.history().version().write(out);
    String version = Base64.getUrlEncoder().withoutPadding().encodeToString(out.toBytes());
    return new Proof(version, fields, replica.text());
  }

  private static Version parse(String version) {
    try {
      var in = new ByteReader(Base64.getUrlDecoder().decode(version));
      Version parsed = Version.read(in);
      in.expectEnd();
      return parsed;
    } catch (IllegalArgumentException | MalformedException _) {
      throw Problem.badRequest("That is not a version.");
    }
  }
}
