/** A client's socket, and its session's life from the Logon to the Logout. */
package halyard.fix.server;
