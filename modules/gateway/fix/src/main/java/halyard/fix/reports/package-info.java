/** Turns sequenced events into execution reports. */
package halyard.fix.reports;
