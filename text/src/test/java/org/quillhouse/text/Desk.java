package org.quillhouse.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/// Some people with a replica each, who receive each other's edits only when a test says so.
final class Desk {
  static final long NOON = 1_800_000_000L;

  private final Map<String, Person> people = new LinkedHashMap<>();
  private final Person founder = new Person("founder");

  static Desk withText(String text) {
    var desk = new Desk();
    if (!text.isEmpty()) {
      desk.founder.type(0, text);
    }
    return desk;
  }

  static List<Edit> everything(Replica replica) {
    return replica.history().lacking(Version.EMPTY, Integer.MAX_VALUE);
  }

  Person person(String name) {
    return people.computeIfAbsent(name, _ -> new Person(name).receive(founder));
  }

  /// Delivers everything to everyone, and checks that they agree.
  String agreedText() {
    people.values().forEach(founder::receive);
    for (Person person : people.values()) {
      person.receive(founder).replica.checkInvariants();
      assertThat(person.replica.text()).isEqualTo(founder.replica.text());
    }
    return founder.replica.text();
  }

  static final class Person {
    final Author author;
    final Replica replica = new Replica();
    long clock = NOON;

    Person(String name) {
      author = new Author(name, 1);
    }

    Edit.Insert type(int at, String text) {
      return replica.insert(author, at, text, clock);
    }

    void typeKeys(int at, String text) {
      int position = at;
      for (int character : text.codePoints().toArray()) {
        type(position++, Character.toString(character));
      }
    }

    List<Edit> delete(int from, int to) {
      return replica.delete(author, from, to, clock);
    }

    Edit.Field setField(String name, String value) {
      return replica.setField(author, name, value, clock);
    }

    Edit.SignOff signOff(String statement) {
      History history = replica.history();
      Stamp stamp = history.bursts.newStamp(author, clock, null);
      var signOff = new Edit.SignOff(author, history.count(author), stamp, statement);
      assertThat(replica.apply(signOff)).isInstanceOf(Admission.Applied.class);
      return signOff;
    }

    Person receive(Person other) {
      for (Edit edit :
          other.replica.history().lacking(replica.history().version(), Integer.MAX_VALUE)) {
        assertThat(replica.apply(edit)).isInstanceOf(Admission.Applied.class);
      }
      return this;
    }
  }
}
