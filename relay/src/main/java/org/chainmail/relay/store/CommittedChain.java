package org.chainmail.relay.store;

import org.chainmail.protocol.ChainState;

/** A conversation as committed. Its state is empty if it does not exist. */
public record CommittedChain(ChainState state, boolean frozen, boolean keysWanted) {}
