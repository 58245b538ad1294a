package org.quillhouse.sync.node.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.node.replica.StoryReplica;
import org.quillhouse.sync.protocol.Vote;
import org.quillhouse.sync.protocol.VoteKind;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.ApplyResult;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.history.Version;

/// R5 and R6 on one home's replica. The simulator checks them across a cluster.
class WriteQuorumTest {
  private static final Checksum CHECKSUM = new Checksum(7);
  private static final Author ANA = new Author("ana", 1);
  private static final Author ANA_AFTER_RESTART = new Author("ana", 2);
  private static final Author BEN = new Author("ben", 1);

  private final Replica laptop = new Replica();
  private final StoryReplica replica = new StoryReplica(CHECKSUM);
  private final WriteQuorum writeQuorum = new WriteQuorum(replica, (_, _, _) -> {});

  @Test
  void oneHomeSavesNothingHoweverOftenItPledges() {
    Edit verdict = offer(type(ANA, "guilty"));

    pledge(0, verdict);
    pledge(0, verdict);
    assertThat(savedText()).isEmpty();

    pledge(2, verdict);
    assertThat(savedText()).isEqualTo("guilty");
  }

  @Test
  void aDownloadThatBreaksOffInsideAPasteGoesOnFromThere() {
    Edit paste = laptop.insert(ANA, 0, "not guilty", 0);

    replica.addSaved(paste.slice(0, 4));
    assertThat(savedText()).isEmpty();
    assertThat(replica.received().count(ANA)).isEqualTo(4);

    replica.addSaved(paste.slice(4, paste.end()));
    assertThat(savedText()).isEqualTo("not guilty");
  }

  @Test
  void aProvisionalVoteLeadsToPledgesButIsNotOneOfThree() {
    Edit verdict = offer(type(ANA, "guilty"));
    writeQuorum.setProvisional(0, true);

    vote(0, verdict);
    vote(1, verdict);
    assertThat(replica.get(ANA).ballot().withTwoVotes()).isEqualTo(verdict.end());
    vote(2, verdict);
    assertThat(savedText()).isEmpty();

    pledge(0, verdict);
    pledge(1, verdict);
    assertThat(savedText()).isEqualTo("guilty");
  }

  @Test
  void twoVotesSaveNothingAndTheThirdDoes() {
    Edit verdict = offer(type(ANA, "guilty"));

    vote(0, verdict);
    vote(1, verdict);
    assertThat(savedText()).isEmpty();
    assertThat(replica.get(ANA).ballot().withTwoVotes()).isEqualTo(verdict.end());

    vote(2, verdict);
    assertThat(savedText()).isEqualTo("guilty");
  }

  @Test
  void votesForStepsThatWereTakenBackDoNotCountForOthersUnderTheirIds() {
    Edit guilty = offer(type(ANA, "guilty"));
    vote(0, guilty);
    vote(1, guilty);
    replica.takeBack(replica.get(ANA), 0);

    Edit freed = offer(new Replica().insert(ANA, 0, "freed.", 0));
    vote(2, freed);

    assertThat(savedText()).isEmpty();
  }

  /// The pledge may have taken the place of a vote for other words.
  @Test
  void aPledgeDoesNotStandInForTheThirdVote() {
    Edit verdict = offer(type(ANA, "guilty"));

    vote(0, verdict);
    vote(1, verdict);
    pledge(2, verdict);

    assertThat(savedText()).isEmpty();
  }

  @Test
  void pledgedStepsAreNotTakenOnTopOfOtherWords() {
    offer(type(ANA, "now"));
    Edit pledged = type(new Replica(), ANA, "not guilty");
    var vote = new Vote(ANA, pledged.end(), CHECKSUM.of(pledged));

    assertThat(replica.leadsTo(vote, replica.measure(List.of(pledged.slice(3, 10))))).isFalse();
    assertThat(replica.leadsTo(vote, replica.measure(List.of(pledged.slice(4, 10))))).isFalse();
    assertThat(replica.leadsTo(vote, replica.measure(List.of(pledged.slice(2, 10))))).isTrue();
  }

  @Test
  void onlyWhatBothHomesHaveIsSaved() {
    Edit verdict = offer(type(ANA, "not guilty"));

    pledge(0, verdict);
    pledge(1, verdict.slice(0, 3));

    assertThat(savedText()).isEqualTo("not");
  }

  @Test
  void votesForAPartOfATransactionSaveNoneOfIt() {
    Edit paste = offer(laptop.insert(ANA, 0, "not guilty", 0));

    pledge(0, paste);
    pledge(1, paste.slice(0, 3));

    assertThat(replica.saved().count(ANA)).isZero();
  }

  @Test
  void aTransactionThatDiffersAtItsEndIsSetAsideWhole() {
    Edit mine = laptop.insert(ANA, 0, "not guilty", 0);
    replica.addUnsaved(replica.measure(List.of(mine.slice(0, 4), mine.slice(4, 10))), 0, false);
    Edit theirs = new Replica().insert(ANA, 0, "not guided", 0);
    assertThat(replica.firstDifference(theirs.slice(5, 10))).isZero();

    assertThat(replica.addSaved(theirs.slice(0, 5))).isTrue();
    assertThat(replica.saved().count(ANA)).isZero();
    assertThat(replica.addSaved(theirs.slice(5, 10))).isTrue();

    assertThat(savedText()).isEqualTo("not guided");
    assertThat(replica.digest()).isEqualTo(CHECKSUM.of(theirs) + CHECKSUM.of(ANA));
  }

