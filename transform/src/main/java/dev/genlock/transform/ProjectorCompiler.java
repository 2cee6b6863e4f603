package dev.genlock.transform;

import static dev.genlock.transform.ViewProjector.encodeStep;

import dev.genlock.core.definition.ValueType;
import dev.genlock.core.row.RowLayout;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Plans the steps of one {@link ViewProjector}. */
final class ProjectorCompiler {
  static final long STORED_INPUT = 0;
  static final int UNSELECTED_SLOT = 0;
  static final int LINEAR_FORM_LENGTH = 4;

  /** An unaligned load of 8 bytes holds at least this many bits of a bitmap. */
  private static final int MAX_NULL_MOVE_BITS = 56;

  private static final int MAX_COPIED_GAP_BYTES = 32;

  private final RowLayout source;
  private final RowLayout whole;
  private final RowLayout selected;
  private final List<FeatureProgram> programs;
  private final @Nullable StoredColumn[] storedColumns;

  /** The feature of each column of the result. */
  private final int[] features;

  private final @Nullable LinearForm[] linearForms;

  private long[] steps = new long[32];
  private int stepCount;

  /** {@code storedColumns} has an element for each feature, which is null unless it is stored. */
  ProjectorCompiler(
      RowLayout source,
      RowLayout whole,
      List<FeatureProgram> programs,
      @Nullable StoredColumn[] storedColumns,
      BitSet selectedFeatures) {
    this.source = source;
    this.whole = whole;
    this.programs = programs;
    this.storedColumns = storedColumns;
    selected = whole.selectColumns(selectedFeatures);
    features = selectedFeatures.stream().toArray();
    linearForms = new LinearForm[features.length];
    for (int column = 0; column < features.length; column++) {
      if (storedColumns[features[column]] == null
          && programs.get(features[column]) instanceof FeatureProgram.Primitive primitive) {
        linearForms[column] = LinearForm.match(primitive);
      }
    }
  }

  ViewProjector compile(ViewProjector.@Nullable AggregateSelection aggregateSelection) {
    int[] sectionEnds = new int[7];
    addNullMoves();
    sectionEnds[0] = stepCount;
    addSlotMoves();
    sectionEnds[1] = stepCount;
    addLinearForms();
    sectionEnds[2] = stepCount;
    int[] computedColumns = IntStream.range(0, features.length).filter(this::isComputed).toArray();
    for (int column : computedColumns) {
      addStep(encodeResultStep(column, 0));
    }
    sectionEnds[3] = stepCount;
    int[] valueFeatures = listValueFeatures();
    long[] columnIds = listColumnIds(valueFeatures);
    Arrays.stream(columnIds).forEach(this::addStep);
    sectionEnds[4] = stepCount;
    for (int feature : valueFeatures) {
      addValueSteps(feature, columnIds);
    }
    sectionEnds[5] = stepCount;
    for (int i = 0; i < computedColumns.length; i++) {
      steps[sectionEnds[2] + i] |= encodeStep(0, 0, 0, stepCount);
      FeatureProgram program = programs.get(features[computedColumns[i]]);
      Arrays.stream(((FeatureProgram.Primitive) program).code()).forEach(this::addStep);
    }
    sectionEnds[6] = stepCount;
    addInputRanges(valueFeatures);
    return new ViewProjector(
        Arrays.copyOf(steps, stepCount), sectionEnds, source, selected, whole, aggregateSelection);
  }

  /**
   * A move copies {@code slot} bits, from the bit offset in its argument, into one 64-bit word of
   * the bitmap. Each word has a move for its first bit. Moves run across features that set their
   * own bit.
   */
  private void addNullMoves() {
    for (int first = 0; first < features.length; ) {
      int limit = Math.min(features.length, Math.min(first + MAX_NULL_MOVE_BITS, (first | 63) + 1));
      int sourceBit = -1;
      int end = first;
      int next = first;
      for (; next < limit; next++) {
        LinearForm form = linearForms[next];
        int sourceColumn = form != null ? form.column() : findCopiedColumn(next);
        if (sourceColumn >= 0) {
          int firstBit = source.getNullBitOffset(sourceColumn) - (next - first);
          if (sourceBit >= 0 && firstBit != sourceBit) {
            break;
          }
          sourceBit = firstBit;
          end = next + 1;
        }
      }
      addStep(encodeStep(end - first, first, 0, Math.max(0, sourceBit)));
      first = next;
    }
  }

  /** A move copies columns that lie equally far apart in both rows, with the bytes between them. */
  private void addSlotMoves() {
    int shift = 0;
    int start = -1;
    for (int column = 0; column < features.length; column++) {
      int sourceColumn = findCopiedColumn(column);
      int width = selected.getType(column).getFixedWidth();
      if (sourceColumn < 0 || width == 0) {
        continue;
      }
      int slot = selected.getSlotOffset(column);
      int columnShift = source.getSlotOffset(sourceColumn) - slot;
      if (start < 0 || columnShift != shift) {
        start = slot;
        shift = columnShift;
        addStep(0);
      }
      steps[stepCount - 1] =
          ViewProjector.encodeSlotMove(start, start + shift, slot + width - start);
    }
  }

