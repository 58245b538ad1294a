package org.quillhouse.node.signoff;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.signoff.feed.SignOffKind;
import org.quillhouse.node.signoff.feed.SignOffRecord;
import org.quillhouse.node.signoff.feed.SignOffs;
import org.quillhouse.node.signoff.feed.SignedText;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// Which sign-off a request is answered with, if it finds one that has its `signedAt`.
class SignOffRequestTest {
  private static final Instant NOON = Instant.parse("2031-05-01T12:00:00Z");
  private static final SignedText WORDS = new SignedText("AA", 0, 1, "00");

  private final List<Edit.SignOff> edits = new ArrayList<>();
  private final SignOffRecord first = publish(request(SignOffKind.RELEASE, null, null));

  @Test
  void aRefusedBodyIsNotTakenForTheOneThatAskedForAHigherRevision() {
    publish(request(SignOffKind.UPDATE, publish(request(SignOffKind.UPDATE, first, null)), null));
    SignOffRecord hold = publish(request(SignOffKind.HOLD, first, null));
    SignOffRequest refused = request(SignOffKind.RELEASE, hold, null);
    assertThatThrownBy(() -> publish(refused)).hasMessageContaining("ask for revision 4");
    SignOffRequest higher = request(SignOffKind.RELEASE, hold, 4);

    SignOffRecord lift = publish(higher);

    assertThat(made(higher, lift)).isTrue();
    assertThat(made(refused, lift)).as("whether the refused body gets 200").isFalse();
  }

  @Test
  void aRetryFindsItsSignOffAndOtherWordsDoNot() {
    SignOffRecord update = publish(request(SignOffKind.UPDATE, first, null));
    var otherWords = new SignedText("AA", 0, 1, "01");

    assertThat(made(request(SignOffKind.RELEASE, null, null), first)).isTrue();
    assertThat(made(request(SignOffKind.UPDATE, first, null), update)).isTrue();
    assertThat(made(request(SignOffKind.UPDATE, first, 2), update)).isTrue();
    assertThat(made(new SignOffRequest(SignOffKind.RELEASE, NOON, null, otherWords, ""), first))
        .isFalse();
  }

  private boolean made(SignOffRequest request, SignOffRecord signOff) {
    return request.made(signOff, "eve", new SignOffs(edits));
  }

  private static SignOffRequest request(
      SignOffKind kind, @Nullable SignOffRecord followed, @Nullable Integer revision) {
    String follows = followed == null ? null : followed.id();
    return new SignOffRequest(kind, NOON, follows, kind.hasWords() ? WORDS : null, "", revision);
  }

  private SignOffRecord publish(SignOffRequest request) {
    var proof =
        request.words() == null ? null : new VersionedText.Range(new TreeMap<>(), "x", null);
    SignOffRecord signOff = request.check("rates", "eve", new SignOffs(edits), proof, NOON);
    edits.add(new Edit.SignOff(new Author("(sign-off)", 1), edits.size(), null, signOff.encode()));
    return signOff;
  }
}
