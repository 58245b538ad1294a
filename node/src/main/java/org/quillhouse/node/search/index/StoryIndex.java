package org.quillhouse.node.search.index;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.apache.lucene.document.BinaryDocValuesField;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.FieldType;
import org.apache.lucene.document.LongField;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.SortedDocValuesField;
import org.apache.lucene.document.StoredField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.ConcurrentMergeScheduler;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.QueryTimeoutImpl;
import org.apache.lucene.index.ReaderUtil;
import org.apache.lucene.index.StoredFields;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TieredMergePolicy;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.FieldDoc;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.SearcherManager;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedNumericSelector;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.TopFieldCollectorManager;
import org.apache.lucene.search.Weight;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.NIOFSDirectory;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.disk.FileTrees;
import org.quillhouse.sync.DeskFields;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.StoryState;
import org.quillhouse.sync.node.access.AccessLevel;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.sync.node.env.Authenticator;
import org.quillhouse.sync.node.env.LossStamp;

/// A Lucene index with one document for each story on this node's disk. Each carries the digest of
/// the story that it was made from, so the index needs no log: whatever a crash loses shows as a
/// digest that differs.
///
/// Lucene keeps all the different words of a document in memory until the document ends. So a text
/// that may have too many is indexed in *parts*: further documents, with only the id and some
/// words.
///
/// The indexer's thread writes, at times with helpers. Any may search, but must never be
/// interrupted, which would close the files. They are read and not mapped, to keep the node's
/// memory small.
public final class StoryIndex implements Closeable {
  private static final String ID = "id";
  private static final Term PART = new Term("kind", "part");
  private static final Term CUT = new Term("kind", "cut");
  private static final Term UNLISTED = new Term("kind", "unlisted");

  /// A story with any access record. A loss closes it even if it has been opened again.
  private static final Term HAS_RECORDS = new Term("kind", "has-records");

  private static final String SHARD = "shard";
  private static final String DIGEST = "digest";
  private static final String CHANGED = "changed";
  static final String WRITER = "writer";
  private static final String STATE = "state";
  private static final String URGENCY = "urgency";
  static final String LABEL = "label";
  private static final String DESK = "desk";
  private static final String ID_DIGEST = "id-digest";
  private static final String ROUTING = "routing";
  private static final String ACCESS = "access";
  private static final String ACCESS_DIGEST = "access-digest";
  private static final String SORTED_ID = "sorted-id";
  private static final Query RESTRICTED = new TermQuery(new Term(LABEL, Labels.RESTRICTED));
  private static final String SUMMARY = "card";
  private static final String TEXT = "text";
  private static final List<String> SEARCHED_FIELDS =
      List.of("slug", "headline", "byline", "dateline", "note");

  private static final Map<String, String> FORMAT =
      Map.of("words", SearchTerms.VERSION, "kinds", "10");

  private static final double BUFFER_MEGABYTES = 8;

  /// What the buffer grows by for each further thread that writes.
  static final long HELPER_BUFFER_BYTES = 4 << 20;

  /// Merging one of this size takes a core for a few seconds.
  private static final double SEGMENT_MEGABYTES = 64;

  /// Passages are looked for in this much of a story, which is all of most. All is searched.
  static final int KEPT_CHARS = 8_000;

  private static final Duration TIMEOUT = Duration.ofMillis(700);

  /// With more restricted matches than this, every user is taken for a reader of one.
  private static final int MAX_READ_LISTS = 200;

  private static final FieldType UNRANKED_TEXT = unrankedText();

  /// Lucene would advise each start to speed up vectors, of which there are none here.
  private static final Logger VECTOR_ADVICE =
      Logger.getLogger("org.apache.lucene.internal.vectorization");

  static {
    VECTOR_ADVICE.setLevel(Level.OFF);
  }

  /// @param complete false if the search was given up for taking too long
  public record Found(List<StorySummary> summaries, boolean complete) {}

  /// @param complete as in [Found]
  record Counted(List<StoryCount.Part> parts, boolean complete) {}

  private record Group(int shard, String desk) {}

