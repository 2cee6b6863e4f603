package dev.genlock.aggregate;

import dev.genlock.core.definition.AggregateFunction;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;

/**
 * {@code first}, {@code last}, {@code last_n} and {@code last_distinct}: copies of the events that
 * the result consists of, in its order.
 */
final class ListState extends State {
  private final boolean isOldestFirst;
  private final boolean isDistinct;

  /** Elements from {@code size} on are null or free for reuse. */
  private final Event[] events;

  private int size;

  ListState(Accumulator accumulator) {
    super(accumulator);
    isOldestFirst = accumulator.function == AggregateFunction.FIRST;
    isDistinct = accumulator.function == AggregateFunction.LAST_DISTINCT;
    events = new Event[accumulator.limit];
  }

  @Override
  void clearInputs() {
    size = 0;
  }

  @Override
  void addInput(Event event) {
    int index = findInsertionIndex(event);
    if (index == events.length) {
      return;
    }
    int replacedIndex = isDistinct ? findInput(event.input) : size;
    if (replacedIndex < index) {
      return;
    }
    if (replacedIndex == events.length) {
      replacedIndex--;
    } else if (replacedIndex == size) {
      appendElement();
    }
    Event copy = events[replacedIndex];
    if (replacedIndex > index) {
      System.arraycopy(events, index, events, index + 1, replacedIndex - index);
      events[index] = copy;
    }
    copy.copyIdentityFrom(event);
    copy.input.copyFrom(event.input);
  }

  @Override
  boolean subtractInput(Event event) {
    int index = findInsertionIndex(event);
    return index == 0 || events[index - 1].compareOrder(event) != 0;
  }

  int getSize() {
    return size;
  }

  @Override
  void mergeInputs(State source, long tileIndex) {
    ListState list = (ListState) source;
    for (int i = 0; i < list.size; i++) {
      addInput(list.events[i]);
    }
  }

  @Override
  void finishInputs(long readMicros, AggregateResult result) {
    finishFrom(Long.MIN_VALUE, result);
  }

  /** Computes {@code result} from the events dated at or after {@code startMicros}. */
  void finishFrom(long startMicros, AggregateResult result) {
    result.setEmptyList();
    for (int i = 0; i < size && events[i].timeMicros >= startMicros; i++) {
      result.appendValue(events[i].input);
    }
    if (result.getValueCount() == 0 && !accumulator.function.returnsList()) {
      result.setNull();
    }
  }

  @Override
  void writeInputs(ByteArrayOutputStream output) {
    Varints.write(output, size);
    for (int i = 0; i < size; i++) {
      Varints.write(output, events[i].timeMicros);
      events[i].id.writeTo(output);
      events[i].input.writeTo(output);
    }
  }

  @Override
  void readInputs(ByteBuffer input, long tileIndex) {
    for (int count = Varints.readCount(input, events.length); count > 0; count--) {
      Event event = appendElement();
      event.timeMicros = Varints.read(input);
      event.id.readFrom(input);
      event.input.readFrom(input);
    }
  }

  private Event appendElement() {
    if (events[size] == null) {
      events[size] = new Event();
    }
    return events[size++];
  }

  /** Returns the index of the first element that {@code event} precedes, or {@code size}. */
  private int findInsertionIndex(Event event) {
    if (size == 0 || !precedes(event, events[size - 1])) {
      return size;
    }
    int index = 0;
    while (!precedes(event, events[index])) {
      index++;
    }
    return index;
  }

  private boolean precedes(Event event, Event other) {
    int order = event.compareOrder(other);
    return isOldestFirst ? order < 0 : order > 0;
  }

  /** Returns the index of the element with {@code input}, or {@code size}. */
  private int findInput(Value input) {
    int index = 0;
    while (index < size && events[index].input.compareTo(input) != 0) {
      index++;
    }
    return index;
  }
}