  /**
   * A form's argument holds the slot of its column and, from bit 16, the offset of its null bit.
   * Three more steps hold the constants.
   */
  private void addLinearForms() {
    for (int column = 0; column < features.length; column++) {
      LinearForm form = linearForms[column];
      if (form != null) {
        ValueType type = source.getType(form.column());
        int argument =
            source.getSlotOffset(form.column()) | source.getNullBitOffset(form.column()) << 16;
        boolean isFloat = type == ValueType.FLOAT32 || type == ValueType.FLOAT64;
        addStep(
            encodeResultStep(column, argument)
                | (isFloat ? 0 : ViewProjector.INTEGER_INPUT_FLAG)
                | (type.getFixedWidth() == Long.BYTES ? ViewProjector.WIDE_INPUT_FLAG : 0));
        addStep(Double.doubleToRawLongBits(form.factor()));
        addStep(Double.doubleToRawLongBits(form.divisor()));
        addStep(Double.doubleToRawLongBits(form.addend()));
      }
    }
  }

  /** A variable-length feature counts towards the size limit of later ones, selected or not. */
  private int[] listValueFeatures() {
    int lastVariable =
        Arrays.stream(features).filter(f -> !whole.getType(f).isFixedWidth()).max().orElse(-1);
    return IntStream.range(0, programs.size())
        .filter(
            feature ->
                whole.getType(feature).isFixedWidth()
                    ? storedColumns[feature] != null && Arrays.binarySearch(features, feature) >= 0
                    : feature <= lastVariable)
        .toArray();
  }

  private long[] listColumnIds(int[] valueFeatures) {
    LongStream.Builder ids = LongStream.builder();
    for (int feature : valueFeatures) {
      StoredColumn stored = storedColumns[feature];
      if (stored != null) {
        ids.add(stored.getId());
      }
    }
    return ids.build().sorted().distinct().toArray();
  }

  /**
   * The argument of a stored column is the index of its id. That of a copy is the offset of its
   * null bit, and the second step is the result of {@link ViewProjector#encodeValuePosition}.
   */
  private void addValueSteps(int feature, long[] columnIds) {
    StoredColumn stored = storedColumns[feature];
    int argument;
    long input = STORED_INPUT;
    if (stored != null) {
      argument = Arrays.binarySearch(columnIds, stored.getId());
    } else {
      int sourceColumn = ((FeatureProgram.Copy) programs.get(feature)).column();
      argument = source.getNullBitOffset(sourceColumn);
      input = ViewProjector.encodeValuePosition(source, sourceColumn);
    }
    int column = Arrays.binarySearch(features, feature);
    addStep(
        column < 0
            ? encodeStep(UNSELECTED_SLOT, 0, 0, argument)
            : encodeResultStep(column, argument));
    addStep(input);
  }

  /** A range of the source row runs from a step's slot to its argument. */
  private void addInputRanges(int[] valueFeatures) {
    BitSet bytes = new BitSet();
    bytes.set(0, source.getSlotOffset(0));
    for (int feature :
        IntStream.concat(Arrays.stream(features), Arrays.stream(valueFeatures)).toArray()) {
      if (storedColumns[feature] != null) {
        continue;
      }
      for (int column : programs.get(feature).listSourceColumns()) {
        bytes.set(source.getSlotOffset(column), source.getSlotOffset(column + 1));
        int previousSlot = source.getPreviousVariableSlot(column);
        if (previousSlot >= 0 && !source.getType(column).isFixedWidth()) {
          bytes.set(previousSlot, previousSlot + Integer.BYTES);
        }
      }
    }
    for (int start = 0; start >= 0; ) {
      // A copy of at least one word needs no loop over bytes.
      int end = Math.max(bytes.nextClearBit(start), start + Long.BYTES);
      int next = bytes.nextSetBit(end);
      while (next >= 0 && next - end <= MAX_COPIED_GAP_BYTES) {
        end = bytes.nextClearBit(next);
        next = bytes.nextSetBit(end);
      }
      addStep(encodeStep(start, 0, 0, end));
      start = next;
    }
  }

  private long encodeResultStep(int column, int argument) {
    return encodeStep(
        selected.getSlotOffset(column), column, selected.getType(column).getFixedWidth(), argument);
  }

  private boolean isComputed(int column) {
    return storedColumns[features[column]] == null
        && linearForms[column] == null
        && findCopiedColumn(column) < 0;
  }

  /** Returns the source column that a column of the result copies, or -1. */
  private int findCopiedColumn(int column) {
    return programs.get(features[column]) instanceof FeatureProgram.Copy copy ? copy.column() : -1;
  }

  private void addStep(long step) {
    if (stepCount == steps.length) {
      steps = Arrays.copyOf(steps, 2 * stepCount);
    }
    steps[stepCount++] = step;
  }
}
