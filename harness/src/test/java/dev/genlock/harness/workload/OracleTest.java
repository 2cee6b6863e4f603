package dev.genlock.harness.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.RowWriter;
import dev.genlock.transform.TransformEvaluator;
import dev.genlock.transform.ViewTransform;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OracleTest {
  private static final Workload WORKLOAD =
      new Workload(WorkloadFile.readBundled("small.yaml", "views.transformed_fraction=0.8"));

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 1001})
  void expectedRowsEqualTheResultsOfTheExpressions(int generation) {
    for (WorkloadView view : WORKLOAD.getViews()) {
      ViewDefinition definition = view.createViewDefinition(generation);
      TransformEvaluator evaluator = ViewTransform.compile(definition).createEvaluator();
      RowWriter source = new RowWriter(RowLayout.of(definition.source()));
      RowWriter expected = new RowWriter(RowLayout.of(definition));
      for (long key = 0; key < 200; key++) {
        int sourceLength = Oracle.writeRow(source, view, Oracle.SOURCE, key, 31 * key);
        Oracle.writeRow(expected, view, generation, key, 31 * key);
        int length = evaluator.apply(source.getBuffer(), 0, sourceLength);
        assertThat(Arrays.copyOf(evaluator.getOutput(), length)).isEqualTo(expected.toByteArray());
      }
    }
  }
}
