package org.quillhouse.node.signoff;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.LongBody;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.signoff.feed.SignedTextStore;
import org.quillhouse.node.signoff.item.NewsMl;
import org.quillhouse.node.signoff.item.Ninjs;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.node.signoff.item.SignedText;
import org.quillhouse.node.signoff.item.SlicedForm;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.node.replica.HeapLoan;
import org.quillhouse.text.format.FormattedText;
import org.quillhouse.text.format.Html;

/// Answers one request for a sign-off's words, in one of its forms. It borrows the memory for long
/// ones until it is closed. Only formatted words have stored HTML: the rest is made from the text.
final class SignedBodies implements AutoCloseable {
  /// Words up to this many characters are short: several times what a wire sends in one take.
  private static final int SHORT_CHARACTERS = 64 << 10;

  /// For the words joined, as a string, and as the bytes of the answer.
  private static final int BYTES_A_CHARACTER = 8;

  private static final SignedText NO_WORDS = SignedText.plain("", 0, 0, "");

  /// Finds words again that the store has lost.
  interface Drafts {
    Optional<VersionedText.Range> find(SignedText words)
        throws InterruptedException, CoreBusyException;
  }

  private final SignOffRecord signOff;
  private final SignedText words;
  private final SignedTextStore store;
  private final Drafts drafts;
  private final HeapBudget heapBudget;
  private final Semaphore slowReaders;
  private final HeapLoan loan;
  private long characters;

  /// @param slowReaders has a permit for each answer that may keep its words until it has been read
  SignedBodies(
      SignOffRecord signOff,
      SignedTextStore store,
      Drafts drafts,
      HeapBudget heapBudget,
      Semaphore slowReaders) {
    this.signOff = signOff;
    words = Objects.requireNonNullElse(signOff.words(), NO_WORDS);
    this.store = store;
    this.drafts = drafts;
    this.heapBudget = heapBudget;
    this.slowReaders = slowReaders;
    loan = new HeapLoan(heapBudget);
  }

  boolean areEmpty() {
    return words.length() == 0;
  }

  boolean areShort() {
    return Math.max(words.length(), storedHtmlLength()) <= SHORT_CHARACTERS;
  }

  ApiResponse asText() throws InterruptedException, CoreBusyException {
    return ApiResponse.text(text());
  }

  ApiResponse asHtml() throws InterruptedException, CoreBusyException {
    if (words.htmlSha256() != null) {
      return ApiResponse.html(html(""));
    }
    return answerWith(ApiResponse.HTML, SlicedForm.html(text())).inert();
  }

  ApiResponse asNinjs() throws InterruptedException, CoreBusyException {
    String text = text();
    String html = words.length() <= Ninjs.MAX_CHARACTERS_WITH_HTML ? html(text) : "";
    return ApiResponse.json(Ninjs.of(signOff, text, html));
  }

  ApiResponse asNewsMl() throws InterruptedException, CoreBusyException {
    return answerWith(NewsMl.CONTENT_TYPE, NewsMl.of(signOff, text()));
  }

  @Override
  public void close() {
    loan.close();
  }

  private ApiResponse answerWith(String type, SlicedForm form) {
    long length = areShort() ? 0 : form.length();
    if (length > Math.min(LongBody.MAX_WHOLE_BYTES, heapBudget.mostTextBytes())) {
      return ApiResponse.of(type, new LongBody(length, form, this::tryHoldText));
    }
    borrowFor(2 * length / BYTES_A_CHARACTER);
    var whole = new ByteArrayOutputStream((int) length);
    form.forEach(whole::writeBytes);
    return ApiResponse.of(type, whole.toByteArray());
  }

  private Optional<Runnable> tryHoldText() {
    var held = new HeapLoan(heapBudget);
    if (!held.tryGrowTo(Math.min(4L * words.length(), 2 * heapBudget.mostTextBytes()))
        || !slowReaders.tryAcquire()) {
      held.close();
      return Optional.empty();
    }
    return Optional.of(() -> {
      held.close();
      slowReaders.release();
    });
  }

  private String text() throws InterruptedException, CoreBusyException {
    if (areEmpty()) {
      return "";
    }
    borrowFor(words.length());
    return store.get(
        signOff.source(), words.sha256(), () -> drafts.find(words).map(VersionedText.Range::text));
  }

  private String html(String text) throws InterruptedException, CoreBusyException {
    String sha256 = words.htmlSha256();
    if (sha256 == null) {
      return Html.of(new FormattedText(text, List.of()), 0, words.length(), this::borrowFor);
    }
    borrowFor(storedHtmlLength());
    return store.get(
        signOff.source(), sha256, () -> drafts.find(words).map(VersionedText.Range::html));
  }

  private int storedHtmlLength() {
    return Objects.requireNonNullElse(words.htmlLength(), 0);
  }

  private void borrowFor(long length) {
    characters += length;
    if (!areShort() && !loan.tryGrowTo(BYTES_A_CHARACTER * characters)) {
      throw HttpProblem.notNow("This node is short of memory.");
    }
  }
}
