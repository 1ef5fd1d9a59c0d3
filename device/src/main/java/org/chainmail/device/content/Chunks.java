package org.chainmail.device.content;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Payload;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.OutgoingFile;
import org.chainmail.device.host.Callback;
import org.chainmail.device.link.CallerRequests;
import org.chainmail.device.link.NotFound;
import org.chainmail.device.step.Steps;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.MalformedException;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.GetChunk;
import org.chainmail.wire.relay.PutChunk;
import org.chainmail.wire.relay.RelayFrame;

/**
 * The pieces of one conversation's files, which the relay keeps under their SHA-256. They move one
 * at a time: chat shares the connection, and waits behind one chunk at most.
 *
 * @param newest the part in which a message lands now, which differs after a restore
 * @param others every other part, since a message may name a file that was uploaded to any
 */
public record Chunks(
    ConversationId id,
    ConversationId newest,
    List<ConversationId> others,
    Steps steps,
    CallerRequests requests,
    KeptChunks kept) {
  public static void requireValid(byte[] data) {
    MalformedException.requireAtMost(data.length, Limits.CHUNK_BYTES, "a chunk's size in bytes");
  }

  /** An attachment is cited however its message is sent, or the relay would discard it. */
  public static List<Hash> citedBy(Payload payload, SendOptions options) {
    List<Hash> attached = Content.chunksIn(payload);
    return attached.isEmpty()
        ? options.chunks()
        : Stream.concat(attached.stream(), options.chunks().stream()).distinct().toList();
  }

  public static DeviceFrame.Builder putting(ConversationId id, byte[] data, boolean draft) {
    return DeviceFrame.newBuilder()
        .setPutChunk(
            PutChunk.newBuilder()
                .setConversation(Protos.bytes(id))
                .setData(ByteString.copyFrom(data))
                .setDraft(draft));
  }

  public static DeviceFrame.Builder getting(ConversationId id, Hash digest) {
    return DeviceFrame.newBuilder()
        .setGetChunk(
            GetChunk.newBuilder()
                .setConversation(Protos.bytes(id))
                .setDigest(Protos.bytes(digest)));
  }

  public void put(byte[] data, boolean draft, Callback<Hash> result) {
    put(requests, data, draft, result);
  }

  private void put(CallerRequests asker, byte[] data, boolean draft, Callback<Hash> result) {
    Hash digest = Hash.digest(data);
    asker.ask(
        newest.shard(),
        putting(newest, data, draft),
        RelayFrame.KindCase.DONE,
        _ -> Optional.of(digest),
        result.after(
            _ -> {
              kept.onSent(newest, digest, data, steps.wallMillis());
              result.accept(digest);
            }));
  }

  public void get(Hash digest, Callback<byte[]> result) {
    get(id, others.iterator(), digest, result);
  }

  private void get(
      ConversationId part, Iterator<ConversationId> rest, Hash digest, Callback<byte[]> result) {
    get(
        part,
        digest,
        rest.hasNext()
            ? Callback.of(result::accept, why -> get(rest.next(), rest, digest, after(why, result)))
            : result);
  }

  /** A part that could not be asked may hold the chunk, whatever the others say. */
  private static Callback<byte[]> after(ChainmailException failure, Callback<byte[]> result) {
    return failure instanceof NotFound
        ? result
        : Callback.of(result::accept, _ -> result.fail(failure));
  }

  private void get(ConversationId id, Hash digest, Callback<byte[]> result) {
    requests.ask(
        id.shard(),
        getting(id, digest),
        RelayFrame.KindCase.CHUNK,
        reply ->
            Optional.of(reply.getChunk().getData().toByteArray())
                .filter(data -> Hash.digest(data).equals(digest)),
        result.after(
            data -> {
              kept.onFetched(id, digest, data);
              result.accept(data);
            }));
  }

  public void upload(OutgoingFile file, Callback<Attachment> result) {
    upload(file, _ -> {}, result);
  }

  /** {@code onSaved} hears the size of each chunk as the relay takes it. */
  public void upload(OutgoingFile file, IntConsumer onSaved, Callback<Attachment> result) {
    upload(
        file.urgent() ? requests.inAHurry() : requests,
        new Attachment.Upload(file, steps.secrets()),
        onSaved,
        result);
  }

  private void upload(
      CallerRequests asker,
      Attachment.Upload upload,
      IntConsumer onSaved,
      Callback<Attachment> result) {
    Optional<Attachment> whole = upload.result();
    if (whole.isPresent()) {
      result.accept(whole.get());
    } else if (result.isCancelled()) {
      result.fail("the upload was cancelled");
    } else {
      byte[] chunk = upload.nextChunk(steps.secrets());
      put(
          asker,
          chunk,
          /* draft= */ true,
          result.after(
              digest -> {
                upload.onSaved(digest);
                onSaved.accept(chunk.length);
                upload(asker, upload, onSaved, result);
              }));
    }
  }

  public void download(Attachment file, Callback<byte[]> result) {
    download(file, 0, new ByteArrayOutputStream(file.size()), result);
  }

  private void download(
      Attachment file, int next, ByteArrayOutputStream got, Callback<byte[]> result) {
    if (next == file.pieces()) {
      result.accept(got.toByteArray());
    } else {
      piece(
          file,
          next,
          result.after(
              piece -> {
                got.writeBytes(piece);
                download(file, next + 1, got, result);
              }));
    }
  }

  public void piece(Attachment file, int number, Callback<byte[]> result) {
    get(
        file.chunks().get(number),
        result.after(
            box ->
                file.open(number, box)
                    .ifPresentOrElse(
                        result::accept,
                        () -> result.fail("the file was damaged when it was sent"))));
  }
}
