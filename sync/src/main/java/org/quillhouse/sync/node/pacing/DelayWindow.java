package org.quillhouse.sync.node.pacing;

import java.util.ArrayDeque;

/// How many pages of a catch-up or a backlog may be on their way. It grows while they are answered
/// about as quickly as the quickest was, and shrinks once they queue, as in TCP Vegas. So a long,
/// fast line is filled, and on a slow one no more than a few pages are ever ahead of a keystroke.
public final class DelayWindow {
  public static final int LEAST_PAGES = 2;
  public static final int MOST_PAGES = 128;

  private static final int QUEUED_MILLIS = 50;

  private int leastPages = LEAST_PAGES;
  private int mostPages;
  private final ArrayDeque<Long> sentAtMillis = new ArrayDeque<>(LEAST_PAGES);
  private int pages = LEAST_PAGES;
  private long latestMillis = Long.MAX_VALUE;
  private long quickestMillis = Long.MAX_VALUE;

  public DelayWindow(int mostPages) {
    this.mostPages = mostPages;
  }

  /// From the next answer on it has this size, whatever the delay.
  public void fixAt(int pages) {
    leastPages = pages;
    mostPages = pages;
  }

  public boolean isFull() {
    return sentAtMillis.size() >= pages;
  }

  /// Whether `onTheirWay` pages, of whatever sender, both fill it and may be delaying keystrokes.
  boolean isCrowdedBy(int onTheirWay) {
    return onTheirWay >= pages && latestMillis > QUEUED_MILLIS;
  }

  public void onSent(long nowMillis) {
    sentAtMillis.add(nowMillis);
  }

  /// The oldest page on its way has been answered.
  public void onAnswered(long nowMillis) {
    if (!sentAtMillis.isEmpty()) {
      long millis = nowMillis - sentAtMillis.remove();
      latestMillis = millis;
      quickestMillis = Math.min(quickestMillis, millis);
      // Where the round trip is short, so is the queue that fills the line.
      boolean isQueued = millis - quickestMillis > Math.min(QUEUED_MILLIS, quickestMillis + 1);
      pages = Math.clamp(isQueued ? pages - 1L : pages + 2L, leastPages, mostPages);
    }
  }
}
