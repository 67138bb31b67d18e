/** Takes attempts and mass cancels to a primary, and gives each exactly one answer. */
package halyard.gateway.orders;
