/** What runs on a replica's sequencer thread: sockets, admission, the latest IDs and the journal. */
package halyard.engine.sequencer;
