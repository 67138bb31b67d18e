/** The resting orders as a whole: every change to them, and the views and surveys that follow those changes. */
package halyard.book.resting;
