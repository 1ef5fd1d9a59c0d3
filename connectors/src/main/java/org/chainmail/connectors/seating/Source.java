package org.chainmail.connectors.seating;

import java.io.IOException;
import java.util.List;

/** What says who is to be in which ward. It is never the relay. */
public interface Source {
  /** May give the very list that it last did, if nothing has changed. */
  List<WantedWard> read() throws IOException, InterruptedException;
}
