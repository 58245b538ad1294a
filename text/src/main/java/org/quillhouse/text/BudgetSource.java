package org.quillhouse.text;

/// What a [ByteBudget] draws on: a larger budget, or a user's part of what a node has.
public interface BudgetSource {
  boolean tryTake(long bytes);

  void giveBack(long bytes);
}
