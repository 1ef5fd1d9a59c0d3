package org.chainmail.lab.bench.worker;

import org.chainmail.client.Message;
import org.chainmail.lab.bench.preload.Stamp;

/** A message that held the bytes which its stamp calls for. */
record Shown(Message message, Stamp stamp, long place) {}
