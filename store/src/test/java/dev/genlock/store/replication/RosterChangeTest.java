package dev.genlock.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.Roster;
import dev.genlock.protocol.control.NodeMessage.ProposeRoster;
import java.util.List;
import org.junit.jupiter.api.Test;

class RosterChangeTest {
  @Test
  void rosterAtItsTargetNeedsNoProposal() {
    assertThat(propose(createRoster("abc", "abc", "abc", ""), List.of(), true)).isNull();
  }

  @Test
  void voterIsKeptUntilItsReplacementHasJoined() {
    Roster roster = createRoster("abc", "abc", "abd", "");
    assertThat(propose(roster, List.of(), true)).isNull();
    ProposeRoster swap = propose(roster, List.of(createJoiner("d", true)), true);
    assertThat(swap.durable()).containsExactly("a", "b", "d");
    assertThat(swap.readers()).extracting(Roster.Reader::nodeId).containsExactly("a", "b", "d");
  }

  @Test
  void failedVoterIsReplacedBeforeAHealthyOne() {
    ProposeRoster swap =
        propose(createRoster("abc", "ab", "ade", ""), List.of(createJoiner("d", true)), true);
    assertThat(swap.voters()).extracting(Roster.Voter::nodeId).containsExactly("a", "b", "d");
  }

  @Test
  void joinerReplacesTheVoterOfItsOwnZone() {
    for (String replacedId : split("abc")) {
      ProposeRoster swap =
          RosterChange.propose(
              createRoster("abc", "abc", "def", ""),
              _ -> true,
              id -> id.equals("e") ? replacedId : id,
              List.of(createJoiner("e", true)),
              true);

      assertThat(swap.durable()).hasSize(3).contains("e").doesNotContain(replacedId);
      assertThat(swap.primary()).isEqualTo(replacedId.equals("a") ? "e" : "a");
    }
  }

  @Test
  void replicaWithoutDiskNeverBecomesAVoter() {
    Roster roster = createRoster("abc", "abc", "abd", "");
    assertThat(propose(roster, List.of(createJoiner("d", false)), true)).isNull();
  }

  @Test
  void cacheThatMustBecomeAVoterLeavesFirst() {
    ProposeRoster removal = propose(createRoster("abc", "abcd", "abd", ""), List.of(), true);
    assertThat(removal.readers()).extracting(Roster.Reader::nodeId).containsExactly("a", "b", "c");
  }

  @Test
  void primaryThatBecomesACacheHandsOverInTheSameProposal() {
    ProposeRoster swap =
        propose(createRoster("abc", "abc", "bcd", "a"), List.of(createJoiner("d", true)), false);
    assertThat(swap.primary()).isEqualTo("b");
    assertThat(swap.durable()).containsExactly("b", "c", "d");
    assertThat(swap.readers())
        .extracting(Roster.Reader::nodeId)
        .containsExactly("a", "b", "c", "d");
  }

  @Test
  void failedNodeThatIsStillAReaderIsReplacedFirstAndNeverMadePrimary() {
    List<RosterChange.Joiner> joiners = List.of(createJoiner("d", true));
    ProposeRoster swap =
        RosterChange.propose(
            createRoster("abc", "abc", "ade", ""), id -> !id.equals("c"), id -> id, joiners, true);
    assertThat(swap.durable()).containsExactly("a", "b", "d");

    ProposeRoster handover =
        RosterChange.propose(
            createRoster("abc", "abc", "bcd", ""), id -> !id.equals("b"), id -> id, joiners, true);
    assertThat(handover.primary()).isEqualTo("c");
  }

  private static ProposeRoster propose(
      Roster roster, List<RosterChange.Joiner> joiners, boolean mayHandOver) {
    return RosterChange.propose(roster, _ -> true, id -> id, joiners, mayHandOver);
  }

  private static RosterChange.Joiner createJoiner(String nodeId, boolean hasDisk) {
    return new RosterChange.Joiner(
        new Roster.Reader(nodeId, 1), "disk", hasDisk ? ReplicaKind.VOTER : ReplicaKind.CACHE);
  }

  /** Each letter is a node. Node a is the primary, and the voters that are readers are durable. */
  private static Roster createRoster(
      String voters, String readers, String targetVoters, String targetCaches) {
    return new Roster(
        1,
        1,
        1,
        1,
        "a",
        false,
        split(voters).stream().map(id -> new Roster.Voter(id, "disk")).toList(),
        split(voters).stream().filter(readers::contains).toList(),
        split(readers).stream().map(id -> new Roster.Reader(id, 1)).toList(),
        List.of(),
        new Roster.Target(targetVoters.substring(0, 1), split(targetVoters), split(targetCaches)));
  }

  private static List<String> split(String letters) {
    return letters.chars().mapToObj(Character::toString).toList();
  }
}
