package org.quillhouse.cli.delivery;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.cli.common.CustomerNotes;
import org.quillhouse.cli.common.FolderOption;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.delivery.DeliveryRoutes;
import org.quillhouse.node.signoff.customer.Customer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "customer",
    description = "Sets or lists what wire customers have bought.",
    subcommands = {CustomerCommand.SetTerms.class, CustomerCommand.ListAll.class})
public final class CustomerCommand {
  private CustomerCommand() {}

  enum Format {
    NINJS,
    NEWSML
  }

  /// What a record may have, and `set` drops only when it is told to.
  enum Part {
    DESK("/terms/purchase/desks"),
    LANGUAGE("/terms/purchase/languages"),
    SUBJECT("/terms/purchase/subjects"),
    PUSH("/terms/push");

    private final String pointer;

    Part(String pointer) {
      this.pointer = pointer;
    }

    boolean isIn(JsonNode record) {
      JsonNode value = record.at(pointer);
      return value.isArray() ? !value.isEmpty() : !value.asString("").isEmpty();
    }
  }

  @Command(
      name = "set",
      description =
          "Replaces a wire user's record, and prints it with the secret of its pushes. An item must pass each filter that is given.")
  static final class SetTerms implements Runnable {
    @Mixin FolderOption dir;

    @Parameters(paramLabel = "NAME")
    String name;

    @Option(names = "--desk", arity = "1..*", paramLabel = "NAME")
    List<String> desks = new ArrayList<>();

    @Option(
        names = "--language",
        arity = "1..*",
        paramLabel = "TAG",
        description = "Such as en, which includes en-GB.")
    List<String> languages = new ArrayList<>();

    @Option(
        names = "--subject",
        arity = "1..*",
        paramLabel = "CODE",
        description = "A Media Topic, with all narrower ones.")
    List<String> subjects = new ArrayList<>();

    /// It is off because a command that only meant to set a URL would otherwise sell the whole
    /// wire. See journal/bugs/wire-scripts-and-backups/a-new-url-sold-everything.md.
    @Option(names = "--all", description = "Drops all its filters, so that it gets every item.")
    boolean buysAll;

    @Option(
        names = "--drop",
        split = ",",
        paramLabel = "PART",
        description = "Takes away what the record has: desk, language, subject or push.")
    Set<Part> dropped = EnumSet.noneOf(Part.class);

    @Spec CommandSpec spec;

    @Option(names = "--push", paramLabel = "URL", description = "Where `deliver` posts its items.")
    String push = "";

    @Option(
        names = "--format",
        paramLabel = "FORMAT",
        description = "Of its pushes: ninjs (the default) or newsml.")
    @Nullable Format format;

    @Option(names = "--new-secret", description = "Replaces the secret of its pushes, at once.")
    boolean hasNewSecret;

    @Override
    public void run() {
      if (desks.stream().anyMatch(it -> it.contains(","))) {
        throw new SetupException("give each desk by itself, with no commas");
      }
      if (buysAll && !(desks.isEmpty() && languages.isEmpty() && subjects.isEmpty())) {
        throw new ParameterException(spec.commandLine(), "give either --all or filters");
      }
      var terms =
          new Customer.Terms(
              name,
              new Customer.Purchase(desks, languages, subjects),
              push,
              nameOf(Objects.requireNonNullElse(format, Format.NINJS)));
      JsonNode next = Json.MAPPER.valueToTree(Map.of("terms", terms));
      if (dropped.stream().anyMatch(it -> it.isIn(next))) {
        throw new ParameterException(spec.commandLine(), "--drop names a part that is given too");
      }
      var notes = new CustomerNotes(dir.folder().path());
      try (var admin = new AdminClient(dir.folder());
          var _ = notes.takeTurn(name)) {
        Optional<JsonNode> was = recordOf(name, admin);
        was.ifPresent(it -> refuseWhatIsLeftOut(it, next));
        Map<String, String> condition =
            was.map(it -> Map.of("If-Match", it.path("tag").asString(""))).orElse(Map.of());
        String path =
            DeliveryRoutes.CUSTOMERS + "?new-secret=" + hasNewSecret + (buysAll ? "&all=true" : "");
        ObjectNode set = admin.askAny("POST", path, condition, terms, ObjectNode.class);
        Customer customer =
            Json.MAPPER.treeToValue(
                set.deepCopy().without(List.of("tag", "revoked", DeliveryRoutes.ISSUED_AT)),
                Customer.class);
        print(set);
        notes.save(customer, set.path(DeliveryRoutes.ISSUED_AT).asLong(0), Instant.now());
      } catch (IOException e) {
        System.err.println("It is set, but no restore of an earlier backup will repeat it: " + e);
      }
    }

    /// A forgotten filter would sell more, and a forgotten URL or format would stop its kills.
    private void refuseWhatIsLeftOut(JsonNode was, JsonNode next) {
      List<String> leftOut =
          Stream.of(Part.values())
              .filter(it -> it.isIn(was) && !it.isIn(next))
              .filter(it -> !dropped.contains(it) && !(buysAll && it != Part.PUSH))
              .map(CustomerCommand::nameOf)
              .toList();
      if (!leftOut.isEmpty()) {
        throw new SetupException(
            "%s's record has --%s, which this leaves out. Give that again, or add --drop %s. To drop all filters, add --all"
                .formatted(name, String.join(" and --", leftOut), String.join(",", leftOut)));
      }
      String wasFormat = was.at("/terms/format").asString();
      if (format == null && !push.isEmpty() && !wasFormat.equals(nameOf(Format.NINJS))) {
        throw new SetupException(
            "%s's record has --format %s, which this leaves out. Give that again, or --format ninjs"
                .formatted(name, wasFormat));
      }
    }
  }

  @Command(name = "list", description = "Prints each record as a line of JSON.")
  static final class ListAll implements Runnable {
    @Mixin FolderOption dir;

    @Override
    public void run() {
      try (var admin = new AdminClient(dir.folder())) {
        recordsAt(admin).forEach(CustomerCommand::print);
      }
    }
  }

  private static String nameOf(Enum<?> choice) {
    return choice.name().toLowerCase(Locale.ROOT);
  }

  private static Optional<JsonNode> recordOf(String name, AdminClient admin) {
    return recordsAt(admin).filter(it -> it.at("/terms/name").asString().equals(name)).findFirst();
  }

  private static Stream<JsonNode> recordsAt(AdminClient admin) {
    return admin.askAny("GET", DeliveryRoutes.CUSTOMERS, null, JsonNode.class).valueStream();
  }

  private static void print(JsonNode customer) {
    ObjectNode line = ((ObjectNode) customer.get("terms")).set("secret", customer.get("secret"));
    System.out.println(customer.has("revoked") ? line.put("revoked", true) : line);
  }
}
