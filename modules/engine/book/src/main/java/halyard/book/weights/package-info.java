/** What the sequencer reads to bound the work that an action may set off. */
package halyard.book.weights;
