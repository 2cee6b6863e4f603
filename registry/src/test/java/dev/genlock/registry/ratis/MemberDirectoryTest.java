package dev.genlock.registry.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.image.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemberDirectoryTest {
  private static final Address ADDRESS = new Address("registry_1", 7000);

  @TempDir Path directory;

  @Test
  void neverFormatsImplicitly() {
    assertThatThrownBy(() -> MemberDirectory.open(directory, ADDRESS, 7001, false))
        .hasMessageContaining("--format");

    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void formatKeepsAnExistingIdentity() throws IOException {
    Member member = MemberDirectory.open(directory, ADDRESS, 7001, true).getMember();

    MemberDirectory reopened = MemberDirectory.open(directory, ADDRESS, 7001, true);

    assertThat(reopened.isNewlyFormatted()).isFalse();
    assertThat(Member.fromPeerId(reopened.getMember().getPeerId())).isEqualTo(member);
  }

  @Test
  void refusesTheDirectoryOfAnotherAddress() throws IOException {
    MemberDirectory.open(directory, ADDRESS, 7001, true);

    assertThatThrownBy(
            () -> MemberDirectory.open(directory, new Address("other", 7000), 7001, true))
        .hasMessageContaining("belongs to the registry node at registry_1:7000");
  }

  @Test
  void refusesAnIdentityWithoutItsLog() throws IOException {
    FileUtils.deleteFully(joinGroup().getStorageDirectory());

    assertThatThrownBy(() -> MemberDirectory.open(directory, ADDRESS, 7001, true))
        .hasMessageContaining("rejoin under a new id");
  }

  @Test
  void refusesALogWithoutItsIdentity() throws IOException {
    joinGroup();
    Files.delete(directory.resolve("identity"));

    assertThatThrownBy(() -> MemberDirectory.open(directory, ADDRESS, 7001, true))
        .hasMessageContaining("identity is missing");
  }

  @Test
  void formatsAgainAfterTheFirstIdentityWasTorn() throws IOException {
    Files.write(directory.resolve("identity.tmp"), new byte[] {2, 7});

    Member member = MemberDirectory.open(directory, ADDRESS, 7001, true).getMember();

    assertThat(MemberDirectory.open(directory, ADDRESS, 7001, false).getMember()).isEqualTo(member);
  }

  @Test
  void finishesAnInterruptedQuarantine() throws IOException {
    Path quarantine = Files.createDirectory(directory.resolve("quarantine-1"));
    Files.move(joinGroup().getStorageDirectory(), quarantine.resolve("raft"));

    MemberDirectory reopened = MemberDirectory.open(directory, ADDRESS, 7001, false);

    assertThat(reopened.isNewlyFormatted()).isTrue();
    assertThat(quarantine.resolve("identity")).exists();
  }

  private MemberDirectory joinGroup() throws IOException {
    MemberDirectory opened = MemberDirectory.open(directory, ADDRESS, 7001, true);
    opened.joinGroup(List.of(opened.getMember()));
    return opened;
  }
}
