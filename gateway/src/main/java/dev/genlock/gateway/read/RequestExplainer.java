package dev.genlock.gateway.read;

import dev.genlock.client.FeatureVector;
import dev.genlock.client.InputValue;
import dev.genlock.core.definition.RequestViewDefinition;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.manifest.ManifestFeature;
import dev.genlock.core.manifest.RequestBinding;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.gateway.read.Explanation.Reason;
import dev.genlock.transform.RequestTransform;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Explains the missing values of one request view by the arguments that their expressions name. */
final class RequestExplainer {
  private final Manifest manifest;
  private final RequestViewDefinition view;
  private final List<ManifestFeature> inputFeatures;
  private final RequestTransform transform;

  /** By argument: its name in expressions. */
  private final List<String> names = new ArrayList<>();

  RequestExplainer(Manifest manifest, int bindingIndex) {
    this.manifest = manifest;
    RequestBinding binding = manifest.requestViews().get(bindingIndex);
    view = binding.definition();
    inputFeatures = binding.listInputFeatures();
    transform = RequestTransform.compile(view);
    view.request()
        .forEach(field -> names.add(RequestViewDefinition.REQUEST_NAMESPACE + "." + field.name()));
    view.inputs()
        .forEach(
            input ->
                input
                    .features()
                    .forEach(feature -> names.add(input.name() + "." + feature.name())));
  }

  Explanation explainValue(
      FeatureVector vector,
      int featureIndex,
      Function<String, @Nullable Object> getRequestField,
      IntFunction<String> formatBindingKey) {
    int feature = view.findFeatureIndex(vector.getFeatures().get(featureIndex).name());
    FeatureStatus status = vector.getStatus(featureIndex);
    List<InputValue> inputs = vector.listInputs(featureIndex);
    StringJoiner values = new StringJoiner(", ", " with ", "").setEmptyValue("");
    for (int argument : transform.listArguments(feature)) {
      int inputIndex = argument - view.request().size();
      InputValue input = inputIndex < 0 ? null : inputs.get(inputIndex);
      if (input != null && input.status() == status && status != FeatureStatus.NULL) {
        Explanation cause =
            explainInput(
                input, inputIndex, vector.getEventTimeMicros(featureIndex), formatBindingKey);
        return new Explanation(
            cause.reason(),
            "input %s of %s: %s"
                .formatted(names.get(argument), input.generation(), cause.message()),
            cause.excessSeconds());
      }
      Object value =
          input == null
              ? getRequestField.apply(view.request().get(argument).name())
              : input.value();
      values.add(names.get(argument) + " = " + Explainer.formatValue(value));
    }
    return Explainer.explainExpression(
        Objects.requireNonNull(view.features().get(feature).expression()),
        status,
        values.toString());
  }

  private Explanation explainInput(
      InputValue input, int inputIndex, long nowMicros, IntFunction<String> formatBindingKey) {
    int bindingIndex = manifest.getBindingIndex(inputFeatures.get(inputIndex));
    ViewDefinition definition = manifest.views().get(bindingIndex).getTrainedDefinition();
    return switch (input.status()) {
      case NOT_FOUND ->
          new Explanation(
              Reason.NO_ROW,
              "source " + definition.source().name() + " has no row for the key",
              null);
      case STALE -> Explainer.explainAge(definition, input.eventTimeMicros(), nowMicros);
      default ->
          definition.isAggregate()
              ? Explainer.explainAggregate(
                  definition,
                  definition
                      .features()
                      .get(definition.findFeatureIndex(inputFeatures.get(inputIndex).name())),
                  input.status(),
                  formatBindingKey.apply(bindingIndex))
              : new Explanation(Reason.EXPRESSION_FAILED, "its expression failed", null);
    };
  }
}
