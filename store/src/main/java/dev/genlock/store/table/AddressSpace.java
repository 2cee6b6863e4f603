package dev.genlock.store.table;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Owns the one range of virtual addresses that holds every table of the process.
 *
 * <p>A single range lets a 36-bit offset address any record, and makes the segment a constant to
 * the compiler. It is reserved inaccessible, so it counts against no memory limit, and it is never
 * unmapped, so a stale offset cannot crash the process.
 */
final class AddressSpace {
  static final int OFFSET_BITS = 39;
  static final long SIZE = 1L << OFFSET_BITS;
  static final int PAGE_ORDER = 21;
  static final long PAGE_SIZE = 1L << PAGE_ORDER;

  private static final boolean LINUX = System.getProperty("os.name").equals("Linux");
  private static final int PROT_NONE = 0;
  private static final int PROT_READ_WRITE = 3;
  private static final int MAP_PRIVATE_ANONYMOUS = LINUX ? 0x22 : 0x1002;
  private static final int MADV_RELEASE = LINUX ? 4 : 5; // MADV_DONTNEED; MADV_FREE on BSD
  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_POPULATE_WRITE = 23;

  private static final FunctionDescriptor RANGE_FUNCTION =
      FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
  private static final MethodHandle MADVISE = findFunction("madvise", RANGE_FUNCTION);
  private static final MethodHandle MPROTECT = findFunction("mprotect", RANGE_FUNCTION);

  static final MemorySegment MEMORY = reserveRange();

  private AddressSpace() {}

  /** Makes a range accessible for the rest of the process's life. */
  static void enableRange(long offset, long size) {
    if (callRangeFunction(MPROTECT, MEMORY.address() + offset, size, PROT_READ_WRITE) != 0) {
      throw new OutOfMemoryError("mprotect refused table memory beyond " + offset + " bytes");
    }
  }

  /** Makes the page at {@code offset} resident, without changing it. Needs Linux 5.14 to act. */
  static void populatePage(long offset) {
    if (LINUX) {
      callRangeFunction(MADVISE, MEMORY.address() + offset, PAGE_SIZE, MADV_POPULATE_WRITE);
    }
  }

  /** Returns the physical memory of the page at {@code offset} to the operating system. */
  static void releasePage(long offset) {
    callRangeFunction(MADVISE, MEMORY.address() + offset, PAGE_SIZE, MADV_RELEASE);
  }

  private static MemorySegment reserveRange() {
    MethodHandle mmap =
        findFunction(
            "mmap",
            FunctionDescriptor.of(
                JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
    long address;
    try {
      address =
          (long) mmap.invokeExact(0L, SIZE + PAGE_SIZE, PROT_NONE, MAP_PRIVATE_ANONYMOUS, -1, 0L);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call mmap", e);
    }
    if (address == -1) {
      throw new OutOfMemoryError(
          "cannot reserve " + SIZE + " bytes of address space for tables; raise ulimit -v");
    }
    long alignedAddress = (address + PAGE_SIZE - 1) & -PAGE_SIZE;
    if (LINUX) {
      // Fails harmlessly on a kernel without transparent huge pages.
      callRangeFunction(MADVISE, alignedAddress, SIZE, MADV_HUGEPAGE);
    }
    return MemorySegment.ofAddress(alignedAddress).reinterpret(SIZE);
  }

  private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }

  private static int callRangeFunction(MethodHandle function, long address, long size, int flags) {
    try {
      return (int) function.invokeExact(address, size, flags);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call the C library", e);
    }
  }
}
