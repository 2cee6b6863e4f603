package dev.genlock.store.fuzz;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import dev.genlock.core.definition.DefinitionLookup;
import dev.genlock.core.definition.DefinitionParser;
import dev.genlock.core.definition.ResolvedDefinitions;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.manifest.ManifestBuilder;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.SourceRowEncoder;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.serving.ClientFrames;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.serving.RouteKey;
import dev.genlock.protocol.transport.FrameType;
import dev.genlock.store.replication.PeerFrames;
import dev.genlock.transform.TransformEvaluator;
import dev.genlock.transform.ViewTransform;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Passes bytes to the decoders of frames and rows; the first byte selects one. A client's input
 * must be decoded or refused with a GenlockException. {@code tools/fuzz} runs this under Jazzer.
 */
public final class DecoderFuzzTarget {
  private static final ResolvedDefinitions DEFINITIONS =
      DefinitionParser.parse(
              "fuzz.yaml",
              """
              entities:
                - {name: shop, key: shop_id, type: string}
                - {name: item, key: item_id, type: int64}
              sources:
                - name: sales
                  entities: [shop, item]
                  timestamp_field: event_time
                  max_lag: never
                  columns:
                    - {name: open, type: bool}
                    - {name: count, type: int32}
                    - {name: price, type: float64}
                    - {name: label, type: string}
                    - {name: image, type: bytes}
                    - {name: sold, type: timestamp}
                    - {name: tags, type: list<string>}
                    - {name: embedding, type: list<float32>}
              views:
                - name: totals
                  source: sales
                  max_staleness: never
                  features:
                    - {name: total, type: float64, expression: "price * double(count)"}
                    - {name: title, type: string, expression: "label + tags[0]"}
                    - {name: sold, type: timestamp}
                    - {name: embedding, type: list<float32>}
              """)
          .resolve(DefinitionLookup.EMPTY);
  private static final SourceDefinition SOURCE = DEFINITIONS.sources().getFirst();
  private static final RowLayout SOURCE_LAYOUT = RowLayout.of(SOURCE);
  private static final RowLayout VIEW_LAYOUT = RowLayout.of(DEFINITIONS.views().getFirst());
  private static final KeyCodec KEYS = KeyCodec.of(SOURCE.entities());
  private static final TransformEvaluator EVALUATOR =
      ViewTransform.compile(DEFINITIONS.views().getFirst()).createEvaluator();

  private DecoderFuzzTarget() {}

  /** Writes the valid inputs to the corpus directory {@code arguments[0]}. */
  public static void main(String[] arguments) throws IOException {
    List<byte[]> inputs = createValidInputs();
    for (int i = 0; i < inputs.size(); i++) {
      Files.write(Path.of(arguments[0], "valid-" + i), inputs.get(i));
    }
  }

  public static void fuzzerTestOneInput(byte[] input) {
    isAccepted(input);
  }

  static boolean isAccepted(byte[] input) {
    if (input.length < 2) {
      return false;
    }
    byte[] bytes = Arrays.copyOfRange(input, 1, input.length);
    try {
      switch (input[0] & 3) {
        case 0 -> ClientFrames.decodeRequest(bytes, 0, bytes.length);
        case 1 -> AdminCodec.decodeRequest(bytes);
        case 2 -> decodeRows(bytes);
        default -> decodePeerFrame(bytes);
      }
      return true;
    } catch (GenlockException e) {
      return false;
    }
  }

  /** Whatever passes validation must be readable, and must transform into a valid row. */
  private static void decodeRows(byte[] block) {
    for (RowBlockReader rows = new RowBlockReader(block); rows.next(); ) {
      int keyOffset = rows.getKeyOffset();
      List<Object> key = KEYS.decode(block, keyOffset, rows.getKeyLength());
      int offset = rows.getRowOffset();
      SOURCE_LAYOUT.validate(block, offset, rows.getRowLength());
      try {
        assertArrayEquals(
            Arrays.copyOfRange(block, keyOffset, keyOffset + rows.getKeyLength()),
            KEYS.encodeParts(key.toArray()));
        if (rows.getRowLength() >= SOURCE_LAYOUT.getFixedSize()) {
          for (int column = 0; column < SOURCE_LAYOUT.getColumnCount(); column++) {
            SOURCE_LAYOUT.getValue(block, offset, column);
          }
          int length = EVALUATOR.apply(block, offset, rows.getRowLength());
          VIEW_LAYOUT.validate(EVALUATOR.getOutput(), 0, length);
        }
      } catch (GenlockException e) {
        throw new AssertionError("a validated row was refused later", e);
      }
    }
  }

  /** On the peer port any RuntimeException closes the connection. */
  private static void decodePeerFrame(byte[] frame) {
    try {
      PeerFrames.formatFrame(frame);
    } catch (BufferUnderflowException | IndexOutOfBoundsException | IllegalArgumentException e) {
      throw GenlockException.invalidArgument(e.toString());
    }
  }

  static List<byte[]> createValidInputs() {
    Map<String, Object> row = new HashMap<>();
    row.putAll(Map.of("shop_id", "north", "item_id", 7L, "event_time", Instant.EPOCH));
    row.putAll(Map.of("open", true, "count", 3, "price", 2.5, "label", "café"));
    row.putAll(Map.of("image", new byte[] {1, 2}, "sold", Instant.EPOCH));
    row.putAll(Map.of("tags", List.of("a", "bc"), "embedding", List.of(1f, 2f)));
    RowBlockWriter block = new RowBlockWriter();
    new SourceRowEncoder(SOURCE).appendTo(block, 1, row, 0);
    List<byte[]> inputs = new ArrayList<>(List.of(addSelector(2, block.toByteArray())));
    for (ClientRequest.Body body :
        List.of(
            new ClientRequest.ResolveRoutes(List.of(new RouteKey("eta", "id")), 3),
            new ClientRequest.Scan(1, 2, new ClientRequest.ScanCursor(3, 4)),
            new ClientRequest.Write(
                1,
                2,
                0,
                ClientRequest.WriteKind.SESSION,
                new ClientRequest.Writer("w", 1),
                true,
                new byte[9]))) {
      inputs.add(addSelector(0, ClientFrames.encodeRequest(new ClientRequest(1, body))));
    }
    for (AdminRequest<?> request :
        List.of(
            new AdminRequest.Admit(Map.of("eta", "id"), 0.5),
            new AdminRequest.SealLoad("sales", 1, 2, 2, Instant.EPOCH, null, true),
            new AdminRequest.ImportManifest(
                ManifestBuilder.build(
                    List.of("totals@1:*"), _ -> DEFINITIONS.views().getFirst(), false)))) {
      inputs.add(addSelector(1, AdminCodec.encodeRequest(request, AdminOptions.DEFAULT)));
    }
    ByteBuffer peerFrame = ByteBuffer.allocate(85).order(ByteOrder.LITTLE_ENDIAN);
    peerFrame.put(FrameType.REPLICATION).putInt(1).put("c".getBytes(StandardCharsets.UTF_8));
    // The sender, three timestamps, and an append without entries.
    peerFrame.putInt(1).put((byte) 'n').putLong(1).put(new byte[3 * Long.BYTES]).put((byte) 1);
    inputs.add(addSelector(3, peerFrame.array()));
    return inputs;
  }

  private static byte[] addSelector(int selector, byte[] bytes) {
    return ByteBuffer.allocate(1 + bytes.length).put((byte) selector).put(bytes).array();
  }
}
