package dev.genlock.store.scheduling;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** The scheduler's system calls on Linux. Older C libraries lack a function for some of them. */
final class SystemCalls {
  /** A system call and its numbers on the supported architectures. */
  enum Call {
    SCHED_SETATTR(314, 274),
    SCHED_SETAFFINITY(203, 122),
    SCHED_GETAFFINITY(204, 123);

    private final long number;

    Call(long amd64Number, long aarch64Number) {
      number = PLATFORM.equals("Linux amd64") ? amd64Number : aarch64Number;
    }
  }

  private static final String PLATFORM =
      System.getProperty("os.name") + " " + System.getProperty("os.arch");

  private static final MethodHandle SYSCALL =
      Linker.nativeLinker()
          .downcallHandle(
              FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
              Linker.Option.firstVariadicArg(1));

  private SystemCalls() {}

  static boolean isSupported() {
    return PLATFORM.equals("Linux amd64") || PLATFORM.equals("Linux aarch64");
  }

  /** Returns false if the kernel refuses the call, or if the platform is not supported. */
  static boolean tryCall(Call call, long first, long second, long third) {
    if (!isSupported()) {
      return false;
    }
    MemorySegment function = Linker.nativeLinker().defaultLookup().findOrThrow("syscall");
    try {
      return (long) SYSCALL.invokeExact(function, call.number, first, second, third) >= 0;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot invoke system call " + call, e);
    }
  }
}
