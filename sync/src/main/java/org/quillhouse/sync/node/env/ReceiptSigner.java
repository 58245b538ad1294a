package org.quillhouse.sync.node.env;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.ShortBufferException;
import javax.crypto.spec.SecretKeySpec;
import org.quillhouse.sync.protocol.Receipt;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.edit.Author;

/// Computes the tags of one cluster's receipts, at one HMAC each. For the node's thread.
public final class ReceiptSigner {
  private final Checksum checksum;
  private List<Mac> macs;
  private final ByteWriter signed = new ByteWriter();
  private final ByteBuffer digest = ByteBuffer.allocate(32);

  public ReceiptSigner(ReceiptKey key) {
    checksum = new Checksum(key.checksumKey());
    macs = List.of(macOf(key));
  }

  /// @param keys of the same cluster as before. The first signs, and all are honoured.
  void setKeys(List<ReceiptKey> keys) {
    macs = keys.stream().map(ReceiptSigner::macOf).toList();
  }

  private static Mac macOf(ReceiptKey key) {
    try {
      var mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(HexFormat.of().parseHex(key.macKey()), mac.getAlgorithm()));
      return mac;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has HmacSHA256", e);
    }
  }

  /// The checksum that the cluster keeps of each author's steps.
  public Checksum checksum() {
    return checksum;
  }

  /// The same object for as long as [#tag] gives the same answers.
  public Object signingKey() {
    return macs.getFirst();
  }

  /// The tag tells a laptop nothing of `sum`, which is the [#checksum] of the first `count` steps.
  public long tag(String story, Author author, int count, long sum) {
    return tag(macs.getFirst(), story, author, count, sum);
  }

  /// Whether any of the cluster's keys gives this receipt's tag.
  public boolean hasIssued(Receipt receipt, String story, long sum) {
    return macs.stream()
        .anyMatch(it -> tag(it, story, receipt.author(), receipt.count(), sum) == receipt.tag());
  }

  private long tag(Mac mac, String story, Author author, int count, long sum) {
    signed.clear().writeString(story);
    signed.writeAuthor(author);
    signed.writeVarint(count);
    signed.writeLong(sum);
    mac.update(signed.array(), 0, signed.size());
    try {
      mac.doFinal(digest.array(), 0);
    } catch (ShortBufferException e) {
      throw new IllegalStateException("SHA-256 has 32 bytes", e);
    }
    return digest.getLong(0);
  }
}
