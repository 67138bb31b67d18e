/** FIX's session layer: logon, message numbers, heartbeats and logout. */
package halyard.fix.session;
