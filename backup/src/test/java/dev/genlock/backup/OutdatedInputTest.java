package dev.genlock.backup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.image.Erasure;
import dev.genlock.location.DataLocation;
import dev.genlock.protocol.control.RegistryPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Older or empty state must not take the place of what was saved. */
class OutdatedInputTest {
  @Test
  void salvageRefusesDirectoriesThatAllPrecedeTheBackup() {
    BackupIndex backup =
        new BackupIndex(
            BackupIndex.FORMAT_VERSION,
            "backup",
            "cluster",
            10,
            Instant.EPOCH,
            null,
            false,
            null,
            List.of());
    RegistryPosition outdated = new RegistryPosition("a", 9, 1);

    Salvager.checkNotOutdated(backup, List.of(outdated, new RegistryPosition("a", 10, 2)));
    assertThatThrownBy(() -> Salvager.checkNotOutdated(backup, List.of(outdated)))
        .hasMessageContaining("older than backup");
  }

  @Test
  void exportOfAnEmptyClusterDoesNotReplaceErasures(@TempDir Path directory) throws IOException {
    List<Erasure> records = List.of(new Erasure(1, 1, 1, "customer", new byte[16], new byte[16]));
    DataLocation file = DataLocation.of(directory.resolve("erasures.bin"));
    ErasureFile.checkReplacement(file, List.of());
    file.writeBytes(ErasureFile.encode(records));

    ErasureFile.checkReplacement(file, records);
    assertThatThrownBy(() -> ErasureFile.checkReplacement(file, List.of()))
        .hasMessageContaining("has no erasures");
  }
}
