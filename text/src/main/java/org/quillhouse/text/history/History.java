package org.quillhouse.text.history;

import static java.util.Objects.requireNonNull;
import static org.quillhouse.text.edit.Preconditions.checkArgument;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.codec.DecodedPage;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.ApplyResult;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.KnownSteps;
import org.quillhouse.text.edit.Prerequisites;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.edit.Side;
import org.quillhouse.text.history.AuthorLog.Kind;

/// Every edit of one story, without the order of its text. This is all that a node keeps.
///
/// Steps are stored in spans (see [AuthorLog]), numbered in the order of their arrival, and a span
/// refers only to spans that arrived before it. A keystroke that continues its author's last span
/// joins it in place, whoever typed in between, so 150 people typing at once still leave runs.
///
/// Applying an edit costs O(its length), and at worst a binary search. For one thread.
public final class History implements KnownSteps {
  private static final int MOST_SPAN_BYTES = 40;
  private static final int MOST_CHARACTER_BYTES = 6;

  public final AuthorLogs logs;
  public final CausalIndex causalIndex;
  public final NonTextEdits nonTextEdits;
  private ObjIntConsumer<AuthorLog> onGrowth = (_, _) -> {};
  private @Nullable Summaries summaries;
  private int arrivals;
  private long steps;
  private long weight;

  public History() {
    logs = new AuthorLogs();
    causalIndex = new CausalIndex(logs);
    nonTextEdits = new NonTextEdits();
  }

  private History(History other) {
    logs = other.logs.frozen();
    causalIndex = new CausalIndex(other.causalIndex, logs);
    nonTextEdits = other.nonTextEdits.copy();
    summaries = other.summaries();
    arrivals = other.arrivals;
    steps = other.steps;
    weight = other.weight;
  }

  /// This history as it stands, for one other thread to read while this one grows. It shares the
  /// arrays, so nothing may be added to it. O(authors and fields).
  public History frozen() {
    return new History(this);
  }

  /// Gives a [#frozen] history arrays of its own, after which it may grow. O(story), on the thread
  /// that reads it.
  public void thaw() {
    logs.thaw();
    causalIndex.thaw();
    nonTextEdits.thaw();
    summaries = null;
  }

  public Summaries summaries() {
    if (summaries == null) {
      summaries = new Summaries();
    }
    return summaries;
  }

  /// The history of standalone `batches`, which must apply in the order given.
  ///
  /// @throws MalformedException if one is bad or refers to something that none before it holds
  public static History of(List<byte[]> batches) {
    var history = new History();
    history.applyPages(batches);
    return history;
  }

  /// Applies the part of `edit` that is new, if its [Prerequisites] are here. The caller applies a
  /// transaction's edits one after another, once it has them all: see [TransactionAssembler].
  public ApplyResult apply(Edit edit) {
    ApplyResult result = Prerequisites.check(edit, this);
    if (result instanceof ApplyResult.Applied applied) {
      append(applied.edit());
    }
    return result;
  }

  /// Applies a standalone batch, at half the cost of decoding it and applying each edit.
  ///
  /// @param assembler this history's, which keeps a transaction that the batch does not finish
  /// @return how far the batch takes each of its authors
  /// @throws MalformedException if it is bad or an edit does not apply; those before have applied
  public Version applyPage(byte[] batch, int maxWeight, TransactionAssembler assembler) {
    return applyPage(new DecodedPage(batch, maxWeight), assembler);
  }

  /// The same for a batch that has been read already.
  public Version applyPage(DecodedPage page, TransactionAssembler assembler) {
    new PageLoader(this, assembler, page).load();
    return Version.endsOf(page);
  }

  /// Applies an edit that must be ready.
  void load(Edit edit) {
    switch (apply(edit)) {
      case ApplyResult.Applied _, ApplyResult.Duplicate _ -> {}
      case ApplyResult.Missing(Id id) -> throw new MalformedException(id + " is missing");
      case ApplyResult.Invalid(String reason) -> throw new MalformedException(reason);
    }
  }

