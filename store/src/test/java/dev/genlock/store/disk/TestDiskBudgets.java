package dev.genlock.store.disk;

/** Budgets for tests that have no disk. */
public final class TestDiskBudgets {
  private TestDiskBudgets() {}

  /** Returns a budget without shares, which never measures its disk and admits everything. */
  public static DiskBudget createUnlimited() {
    return new DiskBudget("test", null);
  }
}
