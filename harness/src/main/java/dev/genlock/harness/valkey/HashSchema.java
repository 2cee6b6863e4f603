package dev.genlock.harness.valkey;

import dev.genlock.core.row.RowLayout;
import dev.genlock.harness.workload.Workload;
import dev.genlock.harness.workload.WorkloadDeployment;
import dev.genlock.harness.workload.WorkloadEntity;
import dev.genlock.harness.workload.WorkloadView;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How a workload is laid out in Valkey: one hash per entity key, with one field per view that holds
 * the packed row. Keys and fields are short binary strings. Immutable.
 */
final class HashSchema {
  private static final int SLOT_MASK = 16383;
  private static final int CRC16_POLYNOMIAL = 0x1021;
  private static final int[] CRC16_TABLE =
      IntStream.range(0, 256).map(HashSchema::computeCrcEntry).toArray();

  private final byte[][] fields;
  private final Plan[] plans;
  private final List<WorkloadEntity> entities;

  /**
   * The commands of one deployment's reads.
   *
   * @param firstViewIndexes for each entity its first view in the deployment, and then their count
   * @param generations {@link PackedVector#GENERATION} for each view
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Plan(
      PackedVector.Layout layout, byte[][] fields, int[] firstViewIndexes, int[] generations) {}

  HashSchema(Workload workload) {
    entities = workload.getEntities();
    List<WorkloadView> views = workload.getViews();
    fields =
        views.stream()
            .map(
                view ->
                    ("v" + Integer.toString(view.getIndex(), 36))
                        .getBytes(StandardCharsets.US_ASCII))
            .toArray(byte[][]::new);
    List<RowLayout> layouts =
        views.stream()
            .map(view -> RowLayout.of(view.createViewDefinition(PackedVector.GENERATION)))
            .toList();
    int[] firstViewIndexes = new int[workload.getEntities().size() + 1];
    for (WorkloadEntity entity : workload.getEntities()) {
      firstViewIndexes[entity.index() + 1] =
          firstViewIndexes[entity.index()] + entity.spec().viewsPerManifest();
    }
    int[] generations = new int[firstViewIndexes[firstViewIndexes.length - 1]];
    Arrays.fill(generations, PackedVector.GENERATION);
    plans =
        workload.getDeployments().stream()
            .map(
                deployment ->
                    new Plan(
                        new PackedVector.Layout(deployment, view -> layouts.get(view.getIndex())),
                        deployment.views().stream().map(this::getField).toArray(byte[][]::new),
                        firstViewIndexes,
                        generations))
            .toArray(Plan[]::new);
  }

  byte[] getField(WorkloadView view) {
    return fields[view.getIndex()];
  }

  Plan getPlan(WorkloadDeployment deployment) {
    return plans[deployment.index()];
  }

  byte[] encodeKey(int entityIndex, long key) {
    WorkloadEntity entity = entities.get(entityIndex);
    return switch (entity.keyType()) {
      case INT64 -> encodeNumber(entityIndex, key);
      case STRING -> entity.formatKey(key).getBytes(StandardCharsets.US_ASCII);
      case COMPOSITE ->
          (entity.formatKey(key) + ":" + entity.getKeyPart(key, 1))
              .getBytes(StandardCharsets.US_ASCII);
    };
  }

  /** Returns the entity's index and the key's 6-bit digits, in bytes that form no hash tag. */
  private static byte[] encodeNumber(int entityIndex, long key) {
    byte[] bytes = new byte[1 + Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(key), 6)];
    bytes[0] = (byte) ('a' + entityIndex);
    for (int i = 1; i < bytes.length; i++) {
      bytes[i] = (byte) ('0' + ((key >>> (6 * (i - 1))) & 63));
    }
    return bytes;
  }

  /** Returns the hash slot of a key without a hash tag: its CRC-16/XMODEM modulo 16384. */
  static int getSlot(byte[] key) {
    int crc = 0;
    for (byte next : key) {
      crc = (crc << 8) ^ CRC16_TABLE[((crc >>> 8) ^ next) & 0xFF];
    }
    return crc & SLOT_MASK;
  }

  private static int computeCrcEntry(int index) {
    int crc = index << 8;
    for (int bit = 0; bit < 8; bit++) {
      crc = (crc << 1) ^ ((crc & 0x8000) == 0 ? 0 : CRC16_POLYNOMIAL);
    }
    return crc & 0xFFFF;
  }
}