  public void applyPages(List<byte[]> batches) {
    var assembler = new TransactionAssembler(this);
    var buffers = new DecodedPage.Buffers();
    causalIndex.growQuickly();
    for (byte[] batch : batches) {
      applyPage(new DecodedPage(batch, Integer.MAX_VALUE, buffers), assembler);
    }
    causalIndex.trim();
  }

  public Version version() {
    return logs.version();
  }

  @Override
  public int count(Author author) {
    AuthorLog log = logs.find(author);
    return log == null ? 0 : log.count();
  }

  @Override
  public boolean areCharacters(Author author, int from, int to) {
    AuthorLog log = logs.find(author);
    return log != null && log.areCharacters(from, to);
  }

  /// Whether none of `edits` would have to wait, if they were applied in this order.
  ///
  /// @param limits for some authors, the most steps that may be relied on
  public boolean hasAllNeededBy(List<Edit> edits, Map<Author, Integer> limits) {
    return Prerequisites.needsOf(edits).entrySet().stream()
        .allMatch(need ->
            need.getValue() <= count(need.getKey())
                && need.getValue() <= limits.getOrDefault(need.getKey(), Integer.MAX_VALUE));
  }

  /// How many steps there are, of all authors. It grows with every edit, as the weight may not.
  public long steps() {
    return steps;
  }

  /// The total weight of the edits that `lacking` gives for the empty version.
  public long weight() {
    return weight;
  }

  /// About how much memory this takes. O(authors).
  public long sizeBytes() {
    return logs.sizeBytes();
  }

  /// At least the number of characters that were ever typed. O(authors).
  public long slotCount() {
    return logs.stream().mapToLong(log -> log.slots.count()).sum();
  }

  /// About how much memory `author`'s steps take. O(1).
  public long sizeBytes(Author author) {
    AuthorLog log = logs.find(author);
    return log == null ? 0 : log.sizeBytes();
  }

  /// About the most memory that `edit` can come to take, here and in a packed batch together.
  public static int mostBytesFor(Edit edit) {
    CausalStamp stamp = edit.stamp();
    int bytes = MOST_SPAN_BYTES + (stamp == null ? 0 : 4 * stamp.weight());
    return bytes
        + switch (edit) {
          case Edit.Insert insert -> MOST_CHARACTER_BYTES * insert.length();
          case Edit.Delete delete ->
              MOST_CHARACTER_BYTES / 2 * Math.min(delete.length(), CharacterSlots.GAP);
          case Edit.Field _, Edit.SignOff _, Edit.Annotation _ ->
              NonTextEdits.bytesToKeep(edit) + 2 * edit.weight();
        };
  }

  /// `version` with this history's own objects for the authors. One that was decoded has a copy of
  /// each name.
  public Version sharingAuthors(Version version) {
    return version.withAuthors(author -> {
      AuthorLog log = logs.find(author);
      return log == null ? author : log.author;
    });
  }

  /// The next edits for a replica that has `have`, in an order in which they apply; empty only if
  /// it lacks nothing. Raise `have` by them and ask again for more.
  ///
  /// They weigh at most `maxWeight`, unless a single step weighs more. A run or a transaction is
  /// cut only if it is too heavy by itself. The cost follows the number of authors and the size of
  /// the answer.
  public List<Edit> lacking(Version have, int maxWeight) {
    var walk = new ArrivalOrderMerge(logs);
    for (int index = 0; index < logs.size(); index++) {
      AuthorLog log = logs.get(index);
      walk.include(log, have.count(log.author));
    }
    return editsOn(walk, maxWeight);
  }

  /// The same for only the authors in `have`, at a cost that does not follow the others. These
  /// edits may refer to steps of the others.
  public List<Edit> lackingOf(Map<Author, Integer> have, int maxWeight) {
    var walk = new ArrivalOrderMerge(logs);
    have.forEach((author, count) -> {
      AuthorLog log = logs.find(author);
      if (log != null) {
        walk.include(log, count);
      }
    });
    return editsOn(walk, maxWeight);
  }

