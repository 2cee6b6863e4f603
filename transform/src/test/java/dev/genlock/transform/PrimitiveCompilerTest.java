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
import dev.genlock.core.row.Timestamps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Compares the primitive machine with the CEL runtime on random expressions and boundary values.
 */
@Tag("slow")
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
  private final Random random = new Random(20270107);
  private final ExpressionGenerator generator = new ExpressionGenerator(random);

  @Test
  void givesTheSameBytesAsTheCelRuntime() {
    RowLayout layout = RowLayout.of(SOURCE);
    for (int i = 0; i < 1000; i++) {
      ValueType type = generator.choose(TYPES);
      String text = "true ? (%s) : null".formatted(generator.generateExpression(type, 3));
      FeatureDefinition feature =
          FeatureDefinition.of("f", type, text).withStoredDialect(1 + i % Dialects.LATEST);
      FeatureProgram fast = FeatureCompiler.compile(Scope.of(SOURCE), layout, feature, false);
      assertInstanceOf(FeatureProgram.Primitive.class, fast, text);
      FeatureProgram reference =
          FeatureCompiler.compileForInterpreter(
              Objects.requireNonNull(
                  FeatureCompiler.check(
                      Scope.of(SOURCE), feature, feature.getEffectiveDialect(), 0)));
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

  @Test
  void functionsGiveTheSameBytesAsTheCelRuntime() {
    List<ColumnDefinition> columns = new ArrayList<>(SOURCE.columns());
    columns.add(ColumnDefinition.of("opened", ValueType.TIMESTAMP));
    columns.add(ColumnDefinition.of("floats", ValueType.LIST_FLOAT32));
    columns.add(ColumnDefinition.of("doubles", ValueType.LIST_FLOAT64));
    SourceDefinition source =
        new SourceDefinition(
            "s", List.of(), "time", null, columns, InitialLoad.NONE, null, null, null);
    RowLayout layout = RowLayout.of(source);
    for (int i = 0; i < 600; i++) {
      // The first call makes it an expression of dialect 4.
      String text =
          "x_bool || %s > 0.5 ? math.sin(0.0) + %s : null"
              .formatted(generateCall(1), generateCall(2));
      FeatureDefinition feature =
          FeatureDefinition.of("f", ValueType.FLOAT64, text).withStoredDialect(4);
      FeatureProgram fast = FeatureCompiler.compile(Scope.of(source), layout, feature, false);
      assertInstanceOf(FeatureProgram.Primitive.class, fast, text);
      FeatureProgram reference =
          FeatureCompiler.compileForInterpreter(
              Objects.requireNonNull(FeatureCompiler.check(Scope.of(source), feature, 4, 0)));
      RowLayout output =
          RowLayout.of(new ViewDefinition("v", source, List.of(feature), null, null, null));
      for (int j = 0; j < 40; j++) {
        byte[] row = generateRow(layout);
        assertArrayEquals(
            evaluate(layout, output, reference, row),
            evaluate(layout, output, fast, row),
            () -> text + " on " + Arrays.toString(row));
      }
    }
  }

  private String generateCall(int depth) {
    Supplier<String> number =
        () ->
            depth > 0 && random.nextBoolean()
                ? generateCall(depth - 1)
                : generator.choose(List.of("x_float32", "x_float64", "0.25", "-40.0"));
    Supplier<String> list = () -> generator.choose(List.of("floats", "doubles"));
    NumericFunction function = generator.choose(List.of(NumericFunction.values()));
    return switch (random.nextInt(4)) {
      case 0 ->
          "double(%s.get%s(%s))"
              .formatted(
                  generator.choose(List.of("time", "opened")),
                  generator.choose(
                      List.of(
                          "FullYear Month DayOfYear DayOfMonth Date DayOfWeek Hours Minutes Seconds Milliseconds"
                              .split(" "))),
                  generator.choose(
                      List.of(
                          "",
                          "'UTC'",
                          "'America/New_York'",
                          "'Asia/Kathmandu'",
                          "'Pacific/Apia'")));
      case 1 ->
          generator
              .choose(List.of("math.sqrt(%s)", "math.abs(%s)", "math.pow(%s, 2.0)"))
              .formatted(number.get());
      default ->
          function == NumericFunction.POW
              ? number.get()
              : Stream.generate(function.takesLists() ? list : number)
                  .limit(function.operandCount)
                  .collect(Collectors.joining(", ", function.qualifiedName + "(", ")"));
    };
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
    writer.begin(generateTimeMicros(), 0);
    for (int column = 0; column < layout.getColumnCount(); column++) {
      ValueType type = layout.getType(column);
      if (TYPES.contains(type)) {
        writer.setValue(column, generator.generateValue(type));
      } else if (random.nextInt(8) > 0) {
        writer.setValue(
            column,
            type.isList()
                ? random.doubles(random.nextInt(6) == 0 ? 0 : 3, -2, 2).toArray()
                : Timestamps.toInstant(generateTimeMicros()));
      }
    }
    return writer.toByteArray();
  }

  /** Returns a time from about 1650 to 2290. */
  private long generateTimeMicros() {
    return random.nextLong(-10_000_000_000_000_000L, 10_000_000_000_000_000L);
  }
}
