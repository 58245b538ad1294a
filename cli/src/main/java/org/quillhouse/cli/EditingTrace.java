package org.quillhouse.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/// A recording of real typing, in the format of github.com/josephg/editing-traces.
///
/// @param transactions each typed against the merge of its parents; a sequential trace is just one
/// @param endContent the text that the recording ended with, if it says
public record EditingTrace(List<Transaction> transactions, String endContent) {
  /// Deletes `deleted` code points from `at` on, then inserts there.
  public record Patch(int at, int deleted, String inserted) {}

  public record Transaction(int agent, List<Integer> parents, List<Patch> patches) {}

  /// Reads gzipped JSON.
  public static EditingTrace read(Path file) {
    try (var in = new GZIPInputStream(Files.newInputStream(file))) {
      JsonNode root = Json.MAPPER.readTree(in);
      var transactions = new ArrayList<Transaction>();
      for (JsonNode transaction : root.required("txns")) {
        transactions.add(transaction(transaction, transactions.size()));
      }
      String start = root.path("startContent").asString("");
      return new EditingTrace(
          root.has("numAgents") ? transactions : List.of(joined(start, transactions)),
          root.path("endContent").asString(""));
    } catch (IOException | JacksonException | IllegalArgumentException e) {
      throw new SetupException("cannot read " + file.getFileName() + " as a trace", e);
    }
  }

  /// Types every patch as an edit of its own, and returns a replica that has them all.
  ///
  /// @throws IllegalArgumentException if a patch is out of range
  public Replica replay() {
    if (transactions.size() == 1) {
      var agent = new Agent(0);
      agent.type(transactions.getFirst(), _ -> {});
      return agent.replica;
    }
    var agents = new TreeMap<Integer, Agent>();
    var made = new ArrayList<List<Edit>>();
    for (Transaction transaction : transactions) {
      Agent agent = agents.computeIfAbsent(transaction.agent(), Agent::new);
      for (int ancestor : missingAncestors(transaction, agent.has)) {
        made.get(ancestor).forEach(agent.replica::apply);
      }
      agent.has.set(made.size());
      made.add(new ArrayList<>());
      agent.type(transaction, made.getLast()::add);
    }
    var merged = new Replica();
    made.forEach(edits -> edits.forEach(merged::apply));
    return merged;
  }

  /// The ancestors that are not in `has`, oldest first. It adds them to `has`.
  private TreeSet<Integer> missingAncestors(Transaction transaction, BitSet has) {
    var lacking = new TreeSet<Integer>();
    var pending = new ArrayDeque<>(transaction.parents());
    while (!pending.isEmpty()) {
      int ancestor = pending.remove();
      if (!has.get(ancestor)) {
        has.set(ancestor);
        lacking.add(ancestor);
        pending.addAll(transactions.get(ancestor).parents());
      }
    }
    return lacking;
  }

  private static Transaction transaction(JsonNode json, int index) {
    List<Integer> parents = json.path("parents").valueStream().map(JsonNode::intValue).toList();
    if (parents.stream().anyMatch(parent -> parent < 0 || parent >= index)) {
      throw new IllegalArgumentException(
          "transaction " + index + " has a parent that is not earlier");
    }
    List<Patch> patches = json.required("patches").valueStream().map(EditingTrace::patch).toList();
    return new Transaction(json.path("agent").asInt(0), parents, patches);
  }

  private static Transaction joined(String start, List<Transaction> sequence) {
    var patches = new ArrayList<Patch>();
    if (!start.isEmpty()) {
      patches.add(new Patch(0, 0, start));
    }
    sequence.forEach(each -> patches.addAll(each.patches()));
    return new Transaction(0, List.of(), patches);
  }

  private static Patch patch(JsonNode json) {
    return new Patch(
        json.required(0).intValue(), json.required(1).intValue(), json.required(2).stringValue());
  }

  private static final class Agent {
    final Author author;
    final Replica replica = new Replica();
    final BitSet has = new BitSet();

    Agent(int number) {
      author = new Author("agent", number);
    }

    void type(Transaction transaction, Consumer<Edit> made) {
      for (Patch patch : transaction.patches()) {
        if (patch.deleted() != 0) {
          replica.delete(author, patch.at(), patch.at() + patch.deleted(), 0).forEach(made);
        }
        if (!patch.inserted().isEmpty()) {
          made.accept(replica.insert(author, patch.at(), patch.inserted(), 0));
        }
      }
    }
  }
}