  private List<Edit> editsOn(ArrivalOrderMerge walk, int maxWeight) {
    var edits = new ArrayList<Edit>();
    // A transaction is applied in one go, so its edits are neighbours in the walk.
    int wholeEdits = 0;
    int transactionEnd = 0;
    for (long room = maxWeight; !walk.isDone(); walk.advance()) {
      AuthorLog log = walk.log();
      int from = walk.from();
      int end = log.end(walk.span());
      // A character weighs at least one, so there is no need to copy more of a long run than this.
      int to = log.isInsert(walk.span()) ? from + Math.clamp(room, 1, end - from) : end;
      Edit edit = edit(log, walk.span(), from, to);
      if (edit.weight() > room) {
        if (wholeEdits > 0) {
          edits.subList(wholeEdits, edits.size()).clear();
        }
        return edits.isEmpty() ? List.of(shortened(edit, maxWeight)) : edits;
      }
      edits.add(edit);
      transactionEnd = Math.max(transactionEnd, from + edit.transactionSteps());
      if (to >= transactionEnd) {
        wholeEdits = edits.size();
        transactionEnd = 0;
      }
      room -= edit.weight();
    }
    return edits;
  }

  /// Those of `author`'s steps from `from` up to `to` that are here.
  public List<Edit> editsOf(Author author, int from, int to) {
    checkArgument(from >= 0, "a step number is negative");
    var edits = new ArrayList<Edit>();
    AuthorLog log = logs.find(author);
    if (log != null) {
      int end = Math.min(to, log.count());
      for (int step = from, span = log.spanOf(from); step < end; step = log.end(span++)) {
        edits.add(edit(log, span, step, Math.min(end, log.end(span))));
      }
    }
    return edits;
  }

  /// A view of `author`'s present steps from `from` on, of which there must be some. It makes an
  /// edit each time that it is asked for one.
  public List<Edit> viewOf(Author author, int from) {
    AuthorLog log = logs.of(author);
    int to = log.count();
    int firstSpan = log.spanOf(from);
    int spans = log.spanCount() - firstSpan;
    return new AbstractList<>() {
      @Override
      public Edit get(int index) {
        int span = firstSpan + Objects.checkIndex(index, spans);
        return edit(log, span, Math.max(from, log.start(span)), Math.min(to, log.end(span)));
      }

      @Override
      public int size() {
        return spans;
      }
    };
  }

  /// Whether a replica with `version` could apply `author`'s steps from `from` on, of which there
  /// must be some. O(authors and those edits).
  public boolean canFollow(Version version, Author author, int from) {
    AuthorLog log = logs.of(author);
    var needs = new int[logs.size()];
    for (int span = log.spanOf(from); span < log.spanCount(); span++) {
      int owner = log.targetAuthor(span);
      if (owner != AuthorLog.NOBODY) {
        int length = log.kind(span) == Kind.DELETE_FORWARD ? log.end(span) - log.start(span) : 1;
        needs[owner] = Math.max(needs[owner], log.targetStep(span) + length);
      }
      if (log.opensBurst(span)) {
        for (Id seen : causalIndex.stamp(log.burst(span)).saw()) {
          int other = logs.of(seen.author()).index;
          needs[other] = Math.max(needs[other], seen.number() + 1);
        }
      }
    }
    needs[log.index] = from;
    return logs.stream()
        .allMatch(it -> needs[it.index] == 0 || needs[it.index] <= version.count(it.author));
  }

  /// The first of [#editsOf], at the cost of that one alone. The step `from` must be here.
  public Edit firstEditOf(Author author, int from, int to) {
    AuthorLog log = logs.find(author);
    if (log == null || from < 0 || from >= Math.min(to, log.count())) {
      throw new IllegalArgumentException("the step is not here");
    }
    int span = log.spanOf(from);
    return edit(log, span, from, Math.min(to, log.end(span)));
  }

  /// How many of the author's first `count` steps are here, less a transaction that `count` cuts.
  public int wholeStepsWithin(Author author, int count) {
    AuthorLog log = logs.find(author);
    if (log == null || count == 0 || count >= log.count()) {
      return Math.min(count, count(author));
    }
    int burst = log.burst(log.spanOf(count - 1));
    if (burst == CausalIndex.NONE) {
      return count;
    }
    int start = log.start(log.firstSpanOf(burst));
    return start + causalIndex.stamp(burst).transactionSteps() > count ? start : count;
  }

  /// The authors who are `user`, in their order.
  public List<Author> authorsOf(String user) {
    return logs.authorsOf(user);
  }

