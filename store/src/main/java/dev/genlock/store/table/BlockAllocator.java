package dev.genlock.store.table;

import static dev.genlock.store.table.AddressSpace.PAGE_ORDER;
import static dev.genlock.store.table.AddressSpace.PAGE_SIZE;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * A buddy allocator that divides the {@link AddressSpace} into blocks of 2^order bytes.
 *
 * <p>It is shared by the process, so small tables share huge pages. It prefers low offsets, which
 * lets high pages drain, and returns an entirely free page to the operating system. Readers never
 * call it, and a writer calls it once per block, not per row, so the lock is not contended.
 */
final class BlockAllocator {
  static final int MIN_ORDER = 7;
  static final BlockAllocator INSTANCE = new BlockAllocator();

  /** Free pages kept resident, so that a table that comes and goes causes no page faults. */
  private static final int MAX_CACHED_PAGE_COUNT = 4;

  private static final int MAX_PREPARED_PAGE_COUNT = 32;
  private static final long MAX_ENABLE_STEP = 1 << 30;

  private final List<TreeSet<Long>> freeBlocksByOrder = new ArrayList<>();
  private final TreeSet<Long> releasedPages = new TreeSet<>();
  private final ArrayDeque<Long> preparedPages = new ArrayDeque<>();
  private final Executor pageFaultThread =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("genlock-page-faults").daemon().factory());

  // Page 0 is never used, so that offset 0 can mean "none".
  private long nextPageOffset = PAGE_SIZE;
  private long enabledEndOffset = PAGE_SIZE;

  private BlockAllocator() {
    for (int order = 0; order <= PAGE_ORDER; order++) {
      freeBlocksByOrder.add(new TreeSet<>());
    }
  }

  /** Returns the offset of a block whose content is undefined. */
  synchronized long allocateBlock(int order) {
    if (order > PAGE_ORDER) {
      return allocatePageRun(1 << (order - PAGE_ORDER));
    }
    Long freeBlock = freeBlocksByOrder.get(order).pollFirst();
    if (freeBlock != null) {
      return freeBlock;
    }
    if (order == PAGE_ORDER) {
      return takePreparedPage();
    }
    long offset = allocateBlock(order + 1);
    freeBlocksByOrder.get(order).add(offset + (1L << order));
    return offset;
  }

  synchronized void freeBlock(long offset, int order) {
    if (order > PAGE_ORDER) {
      freeBlock(offset, order - 1);
      freeBlock(offset + (1L << (order - 1)), order - 1);
      return;
    }
    TreeSet<Long> freeBlocks = freeBlocksByOrder.get(order);
    if (order < PAGE_ORDER && freeBlocks.remove(offset ^ (1L << order))) {
      freeBlock(offset & ~(1L << order), order + 1);
    } else if (order == PAGE_ORDER && freeBlocks.size() >= MAX_CACHED_PAGE_COUNT) {
      AddressSpace.releasePage(offset);
      releasedPages.add(offset);
    } else {
      freeBlocks.add(offset);
    }
  }

  /**
   * Returns a page that {@code pageFaultThread} has populated, if there is one, because a page
   * fault can stall a writer for milliseconds. The prepared pages are limited to a quarter of the
   * used pages and to {@link #MAX_PREPARED_PAGE_COUNT}.
   */
  private long takePreparedPage() {
    long usedPageCount = nextPageOffset / PAGE_SIZE - releasedPages.size();
    long page = preparedPages.isEmpty() ? allocatePage() : preparedPages.remove();
    while (preparedPages.size() < Math.min(MAX_PREPARED_PAGE_COUNT, usedPageCount / 4)) {
      long preparedPage = allocatePage();
      preparedPages.add(preparedPage);
      pageFaultThread.execute(() -> AddressSpace.populatePage(preparedPage));
    }
    return page;
  }

  private long allocatePage() {
    Long releasedPage = releasedPages.pollFirst();
    return releasedPage != null ? releasedPage : appendPage();
  }

  /** Returns the first of {@code pageCount} adjacent pages, for a record that exceeds a page. */
  private long allocatePageRun(int pageCount) {
    long runBytes = pageCount * PAGE_SIZE;
    for (long page : releasedPages) {
      if (releasedPages.subSet(page, page + runBytes).size() == pageCount) {
        releasedPages.subSet(page, page + runBytes).clear();
        return page;
      }
    }
    long firstPage = nextPageOffset;
    for (int index = 0; index < pageCount; index++) {
      appendPage();
    }
    return firstPage;
  }

  private long appendPage() {
    if (nextPageOffset == AddressSpace.SIZE) {
      throw new OutOfMemoryError("tables exceed the limit of " + AddressSpace.SIZE + " bytes");
    }
    long offset = nextPageOffset;
    if (offset == enabledEndOffset) {
      // Growing steps, because mprotect waits for any page fault in progress.
      long size = Math.min(Long.highestOneBit(offset), MAX_ENABLE_STEP);
      AddressSpace.enableRange(offset, size);
      enabledEndOffset += size;
    }
    nextPageOffset += PAGE_SIZE;
    return offset;
  }
}