  /// The index as of one [#refresh], so that an answer's rows, counts and readers agree.
  ///
  /// @param readers its own, and that of any index which it adds to
  record Snapshot(StoryIndex index, IndexSearcher searcher, List<IndexReader> readers)
      implements Closeable {
    @Override
    public void close() throws IOException {
      index.searchers.release(searcher);
    }
  }

  private final Directory directory;
  private final Shards shards;
  private final IndexWriter writer;
  private final SearcherManager searchers;
  private final int maxWords;
  private int lastChecked;

  /// Reads the whole index, because a search does not notice a damaged word: it just misses it.
  ///
  /// @param maxWords about how many words one document may have
  StoryIndex(Path folder, Shards shards, int maxWords) throws IOException {
    this(new NIOFSDirectory(folder), shards, maxWords);
  }

  /// An empty index on the heap.
  static StoryIndex inMemory(Shards shards) throws IOException {
    return new StoryIndex(new ByteBuffersDirectory(), shards, IndexInput.MAX_WORDS);
  }

  private StoryIndex(Directory directory, Shards shards, int maxWords) throws IOException {
    this.directory = directory;
    this.shards = shards;
    this.maxWords = maxWords;
    if (DirectoryReader.indexExists(directory)) {
      checkCommitted(directory);
    }
    writer =
        new IndexWriter(
            directory,
            new IndexWriterConfig(SearchTerms.ANALYZER)
                .setRAMBufferSizeMB(BUFFER_MEGABYTES)
                .setMergeScheduler(mergeScheduler())
                .setMergePolicy(
                    new TieredMergePolicy()
                        .setMaxMergedSegmentMB(SEGMENT_MEGABYTES)
                        .setForceMergeDeletesPctAllowed(0))
                .setMaxFullFlushMergeWaitMillis(0)
                .setCommitOnClose(false));
    writer.setLiveCommitData(FORMAT.entrySet(), false);
    try {
      searchers = new SearcherManager(writer, null);
    } catch (IOException | RuntimeException e) {
      IOUtils.closeWhileHandlingException(writer, directory);
      throw e;
    }
  }

  private static ConcurrentMergeScheduler mergeScheduler() {
    var scheduler =
        new ConcurrentMergeScheduler() {
          // The writer has failed too, and throws the cause at its next use.
          @Override
          protected void handleMergeException(Throwable cause) {}
        };
    int threads = Math.ceilDiv(ShardComparer.THREADS, 2);
    scheduler.setMaxMergesAndThreads(2 * threads, threads);
    scheduler.disableAutoIOThrottle();
    return scheduler;
  }

  /// Makes room for so many more threads to [#put] stories.
  void setHelpers(int threads) {
    writer
        .getConfig()
        .setRAMBufferSizeMB(BUFFER_MEGABYTES + threads * (double) (HELPER_BUFFER_BYTES >> 20));
  }

  private static void checkCommitted(Directory directory) throws IOException {
    try (var reader = DirectoryReader.open(directory)) {
      if (!reader.getIndexCommit().getUserData().equals(FORMAT)) {
        throw new IOException("it was made by another release");
      }
      for (LeafReaderContext segment : reader.leaves()) {
        segment.reader().checkIntegrity();
      }
    }
  }

  /// Checks one segment after another, for damage that has come since the index was opened.
  void checkNextSegment() throws IOException {
    IndexSearcher searcher = searchers.acquire();
    try {
      List<LeafReaderContext> segments = searcher.getIndexReader().leaves();
      if (!segments.isEmpty()) {
        lastChecked = (lastChecked + 1) % segments.size();
        segments.get(lastChecked).reader().checkIntegrity();
      }
    } finally {
      searchers.release(searcher);
    }
  }

  static void erase(Path folder) throws IOException {
    if (Files.isDirectory(folder)) {
      FileTrees.empty(folder);
    }
  }

  void put(IndexInput story, StorySummary summary, long digest) throws IOException {
    put(story, summary, digest, searchedTextsOf(story));
  }

  /// For an index that will be asked for no words.
  void putRow(IndexInput story, StorySummary summary, long digest) throws IOException {
    put(story, summary, digest, List.of());
  }

