package org.chainmail.authority.group;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.common.base.Defaults;
import com.google.common.reflect.Reflection;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import org.chainmail.authority.hosts.HostReply;
import org.chainmail.authority.hosts.HostRequest;
import org.chainmail.consensus.Cluster;
import org.junit.jupiter.api.Test;

class PeersTest {
  @Test
  void aCallFailsIfItsHostIsLinkedAndNeverAnswers() {
    Cluster deaf =
        Reflection.newProxy(
            Cluster.class, (_, method, _) -> Defaults.defaultValue(method.getReturnType()));
    Peers peers = new Peers(deaf, Runnable::run, (_, _) -> HostReply.getDefaultInstance());
    peers.onLinkUp("b");

    var call = peers.call("b", HostRequest.newBuilder().setHolding(true), Duration.ofMillis(10));

    assertThatExceptionOfType(ExecutionException.class)
        .isThrownBy(() -> call.get(60, SECONDS))
        .extracting(Peers::describe)
        .isEqualTo("no answer came in time");
  }
}
