package dev.genlock.registry.node;

import dev.genlock.core.image.Address;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.LeaseTimes;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.protocol.transport.Network;
import dev.genlock.registry.membership.ProcessRef;
import dev.genlock.registry.state.Command;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Lets the leader clear failed readers before the full fence time, which shortens the stall of
 * writes. It asks the witnesses whether those processes can still hold a reader lease.
 */
final class ReaderFencer {
  private final EventLoop loop;
  private final Network network;
  private final RegistryNodeSettings settings;
  private final Witness witness;
  private final Consumer<Command> submit;
  private final Map<Address, Connection> connections = new HashMap<>();
  private final Map<Roster.Reader, Set<Address>> confirmations = new HashMap<>();
  private NodeMessage.WitnessQuery query = new NodeMessage.WitnessQuery(0, List.of());
  private long examinedEpoch;
  private long takeoverNanos;

  ReaderFencer(
      EventLoop loop,
      Network network,
      RegistryNodeSettings settings,
      Witness witness,
      Consumer<Command> submit) {
    this.loop = loop;
    this.network = network;
    this.settings = settings;
    this.witness = witness;
    this.submit = submit;
  }

  /** Called after this node's first command as leader has committed. */
  void startLeading() {
    takeoverNanos = loop.getNanoTime();
    query = new NodeMessage.WitnessQuery(0, List.of());
    examinedEpoch = 0;
    confirmations.clear();
  }

  /** Returns true if there are failed readers, and this node's own grants still cover them all. */
  boolean runTick(ClusterImage image) {
    // Earlier leaders granted only requests that were sent before the takeover.
    if (loop.getNanoTime() - takeoverNanos < LeaseTimes.READER_FENCE_NANOS) {
      return false;
    }
    if (image.epoch() != examinedEpoch) {
      examinedEpoch = image.epoch();
      query = new NodeMessage.WitnessQuery(image.epoch(), listFailedReaders(image));
      confirmations.clear();
    }
    RegistryMessage.WitnessReport own = witness.report(query, image);
    if (own.fenced().isEmpty()) {
      return !query.processes().isEmpty();
    }
    // The leader's own grants count alone, so it must be among the majority.
    own.fenced().forEach(reader -> confirmations.putIfAbsent(reader, new HashSet<>()));
    handleReport(own);
    for (Address address : settings.registryAddresses()) {
      if (!address.equals(settings.address())) {
        connections.computeIfAbsent(address, this::connect).send(MessageCodec.encodeFrame(query));
      }
    }
    return false;
  }

  private void handleReport(RegistryMessage.WitnessReport report) {
    if (report.epoch() != query.epoch()) {
      return;
    }
    List<Roster.Reader> fenced = new ArrayList<>();
    for (Roster.Reader reader : report.fenced()) {
      Set<Address> witnesses = confirmations.get(reader);
      if (witnesses != null) {
        witnesses.add(report.witness());
        if (witnesses.size() > settings.registryAddresses().size() / 2) {
          fenced.add(reader);
        }
      }
    }
    if (!fenced.isEmpty()) {
      submit.accept(new Command.ClearFailedReaders(query.epoch(), fenced));
    }
  }

  private static List<Roster.Reader> listFailedReaders(ClusterImage image) {
    return image.rosters().values().stream()
        .flatMap(roster -> roster.departing().stream())
        .map(member -> new Roster.Reader(member.nodeId(), member.incarnation()))
        .distinct()
        .filter(
            reader -> !Witness.isLive(new ProcessRef(reader.nodeId(), reader.incarnation()), image))
        .toList();
  }

  private Connection connect(Address address) {
    return network.connect(
        address,
        loop,
        new FrameHandler() {
          @Override
          public void onFrame(byte[] buffer, int offset, int length) {
            if (MessageCodec.decodeFrame(buffer, offset, length, RegistryMessage.class)
                instanceof RegistryMessage.WitnessReport report) {
              handleReport(report);
            }
          }

          @Override
          public void onClosed() {
            connections.remove(address);
          }
        });
  }
}
