package org.chainmail.wire.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.protocol.AuthorityKeys;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Legacy;
import org.chainmail.protocol.RootKey;
import org.chainmail.protocol.SigningKey;
import org.junit.jupiter.api.Test;

class SuccessionsTest implements FrameHandler {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final Connection link = Connection.over(channel, _ -> this);

  @Test
  void aClientKeepsAMutedLinkHoweverLateItsServerTakesUpTheKey() {
    SigningKey first = SigningKey.generate(Ed25519.fastest());
    SigningKey root = SigningKey.generate(Ed25519.fastest());
    SigningKey next = SigningKey.generate(Ed25519.fastest());
    AuthorityKeys keys = new AuthorityKeys(first.publicKey());
    Successions.closeAtNext(channel, keys);
    Successions.onlyMuteAtNext(link);

    keys.adopt(
        new Legacy.Draft(keys, next.publicKey())
            .sign(new byte[1], Head.ZERO, 1, RootKey.of(root).signedBy(first), root));
    passADay();

    assertThat(link.isMuted()).isTrue();
    assertThat(channel.isOpen()).isTrue();
  }

  @Test
  void aServerDoesNotSinceItMayBeAThiefs() {
    Successions.onlyMuteAtNext(link);

    Successions.drop(channel);
    assertThat(channel.isOpen()).isTrue();
    passADay();

    assertThat(channel.isOpen()).isFalse();
  }

  private void passADay() {
    channel.advanceTimeBy(1, TimeUnit.DAYS);
    channel.runPendingTasks();
  }

  @Override
  public void onFrame(ByteBuf frame) {}

  @Override
  public void onClose(Disconnect why) {}
}