  /// The present value of each field that has been set.
  public SortedMap<String, String> fields() {
    return nonTextEdits.fields();
  }

  /// The change that gave a field its present value.
  public Edit.@Nullable Field field(String name) {
    return nonTextEdits.winner(name);
  }

  /// Every field change, in an order that all replicas agree on and that puts winners last.
  public List<Edit.Field> fieldChanges() {
    return nonTextEdits.fieldChanges();
  }

  /// Every sign-off, in the order of their arrival.
  public List<Edit> signOffs() {
    return nonTextEdits.signOffs();
  }

  /// The edit that would set a field as `author`'s next step. It is not applied.
  public Edit.Field nextField(Author author, String name, String value, long epochSeconds) {
    Edit.Field winner = nonTextEdits.winner(name);
    CausalStamp stamp =
        causalIndex.newStamp(author, epochSeconds, winner == null ? null : winner.author());
    return new Edit.Field(author, count(author), stamp, name, value);
  }

  public int spanCount() {
    return arrivals;
  }

  /// Has `listener` told of each log that grows, with the count that it had before.
  public void onGrowth(ObjIntConsumer<AuthorLog> listener) {
    onGrowth = listener;
  }

  /// Appends an edit that is its author's next, and whose prerequisites are here.
  public void append(Edit edit) {
    AuthorLog log = logs.findOrAdd(edit.author());
    switch (edit) {
      case Edit.Insert insert -> append(log, insert);
      case Edit.Delete delete -> append(log, delete);
      case Edit.Field _, Edit.SignOff _, Edit.Annotation _ -> {
        open(log, edit, Kind.NON_TEXT, AuthorLog.NOBODY, nonTextEdits.size());
        log.extendWithHoles(1);
        log.countBytesElsewhere(NonTextEdits.bytesToKeep(edit));
        nonTextEdits.add(edit, causalIndex.lamport(log.lastBurst()));
        recordGrowth(log, edit);
      }
    }
  }

  /// The same, for a caller who has the author's log at hand.
  public void append(AuthorLog log, Edit.Insert insert) {
    if (insert.stamp() != null || !insert.continuesRun()) {
      Kind kind = insert.side() == Side.LEFT ? Kind.INSERT_LEFT : Kind.INSERT_RIGHT;
      Id parent = insert.parent();
      if (parent == null) {
        open(log, insert, kind, AuthorLog.NOBODY, requireNonNull(insert.root()).number());
      } else {
        open(log, insert, kind, logs.of(parent.author()).index, parent.number());
      }
    }
    log.extendWithText(insert.text(), insert.length());
    recordGrowth(log, insert);
  }

  public void append(AuthorLog log, Edit.Delete delete) {
    IdRange target = delete.target();
    AuthorLog owner = logOf(target.author(), log);
    appendDelete(log, burstOf(log, delete), owner, target.from(), target.to(), delete.backward());
    recordGrowth(log, delete.number(), delete.weight() - Edit.BASE_WEIGHT - Edit.DELETE_WEIGHT);
  }

  /// Adds steps to `log` that delete `owner`'s from `from` up to `to`.
  void appendDelete(AuthorLog log, int burst, AuthorLog owner, int from, int to, boolean backward) {
    int first = backward ? to - 1 : from;
    if (burst != log.lastBurst() || !joinsLastSpan(log, owner, from, to, backward)) {
      open(log, backward ? Kind.DELETE_BACKWARD : Kind.DELETE_FORWARD, owner.index, first, burst);
      weight += Edit.DELETE_WEIGHT;
    } else if (first < log.targetStep(log.spanCount() - 1)) {
      log.turnLastSpanBackward();
    }
    log.extendWithHoles(to - from);
  }

  /// Whether `log`'s last step deleted a character numbered next to `target`.
  public boolean lastDeletedBeside(AuthorLog log, IdRange target) {
    int last = lastDeleted(log, logOf(target.author(), log));
    return last >= 0 && (last == target.from() - 1 || last == target.to());
  }

  /// People mostly delete their own typing, which needs no look-up.
  private AuthorLog logOf(Author author, AuthorLog likely) {
    return author == likely.author ? likely : logs.of(author);
  }

