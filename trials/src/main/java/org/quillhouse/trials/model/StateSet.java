package org.quillhouse.trials.model;

import java.util.Arrays;

/// The states found so far, numbered in that order, each with the state that it was first reached
/// from. An open hash table over packed arrays, at 48 to 96 bytes a state.
final class StateSet {
  private static final int FIRST_CAPACITY = 1 << 12;

  private long[] nodes = new long[FIRST_CAPACITY];
  private long[] rests = new long[FIRST_CAPACITY];
  private long[] reboots = new long[FIRST_CAPACITY];
  private int[] lateSteps = new int[FIRST_CAPACITY];
  private int[] parents = new int[FIRST_CAPACITY];

  /// Each slot has a state's number plus one, or 0.
  private int[] table = new int[4 * FIRST_CAPACITY];

  private int size;

  int size() {
    return size;
  }

  /// A new object, which the caller may change.
  ModelState get(int number) {
    return new ModelState(nodes[number], rests[number], reboots[number], lateSteps[number]);
  }

  int parentOf(int number) {
    return parents[number];
  }

  /// The state's number, or -1 if it has not been found.
  int numberOf(ModelState state) {
    return table[
            slotOf(state.packNodes(), state.packRest(), state.packReboots(), state.packLateSteps())]
        - 1;
  }

  /// Does nothing if the state is known.
  void add(ModelState state, int parent) {
    nodes[size] = state.packNodes();
    rests[size] = state.packRest();
    reboots[size] = state.packReboots();
    lateSteps[size] = state.packLateSteps();
    int slot = slotOf(nodes[size], rests[size], reboots[size], lateSteps[size]);
    if (table[slot] == 0) {
      parents[size] = parent;
      table[slot] = ++size;
      if (size == nodes.length) {
        grow();
      }
    }
  }

  private void grow() {
    nodes = Arrays.copyOf(nodes, 2 * size);
    rests = Arrays.copyOf(rests, 2 * size);
    reboots = Arrays.copyOf(reboots, 2 * size);
    lateSteps = Arrays.copyOf(lateSteps, 2 * size);
    parents = Arrays.copyOf(parents, 2 * size);
    table = new int[4 * nodes.length];
    for (int number = 0; number < size; number++) {
      table[slotOf(nodes[number], rests[number], reboots[number], lateSteps[number])] = number + 1;
    }
  }

  private int slotOf(long packedNodes, long packedRest, long packedReboots, int packedLateSteps) {
    long hash = (packedNodes * 0x9E3779B97F4A7C15L + packedRest) * 0xBF58476D1CE4E5B9L;
    hash = (hash ^ (hash >>> 31)) + packedReboots * 0xC2B2AE3D27D4EB4FL + packedLateSteps;
    int mask = table.length - 1;
    int slot = (int) (((hash ^ (hash >>> 29)) * 0x94D049BB133111EBL) >>> 33) & mask;
    while (table[slot] != 0
        && (nodes[table[slot] - 1] != packedNodes
            || rests[table[slot] - 1] != packedRest
            || reboots[table[slot] - 1] != packedReboots
            || lateSteps[table[slot] - 1] != packedLateSteps)) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