  private void put(IndexInput story, StorySummary summary, long digest, List<String> searchedTexts)
      throws IOException {
    Document document = documentOf(story.id());
    document.add(new StringField(SHARD, Integer.toString(shards.of(story.id())), Field.Store.NO));
    document.add(new NumericDocValuesField(DIGEST, digest));
    document.add(new NumericDocValuesField(SHARD, shards.of(story.id())));
    document.add(new SortedDocValuesField(SORTED_ID, new BytesRef(story.id())));
    document.add(
        new SortedDocValuesField(
            DESK, new BytesRef(asTerm(DeskFields.folded(summary.routing().desk())))));
    document.add(new NumericDocValuesField(ID_DIGEST, StoryCount.digestOf(story.id())));
    for (ListOrder order : ListOrder.values()) {
      document.add(new LongField(order.name(), order.positionOf(summary).rank(), Field.Store.NO));
    }
    Stream.of(
            Labels.of(summary.routing()),
            Labels.ofReaders(story.access()),
            story.addressees().stream().flatMap(Labels::of).toList())
        .flatMap(Collection::stream)
        .forEach(label -> document.add(new StringField(LABEL, asTerm(label), Field.Store.NO)));
    document.add(new StoredField(ROUTING, Json.MAPPER.writeValueAsString(summary.routing())));
    story.access().standing().forEach(it -> document.add(new StoredField(ACCESS, it.statement())));
    if (!story.access().standing().isEmpty()) {
      document.add(new StringField(HAS_RECORDS.field(), HAS_RECORDS.text(), Field.Store.NO));
    }
    if (summary.routing().restricted()) {
      List<Long> records = story.access().standing().stream().map(AccessRecord::id).toList();
      document.add(new NumericDocValuesField(ACCESS_DIGEST, Shards.hash(story.id() + records)));
    }
    document.add(new LongField(CHANGED, summary.changedAtMillis(), Field.Store.YES));
    story.writers().stream()
        .flatMap(Labels::ofWriter)
        .forEach(user -> document.add(new StringField(WRITER, asTerm(user), Field.Store.NO)));
    document.add(new StringField(STATE, summary.state().name(), Field.Store.YES));
    document.add(new StringField(URGENCY, asTerm(summary.urgency()), Field.Store.NO));
    Stream.of(
            summary.id(),
            summary.slug(),
            summary.headline(),
            summary.byline(),
            summary.urgency(),
            summary.fingerprint())
        .forEach(value -> document.add(new StoredField(SUMMARY, value)));
    document.add(new StoredField(TEXT, SearchTerms.beginning(story.text(), KEPT_CHARS)));
    if (story.isCut()) {
      document.add(new StringField(CUT.field(), CUT.text(), Field.Store.NO));
    }
    if (!story.exists()) {
      document.add(new StringField(UNLISTED.field(), UNLISTED.text(), Field.Store.NO));
    }
    String wordsField = SearchTerms.fieldFor(summary.routing().language());
    var tooLong = new ArrayList<String>();
    int room = maxWords;
    for (String text : searchedTexts) {
      // No text has more words than chars.
      if (text.length() <= room) {
        room -= text.length();
        document.add(new Field(wordsField, text, UNRANKED_TEXT));
      } else {
        tooLong.add(text);
      }
    }
    writer.updateDocument(new Term(ID, story.id()), document);
    // One by one, since Lucene cannot flush inside a block. Nobody refreshes or commits meanwhile.
    for (String text : tooLong) {
      for (SearchTerms.Stretch stretch : SearchTerms.stretchesOf(text, maxWords)) {
        Document part = documentOf(story.id());
        part.add(new StringField(PART.field(), PART.text(), Field.Store.NO));
        String words = text.substring(stretch.from(), stretch.to());
        part.add(new Field(wordsField, words, UNRANKED_TEXT));
        writer.addDocument(part);
      }
    }
  }

  /// Lucene refuses a whole document for one term that is too long, and laptops write what these
  /// are made of. No name that can be asked for is so long.
  private static String asTerm(String written) {
    return SearchTerms.beginning(written, IndexWriter.MAX_TERM_LENGTH / 3);
  }

