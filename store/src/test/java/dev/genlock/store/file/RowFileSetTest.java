package dev.genlock.store.file;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.genlock.store.testing.TestLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RowFileSetTest {
  @Test
  void newFilesShareOneCommitAndTheCallbackAwaitsAllSyncs() {
    List<Runnable> syncs = new ArrayList<>();
    RowFileIo io =
        Reflection.newProxy(
            RowFileIo.class,
            (_, _, arguments) -> {
              syncs.add((Runnable) arguments[1]);
              return null;
            });
    RowFileSet set = new RowFileSet(new TestLoop(), io, 100);
    List<RowFile> files =
        Stream.concat(Stream.generate(set::createFile).limit(20), Stream.of(set.openFile(7)))
            .toList();
    AtomicInteger callbackCount = new AtomicInteger();

    set.syncFiles(files, callbackCount::incrementAndGet);

    assertThat(syncs).hasSize(2);
    syncs.getLast().run();
    assertThat(callbackCount).hasValue(0);
    syncs.getFirst().run();
    assertThat(callbackCount).hasValue(1);
  }
}