  private void recordGrowth(AuthorLog log, Edit edit) {
    recordGrowth(log, edit.number(), edit.weight() - Edit.BASE_WEIGHT);
  }

  /// @param by leaves out the weight that is counted once for a span, when it opens
  void recordGrowth(AuthorLog log, int countBefore, int by) {
    steps += log.count() - countBefore;
    weight += by;
    onGrowth.accept(log, countBefore);
  }

  private static boolean joinsLastSpan(
      AuthorLog log, AuthorLog owner, int from, int to, boolean goesBackward) {
    int last = lastDeleted(log, owner);
    if (last < 0) {
      return false;
    }
    int span = log.spanCount() - 1;
    int stride = (goesBackward ? to - 1 : from) - last;
    boolean backward = stride == -1;
    return Math.abs(stride) == 1
        && (to - from == 1 || goesBackward == backward)
        && (last == log.targetStep(span) || (log.kind(span) == Kind.DELETE_BACKWARD) == backward)
        // Otherwise the span would come to refer to one that arrived after it.
        && (backward || owner == log || owner.arrival(owner.spanOf(to - 1)) < log.arrival(span));
  }

  /// The character of `owner` that `log`'s last step deleted, or -1 if it did something else.
  private static int lastDeleted(AuthorLog log, AuthorLog owner) {
    int span = log.spanCount() - 1;
    return span >= 0 && log.isDelete(span) && log.targetAuthor(span) == owner.index
        ? log.lowestDeleted(span, log.count() - 1, log.count())
        : -1;
  }

  private void open(AuthorLog log, Edit edit, Kind kind, int targetAuthor, int targetStep) {
    open(log, kind, targetAuthor, targetStep, burstOf(log, edit));
  }

  /// The burst that `edit` belongs to, which is opened here if `edit` has a stamp.
  private int burstOf(AuthorLog log, Edit edit) {
    CausalStamp stamp = edit.stamp();
    return stamp == null ? log.lastBurst() : causalIndex.open(log, stamp);
  }

  void open(AuthorLog log, Kind kind, int targetAuthor, int targetStep, int burst) {
    log.open(kind, targetAuthor, targetStep, arrivals++, burst);
    weight += Edit.BASE_WEIGHT;
  }

  private Edit edit(AuthorLog log, int span, int from, int to) {
    boolean atStart = from == log.start(span);
    CausalStamp stamp = atStart && log.opensBurst(span) ? causalIndex.stamp(log.burst(span)) : null;
    int owner = log.targetAuthor(span);
    Kind kind = log.kind(span);
    return switch (kind) {
      case INSERT_RIGHT, INSERT_LEFT -> {
        Id parent =
            !atStart
                ? new Id(log.author, from - 1)
                : owner == AuthorLog.NOBODY
                    ? null
                    : new Id(logs.get(owner).author, log.targetStep(span));
        Side side = atStart && kind == Kind.INSERT_LEFT ? Side.LEFT : Side.RIGHT;
        Section root = parent == null ? Section.numbered(log.targetStep(span)) : null;
        yield new Edit.Insert(log.author, from, stamp, parent, root, side, log.text(from, to));
      }
      case DELETE_FORWARD, DELETE_BACKWARD -> {
        int lowest = log.lowestDeleted(span, from, to);
        var target = new IdRange(logs.get(owner).author, lowest, lowest + to - from);
        yield new Edit.Delete(log.author, from, stamp, target, kind == Kind.DELETE_BACKWARD);
      }
      case NON_TEXT -> nonTextEdits.get(log.targetStep(span));
    };
  }

  /// A beginning of `edit` that weighs at most `maxWeight`, or else its first step.
  private static Edit shortened(Edit edit, int maxWeight) {
    Edit part = edit instanceof Edit.Insert ? edit : edit.slice(edit.number(), edit.number() + 1);
    while (part.weight() > maxWeight && part.length() > 1) {
      // A character weighs one or two, so this never drops more than it must.
      long surplus = ((long) part.weight() - maxWeight + 1) / 2;
      part = part.slice(part.number(), (int) Math.max(part.number() + 1, part.end() - surplus));
    }
    return part;
  }
}
