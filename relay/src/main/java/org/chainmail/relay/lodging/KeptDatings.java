package org.chainmail.relay.lodging;

import com.google.common.io.BaseEncoding;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Hash;
import org.chainmail.storage.Folder;
import org.chainmail.wire.witness.KeptDating;

/** Signed datings of revocations, a file each, for a witness that lacks its own. Thread-safe. */
final class KeptDatings {
  private final Folder folder;
  private final NavigableSet<String> names;

  KeptDatings(Folder folder) {
    this.folder = folder;
    names = new TreeSet<>(folder.names());
  }

  synchronized void keep(KeptDating copy) throws InvalidProtocolBufferException {
    byte[] bytes = copy.toByteArray();
    Hash device = Protos.hash(KeptDating.Claims.parseFrom(copy.getClaims()).getDevice());
    String name = nameOf(device, bytes);
    if (names.add(name)) {
      try (Folder.File file = folder.create(name)) {
        file.append(ByteBuffer.wrap(bytes));
        file.sync();
      }
      folder.syncNames();
    }
  }

  /** A damaged file is passed over, since the other nodes keep the same. */
  synchronized List<KeptDating> of(Hash device) throws InvalidProtocolBufferException {
    List<KeptDating> copies = new ArrayList<>();
    for (String name : names.subSet(hex(device) + "-", hex(device) + ".")) {
      try (Folder.File file = folder.open(name)) {
        ByteBuffer read = file.read(0, Math.toIntExact(file.size()));
        byte[] bytes = new byte[read.remaining()];
        read.get(bytes);
        if (name.equals(nameOf(device, bytes))) {
          copies.add(KeptDating.parseFrom(bytes));
        }
      }
    }
    return copies;
  }

  private static String nameOf(Hash device, byte[] contents) {
    return hex(device) + "-" + hex(Hash.digest(contents));
  }

  private static String hex(Hash hash) {
    return BaseEncoding.base16().lowerCase().encode(hash.bytes());
  }
}
