package org.chainmail.protocol.evidence;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Purpose;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Signer;

/** Streams a file that {@link Audit} checks offline: every entry from 0 through a receipt. */
public final class ExportWriter {
  private final MessageDigest written = Hash.newSha256();
  private final DataOutputStream out;
  private final Signer exporter;

  public ExportWriter(Receipt receipt, Signer exporter, OutputStream target) throws IOException {
    this.exporter = exporter;
    out = new DataOutputStream(new DigestOutputStream(target, written));
    out.write(ExportReader.MAGIC);
    SignedHead head = SignedHead.sign(receipt, exporter);
    writeBlock(head.write(new Encoder().u8(ExportReader.VERSION)).toBytes());
  }

  public void add(Entry entry, Disclosure disclosure) throws IOException {
    writeBlock(entry.encode());
    writeBlock(disclosure.encode());
  }

  /** Signs all that was written. Flushes the stream and leaves it open. */
  public void finish() throws IOException {
    writeBlock(exporter.sign(Purpose.EXPORT, Hash.of(written.digest())));
    out.flush();
  }

  private void writeBlock(byte[] block) throws IOException {
    out.writeInt(block.length);
    out.write(block);
  }
}
