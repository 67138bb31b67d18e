/** Copies checkpoints and history between peers. It runs on the matcher's thread. */
package halyard.engine.catchup;
