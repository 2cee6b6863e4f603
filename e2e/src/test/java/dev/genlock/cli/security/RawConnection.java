package dev.genlock.cli.security;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.Address;
import dev.genlock.protocol.security.ClientCredentials;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** A connection to a store node that sends frames which the client library would not. */
final class RawConnection implements AutoCloseable {
  private static final byte[] PREAMBLE = {'G', 'N', 'L', 'K', 4, 0, 0, 0, 3, 0, 0, 0};

  private final Socket tcp;
  private final Socket tls;
  private final DataInputStream input;

  RawConnection(Address address, ClientCredentials credentials) throws IOException {
    tcp = new Socket(address.host(), address.port());
    tcp.setTcpNoDelay(true);
    tcp.setSoTimeout(30_000);
    tls =
        credentials
            .createHttpsContext()
            .getSocketFactory()
            .createSocket(tcp, address.host(), address.port(), true);
    input = new DataInputStream(tls.getInputStream());
    byte[] token = credentials.getToken().getBytes(US_ASCII);
    tls.getOutputStream()
        .write(
            allocate(Short.BYTES + token.length + PREAMBLE.length)
                .putShort((short) token.length)
                .put(token)
                .put(PREAMBLE)
                .array());
    assertThat(input.readShort()).as("the length of the refusal").isZero();
    assertThat(input.readNBytes(PREAMBLE.length)).isEqualTo(PREAMBLE);
  }

  void sendBytes(int announcedLength, byte[] bytes) throws IOException {
    tls.getOutputStream()
        .write(allocate(bytes.length + 4).putInt(announcedLength).put(bytes).array());
  }

  /** Sends one frame and returns the next one received. */
  byte[] call(byte[] frame) throws IOException {
    sendBytes(frame.length, frame);
    return input.readNBytes(Integer.reverseBytes(input.readInt()));
  }

  private static ByteBuffer allocate(int capacity) {
    return ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
  }

  @Override
  public void close() {
    try {
      tcp.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
