package org.chainmail.client.content;

import org.chainmail.client.Payload;
import org.chainmail.client.SendOptions;

/**
 * A conversation, as far as content needs one. The types are those of its results: a send, an
 * upload and a download.
 */
public interface Carrier<S, U, D> {
  S send(Payload payload, SendOptions options);

  /** See {@link Attachment#upload}. */
  U upload(OutgoingFile file);

  /** See {@link Attachment#download}. */
  D download(Attachment file);

  /** See {@link Attachment#piece}. */
  D piece(Attachment file, int number);
}
