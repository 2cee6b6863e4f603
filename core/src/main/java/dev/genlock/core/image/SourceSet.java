package dev.genlock.core.image;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An immutable set of source generation ids, or {@link #ALL}. */
public final class SourceSet {
  /** Every source, including those that do not exist yet. */
  public static final SourceSet ALL = new SourceSet(null);

  /** Ascending and positive, or null for {@link #ALL}. */
  private final int @Nullable [] ids;

  private SourceSet(int @Nullable [] ids) {
    this.ids = ids;
  }

  public static SourceSet of(IntStream ids) {
    return new SourceSet(ids.sorted().distinct().toArray());
  }

  public boolean isAll() {
    return ids == null;
  }

  public boolean contains(int sourceId) {
    return ids == null || Arrays.binarySearch(ids, sourceId) >= 0;
  }

  public boolean containsAll(SourceSet other) {
    return ids == null || (other.ids != null && Arrays.stream(other.ids).allMatch(this::contains));
  }

  public SourceSet intersect(SourceSet other) {
    return ids == null ? other : of(Arrays.stream(ids).filter(other::contains));
  }

  public SourceSet unite(SourceSet other) {
    return ids == null || other.ids == null
        ? ALL
        : of(IntStream.concat(Arrays.stream(ids), Arrays.stream(other.ids)));
  }

  /** Returns the differences between successive ids in LEB128, or one zero for {@link #ALL}. */
  @JsonValue
  public byte[] encode() {
    if (ids == null) {
      return new byte[1];
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream(ids.length);
    for (int index = 0; index < ids.length; index++) {
      int difference = ids[index] - (index == 0 ? 0 : ids[index - 1]);
      for (; difference > 0x7F; difference >>>= 7) {
        output.write(difference | 0x80);
      }
      output.write(difference);
    }
    return output.toByteArray();
  }

  @JsonCreator
  public static SourceSet decode(byte[] bytes) {
    if (bytes.length == 1 && bytes[0] == 0) {
      return ALL;
    }
    int[] ids = new int[bytes.length];
    int count = 0;
    int id = 0;
    int shift = 0;
    for (byte part : bytes) {
      id += (part & 0x7F) << shift;
      shift = part < 0 ? shift + 7 : 0;
      if (shift == 0) {
        ids[count++] = id;
      }
    }
    return new SourceSet(Arrays.copyOf(ids, count));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SourceSet set && Arrays.equals(ids, set.ids);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(ids);
  }

  @Override
  public String toString() {
    return ids == null ? "all" : Arrays.toString(ids);
  }
}
