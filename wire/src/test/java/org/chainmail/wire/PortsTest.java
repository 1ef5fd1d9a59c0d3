package org.chainmail.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.SocketException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PortsTest {
  @Test
  void noPortIsGivenTwiceThoughNobodyListensOnAny() {
    int block = Ports.freeBlock(60);
    Stream<Integer> singles = Stream.generate(Ports::free).limit(60);
    assertThat(Stream.concat(IntStream.range(block, block + 60).boxed(), singles))
        .doesNotHaveDuplicates()
        .allMatch(port -> Ports.areFree(port, 1));
  }

  @Test
  void everySinglePortIsFreeForUdpToo() throws SocketException {
    for (int i = 0; i < 60; i++) {
      int port = Ports.free();
      try (DatagramSocket socket = new DatagramSocket(port, InetAddress.getLoopbackAddress())) {
        assertThat(socket.getLocalPort()).isEqualTo(port);
      }
    }
  }

  @Test
  void askingForMoreThanThereAreIsAnError() {
    assertThatThrownBy(() -> Ports.freeBlock(20_000)).hasMessage("Found no 20000 free ports.");
  }
}
