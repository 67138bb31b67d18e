/** Remembers who a session is and how far it has read, since a stock initiator has no cursors. */
package halyard.fix.resume;
