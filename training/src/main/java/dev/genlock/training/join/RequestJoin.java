package dev.genlock.training.join;

import dev.genlock.core.definition.RequestInput;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.manifest.RequestBinding;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.ingest.file.DuckDatabase;
import dev.genlock.transform.RequestEvaluator;
import dev.genlock.transform.RequestTransform;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Computes one request view of a manifest for the entity rows, with the evaluator of serving. */
final class RequestJoin {
  /** The hidden binding of an input, with the source row of each entity row. */
  record Input(ViewRows view, List<byte @Nullable []> sourceRows) {}

  private final RequestBinding binding;
  private final RequestEvaluator evaluator;
  private final ViewColumns columns;

  RequestJoin(Manifest manifest, int bindingIndex) {
    binding = manifest.requestViews().get(bindingIndex);
    RequestTransform transform = RequestTransform.compile(binding.definition());
    columns =
        new ViewColumns(
            "request" + bindingIndex,
            manifest,
            binding,
            binding.number(),
            transform.getOutputLayout());
    BitSet features = new BitSet();
    columns
        .getFeatureNames()
        .forEach(name -> features.set(binding.definition().findFeatureIndex(name)));
    evaluator = transform.createEvaluator(features);
  }

  ViewColumns getColumns() {
    return columns;
  }

  /** {@code inputsByAlias} has the hidden bindings of the manifest. */
  void writeTable(DuckDatabase database, EntityRows entities, Map<String, Input> inputsByAlias)
      throws SQLException {
    List<EntityRows.RequestColumn> fields =
        binding.definition().request().stream()
            .map(field -> entities.getRequestColumn(field.name()))
            .toList();
    List<Input> inputs = new ArrayList<>();
    List<int[]> inputColumns = new ArrayList<>();
    for (RequestInput declared : binding.definition().inputs()) {
      Input input = Objects.requireNonNull(inputsByAlias.get(binding.formatInputAlias(declared)));
      inputs.add(input);
      inputColumns.add(
          declared.features().stream()
              .mapToInt(feature -> input.view().findFeatureIndex(feature.name()))
              .toArray());
    }
    IntFunction<FeatureStatus> computeRow =
        rowIndex -> {
          long timeMicros = entities.getTimeMicros(rowIndex);
          evaluator.setTime(timeMicros);
          int argument = 0;
          for (EntityRows.RequestColumn field : fields) {
            evaluator.setArgument(
                argument++,
                FeatureStatus.PRESENT,
                field.codec().getLayout(),
                field.values().get(rowIndex),
                0,
                0);
          }
          for (int index = 0; index < inputs.size(); index++) {
            ViewRows view = inputs.get(index).view();
            FeatureStatus status =
                view.computeRow(inputs.get(index).sourceRows().get(rowIndex), timeMicros);
            for (int column : inputColumns.get(index)) {
              evaluator.setArgument(argument++, status, view.getLayout(), view.getRow(), 0, column);
            }
          }
          evaluator.evaluate();
          return FeatureStatus.PRESENT;
        };
    columns.writeTable(database, entities.getRowCount(), computeRow, evaluator::getOutput);
  }
}
