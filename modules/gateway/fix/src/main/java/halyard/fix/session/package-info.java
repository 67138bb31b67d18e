/** FIX's session layer: the Logon, message numbers, and how long a message was on its way. */
package halyard.fix.session;
