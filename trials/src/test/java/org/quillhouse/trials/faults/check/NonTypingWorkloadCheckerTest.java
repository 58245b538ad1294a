package org.quillhouse.trials.faults.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.faults.history.Guarantee.EXACT_PUTS;
import static org.quillhouse.trials.faults.history.Guarantee.FIELDS;
import static org.quillhouse.trials.faults.history.Guarantee.FIVE_SECONDS;
import static org.quillhouse.trials.faults.history.Guarantee.SHUT_OUT;
import static org.quillhouse.trials.faults.history.Guarantee.TRUE_SIGN_OFFS;
import static org.quillhouse.trials.faults.history.Guarantee.WHOLE_FEED;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.quillhouse.trials.faults.history.CallKind;
import org.quillhouse.trials.faults.history.Guarantee;
import org.quillhouse.trials.faults.history.Sha256;

/// Tests the checks of fields, sign-offs, the feed, `put` and revocation. Each pairs a record that
/// breaks a promise with one that keeps it.
class NonTypingWorkloadCheckerTest {
  private static final String WORDS = "'words':{'version':'v','sha256':'" + Sha256.of("abc") + "'}";
  private static final String REQUEST = "{'kind':'release','reason':'take 1'," + WORDS + "}";
  private static final String ITEM = item("1", "{}");
  private static final String EMBARGOED = item("1", "{'embargo':'1970-01-01T00:00:10Z'}");

  @Test
  void aFieldMayNotGoBackToAValueThatWasReplaced() {
    assertThat(verdict(proof(corrected(), "{'slug':'Cleared'}"))).isEmpty();
    assertThat(verdict(proof(corrected(), "{'slug':'Guilty'}"))).containsExactly(FIELDS);
    assertThat(verdict(proof(corrected(), "{'slug':'Fled'}"))).containsExactly(FIELDS);
    assertThat(verdict(proof(corrected(), "{}"))).containsExactly(FIELDS);
  }

  @Test
  void eitherOfTwoConcurrentValuesMayWinButOnlyOne() {
    HandWrittenHistory race = abc().sets("slug", "ana", "A", "").sets("slug", "ben", "B", "");
    proof(race.saved("ana").saved("ben"), "{'slug':'A'}");
    assertThat(verdict(race)).isEmpty();
    assertThat(verdict(proof(race, "{'slug':'B'}"))).containsExactly(FIELDS);
  }

  @Test
  void aHeadlineKeepsBothOfTwoConcurrentValuesWholeAndInOneOrder() {
    assertThat(verdict(proof(twoHeadlines(), "{'headline':'A;B;'}"))).isEmpty();
    for (String wrong : List.of("A;", "", "A;Old;B;", "AB;;", "A;B;B;")) {
      assertThat(verdict(proof(twoHeadlines(), "{'headline':'" + wrong + "'}")))
          .containsOnly(FIELDS);
    }
    HandWrittenHistory read = proof(twoHeadlines(), "{'headline':'A;B;'}");
    assertThat(verdict(proof(read, "{'headline':'B;A;'}"))).containsOnly(FIELDS);
  }

  @Test
  void aHeadlineThatWasReadDoesNotGoBack() {
    HandWrittenHistory record =
        abc()
            .sets("headline", "ana", "Old;", "")
            .saved("ana")
            .sets("headline", "ben", "New;", "Old;");
    assertThat(verdict(proof(record, "{'headline':'New;'}"))).isEmpty();
    assertThat(verdict(proof(record, "{'headline':'Old;'}"))).containsOnly(FIELDS);
  }

  @Test
  void aRetryMayNotMakeASecondSignOff() {
    assertThat(verdict(signed(ITEM).calls(CallKind.SIGN, REQUEST, 200, ITEM))).isEmpty();
    assertThat(verdict(signed(ITEM).calls(CallKind.SIGN, REQUEST, 200, item("2", "{}"))))
        .containsExactly(TRUE_SIGN_OFFS);
  }

  @Test
  void aSignOffHasTheWordsAndFieldsThatWereApproved() {
    assertThat(verdict(signed(ITEM).calls(CallKind.WORDS, "{'id':'1'}", 200, "abc"))).isEmpty();
    assertThat(verdict(signed(ITEM).calls(CallKind.WORDS, "{'id':'1'}", 200, "abd")))
        .containsExactly(TRUE_SIGN_OFFS);
    assertThat(verdict(proof(abc(), "{}").calls(CallKind.SIGN, REQUEST, 200, EMBARGOED)))
        .containsExactly(TRUE_SIGN_OFFS);
  }

