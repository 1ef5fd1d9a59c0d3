package org.chainmail.authority.group;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.chainmail.authority.hosts.Holding;
import org.chainmail.authority.hosts.HostReply;
import org.chainmail.authority.hosts.HostRequest;
import org.chainmail.authority.hosts.Minute;
import org.chainmail.authority.hosts.NoteEdit;
import org.chainmail.authority.notes.FolderNotebook;
import org.chainmail.authority.notes.MemoryNotebook;
import org.chainmail.authority.notes.Notebook;
import org.chainmail.authority.notes.Notes;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.directory.DirectoryLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings into the log what the hosts' folders hold and it lacks: everything, when the hosts are
 * first joined, and after a restore whatever longer directory the operator has copied in.
 */
final class Founding {
  private static final Logger LOG = LoggerFactory.getLogger(Founding.class);
  private static final int NOTES_AT_ONCE = 4000;

  private final HostList hosts;
  private final Seat seat;
  private final FolderNotebook folder;

  Founding(HostList hosts, Seat seat, FolderNotebook folder) {
    this.hosts = hosts;
    this.seat = seat;
    this.folder = folder;
  }

  /** For a leader, before it signs anything. */
  void complete(Term term, Minutes minutes, Peers peers) throws IOException, InterruptedException {
    Map<String, Holding> holdings = new TreeMap<>();
    for (String host : hosts.names()) {
      if (!minutes.isFounded() || host.equals(hosts.self()) || peers.linked().contains(host)) {
        holdings.put(
            host, ask(term, peers, host, HostRequest.newBuilder().setHolding(true)).getHolding());
      }
    }
    String fullest =
        Collections.max(
                holdings.entrySet(),
                Map.Entry.comparingByValue(Comparator.comparingLong(Holding::getDirectoryBytes)))
            .getKey();
    while (true) {
      HostRequest.Builder next =
          HostRequest.newBuilder().setRecordsAfter(Minutes.place(minutes.end()));
      Minute records = ask(term, peers, fullest, next).getMinute();
      if (records.getRecordsCount() == 0) {
        break;
      }
      term.commit(records);
    }
    if (minutes.isEmpty()) {
      throw Peers.unavailable(
          "no host has a directory: copy the largest that any server has to one of them");
    }
    if (!minutes.isFounded()) {
      List<JoinedNotes.Held> held = new ArrayList<>();
      for (Map.Entry<String, Holding> host : holdings.entrySet()) {
        held.add(
            new JoinedNotes.Held(
                host.getValue().getDirectoryBytes(), notesOf(term, peers, host.getKey())));
      }
      for (List<NoteEdit> some : Lists.partition(JoinedNotes.of(held), NOTES_AT_ONCE)) {
        term.commit(Minute.newBuilder().addAllNotes(some).build());
      }
      term.commit(Minute.newBuilder().setFounds(true).build());
      LOG.info("The hosts are joined, and go on from the directory of {}", fullest);
    }
  }

  private List<NoteEdit> notesOf(Term term, Peers peers, String host)
      throws IOException, InterruptedException {
    List<NoteEdit> all = new ArrayList<>();
    for (int from = 0; all.size() == from; from += NOTES_AT_ONCE) {
      all.addAll(
          ask(term, peers, host, HostRequest.newBuilder().setNotesFrom(from))
              .getMinute()
              .getNotesList());
    }
    return all;
  }

  HostReply answer(HostRequest request) throws IOException {
    HostReply.Builder reply = HostReply.newBuilder();
    DirectoryLog log = seat.log();
    if (request.hasRecordsAfter()) {
      DirectoryLog.Position from = Minutes.position(request.getRecordsAfter());
      Minute.Builder records = Minute.newBuilder();
      if (log.passesThrough(from)) {
        log.read(from, Term.COMMAND_BYTES, (record, _) -> records.addRecords(Protos.bytes(record)));
      }
      reply.setMinute(records);
    } else if (request.hasNotesFrom()) {
      reply.setMinute(
          Minute.newBuilder()
              .addAllNotes(
                  storedNotes().stream()
                      .skip(request.getNotesFrom())
                      .limit(NOTES_AT_ONCE)
                      .toList()));
    } else {
      reply.setHolding(
          Holding.newBuilder()
              .setDirectoryBytes(log.end().offset())
              .setNotes(storedNotes().size()));
    }
    return reply.build();
  }

  List<NoteEdit> storedNotes() throws IOException {
    return MemoryNotebook.contentsOf(folder, folder.kinds());
  }

  /** So that the folder can be backed up, or opened by itself, as that of a single host can. */
  void storeNotes(MemoryNotebook committed) throws IOException {
    for (String kind : Sets.union(committed.kinds(), Set.copyOf(folder.kinds()))) {
      if (kind.startsWith(Notebook.PASSING)) {
        continue;
      }
      Notes stored = folder.notes(kind);
      Map<Hash, ByteString> wanted = committed.notes(kind).all();
      for (Map.Entry<Hash, ByteString> note : wanted.entrySet()) {
        if (!note.getValue().equals(stored.all().get(note.getKey()))) {
          stored.put(note.getKey(), note.getValue());
        }
      }
      for (Hash gone : Sets.difference(stored.all().keySet(), wanted.keySet())) {
        stored.remove(gone);
      }
    }
    folder.sync();
  }

  private HostReply ask(Term term, Peers peers, String host, HostRequest.Builder request)
      throws IOException, InterruptedException {
    return host.equals(hosts.self())
        ? answer(request.build())
        : term.await(peers.call(host, request));
  }
}