  @Test
  void votesThatOutrunTheirEditCountWhenItComes() {
    Edit verdict = type(ANA, "guilty");
    pledge(1, verdict);
    pledge(2, verdict);

    offer(verdict);

    assertThat(savedText()).isEqualTo("guilty");
  }

  @Test
  void aVoteIsForgottenWithItsConnection() {
    Edit verdict = offer(type(ANA, "guilty"));
    pledge(1, verdict);

    writeQuorum.forget(1);
    pledge(0, verdict);

    assertThat(savedText()).isEmpty();
  }

  @Test
  void aVoteForOtherWordsUnderTheSameIdDoesNotCount() {
    Edit verdict = offer(type(ANA, "guilty"));

    pledge(0, verdict);
    pledge(1, type(new Replica(), ANA, "exempt"));

    assertThat(savedText()).isEmpty();
  }

  @Test
  void nobodyBuildsOnAnotherAuthorsUnsavedWords() {
    offer(type(ANA, "Verdict: "));

    ApplyResult result = replica.addUnsaved(type(ANA_AFTER_RESTART, "guilty"), 0, true);

    assertThat(result).isInstanceOf(ApplyResult.Missing.class);
  }

  @Test
  void savedWordsDisplaceOthersUnderTheSameIdAndSpareBystanders() {
    offer(type(ANA, "guilty"));
    Edit bystander = offer(type(new Replica(), BEN, "Weather: fine"));
    Edit winner = type(new Replica(), ANA, "exempt");

    assertThat(replica.addSaved(winner)).isTrue();

    assertThat(savedText()).isEqualTo("exempt");
    assertThat(replica.unsaved(_ -> true)).containsExactly(bystander);
    assertThat(replica.quarantined()).containsExactly(ANA);
    assertThat(replica.digest())
        .isEqualTo(CHECKSUM.of(winner) + CHECKSUM.of(bystander) + CHECKSUM.of(ANA));
  }

  @Test
  void theFirstDifferingCharacterIsFoundAcrossSavedAndUnsavedWords() {
    Edit verdict = offer(type(ANA, "not guilty"));
    replica.addSaved(verdict.slice(0, 5));

    assertThat(replica.firstDifference(verdict)).isEqualTo(-1);
    assertThat(replica.firstDifference(type(new Replica(), ANA, "now guilty"))).isEqualTo(2);
    assertThat(replica.firstDifference(type(new Replica(), ANA, "not guided"))).isEqualTo(7);
  }

  @Test
  void aShortDeleteIsComparedOnlyAsFarAsItsFirstDifference() {
    int agreed = 100_000;
    replica.addSaved(type(BEN, "x".repeat(agreed)));
    replica.addSaved(new Edit.Delete(ANA, 0, null, new IdRange(BEN, 0, agreed), false));
    for (int step = agreed; step < 2 * agreed; step++) {
      replica.addSaved(new Edit.Delete(ANA, step, null, new IdRange(BEN, 0, 1), false));
    }
    var conflicting = new Edit.Delete(ANA, 0, null, new IdRange(BEN, 0, 2 * agreed), false);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    int different = replica.firstDifference(conflicting);

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(agreed);
    assertThat(different).isEqualTo(agreed);
  }

  private Edit type(Author author, String text) {
    return type(laptop, author, text);
  }

  /// Key by key, so that any number of the steps may be saved.
  private static Edit type(Replica typist, Author author, String text) {
    int from = typist.history().count(author);
    text.chars().forEach(key -> typist.insert(author, typist.length(), Character.toString(key), 0));
    return typist.history().editsOf(author, from, from + text.length()).getFirst();
  }

  @Test
  void aLogProvesThatWhatAnotherAuthorBuiltOnWasSaved() {
    assertThat(replica.addLogged(type(ANA, "Verdict: "), 0)).isTrue();
    assertThat(replica.addLogged(type(BEN, "guilty"), 0)).isTrue();

    assertThat(replica.saved().count(ANA)).isEqualTo("Verdict: ".length());
    assertThat(replica.saved().count(BEN)).isZero();
  }

  private Edit offer(Edit edit) {
    assertThat(replica.addUnsaved(edit, 0, false)).isInstanceOf(ApplyResult.Applied.class);
    writeQuorum.onProgress(edit.author());
    writeQuorum.settle();
    replica.checkInvariants();
    return edit;
  }

  /// `edit` is all of its author's steps so far.
  private void pledge(int slot, Edit edit) {
    writeQuorum.vote(slot, new Vote(edit.author(), edit.end(), CHECKSUM.of(edit)), VoteKind.PLEDGE);
    writeQuorum.settle();
    replica.checkInvariants();
  }

  private void vote(int slot, Edit edit) {
    writeQuorum.vote(slot, new Vote(edit.author(), edit.end(), CHECKSUM.of(edit)), VoteKind.PLAIN);
    writeQuorum.settle();
    replica.checkInvariants();
  }

  private String savedText() {
    List<Edit> saved = replica.saved().lacking(Version.EMPTY, Integer.MAX_VALUE);
    return Replica.load(List.of(Batch.encode(saved))).text();
  }
}
