package org.chainmail.authority.push;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.chainmail.authority.notes.Notes;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.MalformedException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads notes that devices can state again, so that a damaged one need not stop the authority. */
record SoundNotes<T>(String kind, Notes notes, Reader<T> reader) {
  private static final Logger LOG = LoggerFactory.getLogger(SoundNotes.class);

  interface Reader<T> {
    T read(ByteString note) throws InvalidProtocolBufferException;
  }

  List<T> all() throws IOException {
    List<T> sound = new ArrayList<>();
    for (Hash key : List.copyOf(notes.all().keySet())) {
      get(key).ifPresent(sound::add);
    }
    return sound;
  }

  Optional<T> get(Hash key) throws IOException {
    ByteString note = notes.all().get(key);
    try {
      return note == null ? Optional.empty() : Optional.of(reader.read(note));
    } catch (InvalidProtocolBufferException | MalformedException e) {
      LOG.error(
          "The note {}/{} in the authority's folder is damaged, and is dropped until a device states it again. Check the disk. ({})",
          kind,
          key,
          e.getMessage());
      notes.remove(key);
      return Optional.empty();
    }
  }
}
