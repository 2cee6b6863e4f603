package dev.genlock.transform;

import static dev.genlock.transform.ExpressionGenerator.TYPES;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.Dialects;
import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.InitialLoad;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.RowWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * Compares the primitive machine with the CEL runtime on random expressions and boundary values.
 */
class PrimitiveCompilerTest {
  private static final SourceDefinition SOURCE =
      new SourceDefinition(
          "s",
          List.of(),
          "time",
          null,
          TYPES.stream().map(type -> ColumnDefinition.of("x_" + type, type)).toList(),
          InitialLoad.NONE,
          null,
          null,
          null);
  private final ExpressionGenerator generator = new ExpressionGenerator(new Random(20270107));

  @Test
  void givesTheSameBytesAsTheCelRuntime() {
    RowLayout layout = RowLayout.of(SOURCE);
    for (int i = 0; i < 1000; i++) {
      ValueType type = generator.choose(TYPES);
      String text = "true ? (%s) : null".formatted(generator.generateExpression(type, 3));
      FeatureDefinition feature =
          FeatureDefinition.of("f", type, text).withDialect(1 + i % Dialects.LATEST);
      FeatureProgram fast = FeatureCompiler.compile(SOURCE, layout, feature, false);
      assertInstanceOf(FeatureProgram.Primitive.class, fast, text);
      FeatureProgram reference =
          FeatureCompiler.compileForInterpreter(
              Objects.requireNonNull(
                  FeatureCompiler.check(SOURCE, feature, feature.getEffectiveDialect(), 0)));
      RowLayout output =
          RowLayout.of(new ViewDefinition("v", SOURCE, List.of(feature), null, null, null));
      for (int j = 0; j < 40; j++) {
        byte[] row = generateRow(layout);
        assertArrayEquals(
            evaluate(layout, output, reference, row),
            evaluate(layout, output, fast, row),
            () -> feature.expression() + " on " + Arrays.toString(row));
      }
    }
  }

  private static byte[] evaluate(
      RowLayout layout, RowLayout output, FeatureProgram program, byte[] row) {
    TransformEvaluator evaluator =
        new TransformEvaluator(
            layout, output, List.of(program), CostMeter.computeStepLimits(List.of(program)));
    int length = evaluator.apply(row, 0, row.length);
    return Arrays.copyOf(evaluator.getOutput(), length);
  }

  private byte[] generateRow(RowLayout layout) {
    RowWriter writer = new RowWriter(layout);
    writer.begin(0, 0);
    for (int column = 0; column < TYPES.size(); column++) {
      writer.setValue(column, generator.generateValue(TYPES.get(column)));
    }
    return writer.toByteArray();
  }
}
