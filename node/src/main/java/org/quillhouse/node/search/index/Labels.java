package org.quillhouse.node.search.index;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.quillhouse.sync.DeskFields;
import org.quillhouse.sync.PrivateIds;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.sync.node.env.Authenticator;

/// The exact terms, besides its words, by which a story is found in the index.
public final class Labels {
  static final String RESTRICTED = "restricted";

  /// Stands for the readers of more stories than were looked at.
  static final String ANY_READER = "reader";

  /// Follows an [#awaiting] label if a longer name may be meant, and is followed by the longest.
  static final String OR_LONGER = "\n";

  private Labels() {}

  public static String desk(String name) {
    return "desk " + DeskFields.folded(name);
  }

  public static String assignee(String user) {
    return "assignee " + DeskFields.folded(user);
  }

  /// Stands for a writer of this name, whatever its capitals. The name alone is exactly one user.
  public static String writer(String name) {
    return "\n" + DeskFields.folded(name);
  }

  static Stream<String> ofWriter(String user) {
    return Stream.of(user, writer(user));
  }

  public static String language(String tag) {
    return "language " + DeskFields.folded(tag);
  }

  public static String subject(String code) {
    return "subject " + code;
  }

  /// Of a story that is assigned to the user, or has [Addressees] among whom they are.
  public static String awaiting(String user) {
    return "for " + DeskFields.folded(user);
  }

  private static String awaiting(Addressee addressee) {
    return addressee.longest().equals(addressee.name())
        ? awaiting(addressee.name())
        : awaiting(addressee.name()) + OR_LONGER + DeskFields.folded(addressee.longest());
  }

  /// Goes beside the label `awaiting`, unless that is of a mention.
  static String because(Addressee.Reason reason, String awaiting) {
    return reason.word() + " " + awaiting;
  }

  static Stream<String> of(Addressee addressee) {
    String awaiting = awaiting(addressee);
    return addressee.reason() == Addressee.Reason.MENTIONED
        ? Stream.of(awaiting)
        : Stream.of(awaiting, because(addressee.reason(), awaiting));
  }

  /// A restricted story that the user may read has at least one of these. An admin's lists, too,
  /// have only the stories that name them.
  public static List<String> ofReader(Authenticator.Pass pass) {
    return Stream.concat(
            Stream.of(
                ANY_READER, "user " + pass.user(), "owner " + PrivateIds.ownerTagOf(pass.user())),
            pass.groups().stream().map(it -> "group " + it))
        .toList();
  }

  /// A user who may read the same stories as `pass`, of those whose readers are all among `labels`.
  /// It has nothing else of theirs, so the members of a group ask the same question.
  public static Authenticator.Pass alike(Authenticator.Pass pass, Set<String> labels) {
    if (labels.contains(ANY_READER)) {
      return pass;
    }
    var alone = new Authenticator.Pass(pass.user(), pass.role(), 0);
    return new Authenticator.Pass(
        Collections.disjoint(labels, ofReader(alone)) ? "" : pass.user(),
        pass.role(),
        0,
        pass.groups().stream().filter(it -> labels.contains("group " + it)).sorted().toList());
  }

  public static Set<String> ofReaders(StoryAccess access) {
    var labels = new TreeSet<String>();
    access.ownerTag().ifPresent(it -> labels.add("owner " + it));
    access.standing().stream()
        .flatMap(it -> it.lists().stream())
        .forEach(list -> {
          list.users().keySet().forEach(it -> labels.add("user " + it));
          list.groups().keySet().forEach(it -> labels.add("group " + it));
        });
    return labels;
  }

  static Set<String> of(Routing routing) {
    var labels =
        new TreeSet<>(
            List.of(
                desk(routing.desk()), assignee(routing.assignee()), awaiting(routing.assignee())));
    DeskFields.rangesOf(routing.language()).forEach(it -> labels.add(language(it)));
    routing.subjects().forEach(it -> labels.add(subject(it)));
    if (routing.restricted()) {
      labels.add(RESTRICTED);
    }
    return labels;
  }
}
