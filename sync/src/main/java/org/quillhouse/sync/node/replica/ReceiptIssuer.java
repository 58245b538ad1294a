package org.quillhouse.sync.node.replica;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.EditLists;
import org.quillhouse.sync.node.env.ReceiptSigner;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// Makes the tags that go with one stream of a story's saved edits to laptops (R8): one for each
/// author in a batch, in the authors' order, for that author's steps up to the batch's end.
public final class ReceiptIssuer {
  /// One page's tags. They are the same for every laptop, and the big story has 17,000.
  static final class KeptTags {
    private long[] tags = {};
    private @Nullable Object key;
  }

  private final String story;
  private final ReceiptSigner signer;
  private final SavedChecksums checksums;

  public ReceiptIssuer(String story, StoryReplica replica, ReceiptSigner signer) {
    this.story = story;
    this.signer = signer;
    checksums = new SavedChecksums(replica);
  }

  public List<Long> tagsFor(List<Edit> edits) {
    if (EditLists.areConsecutive(edits)) {
      Edit key = edits.getLast();
      long sum = checksums.sumAt(key.author(), key.end());
      return List.of(signer.tag(story, key.author(), key.end(), sum));
    }
    return tagsAt(EditLists.ends(edits), new long[0]);
  }

  List<Long> tagsFor(SnapshotPages.Page page) {
    return tagsAt(page.reach().counts(), page.sums());
  }

  List<Long> tagsFor(SnapshotPages.Page page, KeptTags kept) {
    if (kept.key != signer.signingKey()) {
      kept.tags = tagsFor(page).stream().mapToLong(Long::longValue).toArray();
      kept.key = signer.signingKey();
    }
    return Arrays.stream(kept.tags).boxed().toList();
  }

  /// @param sums the checksums at `ends`, or none if they are not known
  private List<Long> tagsAt(Map<Author, Integer> ends, long[] sums) {
    var tags = new ArrayList<Long>(ends.size());
    ends.forEach((author, count) -> {
      long sum = sums.length == 0 ? checksums.sumAt(author, count) : sums[tags.size()];
      tags.add(signer.tag(story, author, count, sum));
    });
    return tags;
  }
}