  @Test
  void anItemIsOneLineOfRevisionsThatEndsAtItsKill() {
    assertThat(verdict(followed(followed(signed(ITEM), "update", 2, 1), "kill", 3, 2))).isEmpty();
    assertThat(verdict(followed(followed(signed(ITEM), "update", 2, 1), "update", 3, 1)))
        .containsExactly(TRUE_SIGN_OFFS);
    assertThat(verdict(followed(followed(signed(ITEM), "kill", 2, 1), "update", 3, 2)))
        .containsExactly(TRUE_SIGN_OFFS);
  }

  @Test
  void wordsAreRefusedOnlyIfOvertakenAndAreThenNeverShown() {
    String late = "{'kind':'update','follows':'1','reason':'take 3'," + WORDS + "}";
    assertThat(verdict(followed(signed(ITEM), "hold", 2, 1).calls(CallKind.SIGN, late, 422, "")))
        .isEmpty();
    assertThat(verdict(signed(ITEM).calls(CallKind.SIGN, late, 422, "")))
        .containsExactly(TRUE_SIGN_OFFS);
    assertThat(verdict(followed(signed(ITEM), "update", 3, 1).calls(CallKind.SIGN, late, 422, "")))
        .containsExactly(TRUE_SIGN_OFFS);
  }

  @Test
  void wordsAreRefusedForATableOnlyInAStoryWithATabAndNeverAfterTheirCheck() {
    String tables = "{'tables':[{'from':0,'to':3}]}";
    Supplier<HandWrittenHistory> table = () -> abc().types("ana", "abc[\t]");
    assertThat(verdict(table.get().calls(CallKind.SIGN, REQUEST, 409, tables))).isEmpty();
    assertThat(verdict(table.get().calls(CallKind.SIGN, REQUEST, 409, "{}")))
        .containsExactly(TRUE_SIGN_OFFS);
    String checked = REQUEST.replace("take 1", "take 1" + CallKind.CHECKED);
    assertThat(verdict(table.get().calls(CallKind.SIGN, checked, 409, tables)))
        .containsExactly(TRUE_SIGN_OFFS);
    assertThat(verdict(abc().calls(CallKind.SIGN, REQUEST, 409, tables)))
        .containsExactly(TRUE_SIGN_OFFS);
  }

  @Test
  void wordsAreGoneOnlyOnceTheirKillHasBeenSent() {
    assertThat(
            verdict(
                followed(signed(ITEM), "kill", 2, 1).calls(CallKind.WORDS, "{'id':'1'}", 410, "")))
        .isEmpty();
    assertThat(
            verdict(
                followed(
                    signed(ITEM).calls(CallKind.WORDS, "{'id':'1'}", 410, "").after(1),
                    "kill",
                    2,
                    1)))
        .containsExactly(TRUE_SIGN_OFFS);
  }

  @Test
  void wordsThatAreGoneFromAnotherLoadsStoryAreLeftToThatLoad() {
    assertThat(verdict(signed(ITEM).calls(CallKind.WORDS, "theirs", "{'id':'9'}", 410, "")))
        .isEmpty();
    assertThat(verdict(signed(ITEM).calls(CallKind.WORDS, "{'id':'1'}", 410, "")))
        .containsExactly(TRUE_SIGN_OFFS);
  }

  @Test
  void aSignOffNeitherChangesNorLeavesItsStory() {
    assertThat(verdict(listed(signed(ITEM), ITEM))).isEmpty();
    assertThat(verdict(listed(signed(ITEM), EMBARGOED))).containsExactly(TRUE_SIGN_OFFS);
    assertThat(verdict(listed(signed(ITEM), ""))).containsExactly(TRUE_SIGN_OFFS);
  }

  @Test
  void theFeedMustHaveWhatWasAcknowledgedOrShownBeforeAPoll() {
    assertThat(verdict(fed(fed(signed(ITEM), ITEM), ""))).isEmpty();
    assertThat(verdict(fed(fed(signed(ITEM), ""), ITEM))).containsExactly(WHOLE_FEED);
    assertThat(verdict(fed(unanswered(), ""))).isEmpty();
    assertThat(verdict(fed(listed(unanswered(), ITEM), ""))).containsExactly(WHOLE_FEED);
  }

  @Test
  void aPollMayLackOnlyAsManyItemsAsItSaysAreDelayed() {
    assertThat(verdict(delaying(signedTwice(), 2))).isEmpty();
    assertThat(verdict(delaying(signedTwice(), 1))).containsExactly(WHOLE_FEED);
    assertThat(verdict(fed(delaying(signed(ITEM), 1), ITEM))).isEmpty();
    assertThat(verdict(fed(delaying(signed(ITEM), 1), ""))).containsExactly(WHOLE_FEED);
  }

