/** The public books and latest updates that one thread of a node keeps, and from which all its threads serve subscribers. */
package halyard.gateway.feed;
