package dev.genlock.aggregate;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;

/** One state of a {@link WordKernel}. */
final class WordState extends State {
  final long[] words;
  private final WordKernel kernel;

  WordState(Accumulator accumulator, WordKernel kernel) {
    super(accumulator);
    this.kernel = kernel;
    words = new long[kernel.wordCount];
  }

  @Override
  void clearInputs() {
    kernel.clear(words, 0);
  }

  @Override
  void addInput(Event event) {
    kernel.add(words, 0, event);
  }

  @Override
  boolean tryAddColumn(InputBatch batch) {
    if (!accumulator.isValid(batch.maxMagnitude)
        || (batch.inputCount > 0 && !kernel.tryAddColumn(words, batch))) {
      return false;
    }
    eventCount += batch.inputCount;
    return true;
  }

  @Override
  boolean subtractInput(Event event) {
    return kernel.subtract(words, 0, event);
  }

  @Override
  void mergeInputs(State source, long tileIndex) {
    kernel.merge(words, 0, ((WordState) source).words, 0);
  }

  @Override
  void finishInputs(long readMicros, AggregateResult result) {
    kernel.finish(words, readMicros, result);
  }

  @Override
  void writeInputs(ByteArrayOutputStream output) {
    for (long word : words) {
      Varints.write(output, word);
    }
  }

  @Override
  void readInputs(ByteBuffer input, long tileIndex) {
    for (int i = 0; i < words.length; i++) {
      words[i] = Varints.read(input);
    }
  }
}