  @Test
  void theFeedDelaysNothingAfterFiveQuietSeconds() {
    assertThat(verdict(delaying(signed(ITEM).quiet().after(4), 1))).isEmpty();
    assertThat(verdict(delaying(signed(ITEM).quiet().after(5), 1))).containsExactly(FIVE_SECONDS);
    assertThat(verdict(abc().quiet().after(5).calls(CallKind.FEED, "{}", 503, "")))
        .containsExactly(FIVE_SECONDS);
  }

  @Test
  void anEmbargoedItemComesNeitherEarlyNorNever() {
    assertThat(verdict(fed(fed(signed(EMBARGOED), "").after(11), EMBARGOED))).isEmpty();
    assertThat(verdict(fed(signed(EMBARGOED), EMBARGOED))).containsExactly(WHOLE_FEED);
    assertThat(verdict(fed(signed(EMBARGOED).after(11), ""))).containsExactly(WHOLE_FEED);
  }

  @Test
  void aRivalExcusesAMissingItemOnlyIfItsStorySaysThatItWasStopped() {
    String hold =
        "{'id':'2','story':'verdict','kind':'hold','reason':'take 2','signedAt':'1970-01-01T00:00:01Z'}";
    String withdrawn = EMBARGOED.replace("{'id'", "{'withdrawn':true,'id'");
    BiFunction<String, String, Set<Guarantee>> verdictIf =
        (got, shown) -> {
          HandWrittenHistory held =
              signed(EMBARGOED)
                  .calls(CallKind.SIGN, "{'kind':'hold','reason':'take 2'}", 200, hold);
          return verdict(listed(fed(held.after(11), got).after(1), shown + "," + hold));
        };

    assertThat(verdictIf.apply(hold, withdrawn)).isEmpty();
    assertThat(verdictIf.apply(hold, EMBARGOED)).containsExactly(WHOLE_FEED);
    assertThat(verdictIf.apply(hold + "," + EMBARGOED, withdrawn)).containsExactly(WHOLE_FEED);
  }

  @Test
  void anItemThatWasStoppedTooLateGoesToEveryCustomerOrToNone() {
    String hold =
        "{'id':'2','story':'verdict','kind':'hold','reason':'take 2','signedAt':'1970-01-01T00:00:01Z'}";
    String both = hold + "," + EMBARGOED;
    String listing = "{'signOffs':[" + both + "],'items':[{'tooLate':['1']}]}";
    BiFunction<String, String, Set<Guarantee>> verdictIf =
        (oneGot, anotherGot) -> {
          HandWrittenHistory held =
              signed(EMBARGOED)
                  .calls(CallKind.SIGN, "{'kind':'hold','reason':'take 2'}", 200, hold);
          String page = "{'items':[" + anotherGot + "],'cursor':'c','more':false}";
          return verdict(
              fed(held.after(11), oneGot)
                  .calls(CallKind.FEED, "another", "{}", 200, page)
                  .calls(CallKind.SIGN_OFFS, "{}", 200, listing));
        };

    assertThat(verdictIf.apply(hold, hold)).isEmpty();
    assertThat(verdictIf.apply(both, both)).isEmpty();
    assertThat(verdictIf.apply(both, hold)).containsExactly(WHOLE_FEED);
    assertThat(verdictIf.apply(hold, both)).as("the first may get it at its next poll").isEmpty();
  }

  @Test
  void anHttpPutMayGetNoAnswerButNeitherARefusalNorAnotherText() {
    assertThat(verdict(put(CallKind.HTTP_PUT, 200, "one"))).isEmpty();
    assertThat(verdict(put(CallKind.HTTP_PUT, 0, "one one"))).isEmpty();
    assertThat(verdict(put(CallKind.HTTP_PUT, 200, "one one"))).containsExactly(EXACT_PUTS);
    assertThat(verdict(put(CallKind.HTTP_PUT, 412, "one"))).containsExactly(EXACT_PUTS);
  }

  @Test
  void onlyASuccessfulPutMustLeaveExactlyItsText() {
    assertThat(verdict(put(0, "one"))).isEmpty();
    assertThat(verdict(put(1, "one one"))).isEmpty();
    assertThat(verdict(put(0, "one one"))).containsExactly(EXACT_PUTS);
  }