  private static Document documentOf(String story) {
    var document = new Document();
    document.add(new StringField(ID, story, Field.Store.NO));
    document.add(new BinaryDocValuesField(ID, new BytesRef(story)));
    return document;
  }

  private static List<String> searchedTextsOf(IndexInput story) {
    var texts = new ArrayList<>(List.of(story.id()));
    SEARCHED_FIELDS.forEach(name -> texts.add(story.fields().getOrDefault(name, "")));
    texts.add(story.text());
    return texts;
  }

  void remove(String story) throws IOException {
    writer.deleteDocuments(new Term(ID, story));
  }

  /// Shows readers what has been put and removed.
  void refresh() throws IOException {
    searchers.maybeRefreshBlocking();
  }

  /// Rewrites each segment that has a removed or replaced document, whose words are still in it.
  void dropWhatIsGone() throws IOException {
    refresh();
    // A pass leaves out the segments that were already being merged.
    while (writer.hasDeletions()) {
      writer.forceMergeDeletes();
      refresh();
    }
    writer.commit();
    writer.deleteUnusedFiles();
  }

  void commit() throws IOException {
    if (writer.hasUncommittedChanges()) {
      writer.commit();
    }
  }

  /// The digest of each story of the shard, as of the last [#refresh].
  Map<String, Long> digestsIn(int shard) throws IOException {
    return digestsOf(new Term(SHARD, Integer.toString(shard)));
  }

  /// Whether the story was indexed from this very content, as of the last [#refresh].
  boolean has(String story, long digest) throws IOException {
    return digestsOf(new Term(ID, story)).containsValue(digest);
  }

  Map<String, Long> digestsOfCutStories() throws IOException {
    return digestsOf(CUT);
  }

  /// The stories that were [cut][IndexInput#isCut], and have the writer and the state that are
  /// asked for. Their words and urgency are not known.
  List<StorySummary> cutStories(SearchQuery question) throws IOException {
    IndexSearcher searcher = searchers.acquire();
    try {
      var summaries = new ArrayList<StorySummary>();
      int count = searcher.getIndexReader().docFreq(CUT);
      if (count > 0) {
        Query query = byWriterAndState(question).add(new TermQuery(CUT), Occur.FILTER).build();
        for (ScoreDoc hit : searcher.search(query, count).scoreDocs) {
          summaries.add(summaryOf(searcher.storedFields().document(hit.doc), ""));
        }
      }
      return summaries;
    } finally {
      searchers.release(searcher);
    }
  }

  Snapshot snapshot() throws IOException {
    IndexSearcher searcher = searchers.acquire();
    return new Snapshot(this, searcher, List.of(searcher.getIndexReader()));
  }

  /// For a small index of the stories that `main` lacks. It must be closed first.
  Snapshot snapshotBeside(Snapshot main) throws IOException {
    IndexSearcher searcher = searchers.acquire();
    return new Snapshot(
        this, searcher, List.of(searcher.getIndexReader(), main.searcher().getIndexReader()));
  }

  /// Looks in all shards but `unwanted`, of which there are mostly none.
  ///
  /// @param isListed says which of the matches count, by what the index does not know
  public Found find(SearchQuery question, List<Integer> unwanted, Predicate<StorySummary> isListed)
      throws IOException {
    try (Snapshot now = snapshot()) {
      return find(now, question, unwanted, null, Long.MAX_VALUE, isListed);
    }
  }

