package org.chainmail.relay.store;

import java.util.List;
import org.chainmail.protocol.Entry;

/**
 * A run, and what the rules made of it after the head that it is signed for. A head stands for one
 * state, so the verdict holds wherever the compare-and-swap succeeds.
 */
public record JudgedRun(List<Entry> entries, Extension.Fits fits) {}
