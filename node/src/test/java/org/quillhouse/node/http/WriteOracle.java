package org.quillhouse.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.quillhouse.node.http.RacingRequests.Calls;

/// Delays, repeats and strands the reads and writes of one value, and demands that their answers
/// are linearizable. The model that they must fit is [#apply], which shares no code with the
/// product and never looks inside a tag.
public final class WriteOracle {
  public static final String NO_TAG = "";
  private static final int OPERATIONS = 28;
  private static final List<String> USERS = List.of("ana", "ben");
  private static final List<String> VALUES = List.of("a", "b", "");
  private static final int NOBODY = -1;

  public enum Kind {
    TEXT,
    FIELD,
    LIST
  }

  public enum Verb {
    GET,
    PUT,
    /// Of a text. It replaces the one letter of its version.
    PATCH,
    EMPTY_PATCH,
    /// A laptop's change. It is made only while nothing is under way, since it merges with a write.
    TYPE
  }

  /// @param names a tag, or for a PATCH a version
  public record Request(Verb verb, String user, String names, String value) {
    public List<String> tags() {
      return names.equals(NO_TAG) ? List.of() : List.of(names);
    }
  }

  /// Only a GET has a value and a version.
  public record Answer(int status, String tag, String value, String version) {
    public static Answer of(int status, String tag) {
      return new Answer(status, tag, "", "");
    }
  }

  /// The product, with a value that was never written.
  public interface Subject {
    /// @throws HttpProblem for any answer but 200
    Answer answer(Request request, Calls calls);
  }

  private static final class Operation {
    final Request request;

    /// The operation whose answer had the tag or the version.
    final int source;

    final int began;
    int ended = Integer.MAX_VALUE;
    Answer answer = Answer.of(500, NO_TAG);

    Operation(Request request, int source, int began) {
      this.request = request;
      this.source = source;
      this.began = began;
    }

    @Override
    public String toString() {
      return "%n%d..%d %s, named by %d: %s".formatted(began, ended, request, source, answer);
    }
  }

  /// @param writes all that have counted
  /// @param changes those, and laptops' edits, that replaced the characters
  private record Moment(String value, int writes, int changes) {}

  private record Made(Request request, Moment moment) {}

  /// @param shown what each operation's tag or version stands for
  private record State(Moment now, Map<String, Made> latest, Map<Integer, Moment> shown) {}

  private record Outcome(int status, State state) {}

  private final Kind kind;
  private final Subject subject;
  private final Random random;
  private final RacingRequests race;
  private final List<Operation> history = new ArrayList<>();
  private final Set<List<Object>> deadEnds = new HashSet<>();
  private List<Operation> byEnd = List.of();
  private int ticks;

  private WriteOracle(Kind kind, Function<Random, Subject> subjects, int seed) {
    this.kind = kind;
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    subject = subjects.apply(random);
    race = new RacingRequests(random);
  }

  public static void check(Kind kind, Function<Random, Subject> subjects) {
    var statuses = new TreeMap<Integer, Integer>();
    var failures = new ArrayList<String>();
    int seeds = Integer.getInteger("seeds", 300);
    for (int seed = 0; seed < seeds; seed++) {
      var run = new WriteOracle(kind, subjects, seed);
      run.play();
      run.history.forEach(it -> statuses.merge(it.answer.status(), 1, Integer::sum));
      if (!run.canBeOrdered(0, new State(new Moment("", 0, 0), Map.of(), Map.of()))) {
        failures.add("seed " + seed + ": " + run.history);
      }
    }
    assertThat(failures.stream().findFirst())
        .as("%d of %d seeds fit no order of their requests", failures.size(), seeds)
        .isEmpty();
    assertThat(statuses).containsOnlyKeys(200, 412, 428, 503);
  }

  private void play() {
    int stepsBetween = 4 << random.nextInt(4);
    while (history.size() < OPERATIONS || !race.isCalm()) {
      if (history.size() < OPERATIONS && (race.isCalm() || random.nextInt(stepsBetween) == 0)) {
        begin(nextOperation());
      }
      race.step();
    }
    Operation last = new Operation(new Request(Verb.GET, "ana", NO_TAG, ""), NOBODY, ticks++);
    history.add(last);
    run(last, Calls.DIRECT);
    byEnd = history.stream().sorted(Comparator.comparingInt(it -> it.ended)).toList();
  }

  private void begin(Operation operation) {
    history.add(operation);
    if (operation.request.verb() == Verb.TYPE) {
      run(operation, Calls.DIRECT);
    } else {
      race.start(calls -> run(operation, calls));
    }
  }

  private void run(Operation operation, Calls calls) {
    try {
      operation.answer = subject.answer(operation.request, calls);
    } catch (HttpProblem refusal) {
      operation.answer = Answer.of(refusal.status(), NO_TAG);
    }
    if (operation.answer.status() != 503) {
      operation.ended = ticks++;
    }
  }