  /// @param candidates if given, passes the [StoryCount#digestOf] of each story that `isListed`
  ///   would
  /// @param lastRank no story that ranks later is wanted
  static Found find(
      Snapshot snapshot,
      SearchQuery question,
      List<Integer> unwanted,
      @Nullable IntPredicate candidates,
      long lastRank,
      Predicate<StorySummary> isListed)
      throws IOException {
    var sort =
        new Sort(
            LongField.newSortField(question.order().name(), false, SortedNumericSelector.Type.MIN),
            new SortField(SORTED_ID, SortField.Type.STRING));
    return search(
        snapshot,
        question,
        unwanted,
        (searcher, matches) -> {
          Query query = both(visibleIn(matches, question), page(question, lastRank));
          if (candidates != null) {
            query = both(query, new DigestQuery(ID_DIGEST, candidates));
          }
          StoredFields stored = searcher.storedFields();
          var summaries = new ArrayList<StorySummary>();
          int limit = question.limit();
          FieldDoc last = null;
          ScoreDoc[] page;
          // Spiked and archived stories are left out here, a page at a time.
          do {
            page =
                searcher.search(query, new TopFieldCollectorManager(sort, limit, last, limit))
                    .scoreDocs;
            for (int i = 0; i < page.length && summaries.size() < limit; i++) {
              last = (FieldDoc) page[i];
              Optional<StorySummary> row =
                  readable(stored.document(last.doc), question, question.words())
                      .filter(question::isAhead)
                      .filter(isListed);
              if (row.isPresent()) {
                summaries.add(withReason(row.get(), question, searcher, last.doc));
              }
            }
          } while (page.length == limit && summaries.size() < limit && !searcher.timedOut());
          return new Found(summaries, !searcher.timedOut());
        });
  }

  private static StorySummary withReason(
      StorySummary row, SearchQuery question, IndexSearcher searcher, int document)
      throws IOException {
    Optional<String> awaiting = question.awaited();
    return awaiting.isEmpty()
        ? row
        : row.because(
            MentionedUser.reasonFor(
                awaiting.get(), row.routing(), searcher.getIndexReader(), document));
  }

  /// The desks and the writers of the stories that were never restricted.
  public KnownNames names() throws IOException {
    try (Snapshot now = snapshot()) {
      return KnownNames.in(
          now.searcher().getIndexReader(),
          List.of(new Term(LABEL, Labels.RESTRICTED), HAS_RECORDS, UNLISTED));
    }
  }

  /// Counts what [#find] would give on all its pages. Only stories that were ever restricted,
  /// spiked ones and those that are `doubtful` are read, to ask `isListed`.
  ///
  /// @param leftOut the stories whose rows come from elsewhere
  static Counted count(
      Snapshot snapshot,
      SearchQuery question,
      List<Integer> unwanted,
      Collection<String> leftOut,
      Collection<String> doubtful,
      UnlistedDocuments unlisted,
      Predicate<StorySummary> isListed)
      throws IOException {
    var toRead =
        new BooleanQuery.Builder()
            .add(RESTRICTED, Occur.SHOULD)
            .add(new TermQuery(HAS_RECORDS), Occur.SHOULD)
            .add(anyOf(ID, doubtful), Occur.SHOULD);
    if (question.state() == null) {
      toRead.add(new TermQuery(new Term(STATE, StoryState.SPIKED.name())), Occur.SHOULD);
    }
    return search(
        snapshot,
        question,
        unwanted,
        (searcher, matches) -> {
          Query visible = without(visibleIn(matches, question), anyOf(ID, leftOut));
          boolean byDesk = question.state() == StoryState.READY;
          var counts = new HashMap<Group, StoryCount>();
          forEachHit(
              searcher,
              without(visible, toRead.build()),
              segment -> {
                var shardOf = DocValues.getNumeric(segment, SHARD);
                var digestOf = DocValues.getNumeric(segment, ID_DIGEST);
                var deskOf = DocValues.getSorted(segment, DESK);
                Bits isUnlisted = unlisted.in(segment, ID);
                return hit -> {
                  if (!isUnlisted.get(hit)
                      && shardOf.advanceExact(hit)
                      && digestOf.advanceExact(hit)) {
                    String desk =
                        byDesk && deskOf.advanceExact(hit)
                            ? deskOf.lookupOrd(deskOf.ordValue()).utf8ToString()
                            : "";
                    counts.merge(
                        new Group((int) shardOf.longValue(), desk),
                        new StoryCount(1, (int) digestOf.longValue()),
                        StoryCount::plus);
                  }
                };
              });
          var timeout = new QueryTimeoutImpl(TIMEOUT.toMillis());
          forEachHit(
              searcher,
              both(visible, toRead.build()),
              segment -> {
                StoredFields stored = segment.storedFields();
                return hit -> {
                  if (!timeout.shouldExit()) {
                    readable(stored.document(hit), question, "")
                        .filter(isListed)
                        .ifPresent(it -> addTo(counts, it, question, snapshot.index().shards));
                  }
                };
              });
          return new Counted(partsOf(counts), !timeout.shouldExit() && !searcher.timedOut());
        });
  }

