package org.quillhouse.node.search.index;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.MultiTerms;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/// Decides which mentions are a user's: **a mention names the longest user that it can.** Nodes
/// have no list of users, so those are the writers of the stories in the indexes.
final class MentionedUser {
  private MentionedUser() {}

  /// The label, and if it is that of [Labels#awaiting], those of the mentions which name its user.
  static List<String> labelsFor(String label, List<IndexReader> indexes) throws IOException {
    var labels = new ArrayList<>(List.of(label));
    if (!label.startsWith(Labels.awaiting(""))) {
      return labels;
    }
    String user = label.substring(Labels.awaiting("").length());
    Set<String> longerUsers =
        endingsOf(StoryIndex.WRITER, Labels.writer(user), indexes).stream()
            .filter(it -> !it.isEmpty())
            .map(it -> user + it)
            .collect(Collectors.toSet());
    String start = label + Labels.OR_LONGER;
    for (String longest : endingsOf(StoryIndex.LABEL, start, indexes)) {
      if (longerUsers.isEmpty()
          || Mentions.in("@" + longest).stream()
              .limit(1)
              .allMatch(names -> Collections.disjoint(names, longerUsers))) {
        labels.add(start + longest);
      }
    }
    return labels;
  }

  /// Why a story that has been found by the label `awaiting` is for that user.
  static String reasonFor(String awaiting, Routing routing, IndexReader index, int document)
      throws IOException {
    for (Addressee.Reason reason : Addressee.Reason.values()) {
      var label = new BytesRef(Labels.because(reason, awaiting));
      PostingsEnum having =
          MultiTerms.getTermPostingsEnum(index, StoryIndex.LABEL, label, PostingsEnum.NONE);
      if (having != null && having.advance(document) == document) {
        return reason.word();
      }
    }
    return Labels.awaiting(routing.assignee()).equals(awaiting)
        ? "assigned"
        : Addressee.Reason.MENTIONED.word();
  }

  /// What follows `start` in each of the field's terms that begins with it.
  private static List<String> endingsOf(String field, String start, List<IndexReader> indexes)
      throws IOException {
    var endings = new ArrayList<String>();
    var prefix = new BytesRef(start);
    for (IndexReader index : indexes) {
      Terms terms = MultiTerms.getTerms(index, field);
      TermsEnum each = terms == null ? TermsEnum.EMPTY : terms.iterator();
      BytesRef term = each.seekCeil(prefix) == TermsEnum.SeekStatus.END ? null : each.term();
      for (; term != null && StringHelper.startsWith(term, prefix); term = each.next()) {
        endings.add(term.utf8ToString().substring(start.length()));
      }
    }
    return endings;
  }
}
