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
    this.exporter = exporter;
    extract = extent.isPresent();
    out = new DataOutputStream(new DigestOutputStream(target, written));
    out.write(ExportReader.MAGIC);
    SignedHead head = SignedHead.sign(receipt, exporter);
    Encoder opening =
        head.write(new Encoder().u8(extract ? ExportReader.EXTRACT_VERSION : ExportReader.VERSION));
    extent.ifPresent(it -> it.write(opening));
    writeBlock(opening.toBytes());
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