  /// The same for rows that are at hand.
  static List<StoryCount.Part> count(List<StorySummary> rows, SearchQuery question, Shards shards) {
    var counts = new HashMap<Group, StoryCount>();
    rows.forEach(row -> addTo(counts, row, question, shards));
    return partsOf(counts);
  }

  private static void addTo(
      Map<Group, StoryCount> counts, StorySummary row, SearchQuery question, Shards shards) {
    String desk =
        question.state() == StoryState.READY ? DeskFields.folded(row.routing().desk()) : "";
    counts.merge(
        new Group(shards.of(row.id()), desk),
        new StoryCount(1, StoryCount.digestOf(row.id())),
        StoryCount::plus);
  }

  private static List<StoryCount.Part> partsOf(Map<Group, StoryCount> counts) {
    return counts.entrySet().stream()
        .map(it -> new StoryCount.Part(it.getKey().shard, it.getKey().desk, it.getValue()))
        .toList();
  }

  /// The [Labels] of whoever may read a restricted story that matches, and ranks no later than
  /// `lastRank`. Only those users need ask a question of their own.
  static Map<String, Integer> readers(
      Snapshot snapshot, SearchQuery question, List<Integer> unwanted, long lastRank)
      throws IOException {
    return search(
        snapshot,
        question,
        unwanted,
        (searcher, matches) -> {
          Query all = both(matches, RESTRICTED);
          ScoreDoc[] hits =
              searcher.search(
                      question.counts() ? all : both(all, page(question, lastRank)),
                      MAX_READ_LISTS + 1,
                      Sort.INDEXORDER)
                  .scoreDocs;
          if (hits.length > MAX_READ_LISTS || searcher.timedOut()) {
            var digest = new int[1];
            forEachHit(
                searcher,
                question.counts() ? all : MatchNoDocsQuery.INSTANCE,
                segment -> {
                  var digestOf = DocValues.getNumeric(segment, ID_DIGEST);
                  return hit ->
                      digest[0] += digestOf.advanceExact(hit) ? (int) digestOf.longValue() : 0;
                });
            return Map.of(Labels.ANY_READER, digest[0]);
          }
          var readers = new TreeMap<String, Integer>();
          StoredFields stored = searcher.storedFields();
          for (ScoreDoc hit : hits) {
            Document story = stored.document(hit.doc);
            int digest = StoryCount.digestOf(story.get(SUMMARY) + routingIn(story).desk());
            Labels.ofReaders(accessIn(story))
                .forEach(it -> readers.merge(it, digest, Integer::sum));
          }
          return readers;
        });
  }

  /// For each shard, a digest of the restricted matches and their access lists, on any page.
  static Map<Integer, Long> restrictions(
      Snapshot snapshot, SearchQuery question, List<Integer> unwanted, Collection<String> leftOut)
      throws IOException {
    return search(
        snapshot,
        question,
        unwanted,
        (searcher, matches) -> {
          var digests = new HashMap<Integer, Long>();
          forEachHit(
              searcher,
              without(both(matches, RESTRICTED), anyOf(ID, leftOut)),
              segment -> {
                var shardOf = DocValues.getNumeric(segment, SHARD);
                var digestOf = DocValues.getNumeric(segment, ACCESS_DIGEST);
                return hit -> {
                  if (shardOf.advanceExact(hit) && digestOf.advanceExact(hit)) {
                    digests.merge((int) shardOf.longValue(), digestOf.longValue(), Long::sum);
                  }
                };
              });
          return digests;
        });
  }

  private interface Search<T> {
    T run(IndexSearcher searcher, Query matches) throws IOException;
  }

