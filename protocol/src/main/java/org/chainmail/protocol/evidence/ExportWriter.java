package org.chainmail.protocol.evidence;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.List;
import java.util.Optional;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Purpose;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Signer;

/** Streams a file that {@link Audit} checks offline: a whole history, or an extract. */
public final class ExportWriter {
  private final MessageDigest written = Hash.newSha256();
  private final DataOutputStream out;
  private final Signer exporter;
  private final boolean extract;

  public ExportWriter(Receipt receipt, Signer exporter, OutputStream target) throws IOException {
    this(receipt, Optional.empty(), exporter, target);
  }

  public ExportWriter(
      Receipt receipt, Optional<Extent> extent, Signer exporter, OutputStream target)
      throws IOException {
    this(extent.isPresent(), exporter, target);
    Encoder opening = opening(extent.map(Extent::version).orElse(ExportReader.VERSION), receipt);
    extent.ifPresent(it -> it.write(opening));
    writeBlock(opening.toBytes());
  }

  private ExportWriter(boolean extract, Signer exporter, OutputStream target) throws IOException {
    this.exporter = exporter;
    this.extract = extract;
    out = new DataOutputStream(new DigestOutputStream(target, written));
    out.write(ExportReader.MAGIC);
  }

  /** For a history that restores may have divided. Each part starts with {@link #beginPart}. */
  public static ExportWriter inParts(Signer exporter, OutputStream target) throws IOException {
    return new ExportWriter(false, exporter, target);
  }

  /** {@code continued} says that its successor will follow it. */
  public void beginPart(Receipt receipt, boolean continued) throws IOException {
    writeBlock(
        opening(continued ? ExportReader.CONTINUED_VERSION : ExportReader.VERSION, receipt)
            .toBytes());
  }

  private Encoder opening(int version, Receipt receipt) {
    return SignedHead.sign(receipt, exporter).write(new Encoder().u8(version));
  }

  public void add(Entry entry, Disclosure disclosure) throws IOException {
    add(entry, disclosure, List.of());
  }

  /** Only an extract takes the chunks of a message's file, as the relay stores them. */
  public void add(Entry entry, Disclosure disclosure, List<byte[]> chunks) throws IOException {
    writeBlock(entry.encode());
    writeBlock(disclosure.encode());
    if (extract) {
      out.writeInt(chunks.size());
      for (byte[] chunk : chunks) {
        writeBlock(chunk);
      }
    }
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
