package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.protocol.Kind.MESSAGE;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.chainmail.client.Device;
import org.chainmail.client.Payload;
import org.chainmail.client.SendId;
import org.chainmail.client.content.Exports;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.crypto.MessageBody;
import org.chainmail.client.primitives.Aead;
import org.chainmail.client.primitives.Entropy;
import org.chainmail.device.roster.RosterHistory;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.Audit;
import org.chainmail.protocol.evidence.Disclosure;
import org.chainmail.protocol.evidence.Disclosure.Kind;
import org.junit.jupiter.api.Test;

class ExportTest extends Story {
  @Test
  void aJoinersExportHoldsTheWholeHistoryAndIsReadableOnlyWithItsKeys() throws IOException {
    saved(in(alice).remove(new UserId("nobody"))); // Starts a new epoch.
    fillPastTwoCheckpoints(alice);
    long head = say(alice, "stop dose").index();
    Device tablet = hospital.device("bob");
    awaitTexts(tablet, "stop dose");

    assertThat(auditedTexts(tablet, true, head)).startsWith("good morning").endsWith("stop dose");
    assertThat(auditedTexts(tablet, false, head)).isEmpty();
  }

  @Test
  void anExportWithKeysOpensNothingThatIsWrittenLater() throws IOException {
    writeInTheFirstFormat("written before the upgrade");
    List<Disclosure> disclosed = disclosures();
    long index = say(bob, "written after the export").index();
    Entry later = relay.trunk(ward).entryAt(index);

    assertThat(disclosed)
        .extracting(Disclosure::kind)
        .containsExactly(Kind.NOTHING, Kind.MESSAGE_KEY, Kind.PLAINTEXT);
    for (Disclosure disclosure : disclosed) {
      for (Kind kind : List.of(Kind.MESSAGE_KEY, Kind.EPOCH_KEY)) {
        assertThat(MessageBody.open(new Disclosure(kind, disclosure.bytes()), later)).isEmpty();
      }
    }
    assertThat(auditedTexts(bob, true, 3))
        .containsExactly("good morning", "written before the upgrade", "written after the export");
  }

  @Test
  void aBodyOfTheFirstFormatIsProvedOnceItsEpochHasClosed() throws IOException {
    writeInTheFirstFormat("written before the upgrade");
    saved(in(alice).remove(new UserId("nobody")));
    long head = say(alice, "stop dose").index();

    assertThat(disclosures().get(2).kind()).isEqualTo(Kind.EPOCH_KEY);
    assertThat(auditedTexts(alice, true, head))
        .containsExactly("good morning", "written before the upgrade", "stop dose");
  }

  @Test
  void anAuditorCanTellWhatAStolenDeviceWroteAfterItsRevocation() throws IOException {
    Theft theft = new Theft(hospital, hospital.credentialsOf(alice), alice, ward, bob);
    theft.sayAndAdmit("give dose", new UserId("mallory"));
    awaitTexts(bob, "give dose");
    say(bob, "that was not Alice");
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    Exports.write(bob, ward, false, file);

    RosterHistory roster = new RosterHistory(Access.NONE);
    Map<Long, Entry> entries = new HashMap<>();
    get(bob.audit())
        .check(
            new ByteArrayInputStream(file.toByteArray()),
            (head, entry, _) -> {
              roster.addVerified(entry, head);
              entries.put(head.index(), entry);
            });

    entries.entrySet().removeIf(each -> !roster.cutoffs().disowns(each.getValue(), each.getKey()));
    assertThat(entries).containsOnlyKeys(2L, 3L);
  }

  private void writeInTheFirstFormat(String text) throws IOException {
    Signer writer = hospital.enrol("bob", "bob").signer();
    Certificate device = writer.certificate();
    EpochKey key = get(in(alice).keys()).getFirst();
    byte[] id = SendId.random().bytes();
    byte[] context =
        Bytes.concat(
            "chainmail/1/sealed-message\0".getBytes(StandardCharsets.US_ASCII),
            ward.encode(),
            device.id().bytes(),
            id);
    byte[] plain = Payload.ofText(text).write(new Encoder().u8(1).u64(0).u64(1)).toBytes();
    byte[] box = Aead.seal(key.write(new Encoder()).toBytes(), context, plain, Entropy.SOURCE);
    Branch trunk = relay.trunk(ward);
    Entry entry =
        Entry.unsigned(trunk.state(), device, 1, MESSAGE, key.commitment(), Bytes.concat(id, box));
    relay.show(trunk.forcing(List.of(entry.signedAfter(trunk.state().head(), writer.key()))));
    awaitTexts(alice, text);
  }

  private List<Disclosure> disclosures() throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    Exports.write(alice, ward, true, file);
    List<Disclosure> found = new ArrayList<>();
    get(alice.audit())
        .check(new ByteArrayInputStream(file.toByteArray()), (_, _, each) -> found.add(each));
    return found;
  }

  private List<String> auditedTexts(Device device, boolean withKeys, long head) throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    Exports.write(device, ward, withKeys, file);
    List<String> texts = new ArrayList<>();
    Audit.Finding finding =
        new Audit(hospital.node().trust(), _ -> false)
            .check(
                new ByteArrayInputStream(file.toByteArray()),
                (_, entry, disclosure) ->
                    MessageBody.open(disclosure, entry)
                        .flatMap(letter -> letter.payload().text())
                        .ifPresent(texts::add));
    assertThat(((Audit.SoundExport) finding).state().head().index()).isEqualTo(head);
    return texts;
  }
}