  /// Gives `search` the query for all that matches, on any page and whoever may read it.
  private static <T> T search(
      Snapshot snapshot, SearchQuery question, List<Integer> unwanted, Search<T> search)
      throws IOException {
    BooleanQuery.Builder query = byWriterAndState(question);
    if (!unwanted.isEmpty()) {
      query.add(anyOf(SHARD, unwanted.stream().map(Object::toString).toList()), Occur.MUST_NOT);
    }
    if (question.urgency() > 0) {
      query.add(anyOf(URGENCY, question.urgencies()), Occur.FILTER);
    }
    for (List<String> labels : question.labels()) {
      var wanted = new ArrayList<String>();
      for (String label : labels) {
        wanted.addAll(MentionedUser.labelsFor(label, snapshot.readers()));
      }
      query.add(anyOf(LABEL, wanted), Occur.FILTER);
    }
    SearchQuery.Span changed = question.changed();
    if (!changed.equals(SearchQuery.Span.ALWAYS)) {
      query.add(LongField.newRangeQuery(CHANGED, changed.from(), changed.to() - 1), Occur.FILTER);
    }
    var searcher = new IndexSearcher(snapshot.searcher().getIndexReader());
    searcher.setQueryCache(null);
    searcher.setTimeout(new QueryTimeoutImpl(TIMEOUT.toMillis()));
    if (question.hasWords()) {
      query.add(
          alsoInParts(SearchTerms.queryFor(question.words(), searcher.getIndexReader()), searcher),
          Occur.FILTER);
    }
    return search.run(searcher, query.build());
  }

  private static Query visibleIn(Query matches, SearchQuery question) {
    Authenticator.Pass reader = question.reader();
    if (reader == null) {
      return without(matches, RESTRICTED);
    }
    Query named = anyOf(LABEL, Labels.ofReader(reader));
    return question.withOpen()
        ? without(matches, without(RESTRICTED, named))
        : both(matches, named);
  }

  /// Being named in one of a story's lists is not enough, if it has several.
  private static Optional<StorySummary> readable(
      Document document, SearchQuery question, String words) throws IOException {
    Authenticator.Pass reader = question.reader();
    return reader != null && accessIn(document).levelOf(reader) == AccessLevel.NONE
        ? Optional.empty()
        : Optional.of(summaryOf(document, words));
  }

  private static StoryAccess accessIn(Document document) {
    return StoryAccess.of(
        document.get(SUMMARY),
        Stream.of(document.getValues(ACCESS)).map(AccessRecord::parse).toList(),
        LossStamp.NONE);
  }

  private static Query page(SearchQuery question, long lastRank) {
    ListOrder.Position after = question.after();
    return after == null && lastRank == Long.MAX_VALUE
        ? MatchAllDocsQuery.INSTANCE
        : LongField.newRangeQuery(
            question.order().name(), after == null ? Long.MIN_VALUE : after.rank(), lastRank);
  }

  private static Query anyOf(String field, Collection<String> terms) {
    return new TermInSetQuery(field, terms.stream().map(BytesRef::new).toList());
  }

  private static Query both(Query one, Query other) {
    return new BooleanQuery.Builder().add(one, Occur.FILTER).add(other, Occur.FILTER).build();
  }

  private static Query without(Query all, Query unwanted) {
    return new BooleanQuery.Builder().add(all, Occur.FILTER).add(unwanted, Occur.MUST_NOT).build();
  }

  private static void forEachHit(
      IndexSearcher searcher, Query query, IOFunction<LeafReader, IOConsumer<Integer>> visitor)
      throws IOException {
    Weight weight = searcher.createWeight(searcher.rewrite(query), ScoreMode.COMPLETE_NO_SCORES, 1);
    for (LeafReaderContext segment : searcher.getIndexReader().leaves()) {
      Scorer scorer = weight.scorer(segment);
      DocIdSetIterator hits = scorer == null ? DocIdSetIterator.empty() : scorer.iterator();
      Bits live = segment.reader().getLiveDocs();
      IOConsumer<Integer> visit = visitor.apply(segment.reader());
      for (int hit = hits.nextDoc(); hit != DocIdSetIterator.NO_MORE_DOCS; hit = hits.nextDoc()) {
        if (live == null || live.get(hit)) {
          visit.accept(hit);
        }
      }
    }
  }

