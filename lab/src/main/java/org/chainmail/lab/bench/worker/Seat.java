package org.chainmail.lab.bench.worker;

/** A user's place in a conversation, whether or not they hold it now. */
record Seat(int conversation, int user) {}
