package io.foldlake.format.parquet;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * One byte budget for the cached content of all open data files, with CLOCK eviction. Files refer
 * to their entries directly, so a hit does not involve this class. An evicted entry stays valid for
 * the readers that hold it. Thread-safe.
 */
public final class PageCache {
  /** A unit of eviction, and a node of the circular list that the clock hand traverses. */
  abstract static class Entry {
    private Entry previous = this;
    private Entry next = this;
    private long sizeBytes;

    /** Clears the reference bit and returns whether it was set. */
    abstract boolean clearReference();

    /** Removes the owner's references to this entry. */
    abstract void detachEntry();
  }

  private final long capacityBytes;
  private long usedBytes;
  private int entryCount;
  private @Nullable Entry hand;

  public PageCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  public synchronized long getUsedBytes() {
    return usedBytes;
  }

  /** Adds an entry that its owner already refers to, and evicts entries until the budget holds. */
  synchronized void addEntry(Entry entry, long sizeBytes) {
    if (sizeBytes > capacityBytes) {
      entry.detachEntry();
      return;
    }
    // Readers can set reference bits again, so second chances end after one revolution.
    int chanceCount = entryCount;
    while (usedBytes + sizeBytes > capacityBytes) {
      Entry candidate = requireNonNull(hand);
      if (chanceCount-- > 0 && candidate.clearReference()) {
        hand = candidate.next;
      } else {
        removeEntry(candidate);
      }
    }
    if (hand == null) {
      hand = entry;
    }
    entry.next = hand;
    entry.previous = hand.previous;
    entry.previous.next = entry;
    entry.next.previous = entry;
    entry.sizeBytes = sizeBytes;
    usedBytes += sizeBytes;
    entryCount++;
  }

  /** Evicts an entry if it is in the cache. */
  @SuppressWarnings("ReferenceEquality")
  synchronized void removeEntry(Entry entry) {
    if (entry.sizeBytes == 0) {
      return;
    }
    if (hand == entry) {
      hand = entryCount == 1 ? null : entry.next;
    }
    entry.previous.next = entry.next;
    entry.next.previous = entry.previous;
    entry.previous = entry;
    entry.next = entry;
    usedBytes -= entry.sizeBytes;
    entry.sizeBytes = 0;
    entryCount--;
    entry.detachEntry();
  }
}
