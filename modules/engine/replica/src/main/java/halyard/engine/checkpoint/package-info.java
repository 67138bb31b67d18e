/** Stores the matched state. It runs on the matcher's thread. */
package halyard.engine.checkpoint;