  @Test
  void aTokenWorksUntilItIsRevokedAndThenOnlyWhereTwoHomesCouldBeCutOff() {
    assertThat(verdict(tried(tried(abc(), 200).revoked(Map.of()), 401))).isEmpty();
    assertThat(verdict(tried(abc(), 401))).containsExactly(SHUT_OUT);
    assertThat(verdict(tried(abc().revoked(Map.of("n1", "r1")), 200))).containsExactly(SHUT_OUT);

    HandWrittenHistory island = tried(abc().revoked(Map.of("n1", "r1", "n2", "r2")), 200);
    assertThat(verdict(island)).isEmpty();
    assertThat(verdict(tried(tried(island, 401), 200))).containsExactly(SHUT_OUT);
  }

  @Test
  void aLaterTokenIsGoodUnlessARevocationMayStillBeOnItsWay() {
    String later = "{'issuedLater':true}";
    assertThat(verdict(abc().revoked(Map.of()).calls(CallKind.TRY_TOKEN, later, 401, "")))
        .containsExactly(SHUT_OUT);
    HandWrittenHistory repeated = abc().calls(CallKind.REVOKE, "{}", 0, "").revoked(Map.of());
    assertThat(verdict(repeated.calls(CallKind.TRY_TOKEN, later, 401, ""))).isEmpty();
    assertThat(verdict(repeated.calls(CallKind.TRY_TOKEN, later, 401, "")))
        .containsExactly(SHUT_OUT);
  }

  private static HandWrittenHistory abc() {
    return new HandWrittenHistory().start("ana").start("ben").types("ana", "[abc]").saved("ana");
  }

  private static Set<Guarantee> verdict(HandWrittenHistory record) {
    return record.endingAs("abc");
  }

  private static HandWrittenHistory twoHeadlines() {
    return abc()
        .sets("headline", "ana", "Old;", "")
        .saved("ana")
        .sets("headline", "ana", "A;", "Old;")
        .sets("headline", "ben", "B;", "Old;")
        .saved("ana")
        .saved("ben");
  }

  private static HandWrittenHistory corrected() {
    HandWrittenHistory first = abc().sets("slug", "ana", "Guilty", "").saved("ana");
    return first.sets("slug", "ben", "Cleared", "Guilty").saved("ben");
  }

  private static HandWrittenHistory proof(HandWrittenHistory record, String fields) {
    return record.calls(
        CallKind.PROOF, "{}", 200, "{'text':'abc','version':'v','fields':" + fields + "}");
  }

  private static String item(String id, String fields) {
    return "{'id':'%s','story':'verdict','kind':'release','reason':'take 1',%s,'fields':%s}"
        .formatted(id, WORDS, fields);
  }

  private static HandWrittenHistory signed(String item) {
    return abc().calls(CallKind.SIGN, REQUEST, 200, item);
  }

  /// The first sign-off has the id 1, and no revision.
  private static HandWrittenHistory followed(
      HandWrittenHistory record, String kind, int id, int follows) {
    String request = "'kind':'%s','follows':'%d','reason':'take %d'".formatted(kind, follows, id);
    String answer =
        "{'id':'%d','story':'verdict','revision':%d,%s}".formatted(id, follows, request);
    return record.calls(CallKind.SIGN, "{" + request + "}", 200, answer);
  }

  private static HandWrittenHistory signedTwice() {
    String request = REQUEST.replace("take 1", "take 2");
    return signed(ITEM)
        .calls(CallKind.SIGN, request, 200, item("2", "{}").replace("take 1", "take 2"));
  }

  private static HandWrittenHistory delaying(HandWrittenHistory record, int items) {
    return record.calls(
        CallKind.FEED, "{}", 200, "{'items':[],'cursor':'c','more':false,'delayed':" + items + "}");
  }

  private static HandWrittenHistory unanswered() {
    return abc().calls(CallKind.SIGN, REQUEST, 0, "");
  }

  private static HandWrittenHistory listed(HandWrittenHistory record, String items) {
    return record.calls(CallKind.SIGN_OFFS, "{}", 200, "{'signOffs':[" + items + "]}");
  }

  private static HandWrittenHistory fed(HandWrittenHistory record, String items) {
    return record.calls(
        CallKind.FEED, "{}", 200, "{'items':[" + items + "],'cursor':'c','more':false}");
  }

  private static HandWrittenHistory put(int status, String thenRead) {
    return put(CallKind.PUT, status, thenRead);
  }

  private static HandWrittenHistory put(CallKind kind, int status, String thenRead) {
    return abc()
        .calls(kind, "{'text':'one'}", status, "")
        .calls(CallKind.PUT_TEXT, "{}", 200, thenRead);
  }

  private static HandWrittenHistory tried(HandWrittenHistory record, int status) {
    return record.calls(CallKind.TRY_TOKEN, "{}", status, "");
  }
}
