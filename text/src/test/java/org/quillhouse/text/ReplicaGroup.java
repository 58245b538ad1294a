package org.quillhouse.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.quillhouse.text.edit.ApplyResult;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;

/// Some people with a replica each, who receive each other's edits only when a test says so.
public final class ReplicaGroup {
  static final long NOON = 1_800_000_000L;

  private final Map<String, Person> people = new LinkedHashMap<>();
  private final Person founder = new Person("founder");

  public static ReplicaGroup withText(String text) {
    var group = new ReplicaGroup();
    if (!text.isEmpty()) {
      group.founder.type(0, text);
    }
    return group;
  }

  public static List<Edit> everything(Replica replica) {
    return replica.history().lacking(Version.EMPTY, Integer.MAX_VALUE);
  }

  public Person person(String name) {
    return people.computeIfAbsent(name, _ -> new Person(name).receive(founder));
  }

  /// Delivers everything to everyone, and checks that they agree.
  public String agreedText() {
    people.values().forEach(founder::receive);
    for (Person person : people.values()) {
      person.receive(founder).replica.checkInvariants();
      assertThat(person.replica.text()).isEqualTo(founder.replica.text());
    }
    return founder.replica.text();
  }

  public static final class Person {
    public final Author author;
    public final Replica replica = new Replica();
    public long clock = NOON;

    Person(String name) {
      author = new Author(name, 1);
    }

    public Edit.Insert type(int at, String text) {
      return replica.insert(author, at, text, clock);
    }

    public void typeKeys(int at, String text) {
      int position = at;
      for (int character : text.codePoints().toArray()) {
        type(position++, Character.toString(character));
      }
    }

    public List<Edit> delete(int from, int to) {
      return replica.delete(author, from, to, clock);
    }

    public Edit.Field setField(String name, String value) {
      return replica.setField(author, name, value, clock);
    }

    Edit.SignOff signOff(String statement) {
      History history = replica.history();
      CausalStamp stamp = history.causalIndex.newStamp(author, clock, null);
      var signOff = new Edit.SignOff(author, history.count(author), stamp, statement);
      assertThat(replica.apply(signOff)).isInstanceOf(ApplyResult.Applied.class);
      return signOff;
    }

    public Person receive(Person other) {
      for (Edit edit :
          other.replica.history().lacking(replica.history().version(), Integer.MAX_VALUE)) {
        assertThat(replica.apply(edit)).isInstanceOf(ApplyResult.Applied.class);
      }
      return this;
    }
  }
}