  private static BooleanQuery.Builder byWriterAndState(SearchQuery question) {
    var query = new BooleanQuery.Builder().add(MatchAllDocsQuery.INSTANCE, Occur.FILTER);
    query.add(new TermQuery(PART), Occur.MUST_NOT);
    query.add(new TermQuery(UNLISTED), Occur.MUST_NOT);
    if (!question.writer().isEmpty()) {
      query.add(new TermQuery(new Term(WRITER, question.writer())), Occur.FILTER);
    }
    if (question.state() != null) {
      query.add(new TermQuery(new Term(STATE, question.state().name())), Occur.FILTER);
    }
    return query;
  }

  /// Lets each word or phrase be in a story's own document or in any of its parts.
  private static Query alsoInParts(BooleanQuery words, IndexSearcher searcher) throws IOException {
    int parts = searcher.getIndexReader().docFreq(PART);
    if (parts == 0) {
      return words;
    }
    List<LeafReaderContext> segments = searcher.getIndexReader().leaves();
    var all = new BooleanQuery.Builder();
    for (BooleanClause phrase : words) {
      var inPart =
          new BooleanQuery.Builder()
              .add(phrase.query(), Occur.FILTER)
              .add(new TermQuery(PART), Occur.FILTER);
      var stories = new ArrayList<BytesRef>();
      for (ScoreDoc hit : searcher.search(inPart.build(), parts).scoreDocs) {
        LeafReaderContext segment = segments.get(ReaderUtil.subIndex(hit.doc, segments));
        var ids = DocValues.getBinary(segment.reader(), ID);
        if (ids.advanceExact(hit.doc - segment.docBase)) {
          stories.add(BytesRef.deepCopyOf(ids.binaryValue()));
        }
      }
      var either = new BooleanQuery.Builder().add(phrase.query(), Occur.SHOULD);
      all.add(either.add(new TermInSetQuery(ID, stories), Occur.SHOULD).build(), phrase.occur());
    }
    return all.build();
  }

  /// Keeps only what was committed.
  @Override
  public void close() {
    IOUtils.closeWhileHandlingException(searchers, writer, directory);
  }

  private static StorySummary summaryOf(Document document, String words) throws IOException {
    String text = document.get(TEXT);
    Routing routing = routingIn(document);
    String[] fields = document.getValues(SUMMARY);
    String state = Objects.requireNonNullElse(document.get(STATE), StoryState.DRAFT.name());
    return new StorySummary(
        fields[0],
        fields[1],
        fields[2],
        fields[3],
        fields[4],
        StoryState.valueOf(state),
        words.isEmpty()
            ? SearchTerms.excerpt(text, 0)
            : SearchTerms.passage(text, words, routing.language()),
        document.getField(CHANGED).numericValue().longValue(),
        List.of(),
        0,
        List.of(),
        fields[5],
        false,
        routing,
        List.of(),
        "");
  }

  private static Routing routingIn(Document document) {
    return Json.MAPPER.readValue(document.get(ROUTING), Routing.class);
  }

  private Map<String, Long> digestsOf(Term term) throws IOException {
    var found = new HashMap<String, Long>();
    IndexSearcher searcher = searchers.acquire();
    try {
      for (LeafReaderContext segment : searcher.getIndexReader().leaves()) {
        addDigests(segment.reader(), term, found);
      }
      return found;
    } finally {
      searchers.release(searcher);
    }
  }

  private static void addDigests(LeafReader segment, Term term, Map<String, Long> found)
      throws IOException {
    PostingsEnum documents = segment.postings(term, PostingsEnum.NONE);
    if (documents == null) {
      return;
    }
    Bits live = segment.getLiveDocs();
    var ids = DocValues.getBinary(segment, ID);
    var digests = DocValues.getNumeric(segment, DIGEST);
    for (int at = documents.nextDoc(); at != PostingsEnum.NO_MORE_DOCS; at = documents.nextDoc()) {
      if ((live == null || live.get(at)) && ids.advanceExact(at) && digests.advanceExact(at)) {
        found.put(ids.binaryValue().utf8ToString(), digests.longValue());
      }
    }
  }

  private static FieldType unrankedText() {
    var type = new FieldType(TextField.TYPE_NOT_STORED);
    type.setOmitNorms(true);
    type.freeze();
    return type;
  }
}