  private Operation nextOperation() {
    String user = any(USERS);
    String value = any(VALUES);
    List<Operation> tagged = history.stream().filter(it -> !it.answer.tag().isEmpty()).toList();
    List<Operation> writes =
        history.stream().filter(it -> it.source != NOBODY || isPut(it.request)).toList();
    int choice = random.nextInt(20);
    if (choice < 3 && !writes.isEmpty()) {
      Operation first = any(writes);
      return new Operation(first.request, first.source, ticks++);
    } else if (choice < 5) {
      return new Operation(new Request(Verb.PUT, user, NO_TAG, value), NOBODY, ticks++);
    } else if (choice == 5 && kind != Kind.LIST && race.isCalm()) {
      return new Operation(new Request(Verb.TYPE, "typist", NO_TAG, value), NOBODY, ticks++);
    } else if (choice < 11 || tagged.isEmpty()) {
      return new Operation(new Request(Verb.GET, user, NO_TAG, ""), NOBODY, ticks++);
    }
    Operation source = random.nextInt(4) == 0 ? any(tagged) : tagged.getLast();
    Answer read = source.answer;
    String same = source.request.verb() == Verb.GET ? read.value() : source.request.value();
    var request = new Request(Verb.PUT, user, read.tag(), random.nextBoolean() ? same : value);
    if (!read.version().isEmpty() && random.nextBoolean()) {
      String reader = source.request.user();
      request =
          same.isEmpty() || random.nextBoolean()
              ? new Request(Verb.EMPTY_PATCH, reader, read.version(), "")
              : new Request(Verb.PATCH, reader, read.version(), value);
    }
    return new Operation(request, history.indexOf(source), ticks++);
  }

  /// Whether the operations that are not among the bits of `done` can follow `state`. One that got
  /// 503 may take effect at any time after it began, or never.
  private boolean canBeOrdered(long done, State state) {
    int firstEnd = Integer.MAX_VALUE;
    for (int index = 0; index < history.size(); index++) {
      firstEnd = (done >> index & 1) == 0 ? Math.min(firstEnd, history.get(index).ended) : firstEnd;
    }
    if (firstEnd == Integer.MAX_VALUE) {
      return true;
    } else if (!deadEnds.add(List.of(done, state))) {
      return false;
    }
    for (Operation it : byEnd) {
      int index = history.indexOf(it);
      if ((done >> index & 1) == 0 && it.began < firstEnd) {
        Outcome outcome = apply(index, state);
        boolean fits = fits(it, state, outcome);
        if (fits && canBeOrdered(done | 1L << index, outcome.state())) {
          return true;
        } else if (fits && outcome.status() != 200) {
          // A refusal that fits here could do no more anywhere else.
          return false;
        }
      }
    }
    return false;
  }

  private static boolean fits(Operation it, State before, Outcome outcome) {
    if (it.answer.status() == 503) {
      return !outcome.state().now().equals(before.now());
    }
    return it.answer.status() == outcome.status()
        && (it.request.verb() != Verb.GET
            || it.answer.value().equals(outcome.state().now().value()));
  }

  /// The rule, for one request at a time.
  private Outcome apply(int index, State state) {
    Request request = history.get(index).request;
    Moment now = state.now();
    Optional<Made> latest = Optional.ofNullable(state.latest().get(request.user()));
    Moment named = state.shown().getOrDefault(history.get(index).source, now);
    // A list knows a retry by what it replaced, and only while it stands.
    Optional<Made> retried =
        latest.filter(it ->
            kind == Kind.LIST
                ? it.moment().equals(now)
                    && now.writes() == named.writes() + 1
                    && request.value().equals(now.value())
                : it.request().equals(request));
    boolean isSame = request.value().equals(now.value());
    if (request.verb() == Verb.GET) {
      return showing(now, index, state);
    } else if (request.verb() == Verb.TYPE) {
      // Only a text's tag is good again once the same value is back.
      int writes = now.writes() + (kind == Kind.TEXT ? 0 : 1);
      var typed = new Moment(request.value(), writes, now.changes() + 1);
      return new Outcome(200, new State(typed, state.latest(), state.shown()));
    } else if (request.names().equals(NO_TAG)) {
      if (isSame) {
        return showing(now, index, state);
      } else if (kind == Kind.TEXT && retried.isPresent()) {
        return showing(retried.get().moment(), index, state);
      }
      // Reading an empty field and sending it back does not write it.
      boolean isWritten = now.changes() > 0 || (kind != Kind.FIELD && now.writes() > 0);
      return isWritten ? new Outcome(428, state) : making(request.value(), true, index, state);
    } else if (retried.isPresent()) {
      return showing(retried.get().moment(), index, state);
    } else if (isPut(request)) {
      return named.writes() == now.writes() && named.value().equals(now.value())
          ? making(request.value(), !isSame, index, state)
          : new Outcome(412, state);
    }
    boolean isEmpty = request.verb() == Verb.EMPTY_PATCH;
    return latest.filter(it -> it.moment().writes() > named.writes()).isPresent()
            || (!isEmpty && named.changes() != now.changes())
        ? new Outcome(412, state)
        : making(isEmpty ? now.value() : request.value(), !isEmpty, index, state);
  }

  private Outcome making(String value, boolean isChange, int index, State state) {
    Request request = history.get(index).request;
    var next =
        new Moment(value, state.now().writes() + 1, state.now().changes() + (isChange ? 1 : 0));
    var latest = new HashMap<>(state.latest());
    latest.put(request.user(), new Made(request, next));
    return showing(next, index, new State(next, latest, state.shown()));
  }

  private Outcome showing(Moment moment, int index, State state) {
    var shown = new HashMap<>(state.shown());
    if (history.stream().anyMatch(it -> it.source == index)) {
      shown.put(index, moment);
    }
    return new Outcome(200, new State(state.now(), state.latest(), shown));
  }

  private static boolean isPut(Request request) {
    return request.verb() == Verb.PUT;
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
