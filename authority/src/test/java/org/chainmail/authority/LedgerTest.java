package org.chainmail.authority;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import org.chainmail.authority.Hospital.Keys;
import org.chainmail.authority.group.Peers;
import org.chainmail.authority.group.Scribe;
import org.chainmail.authority.notes.MemoryNotebook;
import org.chainmail.authority.notes.Notebook;
import org.chainmail.authority.notes.Notes;
import org.chainmail.frames.Protos;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Level;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.Feed;
import org.chainmail.wire.authority.Follow;
import org.chainmail.wire.directory.DirectoryLog;
import org.chainmail.wire.identity.Issuer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A leader's ledger, at the moments that real hosts pass through too quickly. */
class LedgerTest {
  private Authority authority;
  private volatile boolean deposed;

  /** Commits at once, until it has been deposed without knowing. */
  private final class Hasty implements Scribe {
    private final Notebook notebook = new MemoryNotebook();

    @Override
    public void write(List<byte[]> records) throws IOException {
      Ledger ledger = authority.ledger();
      for (byte[] record : deposed ? List.<byte[]>of() : records) {
        ledger.log.append(List.of(record));
        ledger.onAppended(record, ledger.log.end(), 0);
      }
    }

    @Override
    public void onceSafe(Runnable task) {
      if (!deposed) {
        task.run();
      }
    }

    @Override
    public void awaitSafe() throws Disconnect {
      if (deposed) {
        throw Peers.unavailable("deposed");
      }
    }

    @Override
    public Notes notes(String kind) throws IOException {
      return notebook.notes(kind);
    }
  }

  @BeforeEach
  void lead(@TempDir Path folder) throws IOException {
    authority = Authority.amongHosts(folder, Issuer.generate(), InstantSource.system());
    authority.takeOffice(new Hasty());
  }

  @AfterEach
  void close() throws IOException {
    authority.close();
  }

  @Test
  void aChangeThatCommitsBeforeItsWriterHasAppliedItCountsOnce() throws IOException {
    authority.raiseLevel(Level.TWO);

    assertThat(authority.directory().revocations(0)).hasSize(1);
    assertThat(authority.ledger().isAheadOfItsFile()).isFalse();
  }

  @Test
  void aLeaderThatDoesNotKnowItIsDeposedLetsNothingOut() throws Exception {
    Certificate phone =
        authority.certify(List.of(Keys.fresh().claims("alice", "Alice"))).getFirst();
    AuthorityConfig config = AuthorityConfig.local(List.of(Hospital.RELAY), List.of());
    DirectoryLog.Position start = DirectoryLog.start(authority.anchor());
    Follow mirror =
        Follow.newBuilder().setOffset(start.offset()).setHash(Protos.bytes(start.hash())).build();
    try (Office office = new Office(authority, config, List::of, Duration.ZERO, Fellows.NONE)) {
      Feed before = authority.ledger().feed(mirror, false, Duration.ofMillis(1));

      deposed = true;
      assertThatThrownBy(() -> office.answer(list(), new Caller(phone))).hasMessage("deposed");
      authority.revoke(phone.subject(), phone.id());

      assertThatThrownBy(() -> office.answer(list(), new Caller(phone)), "a refusal")
          .hasMessage("deposed");
      assertThat(authority.ledger().feed(mirror, false, Duration.ofMillis(1))).isEqualTo(before);
      assertThat(authority.ledger().isSurelyRevoked(phone.id())).isFalse();
    }
  }

  private static AuthorityRequest list() {
    return AuthorityRequest.newBuilder().setRevocationsFrom(0).build();
  }
}
